"""A fleet in the middle of a rolling update: two sets of weights and two templates, under one name.

The last test kills two of the three decodes.
"""

import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from clients import chat, salted
from fleet import MODEL, wait_until
from gateway import Fleet, Stream, behind_gateways, engine, plainly
from poison import SEED

TEMPLATE = "{% for it in messages %}{{ it.content }}{% endfor %}"


@pytest.fixture(scope="module")
def fleet(logs: Path, other_model: Path) -> Iterator[Fleet]:
    prefills = [engine("vllm-prefill-old", logs, "kv_producer")]
    prefills += [engine("vllm-prefill-new", logs, "kv_producer", model=other_model)]
    prefills[1].command += ["--chat-template", TEMPLATE]
    models = [MODEL, MODEL, other_model]
    decodes = [engine(f"vllm-{i}", logs, "kv_consumer", model=it) for i, it in enumerate(models)]
    # Both stages must have the same class, but only a decode is given a seed.
    for vllm in prefills + decodes:
        vllm.command += ["--worker-extension-cls", "poison.Poison"]
        vllm.environment["PYTHONPATH"] += f":{Path(__file__).parent}"
    objectives = "--ttft-objective=3s", "--ttft-objective-per-1k=3s"
    with behind_gateways(prefills + decodes, 1, *objectives) as fleet:
        yield fleet


def story(**fields: object) -> Stream:
    return Stream(plainly(salted(chat("Tell me a story.", ignore_eos=True, **fields))))


def test_a_renderer_with_another_template_is_not_believed(fleet: Fleet) -> None:
    api = fleet.gateways[0].api
    streams = [story().insist([api])]
    for vllm, worker in zip(fleet.engines[:2], fleet.workers, strict=False):
        with vllm.frozen(), worker.frozen():
            streams += [story().read(api) for _ in range(4)]
    assert len({it.usage["prompt_tokens"] for it in streams if it.finish_reason}) == 1


def test_a_stream_does_not_go_on_with_other_weights(fleet: Fleet) -> None:
    api, old, new = fleet.gateways[0].api, fleet.workers[2:4], fleet.workers[4:]
    stream = story(max_tokens=900)
    with ThreadPoolExecutor() as pool:
        pool.submit(wait_until, lambda: stream.read(api).event_ids, "it was admitted")
        wait_until(lambda: stream.event_ids, "it had begun")
        gone = old if any(it.metric("baton_streams") for it in old) else new
        for worker in gone:
            worker.kill()
        killed_at = time.time()
    for worker in gone:
        worker.start()
    for worker in gone:
        worker.wait_until_ready()
    assert stream.error == "unavailable" and stream.ended_at - killed_at < 15


def test_a_request_and_its_retries_kill_no_more_than_two_decodes(fleet: Fleet) -> None:
    api, request = fleet.gateways[0].api, story(seed=SEED).request

    def dead() -> int:
        return sum(vllm.process.poll() is not None for vllm in fleet.engines)

    def retry() -> Stream:
        return Stream(request).read(api)

    wait_until(lambda: retry() and dead() >= 2, "two had died")
    assert [retry().error for _ in range(5)] == ["unavailable"] * 5
    assert story().insist([api]).finish_reason and dead() == 2
