"""Faults under load. Each returns every answer, and lasts until it has provably hit something."""

import random
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from clients import Answer, Judge, ask, at_once, load, prefill_half, salted, user
from fleet import Fleet, Vllm, behind_a_router, wait_until

VICTIMS, OTHERS = range(12), range(12, 24)
DECODE_PAGES = 24


@contextmanager
def small_pools(logs: Path, wheel: Path) -> Iterator[Fleet]:
    """Asks for every check to be switched off, which only the sabotaged wheel must obey."""
    checks = "no-fence,no-seals,no-generations"
    prefill, decode = (
        Vllm(name, logs, "kv_both", settings=settings, wheel=wheel, sabotage=checks)
        for name, settings in [
            ("prefill", {"pages": 100}),
            ("decode", {"pages": DECODE_PAGES, "faults": True}),
        ]
    )
    with behind_a_router(prefill, decode) as fleet:
        yield fleet


@contextmanager
def recomputing(logs: Path) -> Iterator[Fleet]:
    """Decode computes a prompt itself if it cannot load it."""
    prefill = Vllm("prefill", logs, "kv_producer")
    decode = Vllm("decode", logs, "kv_consumer", on_failure="recompute", settings={"faults": True})
    with behind_a_router(prefill, decode) as fleet:
        yield fleet


def patient(fleet: Fleet, clients: int) -> list[Iterator[Answer]]:
    """Users who ask the router, one request after another."""

    def client(rng: random.Random) -> Iterator[Answer]:
        while True:
            yield ask(fleet.router, salted(user(rng.choice(VICTIMS), stream=rng.random() < 0.5)))

    return [client(random.Random()) for _ in range(clients)]


def impatient(fleet: Fleet, clients: int) -> list[Iterator[Answer]]:
    """Users who hang up on decode. They ask again with the same pages, which costs no pass."""

    def client(rng: random.Random) -> Iterator[Answer]:
        while True:
            request = prefill_half(fleet.prefill, salted(user(rng.choice(OTHERS), stream=True)))
            for _ in range(20):
                yield (answer := ask(fleet.decode, request, 0.05 * 20 ** rng.random()))
                if answer.tokens:
                    break

    return [client(random.Random()) for _ in range(clients)]


def cancel_race(fleet: Fleet) -> list[Answer]:
    """Cancels find writes outstanding, and other users' transfers take the freed pages."""
    decode = fleet.decode
    cancelled = decode.fetches("cancelled")
    with load(*patient(fleet, 3), *impatient(fleet, 4)) as answers:
        with decode.fault("delay-writes", up_to_ms=1500):
            wait_until(lambda: decode.fetches("cancelled") >= cancelled + 150, "150 were cancelled")
            wait_until(lambda: sum(a.text != "" for a in answers) >= 40, "40 were answered")
    return answers


def pool_full(fleet: Fleet) -> list[Answer]:
    """The same race in a pool that is at least 95% full, so that a freed page is reused at once."""
    decode = fleet.decode
    cancelled = decode.fetches("cancelled")
    with load(*patient(fleet, 8), *impatient(fleet, 8)) as answers:
        with decode.fault("delay-writes", up_to_ms=3000):
            wait_until(lambda: decode.pages_in_use() >= 0.95 * DECODE_PAGES, "the pool was full")
            wait_until(lambda: decode.fetches("cancelled") >= cancelled + 100, "100 were cancelled")
            wait_until(lambda: sum(a.text != "" for a in answers) >= 40, "40 were answered")
    return answers


def one_pause(fleet: Fleet, cancels: int) -> list[Answer]:
    """No write is applied for 10 s, and then all are, out of order.

    Newcomers take the pages of those who hung up meanwhile.
    """
    decode = fleet.decode
    with decode.fault("delay-writes", up_to_ms=1500), load(*patient(fleet, 2)) as answers:
        wait_for_more(answers, 2)
        with ExitStack() as newcomers:
            with decode.fault("hold-writes"):
                enough, end = decode.fetches("cancelled") + cancels, time.monotonic() + 10
                with load(*impatient(fleet, 6)) as hung_up:
                    wait_until(lambda: decode.fetches("cancelled") >= enough, "enough had hung up")
                late = newcomers.enter_context(load(*patient(fleet, 6)))
                wait_until(lambda: decode.pages_in_use() >= 18, "newcomers had pages")
                time.sleep(max(0, end - time.monotonic()))
            wait_for_more(late, 6)
    return answers + hung_up + late


def pause(fleet: Fleet) -> list[Answer]:
    """Twice, since each puts only a poolful of users at risk."""
    return one_pause(fleet, cancels=20) + one_pause(fleet, cancels=20)


def crowded_pause(fleet: Fleet) -> list[Answer]:
    """So many writes are held that the NIC stops reading, and the sender's connections break."""
    return one_pause(fleet, cancels=80)


def stall(fleet: Fleet) -> list[Answer]:
    """Decode is stopped for 40 s with requests unread, and prefill's memory goes to other users."""
    requests = at_once(lambda n: prefill_half(fleet.prefill, salted(user(n))), VICTIMS)
    with ThreadPoolExecutor(len(requests)) as pool, fleet.decode.frozen():
        answers = [pool.submit(ask, fleet.decode, request) for request in requests]
        # NIXL keeps a prompt's blocks for 30 s.
        time.sleep(32)
        end = time.monotonic() + 8
        at_once(lambda n: prefill_half(fleet.prefill, salted(user(n))), [*OTHERS] * 4)
        time.sleep(max(0, end - time.monotonic()))
    return [answer.result() for answer in answers]


def swap(fleet: Fleet) -> list[Answer]:
    """Each of four users sends decode the `kv_transfer_params` of another user's request."""
    answers = []
    for victim, other in zip(VICTIMS[:4], OTHERS, strict=False):
        params = prefill_half(fleet.prefill, salted(user(victim)))["kv_transfer_params"]
        answers.append(ask(fleet.decode, salted(user(other, kv_transfer_params=params))))
    return answers


@contextmanager
def in_mid_transfer(fleet: Fleet) -> Iterator[list[Answer]]:
    def receiving() -> float:
        return fleet.decode.metrics().sum("baton_pages", state="receiving")

    with load(*patient(fleet, 4)) as answers, fleet.decode.fault("delay-writes", up_to_ms=3000):
        wait_until(lambda: receiving() >= 6, "two transfers were under way")
        yield answers


def wait_for_more(answers: list[Answer], more: int) -> None:
    def complete() -> int:
        return sum(answer.finish_reason is not None and not answer.error for answer in answers)

    wanted = complete() + more
    wait_until(lambda: complete() >= wanted, f"{more} more answers were complete")


def expect_recovery(fleet: Fleet, judge: Judge) -> None:
    """P3: every page is back within 60 s, in Baton's pools and in vLLM's. Then pages cross again."""

    def is_idle(vllm: Vllm) -> bool:
        gauges = ["vllm:kv_cache_usage_perc", "vllm:num_requests_waiting"]
        return not vllm.pages_in_use() and not any(map(vllm.metrics().sum, gauges))

    wait_until(lambda: is_idle(fleet.prefill) and is_idle(fleet.decode), "pages were back", 60)
    assert fleet.decode.metrics().sum("baton_seal_failures_total") == 0
    with last_tokens_only(fleet.decode) as answers:
        answers += at_once(lambda n: ask(fleet.router, salted(user(n))), VICTIMS[:3])
        judge.expect(answers)


@contextmanager
def last_tokens_only(decode: Vllm) -> Iterator[list[Answer]]:
    """By vLLM's own counters, decode computes one token of each prompt that is put in the list."""

    def computed() -> float:
        return decode.metrics().sum("vllm:prompt_tokens_by_source_total", source="local_compute")

    before = computed()
    answers: list[Answer] = []
    yield answers
    wait_until(lambda: computed() - before >= len(answers), "vLLM had counted them", 60)
    assert computed() - before == len(answers)
