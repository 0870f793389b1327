"""Late writes, cancels, preemption and a killed decode, with a recurrent model.

A state is written once and never computed again, so a wrong one spoils the whole answer.
"""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pytest
from clients import Json, Judge, ask, at_once, salted, user
from fleet import SABOTAGED_WHEEL, Fleet, Router, Vllm, running, wait_until
from gateway import Judge as StreamJudge
from gateway import Stream, engine, fleet_of, plainly
from scenarios import DECODE_PAGES, cancel_race, expect_recovery
from tiny_models import tiny_model

# Eight prompts fill decode's cache, with three states and two blocks of attention each.
BLOCKS = 41


@pytest.fixture(scope="module")
def engines(logs: Path) -> Iterator[list[Vllm]]:
    """A plain vLLM, a prefill, a decode, and a decode with no fence."""
    model, settings = tiny_model("mamba2"), {"pages": DECODE_PAGES, "faults": True}
    decode = partial(engine, logs=logs, role="kv_consumer", model=model, settings=settings)
    engines = [
        Vllm("plain", logs, model=model),
        engine("vllm-prefill", logs, "kv_producer", model=model, settings={"pages": 200}),
        decode("vllm-decode"),
        decode("vllm-sabotaged", wheel=SABOTAGED_WHEEL, sabotage="no-fence,no-seals"),
    ]
    for vllm in engines:
        vllm.command += ["--no-enable-prefix-caching"]
    engines[2].command += [f"--num-gpu-blocks-override={BLOCKS}"]
    with running(*engines):
        yield engines


@pytest.fixture(scope="module")
def plain(engines: list[Vllm]) -> Vllm:
    return engines[0]


@pytest.fixture
def fleet(engines: list[Vllm], logs: Path, request: pytest.FixtureRequest) -> Iterator[Fleet]:
    prefill, decode = engines[1], engines[getattr(request, "param", 2)]
    with running(router := Router(logs, prefill, decode)):
        yield Fleet(prefill, decode, router)


def long(number: int) -> Json:
    return salted(user(number, max_tokens=150, ignore_eos=True))


def test_late_writes_and_cancels_change_no_answer(fleet: Fleet, judge: Judge) -> None:
    judge.expect(cancel_race(fleet), "cancelled", "error")
    assert fleet.decode.metrics().sum("baton_stale_writes_refused_total") > 0
    expect_recovery(fleet, judge)


@pytest.mark.parametrize("fleet", [3], indirect=True)
def test_with_no_fence_they_give_wrong_text(fleet: Fleet, judge: Judge) -> None:
    assert judge(cancel_race(fleet))["wrong text"] > 0


def test_a_stream_that_is_preempted_is_computed_again(fleet: Fleet, judge: Judge) -> None:
    judge.expect(at_once(lambda number: ask(fleet.router, long(number)), range(8)))
    assert fleet.decode.metrics().sum("baton_prompts_recomputed_total", cause="preempted") > 0


def test_streams_go_on_when_their_decode_is_killed(engines: list[Vllm], logs: Path) -> None:
    def is_under_way(stream: Stream) -> bool:
        return 5 < len(stream.event_ids) and not stream.finish_reason

    fleet = fleet_of(engines[1:], 1, "--ttft-objective=60s")
    streams = [Stream(plainly(long(number) | {"max_tokens": 400})) for number in range(4)]
    with running(fleet.table), running(*fleet.workers, *fleet.gateways):
        doomed, worker, survivor = engines[3], fleet.workers[2], engines[2]
        with ThreadPoolExecutor() as pool:
            for stream in streams:
                pool.submit(stream.insist, [fleet.gateways[0].api])
            wait_until(lambda: all(map(is_under_way, streams)), "all were under way", 120)
            arrived, lost = survivor.fetches("arrived"), worker.metric("baton_streams")
            doomed.kill()
    assert 0 < lost <= survivor.fetches("arrived") - arrived
    StreamJudge(engines[0], logs / "streams.jsonl").expect(streams)
