"""Reasoning and calls through real gateways, from a model that is made to write a script."""

import json
import time
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import pairwise
from pathlib import Path

import anthropic
import httpx
import openai
import pytest
from clients import Json, chat
from fleet import HTTP, wait_until
from gateway import Fleet, Stream, admitted, behind_gateways, engine, plainly
from parrot import CODE, THOUGHT, call

PARAMETERS = {"properties": {"code": {"type": "string"}, "line": {"type": "integer"}}}
TOOLS = [{"type": "function", "function": {"name": "edit", "parameters": PARAMETERS}}]
EDITS = [{"code": CODE, "line": 7}, {"code": "1.10", "line": 7}]
# The operator's limit on any answer.
CAP = 900
MESSAGES, RESPONSES = "/v1/messages", "/v1/responses"
BODIES: dict[str, Json] = {
    MESSAGES: {
        "messages": [{"role": "user", "content": "edits"}],
        "tools": [{"name": "edit", "input_schema": PARAMETERS}],
        "max_tokens": 400,
        "stop_sequences": [" Observation:"],
    },
    RESPONSES: {
        "input": "edits",
        "tools": [{"type": "function", "name": "edit", "parameters": PARAMETERS}],
        "max_output_tokens": 400,
        "stop": " Observation:",
    },
}


@pytest.fixture(scope="module")
def fleet(logs: Path) -> Iterator[Fleet]:
    roles = "kv_producer", "kv_consumer", "kv_consumer"
    engines = [engine(f"vllm-{index}", logs, it) for index, it in enumerate(roles)]
    for vllm in engines:
        vllm.command += "--tool-call-parser qwen3_coder --reasoning-parser qwen3".split()
        vllm.command += ["--logits-processors", "parrot:Parrot"]
        vllm.command += ["--override-generation-config", json.dumps({"max_new_tokens": CAP})]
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


class Blocks:
    """A stream of Anthropic's blocks or of a response's items, over one connection or several."""

    def __init__(self, route: str) -> None:
        self.route, self.headers = route, {"Idempotency-Key": uuid.uuid4().hex}
        self.events: list[Json] = []

    def read(self, api: str) -> None:
        body = BODIES[self.route] | {"stream": True}
        with (
            suppress(httpx.TransportError),
            HTTP.stream("POST", api + self.route, json=body, headers=self.headers) as response,
        ):
            for line in response.iter_lines():
                if line.startswith("data: ") and "error" not in (event := json.loads(line[6:])):
                    self.events.append(event)
                    if "event_id" in event:
                        self.headers["Last-Event-ID"] = event["event_id"]

    def has_ended(self) -> bool:
        return self.events[-1]["type"] in ("message_stop", "response.completed")

    def texts(self) -> list[str]:
        """Each block's deltas, joined."""
        texts: dict[int, str] = {}
        for event in list(self.events):
            if (index := event.get("index", event.get("output_index"))) is not None:
                delta = event.get("delta", "")
                if isinstance(delta, dict):
                    delta = "".join(
                        delta.get(it, "") for it in ("thinking", "text", "partial_json")
                    )
                texts[index] = texts.get(index, "") + delta
        return list(texts.values())

    def is_in_a_call(self) -> bool:
        """A message holds its calls back, so there only the end of the text before them shows it."""
        stops = [it for it in list(self.events) if it["type"] == "content_block_stop"]
        return len(self.texts()) > 2 or len(stops) > 1

    def assert_resumes(self, api: str) -> None:
        wait_until(lambda: self.has_ended() or self.read(api), "it had ended", within_s=120)
        thought, before, *calls, after = self.texts()
        assert (thought, before, after) == (THOUGHT, "Here.", "Done.")
        assert list(map(json.loads, calls)) == EDITS
        ids = [it["event_id"] for it in self.events if "event_id" in it]
        assert len(ids) == len(set(ids))
        numbers = [it["sequence_number"] for it in self.events if "sequence_number" in it]
        assert numbers == list(range(len(numbers)))


def wait_for_calls(streams: list[Blocks]) -> None:
    wait_until(lambda: all(it.is_in_a_call() for it in streams), "calls were under way")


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


def test_each_choice_has_calls_with_ids_of_its_own(fleet: Fleet) -> None:
    url = f"{fleet.gateways[0].api}/v1/chat/completions"
    choices = admitted(url, asking("edits", n=2)).json()["choices"]
    calls = [call for it in choices for call in it["message"]["tool_calls"]]
    assert [json.loads(it["function"]["arguments"]) for it in calls] == 2 * EDITS
    assert len({it["id"] for it in calls}) == len(calls)


def test_a_call_that_cannot_be_read_arrives_as_it_was_written(fleet: Fleet) -> None:
    api, arguments = fleet.gateways[0].api, '{"code": "a", "line": \n' + call("a", line="seven")
    arguments += '\n[}"[}'
    stream = Stream(asking("mistake")).read(api)
    assert (stream.error, stream.finish_reason) == ("", "tool_calls")
    assert stream.tool_calls == [{"name": "edit", "arguments": arguments}]
    [choice] = admitted(f"{api}/v1/chat/completions", asking("mistake")).json()["choices"]
    assert [it["function"] for it in choice["message"]["tool_calls"]] == stream.tool_calls


def test_anthropics_sdk_gets_a_call_that_cannot_be_read_as_text(fleet: Fleet) -> None:
    client = anthropic.Anthropic(base_url=fleet.gateways[0].api, api_key="key", max_retries=9)
    body = BODIES[MESSAGES] | {"messages": [{"role": "user", "content": "mistake"}]}
    with client.messages.stream(**body, model="model") as stream:
        message = stream.get_final_message()
    assert "tool_use" not in [it.type for it in message.content]
    assert (message.content[-1].text, message.stop_reason) == (call("a", line="seven"), "tool_use")


def test_a_stream_whose_reasoning_is_hidden_is_never_silent(fleet: Fleet) -> None:
    body = asking("Tell a story.", stream=True, include_reasoning=False, ignore_eos=True)
    url = f"{fleet.gateways[0].api}/v1/chat/completions"
    with HTTP.stream("POST", url, json=body | {"max_tokens": 900}) as response:
        times = [time.monotonic()]
        for line, _ in zip(filter(None, response.iter_lines()), range(2), strict=False):
            assert line == ": ping"
            times.append(time.monotonic())
    assert len(times) == 3 and all(later - earlier < 10 for earlier, later in pairwise(times))


def test_anthropics_sdk_reads_thinking_and_calls_and_can_send_them_back(fleet: Fleet) -> None:
    client = anthropic.Anthropic(base_url=fleet.gateways[0].api, api_key="key", max_retries=9)
    body = BODIES[MESSAGES] | {"model": "model"}
    with client.messages.stream(**body) as stream:
        message = stream.get_final_message()
    thought, before, *calls, after = message.content
    assert (thought.thinking, before.text, after.text) == (THOUGHT, "Here.", "Done.")
    assert ([it.input for it in calls], message.stop_reason) == (EDITS, "tool_use")

    results = [{"type": "tool_result", "tool_use_id": it.id, "content": "Ok."} for it in calls]
    turns = [
        {"role": "assistant", "content": message.content},
        {"role": "user", "content": results},
    ]
    question = {"model": "model", "messages": body["messages"] + turns}
    usage = client.messages.create(**question, max_tokens=1).usage
    count = client.messages.count_tokens(**question).input_tokens
    assert count == usage.input_tokens + usage.cache_read_input_tokens > message.usage.input_tokens


def test_openais_sdk_reads_reasoning_and_calls_and_can_send_them_back(fleet: Fleet) -> None:
    client = openai.OpenAI(base_url=f"{fleet.gateways[0].api}/v1", api_key="key", max_retries=9)
    body = BODIES[RESPONSES] | {"model": "model"}
    extra = {"stop": body.pop("stop")}
    with client.responses.stream(**body, extra_body=extra) as stream:
        response = stream.get_final_response()
    thought, _, *calls, _ = response.output
    assert (thought.content[0].text, response.output_text) == (THOUGHT, "Here.Done.")
    assert [json.loads(it.arguments) for it in calls] == EDITS

    results = [
        {"type": "function_call_output", "call_id": it.call_id, "output": ""} for it in calls
    ]
    items = [{"role": "user", "content": "edits"}, *response.output, *results]
    later = client.responses.create(model="model", input=items, max_output_tokens=1)
    assert later.usage.input_tokens > response.usage.input_tokens


def test_thinking_ends_at_its_budget(fleet: Fleet) -> None:
    start = [
        {"role": "user", "content": "Tell a story."},
        {"role": "assistant", "content": "<think>"},
    ]
    body = {"messages": start, "max_tokens": 24, "ignore_eos": True, "temperature": 0}
    for budget, kinds in [(4, ["thinking", "text"]), (23, ["thinking"])]:
        thinking = {"thinking": {"type": "enabled", "budget_tokens": budget}}
        answer = HTTP.post(fleet.gateways[0].api + MESSAGES, json=body | thinking)
        assert [it["type"] for it in answer.json().get("content", [])] == kinds, answer.text


def test_a_limit_over_the_operators_is_served(fleet: Fleet) -> None:
    body = asking("mistake", max_tokens=CAP + 1, stop="<tool_call>")
    HTTP.post(f"{fleet.gateways[0].api}/v1/chat/completions", json=body).raise_for_status()


def test_blocks_resume_after_their_gateway_is_killed(fleet: Fleet) -> None:
    doomed, other = fleet.gateways
    streams = list(map(Blocks, BODIES))
    with ThreadPoolExecutor() as pool:
        for stream in streams:
            pool.submit(stream.read, doomed.api)
        wait_for_calls(streams)
        doomed.kill()
    assert not any(it.has_ended() for it in streams)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda it: it.assert_resumes(other.api), streams))
    doomed.start()
    doomed.wait_until_ready()


def test_blocks_go_on_after_their_decode_is_killed(fleet: Fleet) -> None:
    api, (_, doomed, spare) = fleet.gateways[1].api, fleet.workers
    streams = list(map(Blocks, BODIES))

    def begin(stream: Blocks) -> None:
        wait_until(lambda: stream.read(api) or stream.events, "it was admitted")

    with ThreadPoolExecutor() as pool:
        with spare.frozen():
            for stream in streams:
                pool.submit(begin, stream)
            wait_until(lambda: all(it.events for it in streams), "both had begun")
        wait_for_calls(streams)
        assert fleet.engines[1].metrics().sum("vllm:num_requests_running") == len(streams)
        doomed.kill()
        assert not any(it.has_ended() for it in streams)
    for stream in streams:
        stream.assert_resumes(api)
    doomed.start()
    doomed.wait_until_ready()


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
        busiest = max(
            fleet.engines[1:], key=lambda it: it.metrics().sum("vllm:num_requests_running")
        )
        busiest.kill()
        assert len(stream.tool_calls) == 1
    assert_edits(stream)
