"""`baton up --engine vllm`, through OpenAI's client: every answer is that of one plain vLLM."""

import json
import signal
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import gateway
import openai
import pytest
from clients import Json, ask, at_once, chat, salted, user, varied
from fleet import HTTP, MODEL, PATIENCE_S, Metrics, Vllm, running, wait_until
from gateway import CITY, Judge, Stream, plainly
from transformers import AutoTokenizer

TOOL = {"type": "function", "function": {"name": "weather", "parameters": CITY, "strict": True}}


class Up(gateway.Up):
    def __init__(self, logs: Path) -> None:
        flags = "--max-model-len 1024 --kv-cache-memory-bytes 500M --enable-auto-tool-choice"
        model = f"--model {MODEL} --served-model-name model"
        super().__init__(logs, model, *flags.split(), "--tool-call-parser=hermes")

    def client(self, tenant: str = "tenant") -> openai.OpenAI:
        # On a busy machine, vLLM may be too slow to render a request, and then it is told `busy`.
        return openai.OpenAI(
            base_url=f"{self.api}/v1", api_key=tenant, timeout=PATIENCE_S, max_retries=50
        )

    def pulls(self) -> float:
        metrics = Metrics(HTTP.get(self.fleet["nodes"][2]["admin"] + "/metrics").text)
        return metrics.sum("baton_fetches_total", outcome="arrived")


@pytest.fixture(scope="module")
def up(logs: Path) -> Iterator[Up]:
    with running(up := Up(logs)):
        yield up


@pytest.fixture(scope="module")
def judge(plain: Vllm, logs: Path) -> Judge:
    return Judge(plain, logs / "record.jsonl")


def answer_to(up: Up, request: Json, is_streamed: bool = False, tenant: str = "tenant") -> Stream:
    request = plainly(request)
    completions = up.client(tenant).chat.completions
    options: Json = {"model": "model", "messages": request["messages"], "extra_body": request}
    whole: Any
    if is_streamed:
        with completions.stream(**options, stream_options={"include_usage": True}) as events:
            for _ in events:
                pass
            whole = events.current_completion_snapshot
    else:
        whole = completions.create(**options)
    [choice] = whole.choices
    assert choice.message.role == "assistant"
    calls = [call.function for call in choice.message.tool_calls or []]
    return Stream(
        request,
        text=choice.message.content or "",
        tool_calls=[{"name": call.name, "arguments": call.arguments} for call in calls],
        finish_reason=choice.finish_reason,
        usage=whole.usage.model_dump(),
    )


def test_fifty_prompts_one_at_a_time(up: Up, judge: Judge) -> None:
    pulls = up.pulls()
    judge.expect(answer_to(up, salted(request)) for request in varied(50))
    wait_until(lambda: up.pulls() >= pulls + 50, "each had had its pages from prefill", 60)


def test_fifty_prompts_streamed_eight_at_a_time(up: Up, judge: Judge) -> None:
    judge.expect(at_once(lambda request: answer_to(up, request, True), varied(50), clients=8))


def test_several_turns(up: Up, judge: Judge) -> None:
    turns: list[str] = []
    for question in ["Name a large animal.", "Where does it live?", "What does it eat?"]:
        judge.expect([answer := answer_to(up, chat(*turns, question, max_tokens=24))])
        turns += [question, answer.text]


def test_characters_that_take_several_tokens(up: Up, judge: Judge) -> None:
    text = "🙂 日本語, привет, ñandú"
    request = chat(f"Repeat this: {text}", structured_outputs={"choice": [text]}, max_tokens=60)
    answers = [answer_to(up, request, is_streamed) for is_streamed in (False, True)]
    judge.expect(answers)
    assert [answer.text for answer in answers] == [text, text]


def test_a_json_schema(up: Up, judge: Judge) -> None:
    schema = {"type": "json_schema", "json_schema": {"name": "place", "schema": CITY}}
    request = chat("What is the capital of France?", response_format=schema, max_tokens=40)
    judge.expect([answer := answer_to(up, request, True)])
    assert json.loads(answer.text) == {"city": "Paris"}


@pytest.mark.parametrize(
    "choice", ["required", {"type": "function", "function": {"name": "weather"}}]
)
def test_a_tool_call(up: Up, judge: Judge, choice: object) -> None:
    options = {"tools": [TOOL], "tool_choice": choice, "parallel_tool_calls": False}
    request = chat("What is the weather in Paris?", max_tokens=60, **options)
    judge.expect(answers := [answer_to(up, request, streamed) for streamed in (False, True)])
    assert json.loads(answers[1].tool_calls[0]["arguments"]) == {"city": "Paris"}


def test_a_pattern_that_would_backtrack_for_ever_is_checked(up: Up) -> None:
    city = {"type": "string", "pattern": "^((a|a){40}~|a{40})$"}
    function = {"name": "weather", "parameters": CITY | {"properties": {"city": city}}}
    tool = {"type": "function", "function": function | {"strict": True}}
    options = {"tools": [tool], "tool_choice": "required", "parallel_tool_calls": False}
    answer = answer_to(up, chat("What is the weather in Paris?", max_tokens=100, **options))
    assert json.loads(answer.tool_calls[0]["arguments"])["city"].startswith("a" * 40)


def test_a_tools_result_and_an_answer_that_calls_none(up: Up, judge: Judge) -> None:
    request = chat("What is the weather in Paris?", tools=[TOOL], max_tokens=40)
    call = {"id": "1", "type": "function", "function": {"name": "weather", "arguments": "{}"}}
    request["messages"] += [
        {"role": "assistant", "content": "", "tool_calls": [call]},
        {"role": "tool", "tool_call_id": "1", "content": "It is raining."},
    ]
    judge.expect([answer_to(up, request, True), answer_to(up, chat("Hi", tools=[TOOL]))])


def test_sampling_fields(up: Up, judge: Judge, plain: Vllm) -> None:
    story = chat("Tell me a story about a lighthouse.", max_tokens=20)
    greedy = [{"frequency_penalty": 1.5}, {"repetition_penalty": 1.4}, {"logit_bias": {"260": -99}}]
    judge.expect(answer_to(up, story | fields) for fields in greedy)
    for fields in [{"temperature": 0.9, "top_k": 20, "seed": 5}, {"stop": ["time"]}]:
        assert answer_to(up, story | fields).text == ask(plain, story | fields).text


def test_the_other_routes(up: Up, plain: Vllm) -> None:
    body: Json = {"model": "model", "prompt": "Once upon", "temperature": 0}
    wanted = HTTP.post(f"{plain.url}/v1/completions", json=body).json()["choices"][0]["text"]
    assert up.client().completions.create(**body).choices[0].text == wanted
    got = up.client().responses.create(
        model="model", input="Hi", temperature=0, max_output_tokens=12
    )
    assert got.output_text == ask(plain, chat("Hi")).text


@pytest.mark.parametrize(
    "fields",
    [
        {"kv_transfer_params": {"do_remote_decode": True}},
        {"n": 129},
        {"logprob_token_ids": [1]},
        {"prompt_logprobs": 1000},
        {"temperature": -1},
        {"max_tokens": 1024},
        {"structured_outputs": {"json": {"type": "nonsense"}}},
        {
            "messages": [
                {"role": "user", "content": [{"type": "image_url", "image_url": {"url": "x"}}]}
            ]
        },
    ],
)
def test_what_cannot_be_honoured_gets_a_400(up: Up, fields: Json) -> None:
    with pytest.raises(openai.BadRequestError):
        answer_to(up, chat("Hi") | fields)


def test_a_schema_that_vllm_fails_ends_its_request_and_blames_no_worker(up: Up) -> None:
    """The first is refused by its trial. The second passes that, and meets a limit in decode."""
    client = up.client().with_options(max_retries=2)
    loop = {"type": "json_schema", "json_schema": {"name": "loop", "schema": {"$ref": "#"}}}
    with pytest.raises(openai.BadRequestError):
        client.chat.completions.create(**plainly(chat("Hi", response_format=loop)))
    [letter] = AutoTokenizer.from_pretrained(MODEL).encode(" a")
    costly = {"type": "regex", "pattern": " a(.*[aeio].{12}){300}"}
    fields = {"response_format": {"type": "structural_tag", "format": costly}, "max_tokens": 200}
    with pytest.raises(openai.InternalServerError, match="grammar cannot be followed"):
        client.chat.completions.create(**plainly(chat("Hi", logit_bias={letter: 100}, **fields)))
    metrics = Metrics(HTTP.get(up.fleet["nodes"][0]["admin"] + "/metrics").text)
    assert metrics.sum("baton_transfers_stalled") == 0


def test_only_one_tenant_and_salt_share_a_prefix(up: Up) -> None:
    def cached(tenant: str, **fields: str) -> int:
        usage = answer_to(up, user(3, max_tokens=1, **fields), tenant=tenant).usage
        return int(usage["prompt_tokens_details"]["cached_tokens"])

    assert [cached("a"), cached("b"), cached("a", cache_salt="x"), cached("a")] == [0, 0, 0, 64]


def test_a_chat_on_the_live_page(up: Up) -> None:
    live = up.fleet["live_url"]
    body = {"messages": chat("Hi")["messages"], "max_tokens": 4, "stream": True}

    def post() -> bool:
        url = f"{live}/v1/chat/completions"
        return "[DONE]" in HTTP.post(url, json=body, headers={"Origin": live}).text

    wait_until(post, "it had answered", 60)
    assert all(node["pages"] for node in HTTP.get(f"{live}/fleet").json()["nodes"][1:3])


def test_it_shows_progress_and_leaves_nothing_running(up: Up) -> None:
    assert "vLLM is loading the model: 0 of 2 ready" in up.log()
    up.process.send_signal(signal.SIGINT)
    assert up.process.wait(PATIENCE_S) == 0
    wait_until(lambda: not up.family(), "every process had ended", 60)
