"""P1 and P3 under load. `test_sabotage.py` shows that the same tests can fail.

These vLLMs too are told to switch their checks off. The wheel that users get takes no notice.
"""

import random
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from clients import Answer, Judge, ask, chat, prefill_half, prose, salted
from fleet import BLOCK_TOKENS, WHEEL, Fleet
from scenarios import (
    DECODE_PAGES,
    cancel_race,
    crowded_pause,
    expect_recovery,
    pause,
    pool_full,
    small_pools,
    stall,
    swap,
)


@pytest.fixture(scope="module")
def fleet(logs: Path) -> Iterator[Fleet]:
    with small_pools(logs, WHEEL) as fleet:
        yield fleet


@pytest.mark.parametrize("scenario", [cancel_race, pool_full, pause, crowded_pause])
def test_late_writes_are_refused(
    fleet: Fleet, judge: Judge, scenario: Callable[[Fleet], list[Answer]]
) -> None:
    def refused() -> float:
        return fleet.decode.metrics().sum("baton_stale_writes_refused_total")

    before = refused()
    judge.expect(scenario(fleet), "cancelled", "error")
    assert refused() > before
    expect_recovery(fleet, judge)


def test_a_decode_that_was_stopped_reads_no_reused_page(fleet: Fleet, judge: Judge) -> None:
    gone = fleet.decode.fetches("gone")
    judge.expect(stall(fleet), "error")
    assert fleet.decode.fetches("gone") > gone
    assert "raise `pages` there" in fleet.decode.log()
    expect_recovery(fleet, judge)


def test_swapped_parameters_read_nobody_elses_pages(fleet: Fleet, judge: Judge) -> None:
    sent = fleet.prefill.metrics().sum("baton_pages_sent_total")
    judge.expect(swap(fleet), "error")
    assert fleet.prefill.metrics().sum("baton_pages_sent_total") == sent
    expect_recovery(fleet, judge)


def test_a_prompt_that_is_larger_than_either_pool(fleet: Fleet, judge: Judge) -> None:
    request = chat(prose(DECODE_PAGES * BLOCK_TOKENS, random.Random(0)))
    roles_swapped = ask(fleet.prefill, prefill_half(fleet.decode, salted(request)))
    judge.expect([ask(fleet.router, salted(request)), roles_swapped], "error")
    assert "a prompt cannot be handed on: raise `pages`" in fleet.decode.log()
    assert f"of {DECODE_PAGES} available: raise `pages`" in fleet.decode.log()
    expect_recovery(fleet, judge)
