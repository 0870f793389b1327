"""A vLLM whose copies of pages are slow has not hung, and one whose copy stands still has."""

import random
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest
from clients import chat, prose
from fleet import Vllm, wait_until
from gateway import Fleet, Stream, behind_gateways, engine, plainly


@pytest.fixture(scope="module")
def fleet(logs: Path) -> Iterator[Fleet]:
    settings = {"second_tier": False}
    engines = [engine(it, logs, it, settings=settings) for it in ("kv_producer", "kv_consumer")]
    for vllm in engines:
        vllm.command += ["--worker-extension-cls", "slow_copies.SlowCopies"]
        vllm.environment["PYTHONPATH"] += f":{Path(__file__).parent}"
        vllm.environment["SLOW_COPIES"] = str(seconds := logs / f"{vllm.name}.seconds")
        seconds.write_text("0")
    with behind_gateways(engines, 1, "--ttft-objective=1m") as fleet:
        yield fleet


@contextmanager
def slowed(vllm: Vllm, block_seconds: float) -> Iterator[None]:
    (seconds := Path(vllm.environment["SLOW_COPIES"])).write_text(str(block_seconds))
    try:
        yield
    finally:
        seconds.write_text("0")


def of_blocks(count: int) -> Stream:
    return Stream(plainly(chat(prose(32 * count - 30, random.Random()), max_tokens=2)))


@pytest.mark.parametrize("stage", [0, 1], ids=["prefill", "decode"])
def test_a_slow_copy_is_made_once_and_its_request_is_served(fleet: Fleet, stage: int) -> None:
    gateway = fleet.gateways[0]
    moved = gateway.metric("baton_streams_moved_total")
    blocks = [30, 10][stage]
    with slowed(fleet.engines[stage], 1):
        stream = of_blocks(blocks).read(gateway.api)
    assert (stream.status, stream.error) == (200, "")
    assert stream.first_token_at - stream.sent_at > blocks - 1
    assert gateway.metric("baton_streams_moved_total") == moved


def test_other_streams_go_on_during_a_slow_copy(fleet: Fleet) -> None:
    api, long = fleet.gateways[0].api, of_blocks(10)
    other = Stream(plainly(chat("Count.", max_tokens=900, min_tokens=900)))
    with ThreadPoolExecutor() as pool:
        pool.submit(other.read, api)
        wait_until(lambda: other.event_ids, "it was under way")
        with slowed(fleet.engines[1], 0.6):
            served, counts = pool.submit(long.read, api), []
            while not served.done():
                counts.append(len(other.event_ids))
                time.sleep(3)
        other._cancel(api)
    assert (long.status, long.error) == (200, "")
    assert len(counts) > 2 and counts == sorted(set(counts)), "it stood still for 3 s"


def test_a_copy_that_stands_still_is_a_hang(fleet: Fleet) -> None:
    gateway = fleet.gateways[0]
    moved = gateway.metric("baton_streams_moved_total")
    with ThreadPoolExecutor() as pool, slowed(fleet.engines[1], 1):
        pool.submit(of_blocks(10).read, gateway.api)
        wait_until(lambda: fleet.engines[1].pages_in_use() >= 10, "its pages had come")
        time.sleep(4)
        assert gateway.metric("baton_streams_moved_total") == moved
        with slowed(fleet.engines[1], float("inf")):
            wait_until(lambda: gateway.metric("baton_streams_moved_total") > moved, "it left", 30)
