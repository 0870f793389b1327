"""Reasoning and calls through real gateways, from a model that is made to write a script."""

import json
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path

import pytest
from clients import Json, chat
from fleet import HTTP, wait_until
from gateway import Fleet, Stream, behind_gateways, engine, plainly
from parrot import CODE, THOUGHT

PARAMETERS = {"properties": {"code": {"type": "string"}, "line": {"type": "integer"}}}
TOOLS = [{"type": "function", "function": {"name": "edit", "parameters": PARAMETERS}}]
EDITS = [{"code": CODE, "line": 7}, {"code": "1.10", "line": 7}]


@pytest.fixture(scope="module")
def fleet(logs: Path) -> Iterator[Fleet]:
    roles = "kv_producer", "kv_consumer", "kv_consumer"
    engines = [engine(f"vllm-{index}", logs, it) for index, it in enumerate(roles)]
    for vllm in engines:
        vllm.command += "--tool-call-parser qwen3_coder --reasoning-parser qwen3".split()
        vllm.command += ["--logits-processors", "parrot:Parrot"]
        vllm.environment["PYTHONPATH"] += f":{Path(__file__).parent}"
    with behind_gateways(engines, 2, "--ttft-objective=1m") as fleet:
        yield fleet


def asking(script: str, **fields: object) -> Json:
    return plainly(chat(script, tools=TOOLS, max_tokens=400, stop=" Observation:")) | fields


def assert_edits(stream: Stream) -> None:
    assert (stream.reasoning, stream.text, stream.error) == (THOUGHT, "Here.Done.", "")
    assert [json.loads(it["arguments"]) for it in stream.tool_calls] == EDITS
    assert stream.finish_reason == "tool_calls"
    assert stream.positions() == sorted(set(stream.positions()))


def is_within_a_call(stream: Stream) -> bool:
    return len(stream.tool_calls) == 1 and "x1" in stream.tool_calls[0]["arguments"]


def test_a_stream_resumes_after_each_of_its_events_at_either_gateway(fleet: Fleet) -> None:
    stream = Stream(asking("edits"))
    while not stream.finish_reason:
        assert stream.connections < 1000
        api = fleet.gateways[len(stream.event_ids) // 40 % 2].api
        stream.read(api, events_max=len(stream.event_ids) + 1)
    assert_edits(stream)
    assert stream.connections > len(stream.event_ids) > 50


def test_a_whole_answer_has_the_same_message(fleet: Fleet) -> None:
    url = f"{fleet.gateways[0].api}/v1/chat/completions"
    [choice] = HTTP.post(url, json=asking("edits")).raise_for_status().json()["choices"]
    message = choice["message"]
    assert (message["reasoning"], message["content"]) == (THOUGHT, "Here.Done.")
    assert [json.loads(it["function"]["arguments"]) for it in message["tool_calls"]] == EDITS


def test_a_call_that_fails_its_check_is_an_error(fleet: Fleet) -> None:
    api = fleet.gateways[0].api
    stream = Stream(asking("mistake")).read(api)
    assert (stream.status, stream.error, stream.finish_reason) == (200, "invalid_request", None)
    assert stream.tool_calls == [{"name": "edit", "arguments": '{"code": "a", "line": '}]
    whole = HTTP.post(f"{api}/v1/chat/completions", json=asking("mistake"))
    assert whole.status_code == 400 and "`line` is not of the type" in whole.text


def test_a_stream_whose_reasoning_is_hidden_is_never_silent(fleet: Fleet) -> None:
    body = asking("Tell a story.", stream=True, include_reasoning=False, ignore_eos=True)
    url = f"{fleet.gateways[0].api}/v1/chat/completions"
    with HTTP.stream("POST", url, json=body | {"max_tokens": 900}) as response:
        times = [time.monotonic()]
        for line, _ in zip(filter(None, response.iter_lines()), range(2), strict=False):
            assert line == ": ping"
            times.append(time.monotonic())
    assert len(times) == 3 and all(later - earlier < 10 for earlier, later in pairwise(times))


def test_a_call_resumes_after_its_gateway_is_killed(fleet: Fleet) -> None:
    doomed, other = fleet.gateways
    stream = Stream(asking("edits"))
    with ThreadPoolExecutor() as pool:
        pool.submit(stream.read, doomed.api)
        wait_until(lambda: is_within_a_call(stream), "a call was under way")
        doomed.kill()
    assert stream.error == "broken"
    assert_edits(stream.insist([other.api]))
    doomed.start()
    doomed.wait_until_ready()


def test_a_call_goes_on_after_its_decode_is_killed(fleet: Fleet) -> None:
    stream = Stream(asking("edits"))
    with ThreadPoolExecutor() as pool:
        pool.submit(stream.read, fleet.gateways[0].api)
        wait_until(lambda: is_within_a_call(stream), "a call was under way")
        busiest = max(fleet.engines[1:], key=lambda it: it.metrics().sum("vllm:num_requests_running"))
        busiest.kill()
        assert len(stream.tool_calls) == 1
    assert_edits(stream)
