"""What a renderer lets through to vLLM's parsers, with no vLLM running."""

import asyncio
import json
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from threading import Event
from types import SimpleNamespace
from typing import Any
from unittest import mock

import pytest
import vllm
from clients import Json
from fleet import MODEL
from starlette.responses import JSONResponse
from starlette.types import Message, Receive, Scope, Send
from test_arguments import forced_call, taking
from test_grammars import INTEGER, STRING, allows
from tokenizers import Tokenizer, decoders, models
from transformers import AutoTokenizer, TokenizersBackend
from trier import Trier
from vllm.entrypoints.openai.chat_completion.protocol import ChatCompletionToolsParam
from vllm.parser.parser_manager import ParserManager
from vllm.renderers.online_derenderer import OnlineDerenderer, _seed_stream_state
from vllm.tool_parsers.tool_strict_level import ToolStrictLevel
from vllm.tool_parsers.utils import get_json_schema_from_tools
from vllm.v1.engine.detokenizer import IncrementalDetokenizer
from xgrammar import TokenizerInfo

from baton_kv.grammars import special_ids
from baton_kv.renders import render
from baton_kv.routes import (
    Model,
    Routes,
    Unservable,
    _byte_tokens,
    _check_texts,
    _model,
    _spelling,
    serve_gateway,
)

TREE = {"type": "object", "properties": {"left": {"$ref": "#"}}}
NODE = {"type": "object", "properties": {"left": {"$ref": "#/$defs/node"}}}
NAMED_TREE = NODE | {"$defs": {"node": NODE}}
A, B, SPECIAL = 256, 257, 258


class CohereCommandParser:
    """vLLM's own needs a package that is not installed."""


@pytest.fixture(scope="module")
def trier() -> Iterator[Trier]:
    with closing(Trier()) as trier:
        yield trier


def refusal(
    trier: Trier, parser: type | None, parameters: Json, choice: Any = "auto", **fields: Any
) -> str:
    """Empty if vLLM rendered it. It makes a grammar as it does for a parser with no tags."""
    tools: list[Json] = [{"type": "function", "function": {"name": "f", "parameters": parameters}}]
    body = json.dumps({"tools": tools, "tool_choice": choice} | fields).encode()

    async def app(scope: Scope, receive: Receive, send: Send) -> None:
        schema = get_json_schema_from_tools(choice, [ChatCompletionToolsParam(**tools[0])])
        params = {"structured_outputs": schema and {"json": schema}}
        await JSONResponse({"sampling_params": params})(scope, receive, send)

    async def receive() -> Message:
        return {"type": "http.request", "body": body}

    renderer = SimpleNamespace(get_tokenizer=lambda: AutoTokenizer.from_pretrained(MODEL))
    state = SimpleNamespace(online_renderer=SimpleNamespace(parser=parser, renderer=renderer))
    scope = {"type": "http", "query_string": b"", "app": SimpleNamespace(state=state)}
    answer = trier.loop.run_until_complete(render(app, trier.trials, scope, receive))
    return "" if answer.status_code == 200 else json.loads(bytes(answer.body))["error"]["message"]


@pytest.mark.parametrize(
    "rules",
    [
        {"type": "string", "pattern": "(" * 100_000 + "a" + ")" * 100_000},
        {"type": "integer", "multipleOf": 7},
        {"$ref": "#"},
    ],
    ids=["deadly", "unenforced", "root"],
)
def test_a_tools_schema_is_tried_before_coheres_parser_converts_it(
    trier: Trier, rules: Json
) -> None:
    schema = {"type": "object", "properties": {"a": rules}}
    assert refusal(trier, CohereCommandParser, schema).startswith("`tools` cannot be used")
    assert not refusal(trier, None, schema)


def test_no_other_parser_converts_a_schema() -> None:
    folders = [Path(vllm.__file__).parent / it for it in ("parser", "reasoning", "tool_parsers")]
    codes = [file.read_text() for it in folders for file in it.rglob("*.py")]
    [code] = [it for it in codes if "from_json_schema(" in it]
    assert f"class {CohereCommandParser.__name__}(" in code


def test_a_tools_schema_is_not_taken_for_the_list_of_calls(trier: Trier) -> None:
    assert "a `$ref` to `#`" in refusal(trier, None, TREE, "required")


def test_bad_words_are_refused_only_beside_a_grammar(trier: Trier) -> None:
    why = refusal(trier, None, {}, "required", bad_words=["name"])
    assert why.startswith("`bad_words` cannot be used")
    assert not refusal(trier, None, {}, "required", bad_words=[])
    assert not refusal(trier, None, {}, bad_words=["name"])


@pytest.mark.parametrize("parser", [None, CohereCommandParser])
@pytest.mark.parametrize("parameters", [NAMED_TREE, {}])
def test_an_ordinary_tool_passes(trier: Trier, parser: type | None, parameters: Json) -> None:
    assert not refusal(trier, parser, parameters, "required")


@pytest.mark.parametrize(
    "setting",
    [
        {"chat_template_content_format": "openai"},
        {"exclude_tools_when_tool_choice_none": True},
        {"parser": ParserManager.get_parser("hermes", enable_auto_tools=True)},
    ],
    ids=min,
)
def test_a_renderer_that_reads_or_parses_otherwise_has_other_routes(setting: Json) -> None:
    def prefix(settings: Json) -> str:
        app = mock.Mock()
        app.state.openai_serving_models.model_name.return_value = "model"
        app.state.online_renderer.configure_mock(chat_template=None, **settings)
        app.state.online_renderer.renderer.get_tokenizer.return_value = tokenizer
        with mock.patch("vllm.renderers.hf.resolve_chat_template", return_value="template"):
            return _model(app).prefix

    tokenizer = AutoTokenizer.from_pretrained(MODEL)
    usual: Json = {"default_chat_template_kwargs": {}, "chat_template_content_format": "auto"}
    usual |= {"exclude_tools_when_tool_choice_none": False, "parser": None}
    assert prefix(usual) == prefix(usual) != prefix(usual | setting)


def test_a_tokenizer_whose_texts_xgrammar_does_not_know_is_refused() -> None:
    tokenizer = AutoTokenizer.from_pretrained(MODEL)
    tokenizer.backend_tokenizer.decoder = decoders.Metaspace(replacement="Ġ")
    vocabulary = TokenizerInfo.from_huggingface(tokenizer).decoded_vocab
    with pytest.raises(ValueError, match="cannot serve this tokenizer"):
        _check_texts(tokenizer, vocabulary, special_ids(tokenizer))


def test_a_gateway_is_told_how_its_tokenizer_spells() -> None:
    tokenizer = AutoTokenizer.from_pretrained(MODEL)
    vocabulary = TokenizerInfo.from_huggingface(tokenizer).decoded_vocab
    assert not any(_spelling(tokenizer, vocabulary).values())
    llama = Tokenizer(models.BPE({"▁": 0, "a": 1, "<0xF0>": 2, "<0x9F>": 3}, []))
    steps = [decoders.Replace("▁", " "), decoders.ByteFallback(), decoders.Fuse()]
    llama.decoder = decoders.Sequence([*steps, decoders.Strip(" ", 1)])
    assert all(_spelling(llama, [b" ", b"a", b"\xf0", b"\x9f"]).values())


def texts_from_vllm(*answer: int) -> set[str]:
    """From its server, from its derender, and from its tokenizer. Tokens below 256 are bytes."""
    names = {f"<0x{it:02X}>": it for it in range(256)} | {"a": A, "▁b": B, "<s>": SPECIAL}
    llama = Tokenizer(models.BPE(names, []))
    steps = [decoders.Replace("▁", " "), decoders.ByteFallback(), decoders.Fuse()]
    llama.decoder = decoders.Sequence([*steps, decoders.Strip(" ", 1)])
    tokenizer: Any = TokenizersBackend(tokenizer_object=llama, bos_token="<s>")
    assert _byte_tokens(tokenizer) == list(range(256))
    vocabulary = [bytes([it]) for it in range(256)] + [b"a", b" b"]
    assert all(_spelling(tokenizer, vocabulary).values()), "a byte token comes before `a`"
    request = mock.Mock(prompt_token_ids=[A], sampling_params=vllm.SamplingParams())
    server: Any = IncrementalDetokenizer.from_new_request(tokenizer, request)
    server.update(list(answer), False)
    state = _seed_stream_state(tokenizer, [A], skip_special_tokens=True)
    derendered, _ = OnlineDerenderer._detokenize_delta(mock.Mock(), tokenizer, list(answer), state)
    return {server.output_text, derendered, tokenizer.decode(answer, skip_special_tokens=True)}


def test_vllm_has_one_text_for_a_run_of_bytes_only_if_it_begins_with_the_stray_one() -> None:
    assert texts_from_vllm(0xF0, 0xC3, 0xA9, A) == {"\ufffd\ufffd\ufffda"}
    assert texts_from_vllm(0x80, SPECIAL, 0x0A, A, 0xC3, 0xA9) == {"\ufffd\ufffdaé"}
    assert texts_from_vllm(0xC3, 0xA9, 0xF0, B) == {"éb", "é\ufffd\ufffd b", "\ufffd\ufffd\ufffd b"}


def objection(
    trier: Trier,
    rules: Json,
    arguments: Any,
    finish: str = "stop",
    strict: bool = True,
    **parser: Any,
) -> str:
    """Empty if the call that a parser has read gets to the gateway."""
    tool = {"function": {"name": "w", "parameters": rules, "strict": strict}}
    call = {"function": {"name": "w", "arguments": json.dumps(arguments)}}

    async def app(scope: Scope, receive: Receive, send: Send) -> None:
        await JSONResponse({"choices": [{"message": {"tool_calls": [call]}}]})(scope, receive, send)

    async def receive() -> Message:
        body = json.dumps({"chat_request": {"tools": [tool]}}).encode()
        return {"type": "http.request", "body": body}

    state = mock.Mock()
    state.online_renderer.parser = SimpleNamespace(**parser)
    scope = {"type": "http", "path": "/derender", "query_string": f"finish={finish}".encode()}
    serve = serve_gateway(app, trier.trials, scope | {"app": SimpleNamespace(state=state)}, receive)
    # There are no tokens to set the call beside.
    with mock.patch("baton_kv.renders._check_parse"):
        answer = trier.loop.run_until_complete(serve)
    return "" if answer.status_code == 200 else json.loads(bytes(answer.body))["error"]["message"]


def test_a_call_that_a_tag_within_a_string_has_broken_is_an_error(trier: Trier) -> None:
    grammar, read = forced_call("qwen3_coder", rules := taking({"type": "array", "items": STRING}))
    argument = '<parameter=x>\n["</parameter>"]\n</parameter>'
    assert allows(
        grammar, text := f"<tool_call>\n<function=w>\n{argument}\n</function>\n</tool_call>"
    )
    assert "breaks `type` at `$.x`" in objection(trier, rules, read(text))
    assert not objection(trier, rules, {"x": ["</parameter>"]})


def test_only_a_strict_call_of_a_whole_answer_is_checked(trier: Trier) -> None:
    rules, level = taking(INTEGER), ToolStrictLevel.PARAMETER
    assert not objection(trier, rules, {}, finish="length")
    assert not objection(trier, rules, {}, strict=False)
    assert "breaks `required`" in objection(trier, rules, {}, strict=False, tool_strict_level=level)


@pytest.mark.parametrize(
    ("rules", "value", "why"),
    [
        ({"pattern": "^(a+)+$"}, "a" * 100 + "!", "too complex"),
        ({"$ref": f"file://{MODEL}/config.json"}, "a", "Unresolvable"),
        ({"pattern": "^a$"}, "b", "breaks `pattern`"),
        ({"pattern": r"^\W$"}, "é", ""),
        ({"pattern": r"^\s$"}, "\xa0", ""),
        ({"pattern": r"^(?<name>a)$"}, "a", ""),
        ({"pattern": "^[a||]$"}, "a", ""),
    ],
    ids=["endless", "elsewhere", "broken", "ascii", "wide", "unread", "warned"],
)
def test_a_check_is_bounded_and_takes_a_pattern_as_a_grammar_may(
    trier: Trier, rules: Json, value: str, why: str
) -> None:
    said = objection(trier, taking(rules), {"x": value})
    assert why in said if why else not said


@pytest.mark.parametrize("path", ["", "/render", "/derender"])
def test_a_vllm_that_is_stopping_says_so(trier: Trier, path: str) -> None:
    state = mock.Mock()
    state.online_renderer.renderer._executor = threads = ThreadPoolExecutor(1)

    async def app(scope: Scope, receive: Receive, send: Send) -> None:
        await JSONResponse(threads.submit(int).result())(scope, receive, send)

    async def receive() -> Message:
        return {"type": "http.request", "body": b"{}"}

    scope = {"type": "http", "path": path, "query_string": b"", "app": SimpleNamespace(state=state)}
    for status in (200, 503):
        answer = serve_gateway(app, trier.trials, scope, receive)
        assert trier.loop.run_until_complete(answer).status_code == status
        threads.shutdown()


def test_a_prefills_worker_is_answered_only_once_a_grammar_can_be_tried(trier: Trier) -> None:
    routes, app, send = Routes(mock.AsyncMock()), mock.Mock(), mock.AsyncMock()
    routes.model = Model("model", "/baton/as/0", "{}", trier.tokenizer.decoded_vocab)
    scope = {"type": "http", "path": "/baton/engine", "app": app}
    with mock.patch("baton_kv.routes._engine", return_value={}):
        trier.loop.run_until_complete(routes(scope, mock.AsyncMock(), send))
    assert routes.trials and routes.trials._process, "the trials' process was not started"
    is_ready = routes.trials._is_ready.done()
    routes.trials._process.kill()
    assert is_ready and send.call_args.args[0]["body"] == b"{}"


def test_a_renderer_reads_its_model_once_and_says_that_it_is_starting(trier: Trier) -> None:
    routes, loaded = Routes(mock.AsyncMock()), Event()
    model = Model("model", "/baton/as/0", "{}", trier.tokenizer.decoded_vocab)

    async def probe() -> int:
        scope = {"type": "http", "path": model.prefix, "app": mock.Mock()}
        await routes(scope, mock.AsyncMock(), send := mock.AsyncMock())
        return int(send.call_args_list[0].args[0]["status"])

    async def probe_before_and_after() -> tuple[list[int], int]:
        try:
            before = await asyncio.gather(probe(), probe(), probe())
        finally:
            loaded.set()
        assert routes.trials
        await routes.trials.start()
        return list(before), await probe()

    with (
        mock.patch("baton_kv.routes._model", return_value=model) as read,
        mock.patch("baton_kv.trials.subprocess") as programs,
        mock.patch("baton_kv.trials.socket") as sockets,
    ):
        programs.Popen().poll.return_value = None
        sockets.socketpair.return_value = mock.Mock(recv=lambda _: loaded.wait()), mock.MagicMock()
        assert trier.loop.run_until_complete(probe_before_and_after()) == ([202] * 3, 200)
    assert read.call_count == 1


@pytest.mark.parametrize("is_servable", [True, False])
def test_a_renderer_with_no_worker_loads_before_it_serves(trier: Trier, is_servable: bool) -> None:
    routes, app = Routes(inner := mock.AsyncMock()), mock.Mock()
    app.state.vllm_config.kv_transfer_config = None
    model = Model("model", "/baton/as/0", "{}", trier.tokenizer.decoded_vocab)
    was_ready = []
    inner.side_effect = lambda *_: was_ready.append(
        bool(routes.trials and routes.trials.is_ready())
    )
    with (
        mock.patch("baton_kv.routes._model", side_effect=[model if is_servable else Unservable]),
        mock.patch("baton_kv.trials.subprocess") as programs,
        mock.patch("baton_kv.trials.socket") as sockets,
    ):
        programs.Popen().poll.return_value = None
        sockets.socketpair.return_value = mock.Mock(), mock.MagicMock()
        start = routes({"type": "lifespan", "app": app}, mock.AsyncMock(), mock.AsyncMock())
        trier.loop.run_until_complete(start)
    assert was_ready == [is_servable]
