"""A prefix that vLLM has evicted comes back from a pool, and every answer is one plain vLLM's.

Most tests ask a prefill's vLLM as its worker would, so that they choose the holder and see logprobs.
"""

import mmap
import random
import re
import signal
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest
from clients import Answer, Json, Judge, ask, at_once, chat, load, prefill_half, prose, salted, user
from fleet import BLOCK_TOKENS, HTTP, Vllm, signed, wait_until
from gateway import Fleet, Stream, behind_gateways, engine, plainly
from gateway import Judge as StreamJudge

CONTEXT_TOKENS, PAGES = 9 * BLOCK_TOKENS, 100
# The whole blocks of a `user`.
USER_PAGES = 2


@pytest.fixture(scope="module")
def fleet(logs: Path) -> Iterator[Fleet]:
    settings, roles = {"pages": PAGES, "faults": True}, ["kv_producer"] * 2 + ["kv_consumer"]
    engines = [
        engine(f"vllm-{i}", logs, role, settings=settings, blocks=10)
        for i, role in enumerate(roles)
    ]
    for vllm in engines:
        vllm.command += ["--max-model-len", str(CONTEXT_TOKENS)]
        vllm.environment["VLLM_SERVER_DEV_MODE"] = "1"
    with behind_gateways(engines, 1, "--ttft-objective=30s") as fleet:
        yield fleet


def new_user(number: int) -> Json:
    return salted(user(number, max_tokens=4))


def found(vllm: Vllm, source: str) -> float:
    return vllm.metrics().sum("baton_prefix_pages_total", source=source)


def evict(*vllms: Vllm) -> None:
    """Fills all of their blocks with a prompt that passes through no pool."""
    filler = chat(prose(CONTEXT_TOKENS - 40, random.Random(0)), max_tokens=1)
    assert all(it.finish_reason for it in at_once(lambda it: ask(it, salted(filler)), vllms))


def as_prefill(request: Json, holder: Vllm | None = None, wait_ms: int = 60_000) -> Json:
    params: Json = {"do_remote_decode": True}
    if holder:
        address = HTTP.get(f"{holder.url}/baton/engine").json()["tier"]["addresses"]
        params |= signed("baton_holder", [address]) | {"baton_wait_ms": wait_ms}
    return request | {"kv_transfer_params": params}


def served(fleet: Fleet, request: Json) -> Json:
    """Leaves its pages with the first prefill, and with the decode."""
    assert ask(fleet.engines[2], prefill_half(fleet.engines[0], request)).finish_reason
    return request


def pages_loaded(vllm: Vllm, judge: Judge, request: Json) -> tuple[float, float]:
    """From its own pool and from another's, for a right answer. vLLM's own count must agree."""

    def tokens() -> float:
        name = "vllm:prompt_tokens_by_source_total"
        return vllm.metrics().sum(name, source="external_kv_transfer")

    local, remote, before = found(vllm, "local"), found(vllm, "remote"), tokens()
    judge.expect([ask(vllm, request)])
    pages = found(vllm, "local") - local, found(vllm, "remote") - remote
    wait_until(lambda: tokens() - before == sum(pages) * BLOCK_TOKENS, "vLLM counted them", 60)
    return pages


def flip_a_bit_in_each_page(vllm: Vllm) -> None:
    files = Path(f"/proc/{sidecar(vllm).pid}/fd").iterdir()
    pools = (it for it in files if it.is_file() and "memfd:" in str(it.readlink()))
    pool = max(pools, key=lambda it: it.stat().st_size)
    with pool.open("r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        for page in range(PAGES):
            # In the exponent of its first number.
            memory[page * (len(memory) // PAGES) + 3] ^= 0x40


def sidecar(vllm: Vllm) -> psutil.Process:
    return psutil.Process(int(re.findall(r"for rank 0: pid (\d+)", vllm.log())[-1]))


def wait_until_receiving(vllm: Vllm) -> None:
    wait_until(lambda: vllm.metrics().sum("baton_pages", state="receiving"), "a fetch began", 60)


def test_an_evicted_prefix_is_loaded_from_each_source(fleet: Fleet, judge: Judge) -> None:
    first, second, decode = fleet.engines
    request = served(fleet, new_user(0))
    evict(first, decode)
    assert pages_loaded(first, judge, as_prefill(request)) == (USER_PAGES, 0)
    assert pages_loaded(second, judge, as_prefill(request, decode)) == (0, USER_PAGES)
    before = found(decode, "local")
    judge.expect([ask(decode, prefill_half(second, request))])
    assert found(decode, "local") - before == USER_PAGES


@pytest.mark.parametrize("is_evicted", [False, True])
def test_the_last_answer_is_loaded_too(fleet: Fleet, judge: Judge, is_evicted: bool) -> None:
    prefill, _, decode = fleet.engines
    question = "Tell me a story about a lighthouse."
    request = salted(chat(question, max_tokens=BLOCK_TOKENS))
    answer = ask(decode, prefill_half(prefill, request))
    if is_evicted:
        evict(prefill)
    later = as_prefill(request | chat(question, answer.text, "Go on.", max_tokens=4), decode)
    assert pages_loaded(prefill, judge, later) == (int(is_evicted), 1)


def test_another_salt_finds_nothing(fleet: Fleet, judge: Judge) -> None:
    prefill, _, decode = fleet.engines
    served(fleet, new_user(0))
    assert pages_loaded(prefill, judge, as_prefill(new_user(0), decode)) == (0, 0)


def test_a_flipped_bit_in_either_pool_costs_only_time(fleet: Fleet, judge: Judge) -> None:
    first, second, decode = fleet.engines
    request = as_prefill(served(fleet, new_user(1)), decode)
    evict(first)
    flip_a_bit_in_each_page(first)
    assert pages_loaded(first, judge, request) == (0, USER_PAGES)
    flip_a_bit_in_each_page(decode)
    assert pages_loaded(second, judge, request) == (0, 0)
    assert all(it.metrics().sum("baton_seal_failures_total") for it in (first, second))


@pytest.mark.parametrize("fate", [signal.SIGKILL, signal.SIGSTOP])
def test_a_holder_is_lost_in_mid_fetch(fleet: Fleet, judge: Judge, fate: signal.Signals) -> None:
    _, prefill, decode = fleet.engines
    request = as_prefill(served(fleet, new_user(2)), decode, wait_ms=4000)
    holder = sidecar(decode)
    with prefill.fault("hold-writes"), ThreadPoolExecutor() as pool:
        pages = pool.submit(pages_loaded, prefill, judge, request)
        wait_until_receiving(prefill)
        holder.send_signal(fate)
        assert pages.result() == (0, 0)
    wait_until(lambda: sidecar_has_changed(decode, holder), "the holder was replaced")
    # Its successor is named, and has nothing.
    assert pages_loaded(prefill, judge, salted(request)) == (0, 0)


def sidecar_has_changed(vllm: Vllm, old: psutil.Process) -> bool:
    try:
        return sidecar(vllm).pid != old.pid
    except psutil.NoSuchProcess:
        return False


def test_loads_race_cancels_and_the_reuse_of_their_blocks(fleet: Fleet, judge: Judge) -> None:
    """Six users' prompts are twice vLLM's blocks. Those who hang up leave late writes behind."""
    _, prefill, decode = fleet.engines
    requests = at_once(lambda n: as_prefill(served(fleet, new_user(n)), decode), range(8), 2)
    staying, leaving = requests[:6], requests[6:]

    def client(requests: list[Json], hangs_up: bool) -> Iterator[Answer]:
        while True:
            after_s = 0.005 * 100 ** random.random() if hangs_up else None
            yield ask(prefill, random.choice(requests) | {"stream": True}, after_s)

    def refused() -> float:
        return prefill.metrics().sum("baton_stale_writes_refused_total")

    cancelled, stale, local = prefill.fetches("cancelled"), refused(), found(prefill, "local")
    with prefill.fault("delay-writes", up_to_ms=1000):
        with prefill.fault("hold-writes"), load(client(leaving, True)):
            wait_until(lambda: prefill.fetches("cancelled") >= cancelled + 5, "five hung up", 60)
        clients = [client(staying, False) for _ in range(3)]
        with load(*clients, client(requests, True), client(requests, True)) as answers:
            wait_until(lambda: refused() > stale, "a late write was refused")
            wait_until(lambda: found(prefill, "local") >= local + 40, "40 pages were loaded")
            wait_until(lambda: sum(bool(it.finish_reason) for it in answers) >= 20, "20 ended")
    judge.expect(answers, "cancelled")


def test_a_reset_empties_the_pool(fleet: Fleet, judge: Judge) -> None:
    first, second, decode = fleet.engines
    request = as_prefill(served(fleet, new_user(3)), decode)
    wait_until(lambda: not decode.pages_in_use(), "its pages were sealed")
    HTTP.post(f"{decode.url}/reset_prefix_cache").raise_for_status()
    wait_until(lambda: not decode.metrics().sum("baton_pages", state="cached"), "it was empty", 60)
    assert pages_loaded(second, judge, request) == (0, 0)
    for prefill in (first, second):
        HTTP.post(f"{prefill.url}/reset_prefix_cache").raise_for_status()
        assert pages_loaded(prefill, judge, request) == (0, 0)


def test_conversations_outgrow_the_blocks_and_outlast_a_prefill(
    fleet: Fleet, plain: Vllm, logs: Path
) -> None:
    streams: list[Stream] = []

    def say(turns: list[str], tenant: str = "tenant") -> Stream:
        request = plainly(chat(*turns, max_tokens=4))
        streams.append(Stream(request, tenant).insist([fleet.gateways[0].api]))
        return streams[-1]

    def cached(stream: Stream) -> int:
        return int(stream.usage["prompt_tokens_details"]["cached_tokens"])

    conversations = [[prose(140, random.Random(seed))] for seed in range(4)]
    latest = [say(turns) for turns in conversations]
    for drains in (False, True):
        if drains:
            busiest = max(fleet.workers[:2], key=lambda it: it.metric("baton_prompt_tokens_total"))
            busiest.process.terminate()
            busiest.process.wait()
        for number, turns in enumerate(conversations):
            earlier = latest[number]
            turns += [earlier.text, "Go on."]
            latest[number] = say(turns)
            assert cached(latest[number]) > earlier.usage["prompt_tokens"] - BLOCK_TOKENS
    assert cached(say(conversations[0], "another")) == 0
    StreamJudge(plain, logs / "streams.jsonl").expect(streams)


def test_every_page_comes_back(fleet: Fleet) -> None:
    def is_idle(vllm: Vllm) -> bool:
        return not vllm.pages_in_use() and not vllm.metrics().sum("vllm:kv_cache_usage_perc")

    wait_until(lambda: all(map(is_idle, fleet.engines)), "pages were back", 60)
