"""A render for a gateway. No grammar gets to vLLM's own code, or to a decode, without a trial."""

import asyncio
import json
from collections.abc import Iterator
from functools import cache
from typing import Any
from urllib.parse import parse_qs

from starlette.requests import Request
from starlette.responses import JSONResponse, Response
from starlette.types import ASGIApp, Message, Receive, Scope

from .arguments import schema_of_shallow_call
from .clock import CLOCK, Clock
from .grammars import (
    CHECKED,
    MISPRINTED,
    Grammar,
    kind_of_own,
    special_ids,
    special_names,
    specials_named,
)
from .hooks import find
from .images import check_images, with_images
from .segments import OWNER
from .trials import CANNOT_END, Trials, Unfit, Untried
from .turns import Abandoned, Turns

# Only a body with one of these is parsed here.
FIELDS = [b'"structured_outputs":', b'"response_format":', b'"bad_words":']
FIELDS += [b'"tools":', b'"allowed_token_ids":', b'"image_url":']
BANNING = ["allowed_token_ids", "bad_words"]
# A grammar may end before the first, run on under the second, or need a token that the rest forbid.
RIVALS = ["min_tokens", "ignore_eos", *BANNING]
BAD_WORDS_LETTERS_MAX = 16 << 10
# Any earlier turn has ended before so many of a prompt's last tokens.
OWN_TURN_TOKENS = 4


@cache
def overlook_earlier_reasoning() -> None:
    """Kimi's and DeepSeek's parsers would take an earlier turn's `</think>` to turn thinking off."""
    from vllm.entrypoints.openai.chat_completion.protocol import ChatCompletionRequest

    resolve = find(ChatCompletionRequest, "resolve_reasoning_ended", "parser", "prompt_token_ids")

    def resolve_reasoning_ended(request: Any, parser: Any, prompt_token_ids: list[int]) -> Any:
        if OWNER.get() and not request.continue_final_message:
            prompt_token_ids = prompt_token_ids[-OWN_TURN_TOKENS:]
        return resolve(request, parser, prompt_token_ids)

    ChatCompletionRequest.resolve_reasoning_ended = resolve_reasoning_ended  # type: ignore[assignment, method-assign]


def leave_grammars_to_trials(config: Any) -> None:
    """vLLM would refuse what xgrammar cannot enforce, and would convert each on the loop that sends tokens."""
    from vllm.v1.structured_output import backend_xgrammar

    # With `auto`, vLLM checks each grammar for the backend that suits it, and then compiles it
    # with the backend of the first one that it ever saw.
    if config.structured_outputs_config.backend == "auto":
        config.structured_outputs_config.backend = "xgrammar"
    find(backend_xgrammar, "validate_xgrammar_grammar", "sampling_params")
    backend_xgrammar.validate_xgrammar_grammar = lambda sampling_params: None


async def render(
    app: ASGIApp, trials: Trials, turns: Turns, scope: Scope, receive: Receive
) -> Response:
    tenant, salt = _query(scope, "tenant"), _query(scope, "salt")
    body, field = await Request(scope, receive).body(), None
    tried: list[Grammar] = []
    renderer = scope["app"].state.online_renderer
    try:
        request = json.loads(body) if any(it in body for it in FIELDS) else {}
        field, pixels = "messages", 0
        images: list[dict[str, Any]] = []
        if b'"image_url":' in body:
            images, pixels = await asyncio.to_thread(check_images, request, tenant, salt)
            body = json.dumps(request | {"mm_payload": "none"}).encode() if images else body
        banned: set[int] = set()
        if words := request.get(field := "bad_words"):
            banned = {it[-1] for it in _encoded(words, renderer.renderer.get_tokenizer())}
        if request.get("min_tokens"):
            banned |= special_ids(renderer.renderer.get_tokenizer())
            banned |= set(request.get("stop_token_ids", ()))
        # With no token left, vLLM would write token 0.
        if (allowed := request.get(field := "allowed_token_ids")) and banned.issuperset(allowed):
            raise Unfit("`bad_words` or `min_tokens` may forbid all of them")
        # vLLM converts some of these while it renders.
        for field, outputs in _asked_for(request):
            if tried:
                raise Unfit("another field has a grammar too, and vLLM would obey only one")
            # A forced call has no content, so a schema for that asks nothing of it.
            is_for_content = field == "response_format" and "json" in outputs
            if _forces_a_call(request) and not is_for_content:
                raise Unfit("`tool_choice` makes a grammar too, and vLLM would obey only one")
            tried.append(grammar := _grammar(outputs))
            kind, text = grammar
            await trials.run_once(tenant, salt, (kind.replace("structural_tag", "own_tag"), text))
            tokenizer = renderer.renderer.get_tokenizer()
            if kind == "structural_tag" and specials_named(text, special_names(tokenizer)):
                raise Unfit("it names a special token, which an answer's text leaves out")
            # vLLM prints it as EBNF, to put it beside the tools' grammar.
            if kind == "lark" and "tools" in request and MISPRINTED.search(text):
                raise Unfit("beside `tools`, vLLM would misread its letters. Write it as EBNF")
        # Any grammar that vLLM adds is theirs.
        field = "tools"
        clock = Clock(_query(scope, "time"))
        outer, outer_clock = OWNER.set((tenant, salt)), CLOCK.set(clock)
        try:
            async with turns.lane(pixels).turn(tenant, receive):
                answer = await call(app, scope, body)
        finally:
            OWNER.reset(outer)
            CLOCK.reset(outer_clock)
        if answer.status_code == 200 and b'"structured_outputs":{' in bytes(answer.body):
            rendered = json.loads(bytes(answer.body))
            for it in rendered if isinstance(rendered, list) else [rendered]:
                outputs = it["sampling_params"].get("structured_outputs")
                if outputs and (rival := next(filter(request.get, RIVALS), None)):
                    field = rival
                    raise Unfit("vLLM cannot obey both that and a grammar")
                if outputs and outputs.get("grammar") and _forbids_every_call(request):
                    raise Unfit("the `grammar` names none of them. Make one strict")
                if outputs and _grammar(outputs) not in tried:
                    _mend_grammar_of_calls(outputs, request, tried)
                    await trials.run_once(tenant, salt, _grammar(outputs))
                    answer = JSONResponse(rendered)
        if answer.status_code == 200 and any(map(request.get, BANNING)):
            field = "thinking_token_budget"
            _check_budget(json.loads(bytes(answer.body)), request, scope["app"].state)
        if images and answer.status_code == 200 and scope["path"].endswith("/render"):
            field = "messages"
            answer = JSONResponse(with_images(json.loads(bytes(answer.body)), images))
    except (Unfit, RecursionError) as error:
        why = f"`{field}` cannot be used: {error}." if field else "The body is nested too deeply."
        return JSONResponse({"error": {"message": why, "param": field}}, 400)
    except Abandoned:
        return Response(status_code=499)
    except Untried:
        return JSONResponse({"error": {"message": "The grammar could not be tried."}}, 429)
    body = clock.stamp(bytes(answer.body))
    return Response(body, answer.status_code, media_type="application/json")


async def judge(trials: Trials, scope: Scope, receive: Receive) -> Response:
    """Tells whether a rendered request's grammar allows what `stop` has left of its answer."""
    rendered, answer = await Request(scope, receive).json()
    try:
        grammar = _grammar(rendered["sampling_params"]["structured_outputs"])
        await trials.run(_query(scope, "tenant"), grammar, answer)
    except Unfit as error:
        if str(error) == CANNOT_END:
            why = f"The model's answer is of no use: `stop` has ended it, and {error}."
            return JSONResponse({"error": {"message": why}}, 400)
        why = f"What `stop` has left of the answer cannot be held to its grammar: {error}."
        return JSONResponse({"error": {"message": why}}, 422)
    except Untried:
        return Response(status_code=429)
    return Response()


def _query(scope: Scope, name: str) -> str:
    return "".join(parse_qs(scope["query_string"].decode()).get(name, []))


async def call(app: ASGIApp, scope: Scope, body: bytes) -> Response:
    """vLLM is never told of a hang-up: it would return, and leave its threads at work."""
    unread: list[Message] = [{"type": "http.request", "body": body}]
    sent: list[Message] = []

    async def replay() -> Message:
        return unread.pop() if unread else await asyncio.Future[Message]()

    async def keep(message: Message) -> None:
        sent.append(message)

    await app(scope, replay, keep)
    body = b"".join(it.get("body", b"") for it in sent)
    return Response(body, sent[0]["status"], media_type="application/json")


def _asked_for(request: dict[str, Any]) -> Iterator[tuple[str, dict[str, Any]]]:
    """Each field that has a grammar, and that in the form of `structured_outputs`."""
    if "structured_outputs" in request:
        yield "structured_outputs", request["structured_outputs"]
    match request.get("response_format"):
        case {"type": "structural_tag"} as tag:
            yield "response_format", {"structural_tag": json.dumps(tag)}
        case {"json_schema": {"schema": schema}}:
            yield "response_format", {"json": schema}


def _grammar(outputs: dict[str, Any]) -> Grammar:
    kinds = "json", "json_object", "regex", "choice", "grammar", "structural_tag"
    match [(kind, outputs[kind]) for kind in kinds if outputs.get(kind) is not None]:
        case [("json", schema)]:
            return "json_schema", schema if isinstance(schema, str) else json.dumps(schema)
        case [("json_object", _)]:
            return "json_schema", '{"type": "object"}'
        case [("choice", choices)]:
            return "choice", json.dumps(choices)
        case [("grammar", text)]:
            return kind_of_own(text), text
        case [(kind, text)]:
            return kind, text
    raise Unfit("it must have exactly one kind of constraint")


def _forbids_every_call(request: dict[str, Any]) -> bool:
    grammar = request.get("structured_outputs", {}).get("grammar")
    names = [it["function"]["name"] for it in request.get("tools", [])]
    may_call = grammar and names and request.get("tool_choice") != "none"
    return bool(may_call) and not any(it in grammar for it in names)


def _forces_a_call(request: dict[str, Any]) -> bool:
    return request.get("tool_choice", "auto") not in ("auto", "none")


def _wants_an_object(request: dict[str, Any]) -> bool:
    return bool((request.get("response_format") or {}).get("type") == "json_object")


def _mend_grammar_of_calls(
    outputs: dict[str, Any], request: dict[str, Any], own: list[Grammar]
) -> None:
    """For a grammar that vLLM has made, perhaps around the client's `own`."""
    kind, text = _grammar(outputs)
    tools = [it["function"].get("parameters") for it in request.get("tools", [])]
    contents = [json.loads(it) for kind, it in own if kind == "json_schema"]

    def as_arguments(schema: Any) -> Any:
        """A call's arguments are an object, whatever else its schema allows."""
        if schema is True or schema == {}:
            return schema if schema in contents else {"type": "object"}
        is_theirs = schema and schema in tools and schema not in contents
        if (
            is_theirs
            and "object" in schema.get("type", "object")
            and '"#"' not in json.dumps(schema)
        ):
            return schema | {"type": "object"}
        return schema

    def mend(format: Any) -> None:
        if isinstance(format, dict) and format.get("type") == "json_schema":
            format["json_schema"] = as_arguments(format["json_schema"])
        elif schema := schema_of_shallow_call(format):
            format |= {"type": "json_schema", "json_schema": schema, "style": "glm_xml"}
            del format["content"]
        elif isinstance(format, dict | list):
            for it in format.values() if isinstance(format, dict) else format:
                mend(it)

    if kind == "structural_tag":
        tag = json.loads(text)
        if own or _wants_an_object(request):
            _drop_free_text(tag, request)
        if all(kind != "structural_tag" for kind, _ in own):
            mend(tag)
            tag[CHECKED] = True
        outputs[kind] = json.dumps(tag)
    elif kind == "json_schema" and request.get("tool_choice") == "required":
        _check_nestable(text)
        outputs["json"] = calls = json.loads(text)
        for call in (it["properties"] for it in calls.get("items", {}).get("anyOf", [])):
            call |= {key: as_arguments(call[key]) for key in call.keys() - {"name"}}
    elif kind == "json_schema" and _forces_a_call(request):
        outputs["json"] = as_arguments(json.loads(text))


def _drop_free_text(tag: dict[str, Any], request: dict[str, Any]) -> None:
    """Where calls take the place of a client's format, vLLM would allow any text after the first."""

    def alone(calls: Any) -> dict[str, Any]:
        padding = {"type": "regex", "pattern": r"[ \n]{0,2}"}
        one = {"type": "sequence", "elements": [{"type": "or", "elements": calls["tags"]}, padding]}
        return one if calls.get("stop_after_first") else {"type": "plus", "content": one}

    match tag.get("format"):
        case {"type": "or", "elements": [{"type": "triggered_tags"} as calls, _]}:
            tag["format"]["elements"][0] = alone(calls)
        case {"type": "triggered_tags"} as calls if _forces_a_call(request):
            tag["format"] = alone(calls)


def _check_nestable(schemas: str) -> None:
    """vLLM puts a tool's schema within one of its own, which `#` then stands for."""
    if '"$ref": "#"' in schemas:
        raise Unfit("a `$ref` to `#` cannot be enforced here. Point it at one of `$defs`")


def _check_budget(rendered: Any, request: dict[str, Any], state: Any) -> None:
    """The engine must be able to write the end of the reasoning, if the budget can be spent."""
    first = rendered[0] if isinstance(rendered, list) else rendered
    params = first["sampling_params"]
    budget, tokens_max = params.get("thinking_token_budget"), params.get("max_tokens", 16)
    if budget is None or first.get("reasoning_ended") or budget >= tokens_max:
        return
    end = list(getattr(state.vllm_config.reasoning_config, "reasoning_end_token_ids", None) or ())
    words = _encoded(request.get("bad_words") or [], state.online_renderer.renderer.get_tokenizer())
    has_bad_word = any(end[at : at + len(it)] == it for it in words for at in range(len(end)))
    if has_bad_word or not {*end} <= {*(request.get("allowed_token_ids") or end)}:
        raise Unfit("`allowed_token_ids` or `bad_words` forbids the tag that ends the reasoning")


def _encoded(bad_words: list[str], tokenizer: Any) -> list[list[int]]:
    """vLLM's runner for GPUs is the first to count their tokens, and too many end its engine."""
    from vllm import envs

    limit = envs.VLLM_MAX_BAD_WORDS_TOTAL_TOKENS
    if sum(map(len, bad_words)) <= BAD_WORDS_LETTERS_MAX:
        # Each is banned with a space before it too.
        forms = [space + it.lstrip() for it in bad_words for space in ("", " ")]
        encoded = [tokenizer.encode(it, add_special_tokens=False) for it in forms]
        if sum(map(len, encoded)) <= limit:
            return [it for it in encoded if it]
    raise Unfit(f"it may have {limit // 2} tokens in all")
