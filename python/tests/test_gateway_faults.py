"""All five promises, on real vLLMs behind two gateways, under load.

Each fault lasts until it has provably hit something. The judge checks every stream's text (P1) and
order (P4), and the time of every cancel (P2), refusal and first token (P5). Then pages return (P3).
"""

import json
import math
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from copy import deepcopy
from pathlib import Path

import jsonschema
import pytest
from clients import Json, chat, in_background, prose, salted, user
from fleet import BLOCK_TOKENS, MODEL, Vllm, wait_until
from gateway import Control, Fleet, Judge, Node, Stream, behind_gateways, engine, plainly

# Three ordinary prompts fill a decode's pool.
DECODE_PAGES = 9
REFUSED = "busy", "unavailable"
ENDED_EARLY = "closed", "cancelled", "timeout"
TRIP = {
    "type": "object",
    "properties": {
        "cities": {
            "type": "array",
            "items": {"enum": ["Paris", "Rome", "Oslo"]},
            "minItems": 9,
            "maxItems": 9,
        }
    },
    "required": ["cities"],
    "additionalProperties": False,
}

Client = Callable[[Fleet, random.Random, list[Stream]], None]


@pytest.fixture(scope="module")
def fleet(logs: Path) -> Iterator[Fleet]:
    settings = {"pages": DECODE_PAGES, "faults": True}
    engines = [engine("vllm-prefill", logs, "kv_producer", settings={"pages": 100})]
    engines += [
        engine(f"vllm-{i}", logs, "kv_consumer", settings=settings, blocks=250) for i in (0, 1)
    ]
    with behind_gateways(engines, 2, "--ttft-objective=3s", "--ttft-objective-per-1k=3s") as fleet:
        yield fleet


@pytest.fixture(scope="module")
def judge(plain: Vllm, logs: Path) -> Iterator[Judge]:
    with Control().running() as control:
        yield Judge(plain, logs / "record.jsonl", control)


def begin(streams: list[Stream], request: Json, tenant: str = "tenant") -> Stream:
    streams.append(stream := Stream(plainly(salted(request)), tenant))
    return stream


def patient(fleet: Fleet, rng: random.Random, streams: list[Stream]) -> None:
    number = rng.randrange(12)
    begin(streams, user(number), f"tenant-{number % 3}").read(rng.choice(fleet.gateways).api)


def impatient(fleet: Fleet, rng: random.Random, streams: list[Stream]) -> None:
    """Ends early in one of three ways. Its prompt is soon in prefill's cache, and so costs little."""
    streams.append(stream := Stream(plainly(user(rng.randrange(12, 24))), "impatient"))
    way = rng.choice(["close", "cancel", "deadline"])
    stream.read(rng.choice(fleet.gateways).api, way, 0.1 * 15 ** rng.random())


def large(fleet: Fleet, rng: random.Random, streams: list[Stream]) -> None:
    """Its prompt takes a whole pool."""
    request = chat(prose((DECODE_PAGES - 1) * BLOCK_TOKENS - 16, random.Random(0)))
    begin(streams, request, "large").read(rng.choice(fleet.gateways).api)


def story(**fields: object) -> Json:
    return chat("Tell me a story about a lighthouse.", max_tokens=100, ignore_eos=True, **fields)


def storyteller(fleet: Fleet, rng: random.Random, streams: list[Stream]) -> None:
    begin(streams, story(), "stories").read(rng.choice(fleet.gateways).api)


def traveller(fleet: Fleet, rng: random.Random, streams: list[Stream]) -> None:
    """Asks for JSON. Half of its answers are cut at their `max_tokens`."""
    schema = {"type": "json_schema", "json_schema": {"name": "trip", "schema": TRIP}}
    request = chat(
        "Plan a trip, as JSON.", response_format=schema, max_tokens=rng.choice([30, 120])
    )
    begin(streams, request, "trips").read(rng.choice(fleet.gateways).api)


@contextmanager
def load(fleet: Fleet, *clients: Client) -> Iterator[list[Stream]]:
    """Each client asks again and again until the block ends. Streams are listed as they begin."""
    streams: list[Stream] = []

    def run(client: Client, done: threading.Event) -> None:
        rng = random.Random()
        while not done.wait(0.2 * rng.random()):
            client(fleet, rng, streams)

    with in_background(run, clients):
        yield streams


@contextmanager
def fault(fleet: Fleet, kind: str, up_to_ms: int | None = None) -> Iterator[None]:
    with ExitStack() as stack:
        for vllm in fleet.engines[1:]:
            stack.enter_context(vllm.fault(kind, up_to_ms))
        yield


def at_decode(fleet: Fleet, metric: str, **labels: str) -> float:
    return sum(vllm.metrics().sum(metric, **labels) for vllm in fleet.engines[1:])


@contextmanager
def late_writes(fleet: Fleet, cancels: int) -> Iterator[None]:
    """The block goes on until that many transfers were cancelled, and a late write was refused."""

    def counts() -> tuple[float, float]:
        cancelled = at_decode(fleet, "baton_fetches_total", outcome="cancelled")
        return cancelled, at_decode(fleet, "baton_stale_writes_refused_total")

    cancelled, refused = counts()
    yield
    wait_until(lambda: counts()[0] >= cancelled + cancels, f"{cancels} were cancelled")
    wait_until(lambda: counts()[1] > refused, "a late write was refused")
    print(f"{counts()[0] - cancelled} transfers cancelled, {counts()[1] - refused} writes refused")


def wait_for_more(streams: list[Stream], more: int) -> None:
    def complete() -> int:
        return sum(stream.finish_reason is not None for stream in streams)

    wanted = complete() + more
    wait_until(lambda: complete() >= wanted, f"{more} more answers were complete")


def under_way(streams: list[Stream], tenant: str, tokens_max: int) -> list[Stream]:
    mine = (it for it in streams if it.tenant == tenant and not it.error and not it.finish_reason)
    return [it for it in mine if 0 < len(it.event_ids) <= tokens_max]


def moved(fleet: Fleet, streams: list[Stream]) -> list[Stream]:
    """Those that lost their decode in mid-answer. Only a gateway's log tells that."""
    lines = (line for gateway in fleet.gateways for line in gateway.log().splitlines())
    moves = "".join(line for line in lines if "stream lost" in line or "worker silent" in line)
    return [it for it in streams if it.id in moves]


def expect_promises(fleet: Fleet, judge: Judge, streams: list[Stream], *also: str) -> None:
    def is_idle(vllm: Vllm) -> bool:
        return vllm.pages_in_use() == 0 == vllm.metrics().sum("vllm:kv_cache_usage_perc")

    living = [vllm for vllm in fleet.engines if vllm.process.poll() is None]
    wait_until(lambda: all(map(is_idle, living)), "pages were back", 60)
    assert sum(vllm.metrics().sum("baton_seal_failures_total") for vllm in living) == 0
    judge.expect(streams, *REFUSED, *ENDED_EARLY, *also)
    # A stream that has begun goes on, whatever becomes of its worker.
    assert not [it for it in streams if it.text and it.error in REFUSED]
    assert judge.control
    began, ended = min(it.sent_at for it in streams), max(it.ended_at for it in streams)
    if (share := judge.control.void_share(began, ended)) > 0.05:
        pytest.skip(f"P1, P3 and P4 held. P2 and P5 are unproven: {share:.0%} of the time is void")


def test_cancels_race_with_writes(fleet: Fleet, judge: Judge) -> None:
    with load(fleet, *[patient] * 3, *[impatient] * 5) as streams:
        with fault(fleet, "delay-writes", 1500), late_writes(fleet, 40):
            wait_for_more(streams, 12)
    expect_promises(fleet, judge, streams)


def test_the_same_in_a_full_pool(fleet: Fleet, judge: Judge) -> None:
    def is_full(vllm: Vllm) -> bool:
        pages = vllm.sidecar()["pages"]
        return bool(pages["free"] + pages["cached"] <= 0.05 * DECODE_PAGES)

    with load(fleet, *[patient] * 5, *[impatient] * 6, large) as streams:
        with fault(fleet, "delay-writes", 2000), late_writes(fleet, 25):
            wait_until(lambda: any(map(is_full, fleet.engines[1:])), "a pool was full")
            wait_for_more(streams, 8)
    expect_promises(fleet, judge, streams)


def test_no_write_is_applied_for_ten_seconds(fleet: Fleet, judge: Judge) -> None:
    with load(fleet, *[patient] * 4, *[impatient] * 3) as streams:
        wait_for_more(streams, 4)
        with fault(fleet, "reorder-writes", 200), late_writes(fleet, 5):
            with fault(fleet, "hold-writes"):
                time.sleep(10)
        wait_for_more(streams, 8)
    expect_promises(fleet, judge, streams)


def test_a_decode_is_stopped_for_forty_seconds(fleet: Fleet, judge: Judge) -> None:
    vllm, worker = fleet.engines[1], fleet.workers[1]
    with load(fleet, *[patient] * 3, *[impatient] * 2, *[storyteller] * 3) as streams:
        wait_until(lambda: worker.metric("baton_streams") >= 2, "it had streams")
        with vllm.frozen():
            end = time.monotonic() + 40
            wait_for_more(streams, 8)
            time.sleep(max(0, end - time.monotonic()))
        tokens = worker.metric("baton_generation_tokens_total")
        wait_until(
            lambda: worker.metric("baton_generation_tokens_total") > tokens + 40, "it served"
        )
    expect_promises(fleet, judge, streams)


def test_three_times_the_load_that_it_can_serve(fleet: Fleet, judge: Judge) -> None:
    def modest(fleet: Fleet, rng: random.Random, streams: list[Stream]) -> None:
        begin(streams, user(0), "modest").read(rng.choice(fleet.gateways).api)

    def polite(fleet: Fleet, rng: random.Random, streams: list[Stream]) -> None:
        mine: list[Stream] = []
        patient(fleet, rng, mine)
        streams += mine
        time.sleep(1 if mine[0].error else 0)

    began = time.monotonic()
    with load(fleet, *[polite] * 24) as first:
        time.sleep(8)
        wait_for_more(first, 4)
    rate = sum(it.finish_reason is not None for it in first) / (time.monotonic() - began)
    rng, began = random.Random(), time.monotonic()
    with load(fleet, modest, impatient) as streams, ThreadPoolExecutor(500) as pool:
        due = began
        while due < began + 20:
            due += rng.expovariate(3 * rate)
            time.sleep(max(0, due - time.monotonic()))
            pool.submit(patient, fleet, rng, streams)
    served = sum(it.finish_reason is not None for it in streams) / (time.monotonic() - began)
    print(f"{rate:.1f} answers a second at its best, and {served:.1f} at three times that load")
    print("The modest tenant:", [it.error or "ok" for it in streams if it.tenant == "modest"])
    assert any(it.error == "busy" for it in streams)
    # What is admitted is served, unless the machine itself has faltered.
    assert judge.control
    steady = [it for it in streams if not judge.control.is_void(it.sent_at, it.sent_at + 5)]
    failed = sum(it.error == "unavailable" for it in steady)
    assert failed <= 2 + 0.02 * sum(it.error != "busy" for it in steady)
    expect_promises(fleet, judge, first + streams)


def test_a_cancel_does_not_wait_for_a_vllm_to_read_its_request(fleet: Fleet, judge: Judge) -> None:
    with ExitStack() as stack:
        for vllm in fleet.engines:
            stack.enter_context(vllm.frozen())
        streams = [
            Stream(plainly(user(0))).read(gateway.api, way, after_s)
            for gateway, after_s in zip(fleet.gateways, [0.01, 0.3], strict=True)
            for way in ["cancel", "deadline", ""]
        ]
    expect_promises(fleet, judge, streams)


def test_a_duplicate_at_another_gateway_gets_the_same_sample(fleet: Fleet, judge: Judge) -> None:
    first, second = (gateway.api for gateway in fleet.gateways)
    streams: list[Stream] = []
    overlaps = 0
    with ThreadPoolExecutor() as pool:
        while overlaps < 2:
            assert len(streams) < 40
            original = begin(streams, story(temperature=1))
            reading = pool.submit(original.read, first)
            while not (original.text or reading.done()):
                time.sleep(0.05)
            streams.append(duplicate := Stream(original.request, id=original.id).insist([second]))
            if reading.result().text:
                assert (original.error, original.usage["completion_tokens"]) == ("", 100)
                assert (duplicate.text, duplicate.usage) == (original.text, original.usage)
                overlaps += duplicate.first_token_at < original.ended_at
    judge.expect(streams, "sampled", *REFUSED)


def first_tokens(stream: Stream, api: str, count: int) -> Stream:
    """Hangs up after that many more events."""
    wanted = len(stream.event_ids) + count
    wait_until(lambda: len(stream.read(api, events_max=wanted).event_ids) >= wanted, "it had begun")
    return stream


def test_an_old_resume_gets_the_answer_that_another_gateway_has_finished(fleet: Fleet) -> None:
    first, second = (gateway.api for gateway in fleet.gateways)
    for _ in range(6):
        stream = first_tokens(begin([], story(temperature=1.5) | {"max_tokens": 40}), first, 4)
        again = deepcopy(stream)
        assert first_tokens(stream, second, 4).insist([second]).finish_reason
        assert again.insist([first]).text == stream.text


def test_a_seeded_resume_does_not_repeat_its_start(fleet: Fleet) -> None:
    api, agreements = fleet.gateways[0].api, 0
    vocabulary = json.loads((MODEL / "tokenizer.json").read_text())["model"]["vocab"]
    digits = {"allowed_token_ids": [vocabulary[it] for it in "0123456789"], "temperature": 2}
    for seed in (42, 1, 2, 3):
        request = chat("Give me a long random number.", max_tokens=60, seed=seed, **digits)
        start = first_tokens(begin([], request), api, 20)
        text, rest = start.text, start.insist([api]).text[20:]
        assert len(rest) == 40
        # A few tokens may have been made after the hang-up.
        agreements += max(sum(map(str.__eq__, text[:20], rest[skip:])) for skip in range(10))
    # Of 80. True samples agree in about one place of five.
    assert agreements <= 52


def test_an_answer_with_state_is_had_after_its_client_hangs_up(fleet: Fleet, judge: Judge) -> None:
    first, second = (gateway.api for gateway in fleet.gateways)
    schema = {"type": "json_schema", "json_schema": {"name": "trip", "schema": TRIP}}
    trip = chat("Plan a trip, as JSON.", response_format=schema, max_tokens=120)
    streams: list[Stream] = []
    for request in (story(presence_penalty=0.1), trip):
        first_tokens(begin(streams, request), first, 5).insist([second])
    judge.expect(streams)


def test_answers_resume_after_their_gateway_is_killed(fleet: Fleet, judge: Judge) -> None:
    doomed, other = fleet.gateways

    def reader(fleet: Fleet, rng: random.Random, streams: list[Stream]) -> None:
        temperature = rng.choice([0, 1, 1])
        stream = begin(streams, story(temperature=temperature), f"temperature-{temperature}")
        if stream.read(doomed.api).text:
            stream.insist([other.api])

    with load(fleet, *[reader] * 6, *[patient] * 2) as streams:
        wait_until(
            lambda: len(under_way(streams, "temperature-1", 60)) >= 2,
            "two sampled answers were under way",
        )
        doomed.kill()
    resumed = [it for it in streams if it.connections > 1]
    assert any(it.tenant == "temperature-1" for it in resumed)
    for stream in resumed:
        replay = Stream(stream.request, stream.tenant, stream.id).read(other.api)
        assert replay.text == stream.text or replay.status == 429
    doomed.start()
    doomed.wait_until_ready()
    for stream in resumed:
        replay = Stream(stream.request, stream.tenant, stream.id).insist([other.api])
        assert (replay.text, replay.usage["completion_tokens"]) == (stream.text, 100)
    print(f"{len(resumed)} resumed, {other.metric('baton_streams_adopted_total')} of them running")
    expect_promises(fleet, judge, streams, "sampled", "broken")


@pytest.mark.parametrize("kind", ["gateways", "workers", "table", "all"])
def test_an_answer_outlives_all_nodes_of_a_kind_if_they_restart_in_place(
    fleet: Fleet, kind: str
) -> None:
    kinds = {"table": [fleet.table], "workers": fleet.workers, "gateways": fleet.gateways}
    nodes: list[Node] = [it for name in kinds if kind in (name, "all") for it in kinds[name]]
    api = fleet.gateways[0].api
    stream = begin([], story(temperature=1.5) | {"max_tokens": 300})
    with ThreadPoolExecutor() as pool:
        pool.submit(stream.insist, [api])
        wait_until(lambda: stream.event_ids, "it had begun")
        for node in nodes:
            node.kill()
        assert not stream.finish_reason
        for node in nodes:
            node.start()
    for node in nodes:
        node.wait_until_ready()
    assert (stream.error, stream.usage["completion_tokens"]) == ("", 300)
    assert Stream(stream.request, id=stream.id).insist([fleet.gateways[1].api]).text == stream.text


def test_a_schema_is_never_spliced_whenever_its_worker_is_killed(
    fleet: Fleet, judge: Judge
) -> None:
    def interrupted() -> list[int]:
        return [len(it.event_ids) for it in moved(fleet, streams) if it.tenant == "trips"]

    kills = 0
    with load(fleet, *[traveller] * 6, storyteller) as streams:
        while kills < 3 or len(interrupted()) < 3:
            worker, kills = fleet.workers[1 + kills % 2], kills + 1
            assert kills < 20
            wait_until(lambda: under_way(streams, "trips", 20), "an answer was under way")
            time.sleep(random.random())
            worker.kill()
            worker.start()
            worker.wait_until_ready()
    print("The lengths of those that were interrupted:", interrupted())
    for stream in streams:
        if stream.tenant == "trips" and stream.finish_reason == "stop":
            jsonschema.validate(json.loads(stream.text), TRIP)
    expect_promises(fleet, judge, streams)


def test_plain_streams_go_on_when_their_vllm_is_killed(fleet: Fleet, judge: Judge) -> None:
    def with_a_story() -> Vllm | None:
        """Only three clients ask for anything else, and every story must be in mid-answer."""
        decodes = zip(fleet.engines[1:], fleet.workers[1:], strict=True)
        busy = (vllm for vllm, worker in decodes if worker.metric("baton_streams") > 3)
        stories = [it for it in streams if it.tenant == "stories" and math.isnan(it.ended_at)]
        return next(busy, None) if stories == under_way(streams, "stories", 80) else None

    with load(fleet, *[storyteller] * 6, *[traveller] * 2, patient) as streams:
        wait_until(with_a_story, "a decode had a story under way").kill()
    stories = [it for it in moved(fleet, streams) if it.tenant == "stories"]
    print(f"{len(stories)} stories went on at the other decode")
    assert stories and all(it.finish_reason for it in stories)
    expect_promises(fleet, judge, streams)
