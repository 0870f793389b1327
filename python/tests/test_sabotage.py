"""With its checks off, Baton gives wrong text in the scenarios of `test_failures.py`."""

from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from clients import Answer, Judge
from fleet import SABOTAGED_WHEEL, WHEEL, Fleet
from scenarios import cancel_race, pause, pool_full, small_pools, stall


@pytest.fixture(scope="module")
def fleet(logs: Path) -> Iterator[Fleet]:
    with small_pools(logs, SABOTAGED_WHEEL) as fleet:
        yield fleet


@pytest.mark.parametrize("scenario", [cancel_race, pool_full, pause, stall])
def test_the_judge_sees_wrong_text(
    fleet: Fleet, judge: Judge, scenario: Callable[[Fleet], list[Answer]]
) -> None:
    verdicts = judge(scenario(fleet))
    print(dict(verdicts))
    assert verdicts["wrong text"] > 0


def test_the_wheel_that_users_get_has_no_such_switch() -> None:
    def has_switch(wheel: Path) -> bool:
        files = [wheel / "bin" / "baton", *wheel.glob("baton_kv/*.py")]
        return any(b"BATON_SABOTAGE" in file.read_bytes() for file in files)

    assert has_switch(SABOTAGED_WHEEL) and not has_switch(WHEEL)
