"""What a client sends is obeyed or refused, and harms no vLLM. These vLLMs have an operator's flags."""

import json
import re
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, get_args

import httpx
import parity
import pytest
from clients import Json
from fleet import HTTP, MODEL, Metrics, Vllm, wait_until
from gateway import CITY, Fleet, behind_gateways, engine
from parity import CHAT, COMPLETIONS, HI, MESSAGES, RESPONSES, Case
from transformers import AutoTokenizer

DOCS = Path(__file__).parents[2] / "docs" / "request-fields.md"
PROMPTS: dict[str, Json] = {
    CHAT: {"messages": HI, "max_tokens": 8},
    COMPLETIONS: {"prompt": "Once upon", "max_tokens": 8},
    RESPONSES: {"input": "Hi", "max_output_tokens": 8},
}
# These do nothing to an answer at vLLM's own routes.
IDLE = {"request_id", "session_id", "stream_interval", "length_penalty", "return_token_offsets"}
IDLE |= {"mm_payload", "return_mm_kwargs", "routed_experts_prompt_start"}
IDLE |= {"spaces_between_special_tokens"}
OVERFLOW = {"type": "string", "pattern": "(" * 100_000 + "a" + ")" * 100_000}


@pytest.fixture(scope="module")
def fleet(logs: Path) -> Iterator[Fleet]:
    engines = [engine("vllm-0", logs, "kv_producer"), engine("vllm-1", logs, "kv_consumer")]
    with behind_gateways(engines, 1, "--ttft-objective=5m") as fleet:
        yield fleet


def post(fleet: Fleet, route: str, fields: Json) -> httpx.Response:
    """On a busy machine, a render may be told `busy`."""
    body = {"model": "model", "temperature": 0} | PROMPTS[route] | fields

    def answer() -> httpx.Response | None:
        response = HTTP.post(fleet.gateways[0].api + route, json=body)
        return None if response.status_code == 429 else response

    return wait_until(answer, "it was not busy")


def refusal(fleet: Fleet, route: str, fields: Json) -> str:
    """The message of a 400 that names one of the fields. Every vLLM has outlived it."""
    response = post(fleet, route, fields)
    assert response.status_code == 400, response.text[:500]
    assert all(HTTP.get(f"{it.url}/health").is_success for it in fleet.engines)
    error = response.json()["error"]
    assert error["param"] in fields, error
    return str(error["message"])


def text_of(response: httpx.Response) -> str:
    answer = response.raise_for_status().json()
    if "output" in answer:
        return str(answer["output"][0]["content"][0]["text"])
    [choice] = answer["choices"]
    return str(choice["text"] if "text" in choice else choice["message"]["content"])


def assert_as_plain(fleet: Fleet, plain: Vllm, route: str, fields: Json) -> str:
    body = {"model": "model", "temperature": 0} | PROMPTS[route] | fields
    text = text_of(post(fleet, route, fields))
    assert text == text_of(HTTP.post(plain.url + route, json=body))
    return text


def formatted(schema: Json) -> Json:
    return {
        "response_format": {"type": "json_schema", "json_schema": {"name": "s", "schema": schema}}
    }


def tool(parameters: Json) -> Json:
    function = {"name": "f", "parameters": parameters, "strict": True}
    return {"tools": [{"type": "function", "function": function}]}


def test_an_answer_differs_from_plain_vllms_only_as_listed(fleet: Fleet, plain: Vllm) -> None:
    def unlisted(case: Case) -> list[object]:
        found = parity.differences(*(parity.ask(it, case) for it in urls))
        left = {path: it for path, it in found.items() if not parity.is_listed(case, path, it[1])}
        return [(case.route, str(case.fields)[:200], left)] if left else []

    urls = fleet.gateways[0].api, plain.url
    with ThreadPoolExecutor(4) as pool:
        found = [it for found in pool.map(unlisted, parity.SERVED) for it in found]
    assert not found, "\n".join(map(str, found))


def test_each_route_and_field_of_vllms_is_compared_or_refused(fleet: Fleet, plain: Vllm) -> None:
    description = HTTP.get(f"{plain.url}/openapi.json").json()
    routes = {it.route for it in parity.SERVED}
    assert description["paths"].keys() - routes - {"/health"} <= set(parity.OTHER_ROUTES)
    for route, body in parity.BODIES.items():
        models = re.findall(
            r"schemas/(\w+)", json.dumps(description["paths"][route]["post"]["requestBody"])
        )
        known = {
            name for it in models for name in description["components"]["schemas"][it]["properties"]
        }
        sent = {
            name for it in parity.SERVED if it.route == route for name in body | (it.fields or {})
        }
        assert len(known) > 1 and not known - sent - parity.REFUSED.keys(), route
        for name in known - sent:
            fields = {name: parity.REFUSED[name]} | (
                {"messages": HI} if route == "/tokenize" else {}
            )
            response = parity.ask(fleet.gateways[0].api, Case(route, fields))
            assert (response.status_code, response.json()["error"]["param"]) == (400, name), route


def test_the_docs_list_each_difference_from_vllm() -> None:
    paths = [it for names in parity.DIFFERENCES.values() for it in names]
    names = [it.split(".")[-1] for it in paths] + [*parity.REFUSED, *parity.OTHER_ROUTES]
    listed = DOCS.read_text().partition("## Differences from vLLM")[2]
    assert not [it for it in names if f"`{it}`" not in listed]


def test_a_prompts_scores_are_the_same_in_a_retry_and_tell_another_tenant_nothing(
    fleet: Fleet,
) -> None:
    def ask(tenant: str, id: str) -> Json:
        headers = {"Authorization": f"Bearer {tenant}", "X-Request-Id": id}
        return dict(HTTP.post(url, json=body, headers=headers).raise_for_status().json())

    url, body = fleet.gateways[0].api + COMPLETIONS, {"prompt": "c " * 70, "prompt_logprobs": 1}
    first = ask("a", "scores")
    with fleet.engines[1].frozen():
        assert ask("a", "scores")["choices"] == first["choices"]
    for other in ask("b", "scores"), ask("a", "other"):
        assert other["usage"]["prompt_tokens_details"]["cached_tokens"] == 0
        assert len(other["choices"][0]["prompt_logprobs"]) == other["usage"]["prompt_tokens"]


def models() -> Iterator[tuple[str, Any, Any, set[str]]]:
    """A route, one of vLLM's models, what puts that in a body, and the fields that need no listing.

    Those are the gateway's own, or do nothing to an answer.
    """
    from openai.types import responses, shared
    from vllm.entrypoints.generate.base import protocol as base
    from vllm.entrypoints.openai.chat_completion import protocol as chats
    from vllm.entrypoints.openai.completion.protocol import CompletionRequest
    from vllm.entrypoints.openai.responses.protocol import ResponsesRequest
    from vllm.renderers import chat_utils
    from vllm.sampling_params import StructuredOutputsParams

    # From 0.33 on, that is a package.
    messages = chat_utils.types if hasattr(chat_utils, "__path__") else chat_utils
    message = messages.CustomChatCompletionMessageParam
    own = {"model", "stream", "stop", "cache_salt", "user"} | IDLE
    idle = {"metadata", "store", "service_tier", "prompt_cache_key"}
    idle |= {"max_tool_calls"}
    idle |= {"prompt_cache_options", "prompt_cache_retention", "safety_identifier"}
    yield CHAT, chats.ChatCompletionRequest, lambda it: it, own
    yield COMPLETIONS, CompletionRequest, lambda it: it, own
    yield RESPONSES, ResponsesRequest, lambda it: it, own | idle
    yield CHAT, base.StreamOptions, lambda it: {"stream_options": it}, {"include_usage"}
    yield CHAT, message, lambda it: {"messages": [HI[0] | it]}, set()
    yield CHAT, StructuredOutputsParams, lambda it: {"structured_outputs": it}, set()
    yield CHAT, chats.ChatCompletionToolsParam, lambda it: {"tools": [it]}, set()
    yield CHAT, base.FunctionDefinition, lambda it: {"tools": [{"function": it}]}, set()
    yield RESPONSES, shared.Reasoning, lambda it: {"reasoning": it}, set()
    yield RESPONSES, responses.ResponseTextConfig, lambda it: {"text": it}, set()

    def in_format(it: Json) -> Json:
        return {"response_format": {"type": "json_schema", "json_schema": it}}

    def in_tag(it: Json) -> Json:
        return {"response_format": {"type": "structural_tag"} | it}

    yield CHAT, base.JsonSchemaResponseFormat, in_format, set()
    for model in get_args(base.AnyStructuralTagResponseFormat):
        yield CHAT, model, in_tag, set()


def names_in(model: Any) -> set[str]:
    if fields := getattr(model, "model_fields", None):
        return {it.alias or name for name, it in fields.items()}
    return {name for name in model.__annotations__ if not name.startswith("_")}


def test_the_gateway_reads_each_field_that_vllm_knows_and_passes_on_no_other(fleet: Fleet) -> None:
    def complaint(route: str, fields: Json) -> str:
        """The gateway's own begin with a field's path. Nothing fits a list of lists of nulls."""
        response = post(fleet, route, one_token[route] | fields)
        message = "" if response.is_success else response.json()["error"]["message"]
        return message if message.startswith(("`", "This value of `", "The body is not")) else ""

    one_token = {route: {list(fields)[-1]: 1} for route, fields in PROMPTS.items()}
    every = {name for _, model, _, _ in list(models())[:3] for name in names_in(model)}
    for index, (route, model, place, unlisted) in enumerate(models()):
        for name in names_in(model) - unlisted:
            said = complaint(route, place({name: [[None]]}))
            assert name in said or said.startswith("The body is not"), (model, name, said)
        # vLLM would ignore one of these, if the gateway took it for allowed.
        for name in every - names_in(model) if index < 3 else ():
            said = complaint(route, {name: [[None]]})
            is_renamed = name in ("max_completion_tokens", "stream_options", "tool_choice")
            # A later version takes these in a response too.
            is_renamed |= route == RESPONSES and name in ("min_tokens", "thinking_token_budget")
            assert is_renamed or not re.match("`.*` must be", said), (model, name, said)


def test_each_variable_that_a_parser_reads_is_passed_on() -> None:
    import vllm

    from baton_kv.routes import PARSERS_VARIABLES

    folders = [Path(vllm.__file__).parent / it for it in ("parser", "reasoning", "tool_parsers")]
    code = "".join(file.read_text() for it in folders for file in it.rglob("*.py"))
    assert set(re.findall(r'chat\w*kwargs\.get\(\s*"(\w+)"', code)) == PARSERS_VARIABLES


def test_the_gateway_reads_each_field_that_vllms_anthropic_route_knows(fleet: Fleet) -> None:
    from vllm.entrypoints.anthropic.protocol import AnthropicMessagesRequest

    for name in names_in(AnthropicMessagesRequest) - {"metadata"} - IDLE:
        response = HTTP.post(
            fleet.gateways[0].api + MESSAGES, json=PROMPTS[CHAT] | {name: [[None]]}
        )
        said = response.json()["error"]["message"]
        assert said.startswith((f"`{name}", "The body is not")), (name, said)


def test_a_schemas_fields_keep_their_order(fleet: Fleet, plain: Vllm) -> None:
    fields = {"working": {"enum": ["a"]}, "answer": {"enum": [1]}}
    schema = {"type": "object", "properties": fields, "required": list(fields)}
    question = [{"role": "user", "content": "What is 7 times 6? Answer in JSON."}]
    options = formatted(schema) | {"messages": question, "max_tokens": 12}
    assert re.match(r'{\s*"working"', assert_as_plain(fleet, plain, CHAT, options))


@pytest.mark.parametrize("rules", [{"format": "iri"}, {"pattern": "(?!a)"}], ids=min)
def test_a_schema_that_cannot_be_enforced_is_refused_wherever_it_is(
    fleet: Fleet, rules: Json
) -> None:
    schema = {"type": "object", "properties": {"a": {"type": "string"} | rules}}
    text = {"text": {"format": {"type": "json_schema", "name": "s", "schema": schema}}}
    for route, fields in [
        (CHAT, formatted(schema)),
        (CHAT, tool(schema) | {"tool_choice": "required"}),
        (COMPLETIONS, {"structured_outputs": {"json": json.dumps(schema)}}),
        (RESPONSES, text),
    ]:
        assert "cannot be enforced" in refusal(fleet, route, fields)


def test_an_answer_that_breaks_a_rule_which_no_grammar_holds_is_a_500(fleet: Fleet) -> None:
    never = {"type": "object", "properties": {"a": {"const": 1}}, "required": ["a"]}
    never |= {"additionalProperties": False, "not": {"required": ["a"]}}
    strict = tool(never) | {"tool_choice": "required", "parallel_tool_calls": False}
    strict["tools"][0]["function"]["strict"] = True
    for fields in [formatted(never), strict]:
        response = post(fleet, CHAT, fields | {"max_tokens": 60})
        assert (response.status_code, response.json()["error"]["code"]) == (500, "invalid_answer")


def test_a_number_is_held_to_its_bounds_whatever_the_model_would_write(fleet: Fleet) -> None:
    [nine] = AutoTokenizer.from_pretrained(MODEL).encode("9")
    rules = {"type": "number", "minimum": 0.25, "maximum": 0.5}
    fields = formatted(rules) | {"logit_bias": {nine: 100}, "max_tokens": 80}
    assert 0.25 <= json.loads(text_of(post(fleet, CHAT, fields))) <= 0.5


def test_a_matcher_that_meets_a_limit_ends_no_answer_as_a_success(fleet: Fleet) -> None:
    [letter] = AutoTokenizer.from_pretrained(MODEL).encode(" a")
    format = {"type": "regex", "pattern": " a(.*[aeio].{12}){300}"}
    fields = {"response_format": {"type": "structural_tag", "format": format}}
    response = post(fleet, CHAT, fields | {"logit_bias": {letter: 100}, "max_tokens": 200})
    assert response.status_code >= 500, response.text
    post(fleet, CHAT, formatted(CITY)).raise_for_status()


@pytest.mark.parametrize("token", ["\t", "<|im_start|>"])
def test_a_string_keeps_to_its_schema_whatever_the_model_would_write(
    fleet: Fleet, token: str
) -> None:
    encode = AutoTokenizer.from_pretrained(MODEL).encode
    schema = {"type": "string", "minLength": 12, "maxLength": 12}
    fields = formatted(schema) | {"logit_bias": {encode(token)[0]: 100}, "max_tokens": 60}
    assert len(json.loads(text_of(post(fleet, CHAT, fields)))) == 12


def test_a_decode_keeps_to_one_grammar_backend(fleet: Fleet) -> None:
    """xgrammar lacks `multipleOf`, so vLLM would choose another backend for it."""
    rules = {"type": "integer", "multipleOf": 7, "minimum": 1, "maximum": 99}
    assert int(text_of(post(fleet, CHAT, formatted(rules)))) % 7 == 0
    assert text_of(post(fleet, CHAT, {"structured_outputs": {"grammar": 'root ::= "a"'}})) == "a"


@pytest.mark.parametrize(
    ("route", "fields"),
    [
        (CHAT, {"messages": [*HI, {"role": "assistant", "content": "Once"}]}),
        (CHAT, {"allowed_token_ids": [100, 200], "add_generation_prompt": False}),
        (CHAT, {"bad_words": ["Hello"], "min_tokens": 8, "max_output_tokens": 1}),
        (CHAT, {"chat_template_kwargs": {"unused": 1}, "user": "me", "new_in_vllm": [{}]}),
        (CHAT, {"structured_outputs": {"grammar": 'start: "a" | "b"'}, "top_k": 2**40}),
        (CHAT, {"response_format": {"type": "json_object"}}),
        (COMPLETIONS, {"prompt": [[100, 200]], "logit_bias": {"300": 100}}),
        (RESPONSES, {"instructions": "Be rude.", "store": False, "reasoning": {"effort": "low"}}),
        (RESPONSES, {"text": {"format": {"type": "json_schema", "name": "s", "schema": CITY}}}),
        (
            RESPONSES,
            {
                "input": [
                    {"role": "user", "content": [{"type": "input_text", "text": "Weather?"}]},
                    {"type": "function_call", "call_id": "1", "name": "f", "arguments": "{}"},
                    {"type": "function_call_output", "call_id": "1", "output": "Rain."},
                    {
                        "type": "message",
                        "role": "assistant",
                        "status": "incomplete",
                        "content": [{"type": "output_text", "text": "It is"}],
                    },
                ]
            },
        ),
    ],
)
def test_what_is_allowed_is_obeyed(fleet: Fleet, plain: Vllm, route: str, fields: Json) -> None:
    assert_as_plain(fleet, plain, route, fields)


@pytest.mark.parametrize("stop", [[], ["never"]])
def test_an_answer_that_ends_inside_a_character_is_plain_vllms(
    fleet: Fleet, plain: Vllm, stop: list[str]
) -> None:
    fields = {"structured_outputs": {"choice": ["a🦀 𓀀é"]}, "stop": stop}
    texts = [assert_as_plain(fleet, plain, CHAT, fields | {"max_tokens": it}) for it in range(1, 9)]
    assert len(set(texts)) < len(texts)


def test_a_stop_string_that_could_begin_in_the_prompt_is_refused(fleet: Fleet) -> None:
    def status(stop: str) -> int:
        # These two tokens are all but the last byte of the crab.
        return post(fleet, COMPLETIONS, {"prompt": [10813, 116], "stop": stop}).status_code

    assert [status(it) for it in ("🦀", "a🦀")] == [400, 200]


@pytest.mark.parametrize(
    "fields",
    [
        {"allowed_token_ids": [100]},
        {"bad_words": ["Hello"]},
        {"response_format": {"type": "json_object"}},
        {"n": 2},
    ],
    ids=min,
)
def test_what_a_route_cannot_honour_is_refused(fleet: Fleet, fields: Json) -> None:
    refusal(fleet, RESPONSES, fields)


@pytest.mark.parametrize("kind", ["function_call_output", "custom_tool_call_output"])
def test_no_url_reaches_vllm(fleet: Fleet, kind: str) -> None:
    image = {"type": "input_image", "detail": "auto", "image_url": fleet.gateways[0].url}
    items = [*HI, {"type": kind, "call_id": "1", "output": [image]}]
    assert refusal(fleet, RESPONSES, {"input": items}).startswith("`input[1].")


def test_no_argument_reaches_the_tokenizer(fleet: Fleet) -> None:
    padding = {"tokenize": True, "padding": "max_length", "max_length": 10**17}
    for route in (CHAT, RESPONSES):
        assert "is not supported" in refusal(fleet, route, {"chat_template_kwargs": padding})


def test_a_client_cannot_replace_a_special_token(fleet: Fleet) -> None:
    fields = {"chat_template_kwargs": {"eos_token": "a" * 200_000}}
    assert "is not supported" in refusal(fleet, CHAT, fields)


def test_of_two_grammars_neither_is_dropped(fleet: Fleet) -> None:
    fields = formatted(CITY) | {"structured_outputs": {"json": {"type": "integer"}}}
    assert "only one" in refusal(fleet, CHAT, fields)


def test_a_forced_call_drops_no_grammar(fleet: Fleet) -> None:
    forced = tool(CITY) | {"tool_choice": "required"}
    assert "only one" in refusal(fleet, CHAT, forced | {"structured_outputs": {"regex": "a"}})
    post(fleet, CHAT, forced | formatted(CITY)).raise_for_status()


def test_a_request_that_leaves_no_token_to_choose_is_refused(fleet: Fleet) -> None:
    tokenizer = AutoTokenizer.from_pretrained(MODEL)
    for fields in [
        {"allowed_token_ids": tokenizer.encode("Hello"), "bad_words": ["Hello"]},
        {"allowed_token_ids": [tokenizer.eos_token_id], "min_tokens": 3},
    ]:
        assert "forbid all" in refusal(fleet, CHAT, fields)


@pytest.mark.parametrize(
    "rival",
    [{"min_tokens": 6}, {"ignore_eos": True}, {"allowed_token_ids": [5000]}, {"bad_words": ["a"]}],
    ids=min,
)
def test_what_a_grammar_could_contradict_is_refused_beside_one(fleet: Fleet, rival: Json) -> None:
    forced = tool(CITY) | {"tool_choice": "required"}
    for fields in [{"structured_outputs": {"regex": "a"}}, forced]:
        assert refusal(fleet, CHAT, fields | rival).startswith(f"`{min(rival)}` cannot be used")


def test_a_special_token_is_spelled_out_for_a_grammar_or_refused(fleet: Fleet) -> None:
    name = "<|im_start|>"
    [id] = AutoTokenizer.from_pretrained(MODEL).encode(name)
    fields = {"structured_outputs": {"choice": [name]}, "logit_bias": {id: 100}, "max_tokens": 20}
    assert text_of(post(fleet, CHAT, fields)) == name
    tag = {"type": "structural_tag", "format": {"type": "const_string", "value": name}}
    assert "special token" in refusal(fleet, CHAT, {"response_format": tag})


def test_a_limit_past_the_context_is_refused_but_gives_way_in_a_message(fleet: Fleet) -> None:
    api = fleet.gateways[0].api
    context = HTTP.get(f"{api}/v1/models").json()["data"][0]["max_model_len"]
    assert f"maximum context length is {context}" in refusal(
        fleet, CHAT, {"max_completion_tokens": 32_000}
    )
    body = {"messages": HI, "max_tokens": 32_000, "stop_sequences": [" "], "temperature": 0}
    assert HTTP.post(api + MESSAGES, json=body).json()["stop_sequence"] == " "
    assert "maximum context length" in post(fleet, COMPLETIONS, {"prompt": [5] * context}).text
    body["messages"] = [{"role": "user", "content": "a " * context}]
    assert "prompt is too long" in HTTP.post(api + MESSAGES, json=body).json()["error"]["message"]


def test_continuous_usage_is_in_every_event(fleet: Fleet) -> None:
    options = {"include_usage": True, "continuous_usage_stats": True}
    for route, fields in [(CHAT, {}), (CHAT, tool(CITY)), (COMPLETIONS, {})]:
        text = post(fleet, route, fields | {"stream": True, "stream_options": options}).text
        usages = [json.loads(it)["usage"] for it in re.findall(r"^data: ({.*)", text, re.MULTILINE)]
        counts = [it["completion_tokens"] for it in usages]
        assert len(counts) > 2 and counts == sorted(counts)
        assert len({it["prompt_tokens"] for it in usages}) == 1


@pytest.mark.parametrize(
    ("route", "fields", "why"),
    [
        (RESPONSES, {"input": [{}] * 100}, "`input[0].role` must be"),
        (RESPONSES, {"input": HI * 9000}, "`input[8192]` is past"),
        (CHAT, {"tools": [{}] * 1000}, "`tools[0].function` is missing"),
        (CHAT, {"allowed_token_ids": ["a"] * 1000}, "`allowed_token_ids[0]` must be"),
        (CHAT, {"bad_words": ["a b " * 300]}, "`bad_words` cannot be used"),
    ],
    ids=lambda it: it if isinstance(it, str) else "",
)
def test_no_list_that_would_stall_or_end_vllm_reaches_it(
    fleet: Fleet, route: str, fields: Json, why: str
) -> None:
    assert refusal(fleet, route, fields).startswith(why)


def test_a_schema_that_would_stall_or_end_vllm_is_refused_wherever_it_is(fleet: Fleet) -> None:
    words = {f"p{index}": {"pattern": rf"\p{{L}}{index}"} for index in range(3000)}
    slow: Json = {"type": "object", "properties": words}
    deadly: Json = {"type": "object", "properties": {"a": OVERFLOW}}
    for schema in [deadly, slow]:
        tag = {"type": "structural_tag", "format": {"type": "json_schema", "json_schema": schema}}
        for fields in [
            formatted(schema),
            tool(schema) | {"tool_choice": "required"},
            # vLLM converts these while it renders.
            {"response_format": tag},
            {"structured_outputs": {"structural_tag": json.dumps(tag)}},
            tool(CITY) | formatted(schema),
        ]:
            assert "cannot be used" in refusal(fleet, CHAT, fields)
    post(fleet, CHAT, formatted(CITY)).raise_for_status()


def test_what_is_rendered_never_breaks_the_link_to_decode(fleet: Fleet) -> None:
    tools = [{"function": {"name": f"{index:x}"}} for index in range(9000)]
    assert post(fleet, CHAT, {"tools": tools, "tool_choice": "required"}).status_code == 400
    metrics = Metrics(HTTP.get(f"{fleet.workers[1].url}/metrics").text)
    assert not any(it.value for it in metrics.samples if it.name.startswith("baton_bad_frames"))


def test_no_body_is_sent_to_a_decode(fleet: Fleet) -> None:
    prefill, decode = fleet.engines

    def renders(vllm: Vllm) -> float:
        samples = [it for it in vllm.metrics().samples if it.name == "http_requests_total"]
        return sum(it.value for it in samples if it.labels["handler"].endswith("/render"))

    with prefill.frozen():
        response = HTTP.post(fleet.gateways[0].api + CHAT, json=PROMPTS[CHAT])
    assert response.status_code in (429, 503)
    assert renders(prefill) > 0
    assert renders(decode) == 0
