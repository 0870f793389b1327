"""Each family's answers through a gateway, beside what vLLM's own parsers make of them.

Each needs a fleet of its own, so only gpt-oss runs without `--all-families`.
"""

import json
from collections.abc import Iterator
from pathlib import Path

import pytest
from clients import Json, chat
from families import ARGUMENTS, AS_JSON, FAMILIES, PARAMETERS, TEXT, THOUGHT, Family
from fleet import HTTP
from gateway import Fleet, Stream, admitted, behind_gateways, engine, plainly
from test_gateway_reasoning import saying

ROUTE = "/v1/chat/completions"


def pytest_generate_tests(metafunc: pytest.Metafunc) -> None:
    if "family" in metafunc.fixturenames:
        names = list(FAMILIES) if metafunc.config.getoption("--all-families") else ["gpt-oss"]
        metafunc.parametrize("family", names, indirect=True, scope="module")


@pytest.fixture(scope="module")
def family(request: pytest.FixtureRequest) -> Family:
    return FAMILIES[request.param]


@pytest.fixture(scope="module")
def fleet(family: Family, logs: Path, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Fleet]:
    saying("")
    family.save_model(model := tmp_path_factory.mktemp("model"))
    logs /= family.tool_parser
    engines = [
        engine(it, logs, it, model=model, blocks=10) for it in ("kv_producer", "kv_consumer")
    ]
    for vllm in engines:
        vllm.command += [*family.flags(), "--dtype=bfloat16", "--max-model-len=4096"]
        vllm.command += ["--logits-processors", "parrot:Echo"]
        vllm.environment["PYTHONPATH"] += f":{Path(__file__).parent}"
    with behind_gateways(engines, 1, "--ttft-objective=1m") as fleet:
        yield fleet


def asking(family: Family, text: str, is_strict: bool | None = None) -> Json:
    body = plainly(chat(saying(family.reasoning.replace("@", THOUGHT) + text), max_tokens=400))
    function = {
        "name": "edit",
        "description": "Edits.",
        "parameters": PARAMETERS,
        "strict": is_strict,
    }
    tools = {} if is_strict is None else {"tools": [{"type": "function", "function": function}]}
    return body | tools | {"chat_template_kwargs": {"enable_thinking": True}}


def meaning(message: Json) -> tuple[str, str, list[tuple[str, Json]]]:
    calls = [it.get("function", it) for it in message.get("tool_calls") or []]
    calls = [(it["name"], json.loads(it["arguments"])) for it in calls]
    return message.get("reasoning") or "", message["content"] or "", calls


def assert_means(fleet: Fleet, family: Family, body: Json, text: str, calls: list) -> None:
    wanted, api = (THOUGHT if family.reasoning else "", text, calls), fleet.gateways[0].api
    assert meaning(admitted(api + ROUTE, body).json()["choices"][0]["message"]) == wanted
    stream = Stream(body).insist([api])
    assert meaning(vars(stream) | {"content": stream.text}) == wanted
    # Reasoning, text and arguments all come as they are written.
    assert len(stream.event_ids) > (15 if calls else 3)


def test_an_answer_is_read_as_vllm_reads_it(fleet: Fleet, family: Family) -> None:
    for body, text, calls in [
        (asking(family, family.content.replace("@", TEXT)), TEXT, []),
        (asking(family, family.call, False), "", [("edit", ARGUMENTS)]),
    ]:
        assert_means(fleet, family, body, text, calls)
        [theirs] = admitted(fleet.engines[0].url + ROUTE, body).json()["choices"]
        assert meaning(theirs["message"]) == (THOUGHT if family.reasoning else "", text, calls)


def test_a_call_is_read_though_its_client_asks_for_every_token(
    fleet: Fleet, family: Family
) -> None:
    shown = {"skip_special_tokens": False, "include_stop_str_in_output": True}
    body = asking(family, family.call, False) | shown
    assert_means(fleet, family, body, "", [("edit", ARGUMENTS)])


def test_a_strict_call_passes_its_grammar(fleet: Fleet, family: Family) -> None:
    assert_means(fleet, family, asking(family, family.call, True), "", [("edit", ARGUMENTS)])


def test_a_json_answer_follows_its_reasoning(fleet: Fleet, family: Family) -> None:
    text = '{"a": [1, 2]}'
    header = "<|channel|>final json<|message|>" if family.tool_parser == "openai" else ""
    body = asking(family, header + text) | {"response_format": {"type": "json_object"}}
    assert_means(fleet, family, body, text, [])


def test_a_call_that_is_forced_is_made(fleet: Fleet, family: Family) -> None:
    for choice in ["required", {"type": "function", "function": {"name": "edit"}}]:
        body = asking(family, family.call, True) | {"tool_choice": choice}
        if family.tool_parser in ("mistral", "llama4_pythonic"):
            # vLLM's grammar is plain JSON, and not what the model would write.
            field = "arguments" if family.tool_parser == "mistral" else "parameters"
            listed = f'[{{"name": "edit", "{field}": {AS_JSON}}}]'
            is_bare = choice != "required" and family.tool_parser != "mistral"
            body["messages"] = asking(family, AS_JSON if is_bare else listed)["messages"]
        assert_means(fleet, family, body, "", [("edit", ARGUMENTS)])


@pytest.mark.parametrize("budget", [{}, {"thinking_token_budget": 300}], ids=str)
def test_a_call_is_forced_in_a_format_that_has_no_grammar(
    fleet: Fleet, family: Family, budget: Json
) -> None:
    if family.tool_parser not in ("gemma4", "minimax_m3"):
        pytest.skip("vLLM has a grammar for it")
    fields, api = budget | {"tool_choice": "required", "max_tokens": 400}, fleet.gateways[0].api
    at_once = asking(family, "", False) | {"messages": chat(saying(family.call))["messages"]}
    for body in [asking(family, TEXT, False), at_once]:
        [choice] = admitted(api + ROUTE, body | fields).json()["choices"]
        assert choice["message"]["tool_calls"][0]["function"]["name"] == "edit"
    assert meaning(choice["message"]) == ("", "", [("edit", ARGUMENTS)])


def test_a_budget_for_thinking_gets_no_request_refused(fleet: Fleet, family: Family) -> None:
    messages = asking(family, family.content.replace("@", TEXT))["messages"]
    body = {
        "messages": messages,
        "max_tokens": 400,
        "thinking": {"type": "enabled", "budget_tokens": 300},
    }
    answer = HTTP.post(fleet.gateways[0].api + "/v1/messages", json=body)
    assert answer.json().get("content", [{}])[-1].get("text") == TEXT, answer.text


@pytest.mark.parametrize("is_strict", [None, True])
def test_reasoning_in_messages_keeps_to_its_budget(
    fleet: Fleet, family: Family, is_strict: bool | None
) -> None:
    if family.tool_parser != "openai":
        pytest.skip("only gpt-oss's reasoning is in messages")
    body = asking(family, family.call, is_strict) | {"thinking_token_budget": 2, "max_tokens": 30}
    [choice] = admitted(fleet.gateways[0].api + ROUTE, body).json()["choices"]
    thought = choice["message"]["reasoning"]
    assert thought and THOUGHT.startswith(thought) and len(thought) < len(THOUGHT) / 2
