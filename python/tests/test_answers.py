"""Behind the stock router, every answer is that of one plain vLLM, and decode prefills nothing.

A load that fails is a 500 here, so no recomputation can hide it.
"""

import json
import random
from collections.abc import Iterator
from pathlib import Path

import pytest
from clients import Answer, Json, Judge, ask, at_once, chat, prose, salted, user, varied
from fleet import BLOCK_TOKENS, Fleet, Vllm, behind_a_router
from scenarios import expect_recovery, last_tokens_only

CITY = {
    "type": "object",
    "properties": {"city": {"enum": ["London", "Paris", "Rome"]}},
    "required": ["city"],
    "additionalProperties": False,
}


@pytest.fixture(scope="module")
def fleet(logs: Path) -> Iterator[Fleet]:
    # Long prompts take several passes, which do not end where blocks do.
    prefill = Vllm("prefill", logs, "kv_producer", flags=["--max-num-batched-tokens", "250"])
    with behind_a_router(prefill, Vllm("decode", logs, "kv_consumer", blocks=200)) as fleet:
        yield fleet


def answers_to(fleet: Fleet, judge: Judge, requests: list[Json], clients: int = 1) -> list[Answer]:
    with last_tokens_only(fleet.decode) as answers:
        answers += at_once(lambda request: ask(fleet.router, request), requests, clients)
        judge.expect(answers)
    return answers


def test_fifty_prompts_one_at_a_time(fleet: Fleet, judge: Judge) -> None:
    answers_to(fleet, judge, [salted(request) for request in varied(50)])


def test_fifty_prompts_streamed_eight_at_a_time(fleet: Fleet, judge: Judge) -> None:
    answers_to(fleet, judge, [request | {"stream": True} for request in varied(50)], clients=8)


def test_prompts_that_end_around_the_end_of_a_block(fleet: Fleet, judge: Judge) -> None:
    template = ask(fleet.router, chat("a")).prompt_tokens - 1
    lengths = [2 * BLOCK_TOKENS + beyond for beyond in (-1, 0, 1, 2)]
    # Each begins as the last did, and the second time both caches have seen all of it.
    requests = [chat(prose(length - template, random.Random(0))) for length in lengths] * 2
    assert [answer.prompt_tokens for answer in answers_to(fleet, judge, requests)] == lengths * 2


def test_the_same_prompt_from_several_clients_at_once(fleet: Fleet, judge: Judge) -> None:
    answers_to(fleet, judge, [salted(user(0))] * 6, clients=6)


def test_several_turns(fleet: Fleet, judge: Judge) -> None:
    turns: list[str] = []
    for question in ["Name a large animal.", "Where does it live?", "What does it eat?", "Why?"]:
        [answer] = answers_to(fleet, judge, [chat(*turns, question, max_tokens=24)])
        turns += [question, answer.text]


def test_a_json_schema(fleet: Fleet, judge: Judge) -> None:
    schema = {"type": "json_schema", "json_schema": {"name": "place", "schema": CITY}}
    request = chat("What is the capital of France?", response_format=schema, max_tokens=40)
    [answer] = answers_to(fleet, judge, [request])
    assert json.loads(answer.text) == {"city": "Paris"}


def test_a_tool(fleet: Fleet, judge: Judge) -> None:
    tool = {"type": "function", "function": {"name": "weather", "parameters": CITY, "strict": True}}
    choice = {"type": "function", "function": {"name": "weather"}}
    # So small a model needs an example.
    example = '<tool_call>\n{"name": "weather", "arguments": {"city": "Rome"}}\n</tool_call>'
    turns = ["What is the weather in Rome?", example, "What is the weather in Paris?"]
    request = chat(*turns, tools=[tool], tool_choice=choice, max_tokens=48)
    [answer] = answers_to(fleet, judge, [request])
    [call] = answer.tool_calls
    assert (call["name"], json.loads(call["arguments"])) == ("weather", {"city": "Paris"})


def test_every_page_comes_back(fleet: Fleet, judge: Judge) -> None:
    expect_recovery(fleet, judge)
