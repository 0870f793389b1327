"""With MLA, every rank holds the same bytes. So they have one pool, and pair with any number of ranks.

Neither vLLM has a prefix cache, so each is a plain vLLM when it is given no `kv_transfer_params`.
"""

import random
from collections.abc import Iterator
from pathlib import Path

import pytest
from clients import at_once
from exactly import complete, hand_off, text
from fleet import Vllm, running
from tiny_models import tiny_model

LENGTHS = [2, 15, 16, 17, 100]


@pytest.fixture(scope="module")
def engines(logs: Path) -> Iterator[list[Vllm]]:
    flags = ["--no-enable-prefix-caching", "--block-size=16", "--max-num-seqs=8"]
    # On a CPU, vLLM's own rotary kernel is wrong for MLA, with or without Baton.
    flags += ['--compilation-config={"custom_ops":["none"]}']
    options = {"model": tiny_model("mla"), "blocks": 20, "flags": flags, "on_failure": "recompute"}
    engines = [Vllm(f"ranks-{it}", logs, "kv_both", ranks=it, **options) for it in (1, 2)]
    engines[1].sidecars = 1
    with running(*engines):
        yield engines


@pytest.mark.parametrize(("prefill", "decode"), [(2, 2), (1, 2), (2, 1)])
def test_pages_are_stored_and_sent_once(engines: list[Vllm], prefill: int, decode: int) -> None:
    source, target, rng = engines[prefill - 1], engines[decode - 1], random.Random(prefill - decode)
    staged, arrived = source.metrics().sum("baton_pages_staged_total"), target.fetches("arrived")
    errors = [hand_off(source, source, target, text(it, rng), "salt")[0] for it in LENGTHS]
    assert max(errors) <= 1e-4
    assert target.fetches("arrived") - arrived == len(LENGTHS)
    pages = source.metrics().sum("baton_pages_staged_total") - staged
    assert pages == sum(-(-it // 16) for it in LENGTHS)


def test_every_rank_hears_of_a_load_that_failed(engines: list[Vllm]) -> None:
    def answer(number: int) -> list[int]:
        return complete(engines[1], prompts[number], "salt", 4, **handles[number])["choices"][0][
            "token_ids"
        ]

    prompts = [text(40, random.Random(seed)) for seed in range(6)]
    halves = [complete(engines[1], it, "salt", 1, do_remote_decode=True) for it in prompts]
    # Every other one names pages that were never made.
    handles = [halves[number - number % 2]["kv_transfer_params"] for number in range(6)]
    wanted = [complete(engines[1], it, "salt", 4)["choices"][0]["token_ids"] for it in prompts]
    assert at_once(answer, range(6)) == wanted
    assert engines[1].metrics().sum("baton_prompts_recomputed_total", cause="load_failed") == 3
