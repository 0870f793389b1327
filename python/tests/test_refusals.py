"""A vLLM that Baton refuses ends with one line that says why."""

import re
from pathlib import Path

from fleet import PATIENCE_S, Vllm, started
from gateway import Up
from tiny_models import tiny_model


def last_line(vllm: Vllm) -> str:
    with started(vllm):
        assert vllm.process.wait(PATIENCE_S) != 0
    # Python may go on to warn of a semaphore that vLLM has left.
    return [it for it in vllm.log().splitlines() if "resource_tracker" not in it][-1]


def test_a_flag_is_refused_before_any_engine_starts(logs: Path) -> None:
    options = {"model": tiny_model("dense"), "flags": ["--pipeline-parallel-size=2"]}
    vllm = Vllm("early", logs, "kv_both", **options)
    assert "baton: error: BatonConnector cannot serve with pipeline parallelism" in last_line(vllm)
    assert "Traceback" not in vllm.log() and "EngineCore" not in vllm.log()


def test_a_ranks_refusal_is_the_last_line(logs: Path) -> None:
    vllm = Vllm("late", logs, "kv_both", model=tiny_model("dense"), settings={"second_tier": 3})
    assert "baton: error: BatonConnector's `second_tier` is 3" in last_line(vllm)


def test_baton_up_ends_with_the_reason_for_a_refusal(logs: Path) -> None:
    drafter = '{"method":"ngram","num_speculative_tokens":2,"prompt_lookup_max":3}'
    flags = f"--max-model-len 1024 --kv-cache-memory-bytes 100M --speculative-config {drafter}"
    with started(up := Up(logs / "refused", f"--model {tiny_model('dense')}", *flags.split())):
        assert up.process.wait(PATIENCE_S) != 0
    why = "BatonConnector cannot serve with speculative decoding on CPU"
    assert re.search(rf"^error: [\w-]+: {why}", up.log(), re.MULTILINE)
