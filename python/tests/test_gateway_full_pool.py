"""A decode whose KV cache is too small for the answers that it has admitted."""

import random
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from clients import chat, prose
from fleet import wait_until
from gateway import Fleet, Judge, Stream, behind_gateways, engine, plainly


def story(tenant: str, prompt_tokens: int, max_tokens: int) -> Stream:
    """Its penalty is state, so it could not go on from its log."""
    prompt = prose(prompt_tokens, random.Random(0))
    request = chat(prompt, max_tokens=max_tokens, ignore_eos=True, presence_penalty=0.1)
    return Stream(plainly(request), tenant)


@pytest.fixture(scope="module")
def fleet(logs: Path) -> Iterator[Fleet]:
    # It holds 1,280 tokens.
    decode = engine("vllm-decode", logs, "kv_consumer", blocks=41)
    # So that it takes several steps to compute a paused stream again.
    decode.command += ["--max-num-batched-tokens=32", "--max-num-seqs=32"]
    engines = [engine("vllm-prefill", logs, "kv_producer"), decode]
    with behind_gateways(engines, 1, "--ttft-objective=60s") as fleet:
        yield fleet


def one_beside_another(fleet: Fleet, first: Stream, second: Stream) -> None:
    def pauses() -> float:
        return fleet.engines[1].metrics().sum("vllm:num_preemptions_total")

    api, before = fleet.gateways[0].api, pauses()
    with ThreadPoolExecutor() as pool:
        reading = pool.submit(first.read, api)
        wait_until(lambda: first.text or reading.done(), "the first had begun")
        second.read(api)
        reading.result()
    assert [(it.error, it.finish_reason) for it in (first, second)] == [("", "length")] * 2
    assert pauses() > before


def test_a_stream_that_vllm_pauses_does_not_fail(fleet: Fleet) -> None:
    # The second stream fits beside the first, until both have grown.
    first, second = story("first", 470, 500), story("second", 370, 230)
    one_beside_another(fleet, first, second)
    # The tenant that had more of the pool was paused, though its stream was the older.
    assert second.ended_at < first.ended_at


def test_a_tenant_that_has_filled_the_pool_is_paused_for_another(fleet: Fleet, logs: Path) -> None:
    # So that its prompt is in prefill's cache, and it comes long before the large answer's end.
    story("modest", 480, 1).read(fleet.gateways[0].api)
    large, modest = story("large", 800, 100), story("modest", 480, 5)
    one_beside_another(fleet, large, modest)
    assert modest.ended_at < large.ended_at
    Judge(fleet.engines[0], logs / "record.jsonl").expect([large, modest])


def test_a_paused_stream_with_a_seed_draws_what_it_would_have(fleet: Fleet) -> None:
    alone, large = story("seeded", 800, 100), story("seeded", 800, 100)
    alone.request = large.request = large.request | {"temperature": 1, "seed": 1}
    for it in (alone, story("modest", 480, 1)):
        it.read(fleet.gateways[0].api)
    one_beside_another(fleet, large, story("modest", 480, 5))
    assert large.text == alone.text


def test_a_tenant_is_served_while_the_pool_is_reserved_for_anothers_prompt(
    fleet: Fleet, logs: Path
) -> None:
    api, decode = fleet.gateways[0].api, fleet.workers[1]
    story("modest", 380, 1).read(api)
    # The modest answer begins while the large prompt is computed, and outlasts that.
    large, modest = story("uncached", 900, 20), story("modest", 380, 150)
    with ThreadPoolExecutor() as pool:
        pool.submit(large.read, api)
        wait_until(lambda: decode.metric("baton_streams"), "the large one had its reservation")
        modest.read(api)
    assert [(it.error, it.finish_reason) for it in (large, modest)] == [("", "length")] * 2
    assert modest.sent_at < large.first_token_at < modest.ended_at < large.ended_at
    Judge(fleet.engines[0], logs / "record.jsonl").expect([large, modest])
