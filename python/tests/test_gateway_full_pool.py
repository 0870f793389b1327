"""A decode whose KV cache is too small for the answers that it has admitted."""

import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from clients import chat, prose
from fleet import wait_until
from gateway import Stream, behind_gateways, engine, plainly


def story(tenant: str, prompt_tokens: int, max_tokens: int) -> Stream:
    """Its penalty is state, so it could not go on from its log."""
    prompt = prose(prompt_tokens, random.Random(0))
    request = chat(prompt, max_tokens=max_tokens, ignore_eos=True, presence_penalty=0.1)
    return Stream(plainly(request), tenant)


def test_a_stream_that_vllm_pauses_does_not_fail(logs: Path) -> None:
    # It holds 1,280 tokens. The second stream fits beside the first, until both have grown.
    decode = engine("vllm-decode", logs, "kv_consumer", blocks=41)
    engines = [engine("vllm-prefill", logs, "kv_producer"), decode]
    streams = [story("first", 470, 500), story("second", 370, 230)]
    with behind_gateways(engines, 1, "--ttft-objective=60s") as fleet, ThreadPoolExecutor() as pool:
        first = pool.submit(streams[0].read, api := fleet.gateways[0].api)
        wait_until(lambda: streams[0].text or first.done(), "the first had begun")
        streams[1].read(api)
        first.result()
        assert [(it.error, it.finish_reason) for it in streams] == [("", "length")] * 2
        assert decode.metrics().sum("vllm:num_preemptions_total") > 0
