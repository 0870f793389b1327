"""Pages leave a prefill while it computes, and leave a decode while it steps."""

import os
import random
import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from types import SimpleNamespace
from typing import Any, cast

import psutil
import pytest
from clients import Answer, Json, Judge, ask, chat, prose, question, salted
from fleet import BLOCK_TOKENS, PATIENCE_S, Server, Vllm, wait_until
from gateway import Fleet, Node, Stream, behind_gateways, engine, plainly

LONG_TOKENS, STORY_TOKENS = 900, 150


@pytest.fixture(scope="module")
def fleet(logs: Path) -> Iterator[Fleet]:
    roles = ["kv_producer", "kv_consumer", "kv_consumer"]
    engines = [
        engine(f"vllm-{i}", logs, role, settings={"faults": True}) for i, role in enumerate(roles)
    ]
    # So that a long prompt has several chunks on any machine.
    engines[0].command += ["--max-num-batched-tokens=128", "--max-num-seqs=16"]
    with behind_gateways(engines, 1, "--ttft-objective=60s") as fleet:
        # Until a second after that, samples cross too.
        wait_until(lambda: all(it.sidecar()["has_moved_pages"] for it in engines), "all had paths")
        time.sleep(3)
        yield fleet


def long_prompt(**fields: Any) -> Json:
    text = f"{prose(LONG_TOKENS, random.Random(0))}\nWhich animals did I mention?"
    return salted(chat(text, stream=True, **fields))


def story(**fields: Any) -> Json:
    text = f"{prose(2 * STORY_TOKENS, random.Random(1))}\nTell me a story about a lighthouse."
    return salted(chat(text, stream=True, max_tokens=STORY_TOKENS, ignore_eos=True, **fields))


@contextmanager
def asking(fleet: Fleet, request: Json) -> Iterator[Future[Answer]]:
    with ThreadPoolExecutor() as pool:
        yield pool.submit(ask, cast(Server, SimpleNamespace(url=fleet.gateways[0].api)), request)


def soon(look: Callable[[], object], what: str) -> None:
    """Looks often, since a chunk takes little time."""
    deadline = time.monotonic() + 60
    while not look():
        assert time.monotonic() < deadline, f"waited until {what}"
        time.sleep(0.005)


def pages_arrived(fleet: Fleet) -> int:
    tickets = (ticket for vllm in fleet.engines[1:] for ticket in vllm.sidecar()["tickets"])
    return sum(ticket.get("pages_arrived", 0) for ticket in tickets)


def total(metric: str, *vllms: Vllm, **labels: str) -> float:
    return sum(vllm.metrics().sum(metric, **labels) for vllm in vllms)


def computed(*vllms: Vllm) -> float:
    return total("vllm:prompt_tokens_by_source_total", *vllms, source="local_compute")


def expect_pages_back(fleet: Fleet) -> None:
    """Sooner than any lease would free them."""

    def is_idle(vllm: Vllm) -> bool:
        return vllm.pages_in_use() == 0 == vllm.metrics().sum("vllm:kv_cache_usage_perc")

    wait_until(lambda: all(map(is_idle, fleet.engines)), "pages were back", 15)
    assert total("baton_seal_failures_total", *fleet.engines) == 0


@contextmanager
def stopped_in_mid_prompt(fleet: Fleet) -> Iterator[None]:
    """Prefill's model stands still from when its first pages have reached a decode's pool."""
    pid = psutil.Process(fleet.engines[0].sidecar()["pid"]).ppid()
    soon(lambda: pages_arrived(fleet), "pages had arrived")
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def test_a_long_prompts_first_pages_arrive_before_its_last_are_computed(
    fleet: Fleet, judge: Judge
) -> None:
    prefill, *decodes = fleet.engines
    staged, sent = "baton_pages_staged_total", "baton_pages_sent_total"
    before = total(staged, prefill), total(sent, prefill), computed(*decodes)
    with asking(fleet, long_prompt()) as answer, stopped_in_mid_prompt(fleet):
        arrived, pages = pages_arrived(fleet), total(staged, prefill) - before[0]
    print(f"{arrived} pages had arrived when {pages} were staged")
    assert 0 < arrived <= pages < LONG_TOKENS // BLOCK_TOKENS
    judge.expect([answer.result()])
    # Each page has crossed once, and decode has computed only the last token.
    assert total(sent, prefill) - before[1] == total(staged, prefill) - before[0]
    wait_until(lambda: computed(*decodes) == before[2] + 1, "vLLM counted it", 60)
    expect_pages_back(fleet)


def test_a_cancel_in_mid_prompt_frees_both_pools_and_its_late_writes_are_refused(
    fleet: Fleet, judge: Judge
) -> None:
    def refused() -> float:
        return total("baton_stale_writes_refused_total", *decodes)

    api, stream, decodes = fleet.gateways[0].api, Stream(plainly(long_prompt())), fleet.engines[1:]
    prefill, before = fleet.engines[0], refused()
    sent = prefill.metrics().sum("baton_pages_sent_total")
    with decodes[0].fault("hold-writes"), decodes[1].fault("hold-writes"):
        with ThreadPoolExecutor() as pool:
            pool.submit(stream.read, api)
            soon(lambda: prefill.metrics().sum("baton_pages_sent_total") > sent, "pages had left")
            stream._cancel(api)
        assert stream.error == "cancelled"
        wait_until(lambda: not any(it.pages_in_use() for it in decodes), "tickets were closed", 15)
    wait_until(lambda: refused() > before, "a late write was refused", 60)
    expect_pages_back(fleet)
    with asking(fleet, long_prompt()) as answer:
        judge.expect([answer.result()])


def test_a_prompt_outlives_its_prefills_sidecar_dying_between_two_chunks(
    fleet: Fleet, judge: Judge
) -> None:
    pid = fleet.engines[0].sidecar()["pid"]
    with asking(fleet, long_prompt()) as answer, stopped_in_mid_prompt(fleet):
        os.kill(pid, signal.SIGKILL)
    judge.expect([answer.result()])
    expect_pages_back(fleet)


def stall(worker: Node, has_moved: Callable[[], bool]) -> None:
    """Its vLLM goes on, but its gateway hears from it ever later."""
    while not has_moved():
        worker.process.send_signal(signal.SIGSTOP)
        time.sleep(0.25)
        worker.process.send_signal(signal.SIGCONT)
        time.sleep(0.02)


def drain(worker: Node, _: object) -> None:
    worker.process.terminate()
    assert worker.process.wait(PATIENCE_S) == 0


@pytest.mark.parametrize("evict", [stall, drain])
def test_a_stream_moves_with_its_pages(fleet: Fleet, judge: Judge, evict: Any) -> None:
    """Its penalty and its `min_tokens` go on from its log."""
    gateway, prefill, made = fleet.gateways[0], fleet.workers[0], "baton_generation_tokens_total"
    moved, accepted = "baton_streams_migrated_total", "baton_prompt_tokens_total"
    tokens = {it: it.metric(made) for it in fleet.workers[1:]}
    moves, prompts, before = (
        gateway.metric(moved),
        prefill.metric(accepted),
        computed(*fleet.engines),
    )
    with asking(fleet, story(frequency_penalty=0.5, min_tokens=100)) as answer:
        [old] = wait_until(lambda: [it for it in tokens if it.metric(made) > tokens[it]], "it ran")
        evict(old, lambda: answer.done() or gateway.metric(moved) > moves)
    judge.expect([answer.result()])
    assert gateway.metric(moved) > moves
    prompt_tokens = judge.known[question(answer.result())].prompt_tokens
    assert prefill.metric(accepted) == prompts + prompt_tokens
    # The new decode computes only the tokens that were made during the copy.
    assert prompt_tokens < computed(*fleet.engines) - before < prompt_tokens + STORY_TOKENS
    expect_pages_back(fleet)
