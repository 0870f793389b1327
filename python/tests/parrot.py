"""A logits processor that makes the small model write what a larger one would.

A prompt names one of the scripts, and the answer is that script.
"""

import re
import secrets
from collections.abc import Callable
from typing import Any

from transformers import AutoTokenizer
from vllm.v1.sample.logits_processor import AdapterLogitsProcessor

THOUGHT = "I count " + ", ".join(map(str, range(8))) + "."
CODE = "".join(f'    x{it} = "é<{it}>"\n' for it in range(6))


def call(code: str, line: str = "7") -> str:
    arguments = f"<parameter=code>\n{code}\n</parameter>\n<parameter=line>\n{line}\n</parameter>"
    return f"<tool_call>\n<function=edit>\n{arguments}\n</function>\n</tool_call>"


SCRIPTS = {
    "edits": f"<think>{THOUGHT}</think>Here.{call(CODE)}\n{call('1.10')}Done. Observation: none",
    "mistake": f"</think>{call('a', line='seven')}",
}


class Parrot(AdapterLogitsProcessor):
    def __init__(self, config: Any, *rest: Any) -> None:
        super().__init__(config, *rest)
        self.words = AutoTokenizer.from_pretrained(config.model_config.tokenizer)

    def is_argmax_invariant(self) -> bool:
        return False

    def new_req_logits_processor(self, params: Any) -> Callable[..., Any]:
        def force(prompt: list[int], written: list[int], logits: Any) -> Any:
            for name, script in SCRIPTS.items():
                question = self.words.encode(f"{name}<|im_end|>\n<|im_start|>assistant\n")
                for start in range(len(prompt)):
                    if prompt[start : start + len(question)] == question:
                        count = len(prompt) - start - len(question) + len(written)
                        rest = [*self.words.encode(script)[count:], self.words.eos_token_id]
                        logits[:] = float("-inf")
                        logits[rest[0]] = 0
            return logits

        return force


class Echo(Parrot):
    """Writes the text that its prompt has in hex. It only favours each token, so a grammar's mask still wins."""

    def new_req_logits_processor(self, params: Any) -> Callable[..., Any]:
        def favour(prompt: list[int], written: list[int], logits: Any) -> Any:
            if found := re.search(r"Say (\w+)\.", self.words.decode(prompt)):
                script = self.words.encode(bytes.fromhex(found[1]).decode())
                logits[[*script[len(written) :], self.words.eos_token_id][0]] += 1000
            return logits

        return favour


class Dice(Parrot):
    """If its prompt asks for it, favours one of the first few letters by a draw that no seed repeats."""

    def new_req_logits_processor(self, params: Any) -> Callable[..., Any]:
        letters = self.words.convert_tokens_to_ids(list("abcdefgh"))

        def roll(prompt: list[int], written: list[int], logits: Any) -> Any:
            if "Roll" in self.words.decode(prompt):
                logits[secrets.choice(letters)] += 1000
            return logits

        return roll
