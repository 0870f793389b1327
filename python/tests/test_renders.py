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
from matching import judge
from starlette.responses import JSONResponse
from starlette.types import Message, Receive, Scope, Send
from test_arguments import tag_of_call, written_call
from tokenizers import Tokenizer, decoders, models
from transformers import AutoTokenizer, TokenizersBackend
from trier import Trier
from vllm.entrypoints.openai.chat_completion.protocol import (
    ChatCompletionRequest,
    ChatCompletionToolsParam,
)
from vllm.parser.parser_manager import ParserManager
from vllm.renderers.online_derenderer import OnlineDerenderer, _seed_stream_state
from vllm.tool_parsers.structural_tag_registry import get_model_structural_tag
from vllm.tool_parsers.utils import get_json_schema_from_tools
from vllm.v1.engine.detokenizer import IncrementalDetokenizer
from xgrammar import TokenizerInfo

from baton_kv.grammars import special_ids
from baton_kv.renders import overlook_earlier_reasoning, render
from baton_kv.routes import (
    Model,
    Routes,
    Unservable,
    _byte_tokens,
    _check_texts,
    _model,
    _needs_system_first,
    _parsers,
    _spelling,
    serve_gateway,
)
from baton_kv.turns import Turns

TREE = {"type": "object", "properties": {"left": {"$ref": "#"}}}
NODE = {"type": "object", "properties": {"left": {"$ref": "#/$defs/node"}}}
NAMED_TREE = NODE | {"$defs": {"node": NODE}}
A, B, SPECIAL = 256, 257, 258


@pytest.fixture(scope="module")
def trier() -> Iterator[Trier]:
    with closing(Trier()) as trier:
        yield trier


def refusal(trier: Trier, parameters: Json, choice: Any = "auto", **fields: Any) -> str:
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
    state = SimpleNamespace(online_renderer=SimpleNamespace(renderer=renderer))
    scope = {"type": "http", "query_string": b"", "app": SimpleNamespace(state=state)}
    answer = trier.loop.run_until_complete(render(app, trier.trials, Turns(), scope, receive))
    return "" if answer.status_code == 200 else json.loads(bytes(answer.body))["error"]["message"]


def test_a_template_that_refuses_or_drops_a_later_system_message_is_known_to() -> None:
    tokenizer = AutoTokenizer.from_pretrained(MODEL)
    strict = (
        "{% for it in messages[1:] if it.role == 'system' %}{{ raise_exception('No') }}{% endfor %}"
    )
    dropping = "{% for it in messages if it.role != 'system' %}{{ it.content }}{% endfor %}"
    after = (
        "{% for it in messages %}{{ it.content }}{% if it.role == 'system' and not loop.first "
        "and loop.previtem.role == 'ROLE' %}{{ raise_exception('No') }}{% endif %}{% endfor %}"
    )
    for template in (
        "a" + strict,
        dropping,
        *(after.replace("ROLE", it) for it in ("assistant", "tool")),
    ):
        assert _needs_system_first(tokenizer, [tokenizer.chat_template, template])
    assert not _needs_system_first(tokenizer, [tokenizer.chat_template, None])


def test_an_earlier_turns_reasoning_does_not_turn_thinking_off() -> None:
    tokenizer: Any = AutoTokenizer.from_pretrained(MODEL)
    tokenizer.add_tokens(["<think>", "</think>"])
    parser = ParserManager.get_parser(reasoning_parser_name="kimi_k2")(tokenizer)
    history = "<think></think>Hi<|im_end|><|im_start|>user\nGo<|im_end|><|im_start|>assistant\n"
    overlook_earlier_reasoning()
    for ending in ["", "<think></think>\n\n"]:
        request, prompt = ChatCompletionRequest(messages=[]), tokenizer.encode(history + ending)
        assert request.resolve_reasoning_ended(parser, prompt), "vLLM's own clients are left alone"
        with mock.patch("baton_kv.renders.OWNER"):
            assert request.resolve_reasoning_ended(parser, prompt) == bool(ending)


def test_no_listed_parser_converts_a_schema_before_its_trial() -> None:
    folders = [Path(vllm.__file__).parent / it for it in ("parser", "reasoning", "tool_parsers")]
    files = [file for it in folders for file in it.rglob("*.py")]
    assert [it.stem for it in files if "from_json_schema(" in it.read_text()] == ["cohere_command"]


def test_a_tools_schema_is_not_taken_for_the_list_of_calls(trier: Trier) -> None:
    assert "a `$ref` to `#`" in refusal(trier, TREE, "required")


def test_bad_words_are_refused_only_beside_a_grammar(trier: Trier) -> None:
    why = refusal(trier, {}, "required", bad_words=["name"])
    assert why.startswith("`bad_words` cannot be used")
    assert not refusal(trier, {}, "required", bad_words=[])
    assert not refusal(trier, {}, bad_words=["name"])


@pytest.mark.parametrize("parameters", [NAMED_TREE, {}])
def test_an_ordinary_tool_passes(trier: Trier, parameters: Json) -> None:
    assert not refusal(trier, parameters, "required")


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
        app.state.args = SimpleNamespace(tool_call_parser="hermes", reasoning_parser="")
        app.state.args.structured_outputs_config = SimpleNamespace(reasoning_parser="")
        app.state.openai_serving_models.model_name.return_value = "model"
        app.state.online_renderer.model_config.max_model_len = 1024
        app.state.online_renderer.configure_mock(chat_template=None, **settings)
        del app.state.online_renderer.chat_template_config
        del app.state.online_renderer.reasoning_effort_map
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


@pytest.mark.parametrize("path", ["", "/render"])
def test_a_vllm_that_is_stopping_says_so(trier: Trier, path: str) -> None:
    state = mock.Mock()
    state.online_renderer.renderer._executor = threads = ThreadPoolExecutor(1)

    async def app(scope: Scope, receive: Receive, send: Send) -> None:
        await JSONResponse(threads.submit(int).result())(scope, receive, send)

    async def receive() -> Message:
        return {"type": "http.request", "body": b"{}"}

    scope = {"type": "http", "path": path, "query_string": b"", "app": SimpleNamespace(state=state)}
    for status in (200, 503):
        answer = serve_gateway(app, trier.trials, Turns(), scope, receive)
        assert trier.loop.run_until_complete(answer).status_code == status
        threads.shutdown()


@pytest.fixture
def plain_calls(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("BATON_INSECURE_UNPROVEN_PEERS", "true")


@pytest.mark.usefixtures("plain_calls")
def test_a_prefills_worker_is_answered_only_once_a_grammar_can_be_tried(trier: Trier) -> None:
    routes, app, send = Routes(mock.AsyncMock()), mock.Mock(), mock.AsyncMock()
    routes.model = Model("model", "/baton/as/0", "{}", trier.tokenizer.decoded_vocab)
    scope = {"type": "http", "path": "/baton/engine", "app": app, "server": ("::1", 80)}
    scope["headers"] = []
    scope["query_string"], app.state.engine_client.engine_core.engine_ranks_managed = b"", [0]
    with mock.patch("baton_kv.routes._engine", return_value={}):
        trier.loop.run_until_complete(routes(scope, mock.AsyncMock(), send))
    assert routes.trials and routes.trials._process, "the trials' process was not started"
    is_ready = routes.trials._is_ready.done()
    routes.trials._process.kill()
    assert is_ready and send.call_args.args[0]["body"] == b"{}"


@pytest.mark.usefixtures("plain_calls")
def test_a_renderer_reads_its_model_once_and_says_that_it_is_starting(trier: Trier) -> None:
    routes, loaded = Routes(mock.AsyncMock()), Event()
    model = Model("model", "/baton/as/0", "{}", trier.tokenizer.decoded_vocab)

    async def probe() -> int:
        scope = {"type": "http", "path": model.prefix, "app": mock.Mock(), "headers": []}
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


@pytest.mark.usefixtures("plain_calls")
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


@pytest.mark.parametrize("level", ["auto", "function", "parameter"])
def test_the_gateway_is_told_if_a_flag_makes_all_tools_strict(level: str) -> None:
    parser = ParserManager.get_parser("hermes", enable_auto_tools=True, tool_strict_level=level)
    app = mock.Mock()
    app.state.online_renderer.parser = parser
    assert _parsers(app)["are_all_tools_strict"] == (level == "parameter")


def rendering(trier: Trier, request: Json, rendered: Json) -> Json:
    """What a gateway gets if vLLM renders a request so. Token 7 ends the reasoning."""

    async def receive() -> Message:
        return {"type": "http.request", "body": json.dumps(request).encode()}

    renderer = SimpleNamespace(get_tokenizer=lambda: AutoTokenizer.from_pretrained(MODEL))
    config = SimpleNamespace(reasoning_config=SimpleNamespace(reasoning_end_token_ids=[7]))
    state = SimpleNamespace(online_renderer=SimpleNamespace(renderer=renderer), vllm_config=config)
    scope = {"type": "http", "query_string": b"", "app": SimpleNamespace(state=state)}
    answer = render(JSONResponse(rendered), trier.trials, Turns(), scope, receive)
    return dict(json.loads(bytes(trier.loop.run_until_complete(answer).body)))


def test_a_budget_that_could_not_end_the_reasoning_is_refused(trier: Trier) -> None:
    end = AutoTokenizer.from_pretrained(MODEL).decode([7])
    for fields, budget, has_ended, is_refused in [
        ({"allowed_token_ids": [50]}, 4, False, True),
        ({"bad_words": ["Wait", end]}, 4, False, True),
        ({"allowed_token_ids": [7, 50], "bad_words": ["Wait"]}, 4, False, False),
        ({"allowed_token_ids": [50]}, 20, False, False),
        ({"allowed_token_ids": [50]}, 4, True, False),
    ]:
        params = {"thinking_token_budget": budget, "max_tokens": 20}
        answer = rendering(trier, fields, {"sampling_params": params, "reasoning_ended": has_ended})
        assert ("error" in answer) == is_refused, (fields, budget, has_ended)


@pytest.mark.parametrize("parameters", [None, {}, {"required": ["a"]}], ids=str)
def test_a_calls_arguments_are_held_to_an_object(trier: Trier, parameters: Any) -> None:
    tools = [{"type": "function", "function": {"name": "w", "parameters": parameters}}]
    listed = get_json_schema_from_tools("required", [ChatCompletionToolsParam(**tools[0])])
    tagged = '<tool_call>{"name": "w", "arguments": %s}</tool_call>'
    for kind, grammar, call in [
        ("structural_tag", tag_of_call("hermes", parameters), tagged),
        ("json", listed, '[{"name": "w", "parameters": %s}]'),
    ]:
        rendered = {"sampling_params": {"structured_outputs": {kind: grammar}}}
        answer = rendering(trier, {"tools": tools, "tool_choice": "required"}, rendered)
        grammar = answer["sampling_params"]["structured_outputs"][kind]
        allows = judge(grammar, kind.replace("json", "json_schema"))
        assert allows(call % '{"a": 1}') and not allows(call % "1"), kind


def test_a_text_that_no_tokens_can_spell_is_refused(trier: Trier) -> None:
    """SmolLM2 has no token with the byte 4."""
    for outputs, is_refused in [
        ({"choice": ["a\x04"]}, True),
        ({"regex": "ab\x04"}, True),
        ({"choice": ["a\x04", "b"]}, False),
    ]:
        answer = rendering(trier, {"structured_outputs": outputs}, {"sampling_params": {}})
        assert ("error" in answer) == is_refused, outputs


def test_a_loose_call_of_glms_ends_each_value_where_its_parser_does(trier: Trier) -> None:
    kinds = {"x": {"type": ["string", "null"]}, "y": {"enum": [1, "b"]}, "z": {"type": "array"}}
    tools = [{"type": "function", "function": {"name": "w", "parameters": {"properties": kinds}}}]
    request = ChatCompletionRequest(messages=[], tools=tools, tool_choice="required")
    tag = get_model_structural_tag("glm_4_7", request.tools, "required", reasoning=False)
    rendered = {
        "sampling_params": {"structured_outputs": {"structural_tag": tag.model_dump_json()}}
    }
    answer = rendering(trier, {"tools": tools, "tool_choice": "required"}, rendered)
    allows = judge(
        answer["sampling_params"]["structured_outputs"]["structural_tag"], "structural_tag"
    )
    for text in ["cats", "null", "a</arg_value>b"]:
        assert allows(written_call("glm45", x=text, y="1", z="[1]")), text
    assert not any(
        allows(written_call("glm45", **it)) for it in [{"y": "c"}, {"z": "1"}, {"v": "1"}]
    )
