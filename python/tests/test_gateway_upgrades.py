"""A conversation is still cached after every worker that had it is replaced."""

import random
from pathlib import Path

from clients import chat, prose
from fleet import PATIENCE_S, running
from gateway import Stream, engine, fleet_of, plainly
from tiny_models import tiny_model

TOKENS = 4300


def test_a_conversation_outlasts_its_workers(logs: Path) -> None:
    model, roles = tiny_model("windows"), ["kv_producer"] * 2 + ["kv_consumer"] * 2
    engines = [
        engine(f"vllm-{i}", logs, role, model=model, settings={"pages": 1000}, blocks=40)
        for i, role in enumerate(roles)
    ]
    for vllm in engines:
        vllm.command += ["--max-model-len=8192"]
    fleet = fleet_of(engines, 1, "--ttft-objective=1m")
    old, new, [gateway] = fleet.workers[::2], fleet.workers[1::2], fleet.gateways

    def say(*turns: str, tenant: str = "tenant") -> tuple[str, int]:
        stream = Stream(plainly(chat(*turns, max_tokens=8)), tenant).insist([gateway.api])
        return stream.text, stream.usage["prompt_tokens_details"]["cached_tokens"]

    with running(*engines, fleet.table), running(*old, gateway):
        first = prose(TOKENS, random.Random(0))
        turns = first, say(first)[0], "Go on."
        with running(*new):
            for worker in old:
                worker.process.terminate()
                assert worker.process.wait(PATIENCE_S) == 0
            for vllm in engines[::2]:
                vllm.kill()
            (text, cached), cold = say(*turns), say(*turns, tenant="another")
    assert cached >= 4096 and cold == (text, 0)
