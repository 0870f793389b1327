"""Tries grammars as a renderer does, with no vLLM."""

import asyncio
import json
import time
from collections.abc import Callable
from typing import Any

import psutil
from fleet import MODEL, wait_until

from baton_kv.grammars import Grammar
from baton_kv.trials import Trials


class Trier:
    def __init__(self) -> None:
        from transformers import AutoTokenizer
        from xgrammar import TokenizerInfo

        self.tokenizer = TokenizerInfo.from_huggingface(AutoTokenizer.from_pretrained(MODEL))
        self.loop, self.trials = asyncio.new_event_loop(), Trials(self.tokenizer.decoded_vocab)
        self.run(schema({}))

    def run(self, grammar: Grammar) -> None:
        self.loop.run_until_complete(self.trials.run("tenant", grammar))

    def process(self) -> psutil.Process:
        assert self.trials._process
        return psutil.Process(self.trials._process.pid)

    def run_beside(self, meddle: Callable[[psutil.Process], None]) -> None:
        """The schema is too long for one write, so its trial cannot end before it is meddled with."""
        process, grammar = self.process(), schema({"description": "a" * 2_000_000})
        wait_until(lambda: not process.children(), "no trial was under way")
        trial = self.loop.create_task(self.trials.run("tenant", grammar))
        while not process.children():
            self.loop.run_until_complete(asyncio.sleep(0))
            time.sleep(0.05)
        meddle(process.children()[0])
        self.loop.run_until_complete(trial)

    def close(self) -> None:
        self.process().kill()


def schema(it: Any) -> Grammar:
    return "json_schema", json.dumps(it)
