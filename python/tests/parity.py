"""One set of requests for Baton and for plain vLLM, and what may differ between their answers.

A field that is null is taken for absent. `docs/request-fields.md` gives the reason for each difference.
"""

import json
import math
import re
from collections.abc import Iterator
from typing import Any, NamedTuple

import httpx
from clients import Json
from fleet import BUILT_VERSION, HTTP, VERSION, wait_until

CHAT, COMPLETIONS, RESPONSES = "/v1/chat/completions", "/v1/completions", "/v1/responses"
MESSAGES, COUNT = "/v1/messages", "/v1/messages/count_tokens"
HI = [{"role": "user", "content": "Hi"}]
BEGUN = [*HI, {"role": "assistant", "content": "Once upon"}]
GREEDY = {"model": "model", "temperature": 0}
BODIES: dict[str, Json] = {
    CHAT: GREEDY | {"messages": HI, "max_tokens": 4},
    COMPLETIONS: GREEDY | {"prompt": "Once upon", "max_tokens": 4},
    RESPONSES: GREEDY | {"input": "Hi", "max_output_tokens": 4},
    MESSAGES: GREEDY | {"messages": HI, "max_tokens": 4},
    COUNT: {"model": "model", "messages": HI},
    "/tokenize": {"model": "model"},
    "/detokenize": {"model": "model"},
}
GENERATORS = [CHAT, COMPLETIONS, RESPONSES, MESSAGES]

# SmolLM2's `<|im_start|>`, `<|im_end|>` and " the". Its context is of 1,024 tokens here.
START, END, THE = 1, 2, 260
STREAM: Json = {"stream": True}
COUNTED = STREAM | {"stream_options": {"include_usage": True}}
TWICE: Json = {"n": 2, "temperature": 1, "top_k": 1}
ONE = {"type": "object", "properties": {"a": {"const": 1}}, "required": ["a"]}
ONE |= {"additionalProperties": False}
LONG = "a " * 1100
# Clients look for these in an error, and then shorten their history or change their model.
WORDS = ["maximum context length", "reduce the length", "input tokens", "does not exist"]
# These differ from one answer to the next, so only their types are compared.
VOLATILE = re.compile(r"(\bid|item_id|created|created_at|sequence_number|\.error\.message)$")
# A stream gives these in pieces.
PIECES = {"text", "content", "delta", "reasoning"}


class Case(NamedTuple):
    route: str
    # `None` for a GET.
    fields: Json | None
    # The paths that may differ for it alone.
    differs: str = "$^"


def at(routes: list[str], *bodies: Json) -> Iterator[Case]:
    return (Case(route, fields) for route in routes for fields in bodies)


def either_way(routes: list[str], *bodies: Json) -> Iterator[Case]:
    return at(routes, *bodies, *(it | STREAM for it in bodies))


def only(token: int) -> Json:
    return {"logit_bias": {str(token): 100}}


IDLE: Json = {"user": "me", "request_id": "a", "session_id": "b", "cache_salt": "c"}
RENDERED: Json = {"mm_payload": "none", "return_mm_kwargs": False, "watermarking": False}
PENALTIES = {"frequency_penalty": 1.5, "presence_penalty": 0.5, "repetition_penalty": 1.2}
FUNCTION = {"name": "f", "parameters": ONE}
ECHOES: list[Json] = [
    {"echo": True},
    {"echo": True, "logprobs": 1, "prompt": "A crab 🦀 is"},
    {"echo": True, "logprobs": 0, "max_tokens": 0, "prompt": [START, 100, THE]},
    {"echo": True, "logprobs": 1, "prompt": ["The lamp", "A river runs"]},
]

SERVED = [
    Case("/v1/models", None),
    *either_way(GENERATORS, {}),
    *at(GENERATORS, {"model": "other"}, {"temperature": -1}, {"min_tokens": 1}),
    *at(GENERATORS, RENDERED | {"cache_salt": "a", "temperature": 1, "top_k": 1, "top_p": 0.5}),
    *at(GENERATORS[:3], IDLE | PENALTIES | {"seed": 1, "min_p": 0.1}),
    *either_way(GENERATORS[:3], only(THE) | {"stop": "e t"}),
    *either_way(GENERATORS[:2], only(END)),
    *at(GENERATORS[:2], only(THE) | {"stop_token_ids": [THE]}),
    # vLLM's response to no text has no message.
    Case(RESPONSES, only(THE) | {"stop_token_ids": [THE]}, r"output\.(id|type|role|content.type)"),
    *at(
        GENERATORS[:3],
        only(END) | {"ignore_eos": True, "skip_special_tokens": False},
        only(THE) | {"stop_token_ids": [THE], "include_stop_str_in_output": True},
        only(THE) | {"stop": ["e t"], "include_stop_str_in_output": True},
        only(START) | {"skip_special_tokens": False},
        only(START) | {"skip_special_tokens": False, "stop": "im_"},
        only(END) | {"skip_special_tokens": False, "include_stop_str_in_output": True},
        {"structured_outputs": {"choice": ["yes"]}, "stop_token_ids": [START]},
    ),
    *either_way(
        [CHAT, COMPLETIONS],
        TWICE | {"return_token_ids": True},
        only(END) | {"return_token_ids": True},
        only(THE) | {"stop_token_ids": [THE], "return_token_ids": True},
        only(THE) | {"stop": "the", "min_tokens": 2},
        {"prompt_logprobs": 0},
        {"prompt_logprobs": 2},
    ),
    *either_way([CHAT], {"echo": True}),
    # It is over what the prompt leaves of the context. vLLM lowers it, and A6 promises a 400.
    *(Case(it, only(END) | {"max_tokens": 1024}, "status") for it in (CHAT, COMPLETIONS)),
    # vLLM refuses these, and a gateway has no need to.
    *(Case(it, {"thinking_token_budget": 9}, "status") for it in (CHAT, RESPONSES)),
    Case(CHAT, {"n": 2}, "status"),
    *at(
        [CHAT, COMPLETIONS],
        COUNTED,
        COUNTED | {"stream_options": {"include_usage": True, "continuous_usage_stats": True}},
        {"stream_interval": 2, "length_penalty": 2, "return_token_offsets": True},
        {"routed_experts_prompt_start": 0},
        only(START) | {"skip_special_tokens": False, "spaces_between_special_tokens": False},
        {"allowed_token_ids": [100, 200], "bad_words": ["a"], "add_special_tokens": True},
        {"response_format": {"type": "json_schema", "json_schema": {"name": "s", "schema": ONE}}},
        {"truncate_prompt_tokens": 1, "truncation_side": "left", "return_token_ids": True},
        {"stop_token_ids": [10**6], "min_tokens": 1},
        {"max_tokens": 0},
        {"max_tokens": 2000},
    ),
    *either_way(
        [CHAT],
        {"logprobs": True, "top_logprobs": 2},
        {"logprobs": True, "top_logprobs": 1, "return_tokens_as_token_ids": True},
        {"return_prompt_text": True},
        {"messages": BEGUN, "continue_final_message": True, "add_generation_prompt": False}
        | {"echo": True},
    ),
    *at(
        [CHAT],
        {"max_completion_tokens": 2, "reasoning_effort": "low", "include_reasoning": False},
        {"documents": [{"text": "a"}], "chat_template_kwargs": {"unused": 1}},
        {"tools": [{"type": "function", "function": FUNCTION}], "tool_choice": "auto"}
        | {"parallel_tool_calls": False},
        {"messages": [{"role": "user", "content": LONG}]},
        {"messages": [{"role": "user", "content": "a " * 985}], "max_tokens": None} | only(THE),
        {"chat_template": "a"},
    ),
    *either_way([COMPLETIONS], {"logprobs": 2}),
    *at([COMPLETIONS], *ECHOES, TWICE | ECHOES[-1]),
    # vLLM adds the prompt's ids to these, though nobody has asked for them.
    *(Case(COMPLETIONS, it | STREAM, "chunk.choices.prompt_token_ids") for it in ECHOES),
    *at(
        [COMPLETIONS],
        COUNTED | {"prompt": [[100, 200], [300]]},
        {"prompt": [100], "echo": True, "logprobs": 1, "return_tokens_as_token_ids": True},
        {"prompt": ["a b", "c"], "echo": True, "return_token_ids": True, "prompt_logprobs": 1},
        # Prefill computes it in several chunks.
        {"prompt": list(range(100, 600)), "echo": True, "logprobs": 0, "max_tokens": 0},
        {"prompt": LONG},
        {"prompt": LONG, "truncate_prompt_tokens": 3},
        {"prompt": ["a", LONG]},
        {"prompt": []},
        {"suffix": "a"},
    ),
    *either_way([RESPONSES], {"include": ["message.output_text.logprobs"], "top_logprobs": 1}),
    *at(
        [RESPONSES],
        {"instructions": "Be brief.", "metadata": {"a": "b"}, "store": False}
        | {"service_tier": "auto", "prompt_cache_key": "a", "max_tool_calls": 1}
        | {"reasoning": {"effort": "low"}, "include_reasoning": True, "truncation": "disabled"}
        | {"chat_template_kwargs": {"unused": 1}},
        {"text": {"format": {"type": "json_schema", "name": "s", "schema": ONE}}},
        {"tools": [{"type": "function"} | FUNCTION], "tool_choice": "auto"}
        | {"parallel_tool_calls": False},
        {"safety_identifier": "a", "spaces_between_special_tokens": True},
        {"prompt_cache_options": None, "prompt_cache_retention": None},
        {"input": LONG},
        {"input": LONG, "truncation": "auto"},
        {"prompt": {"id": "a"}},
    ),
    *at(
        [MESSAGES, COUNT],
        {"system": "Be brief.", "thinking": {"type": "disabled"}, "chat_template_kwargs": {}}
        | {"tools": [{"name": "f", "input_schema": ONE}], "tool_choice": {"type": "auto"}}
        | {"output_config": {"effort": "low"}},
        {"messages": [{"role": "user", "content": LONG}]},
    ),
    *either_way([MESSAGES], {"stop_sequences": [" "], "metadata": {"user_id": "me"}}),
    Case("/tokenize", {"prompt": "Hi", "add_special_tokens": False, "return_token_strs": True}),
    Case(
        "/tokenize",
        {"messages": BEGUN, "continue_final_message": True, "add_generation_prompt": False}
        | {"tools": [{"type": "function", "function": FUNCTION}], "chat_template_kwargs": {}},
    ),
    *at(
        ["/tokenize"],
        {"messages": HI, "chat_template": "a"},
        {"messages": HI, "documents": [{"text": "a"}], "reasoning_effort": "low"},
        {"messages": HI, "response_format": {"type": "json_object"}},
    ),
    *at(["/detokenize"], {"tokens": [START, 100, THE]}, {"tokens": []}, {"tokens": [-1]}),
]

# Baton gives each of these a 400 that names it, on each route that has it and is sent it by no case above.
REFUSED: Json = {
    "use_beam_search": True,
    "priority": 1,
    "return_weight_versions": True,
    "background": True,
    "enable_response_messages": True,
    "thinking_token_budget": 1,
    "kv_transfer_params": {"a": 1},
    "ec_transfer_params": {"a": 1},
    "vllm_xargs": {"a": 1},
    "previous_response_id": "resp_1",
    "previous_input_messages": [],
    "media_io_kwargs": {"image": {}},
    "mm_processor_kwargs": {"a": 1},
    "prompt_embeds": "AA==",
    "logprob_token_ids": [1],
    "repetition_detection": {"max_pattern_size": 1, "min_count": 2},
}

# The fields of an answer that may differ, at any depth, and all that is within them.
DIFFERENCES = {
    "/": ["error.code", "error.type", "error.param", "event_id", "system_fingerprint"],
    "/v1/models": ["owned_by", "permission", "root"],
    RESPONSES: ["service_tier", "store", "tools", "tool_choice", "parallel_tool_calls"],
    COUNT: ["context_management"],
}
DIFFERENCES[RESPONSES] += ["output.status", "item.status", "tool_output_tokens"]
DIFFERENCES[RESPONSES] += ["cached_tokens", "cache_write_tokens"]

# These may be in Baton's answer alone. Plain vLLM counts its cache only with a flag.
ADDITIONS = {
    "/": ["cached_tokens", "cache_read_input_tokens", "cache_creation_input_tokens"],
    "/v1/models": ["type", "display_name", "created_at", "lifecycle"],
    RESPONSES: ["logprobs", "prompt_cache_key", "safety_identifier"],
}
ADDITIONS["/v1/models"] += ["has_more", "first_id", "last_id"]

# vLLM's routes that a gateway does not have.
OTHER_ROUTES = ["/load", "/version", "/ping", "/metrics", "/kv_event_sources"]
OTHER_ROUTES += ["/health_generate", "/v1/decisions", "/scale_elastic_ep", "/is_scaling_elastic_ep"]
OTHER_ROUTES += ["/v1/responses/{response_id}", "/v1/responses/{response_id}/cancel"]
OTHER_ROUTES += [
    "/v1/chat/completions/batch",
    "/generative_scoring",
    "/v1/systemone",
    "/invocations",
]


def is_listed(case: Case, path: str, plain_value: Any) -> bool:
    tables = [DIFFERENCES] if plain_value is not None else [DIFFERENCES, ADDITIONS]
    lists = (names for it in tables for route, names in it.items() if case.route.startswith(route))
    is_named = any(f".{name}." in f".{path}." for names in lists for name in names)
    fields = case.fields or {}
    # Later versions count no token for a limit of 0, and count a prompt that is too long.
    if VERSION != BUILT_VERSION:
        is_named |= fields.get("max_tokens") == 0 and path.endswith(
            ("completion_tokens", "total_tokens")
        )
        is_named |= case.route == COUNT and LONG in str(fields)
    return is_named or bool(re.fullmatch(case.differs, path))


def ask(url: str, case: Case) -> httpx.Response:
    """On a busy machine, a request may be told `busy`."""

    def answer() -> httpx.Response | None:
        if case.fields is None:
            return HTTP.get(url + case.route)
        response = HTTP.post(url + case.route, json=BODIES[case.route] | case.fields)
        return None if response.status_code == 429 else response

    return wait_until(answer, "it was not busy")


def differences(ours: httpx.Response, plain: httpx.Response) -> Json:
    """Both values of each path at which the two differ. A list's indexes are left out of it."""
    if ours.status_code != plain.status_code:
        return {"status": (ours.text[:300], plain.text[:300])}
    found: Json = {it: (ours.text, it) for it in WORDS if it in plain.text and it not in ours.text}
    one, other = (dict(leaves("", whole(it))) for it in (ours, plain))
    for path in one.keys() | other.keys():
        a, b = one.get(path), other.get(path)
        if isinstance(a, float) and isinstance(b, float):
            is_same = math.isclose(a, b, abs_tol=0.01)
        else:
            is_same = type(a) is type(b) if VOLATILE.search(path) else a == b
        found |= {} if is_same else {re.sub(r"\.\d+", "", path)[1:]: (a, b)}
    return found


def whole(response: httpx.Response) -> Any:
    """A stream's events are joined by their type, since servers cut an answer in different places."""
    if not response.headers["content-type"].startswith("text/event-stream"):
        return response.json()
    joined: Json = {"order": []}
    for data in re.findall(r"^data: (.*)", response.text, re.MULTILINE):
        event = {"type": data} if data == "[DONE]" else json.loads(data)
        kind = event.pop("type", "chunk").replace(".", "_")
        # vLLM has one last event for both, and OpenAI's API has two.
        kind = kind.replace("incomplete", "completed")
        joined["order"] += [] if kind in joined else [kind]
        if "choices" in event:
            event["choices"] = {str(it["index"]): it for it in event["choices"]}
        joined[kind] = join(joined.get(kind), event)
    return joined


def join(before: Any, after: Any, name: str = "") -> Any:
    if isinstance(before, dict) and isinstance(after, dict):
        return before | {key: join(before.get(key), it, key) for key, it in after.items()}
    if before and after is not None and (name in PIECES or isinstance(after, list)):
        return before + after
    return before if after is None else after


def leaves(path: str, value: Any) -> Iterator[tuple[str, Any]]:
    if isinstance(value, dict | list):
        for key, it in value.items() if isinstance(value, dict) else enumerate(value):
            yield from leaves(f"{path}.{key}", it)
    elif value not in (None, ""):
        yield path, value
