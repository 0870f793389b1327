"""What a client gets of a model's tokens, through vLLM's own parsers and with no vLLM running."""

# `trier` is a fixture.
# ruff: noqa: F811

import json
from collections.abc import Callable
from functools import cache
from types import SimpleNamespace
from typing import Any
from unittest import mock

import pytest
from clients import Json
from fleet import MODEL
from starlette.responses import JSONResponse
from starlette.types import Message, Receive, Scope, Send
from test_arguments import forced_call, taking
from test_grammars import STRING, allows
from test_renders import trier  # noqa: F401
from transformers import AutoTokenizer
from trier import Trier
from vllm.entrypoints.openai.chat_completion.protocol import ChatCompletionRequest
from vllm.parser.parser_manager import ParserManager
from vllm.renderers.online_derenderer import OnlineDerenderer
from xgrammar import TokenizerInfo

from baton_kv import tags
from baton_kv.routes import serve_gateway

ADDED = "<think> </think> <tool_call> </tool_call> <tool_calls> </tool_calls> <tool_sep>"
ADDED += " <arg_key> </arg_key> <arg_value> </arg_value> <ifm|tool_calls> </ifm|tool_calls>"
ADDED += " <｜tool_calls_begin｜> <｜tool_calls_end｜> <｜tool_call_begin｜> <｜tool_call_end｜>"
ADDED += " [TOOL_CALLS] [ARGS] <｜tool▁calls▁begin｜> <｜tool▁calls▁end｜>"
# Between two pieces of a text, so that no token spans them.
APART = "\0"
PARAMETERS = {"type": "object", "properties": {"x": STRING, "y": STRING}}
TOOLS = {"tools": [{"type": "function", "function": {"name": "w", "parameters": PARAMETERS}}]}
FORCED = {"tool_choice": {"type": "function", "function": {"name": "w"}}}
HIDDEN = {"include_reasoning": False}
UNTHINKING = {"chat_template_kwargs": {"enable_thinking": False}}

QWEN = "<tool_call>\n<function=w>\n", "<parameter=@>", "</parameter>", "</function>\n</tool_call>"
INVOKE = '<invoke name="w">', '<parameter name="@">', "</parameter>", "</invoke>"
KEYED = "<tool_call>w", "<arg_key>@</arg_key><arg_value>", "</arg_value>", "</tool_call>"


def within(begin: str, format: tuple[str, ...], end: str, *renamed: str) -> tuple[str, ...]:
    """`renamed` is a prefix for each of the format's tags."""
    for it in renamed:
        format = tuple(tag.replace("<", f"<{it}").replace(f"<{it}/", f"</{it}") for tag in format)
    return begin + format[0], *format[1:3], format[3] + end


def dsml(calls: str, space: str = "") -> tuple[str, ...]:
    format = INVOKE[0], '<parameter name="@" string="true">', *INVOKE[2:]
    return within(f"<｜DSML｜{calls}>", format, f"</｜DSML｜{calls}>", f"｜DSML｜{space}")


# What comes before a call's arguments, before and after each, and after them all.
FORMATS: dict[str, tuple[str, ...]] = {
    **dict.fromkeys(["qwen3_coder", "mimo", "step3p5"], QWEN),
    "seed_oss": tuple(it.replace("tool_call", "seed:tool_call") for it in QWEN),
    "minimax_m2": within("<minimax:tool_call>", INVOKE, "</minimax:tool_call>"),
    "minimax_m3": tuple(
        it.replace("<", tags.NAMESPACE + "<")
        for it in within("<tool_call>", (INVOKE[0], "<@>", "</@>", INVOKE[3]), "</tool_call>")
    ),
    "dots": within("<dots_function_call>", INVOKE, "</dots_function_call>"),
    "deepseek_v32": dsml("function_calls"),
    "deepseek_v4": dsml("tool_calls"),
    "deepseek_v41": dsml(" calls", " "),
    "step3": within(
        "<｜tool_calls_begin｜><｜tool_call_begin｜>function<｜tool_sep｜>",
        INVOKE,
        "<｜tool_call_end｜><｜tool_calls_end｜>",
        "steptml:",
    ),
    "muse_glimmer": within(
        "to=w<|message|><atem:function_calls>", INVOKE, "</atem:function_calls>", "atem:"
    ),
    **dict.fromkeys(["glm47", "ling3", "poolside_v1"], KEYED),
    "hy_v3": within("<tool_calls>", (KEYED[0] + "<tool_sep>", *KEYED[1:]), "</tool_calls>"),
    "hy_v4": within("<tool_calls>", KEYED, "</tool_calls>"),
    "k2_horizon": within("<ifm|tool_calls>", KEYED, "</ifm|tool_calls>", "ifm|"),
    "minicpm5": ('<function name="w">', '<param name="@">', "</param>", "</function>"),
    "kimi_k3": (
        '<|open|>tools<|sep|><|open|>call tool="w" index="1"<|sep|>',
        '<|open|>argument key="@" type="string"<|sep|>',
        "<|close|>argument<|sep|>",
        "<|close|>call<|sep|><|close|>tools<|sep|>",
    ),
    "gemma4": ("<|tool_call>call:w{", '@:<|"|>', '<|"|>,', "}<tool_call|>"),
    "functiongemma": (
        "<start_function_call>call:w{",
        "@:<escape>",
        "<escape>,",
        "}<end_function_call>",
    ),
}


@cache
def tokenizer() -> tuple[Any, list[bytes]]:
    it = AutoTokenizer.from_pretrained(MODEL)
    it.add_tokens(ADDED.split())
    return it, TokenizerInfo.from_huggingface(it).decoded_vocab


def call(name: str, **arguments: str) -> str:
    if name == "hermes":
        return f"<tool_call>\n{json.dumps({'name': 'w', 'arguments': arguments})}\n</tool_call>"
    begin, opening, closing, end = FORMATS[name]
    written = (
        opening.replace("@", k) + it + closing.replace("@", k) for k, it in arguments.items()
    )
    return begin + "".join(written) + end


Ask = Callable[..., Any]


@pytest.fixture
def ask(trier: Trier) -> Ask:
    def ask(
        text: str,
        tools: str = "",
        reasoning: str = "",
        /,
        finish: str = "stop",
        prompt: str = "Hi",
        **fields: Any,
    ) -> Any:
        """The reasoning, the content and each call's arguments, or None after an error."""
        words, vocabulary = tokenizer()
        tokens = [id for it in text.split(APART) for id in words.encode(it)]
        request = {"messages": [], **(TOOLS if tools else {}), **fields}
        renderer = mock.Mock(enable_auto_tools=True, model_config=None)
        renderer.parser = ParserManager.get_parser(tools, reasoning, bool(tools))
        renderer.renderer.get_tokenizer.return_value = words
        renderer.effective_chat_template_kwargs.return_value = kwargs = dict(
            fields.get("chat_template_kwargs", {})
        )

        async def app(scope: Scope, receive: Receive, send: Send) -> None:
            body = json.loads((await receive())["body"])
            given = body["generate_response"].get("prompt_token_ids")
            asked = words.decode(tokens), tokens, ChatCompletionRequest(**request), kwargs, given
            message = OnlineDerenderer._parse_and_assemble(renderer, words, *asked)
            await JSONResponse({"choices": [{"message": message.model_dump()}]})(
                scope, receive, send
            )

        async def receive() -> Message:
            body = {"generate_response": {"choices": [{"token_ids": tokens}]}}
            asked = body | {"chat_request": request, "prompt_token_ids": words.encode(prompt)}
            return {"type": "http.request", "body": json.dumps(asked).encode()}

        scope: Json = {"type": "http", "path": "/derender", "vocabulary": vocabulary}
        scope["query_string"] = f"finish={finish}".encode()
        scope["app"] = SimpleNamespace(state=SimpleNamespace(online_renderer=renderer))
        answer = trier.loop.run_until_complete(serve_gateway(app, trier.trials, scope, receive))
        if answer.status_code == 400:
            return None
        message = json.loads(bytes(answer.body))["choices"][0]["message"]
        calls = [json.loads(it["function"]["arguments"]) for it in message.get("tool_calls", [])]
        return message.get("reasoning") or "", message["content"] or "", calls

    return ask


def test_an_argument_that_was_cut_at_a_tag_does_not_pass_its_check(ask: Ask) -> None:
    grammar, _ = forced_call("qwen3_coder", rules := taking(STRING))
    argument = "<parameter=x>\na</parameter >b\n</parameter>"
    text = f"<tool_call>\n<function=w>\n{argument}\n</function>\n</tool_call>"
    assert allows(grammar, text)
    for strict in (True, False):
        tool = {
            "type": "function",
            "function": {"name": "w", "parameters": rules, "strict": strict},
        }
        answer = ask(text, "qwen3_coder", tools=[tool], **FORCED)
        assert answer is None or answer[2] == [{"x": "a</parameter >b"}]


@pytest.mark.parametrize("name", FORMATS)
def test_an_argument_that_quotes_its_formats_tags_is_whole_or_an_error(ask: Ask, name: str) -> None:
    begin, opening, closing, end = (it.replace("@", "x") for it in FORMATS[name])
    quotes = [begin, opening, closing, end, closing + end, call(name, y="1")]
    # MiniMax M3's parser makes a list of two with one name, and so loses neither.
    quotes += [closing + opening] * (name != "minimax_m3")
    for value in (it for quote in quotes for it in (f"a{quote}b", f"a{quote}".strip())):
        arguments = {"x": value, "y": "c"}
        answer = ask(text := call(name, **arguments), name)
        # A parser that finds no call may give all of its text as content.
        assert answer is None or answer[2] == [arguments] or answer[1:] == (text, []), value


@pytest.mark.parametrize("name", FORMATS)
def test_an_ordinary_call_is_not_refused(ask: Ask, name: str) -> None:
    # Step 3's parser drops any value that has a `<`.
    code = "x > 1" if name == "step3" else 'if a < b:\n    print("<p>é</p>")'
    one, other = {"x": code, "y": "c"}, {"x": "b"}
    assert ask(call(name, **one), name)[2] == [one]
    assert ask(call(name), name)[2] == [{}]
    assert ask(call(name, **one) + "\n" + call(name, **other), name)[2][0] == one
    text = call(name, **one) + call(name, **one)
    assert all(ask(text[:it], name, finish="length") for it in range(1, len(text), 23))


def test_gemmas_names_may_end_alike_or_recur_in_other_objects(ask: Ask) -> None:
    text = "<|tool_call>call:w{a-x:@1@,b-x:@2@,c:[{x:@3@},{x:@4@}],x:[@5@,@6@]}<tool_call|>"
    assert ask(text.replace("@", '<|"|>'), "gemma4")[2][0]["b-x"] == "2"


def test_what_is_said_before_a_call_may_quote_its_tags(ask: Ask) -> None:
    draft = "<function=w><parameter=x>a</parameter></parameter>"
    text = f"{draft}</think>Not </parameter></think>.{call('qwen3_coder', x='b')}"
    assert ask(text, "qwen3_coder", "qwen3") == (draft, "Not </parameter>.", [{"x": "b"}])


@pytest.mark.parametrize("name", ["hermes", "qwen3_coder", "glm47"])
@pytest.mark.parametrize("tag", ["</think>", f"</{APART}think>", "<think>", f"<|im_{APART}end|>"])
def test_an_argument_keeps_a_tag_that_is_not_its_formats(ask: Ask, name: str, tag: str) -> None:
    text = call(name, x="a@b").replace("@", tag)
    wanted = [{"x": f"a{tag.replace(APART, '')}b"}]
    cases: list[tuple[str, Json]] = [("hm</think>", {}), ("hm</think>", HIDDEN), ("", UNTHINKING)]
    for head, fields in cases:
        assert ask(head + text, name, "qwen3", **fields)[2] == wanted
    # It may have been taken for reasoning.
    for head in ("hm</think>", "hm"):
        answer = ask(head + text, name, "glm45")
        assert answer is None or answer[2] in ([], wanted)


def test_a_forced_call_that_its_parser_cannot_read_is_an_error(ask: Ask) -> None:
    assert ask(call("hermes", x="a"), "hermes", **FORCED) == ("", "", [{"x": "a"}])
    assert ask(call("hermes", x="a</tool_call>b"), "hermes", **FORCED) is None
    assert ask('{"x": "a</think>b"}', "pythonic", "deepseek_r1", **FORCED | HIDDEN) is None


@pytest.mark.parametrize("reasoning", ["qwen3", "glm45", "deepseek_r1", "minimax_m2"])
@pytest.mark.parametrize("tools", ["", "hermes", "qwen3_coder"])
def test_the_content_is_all_that_a_grammar_held(ask: Ask, reasoning: str, tools: str) -> None:
    for text in ["a</think>b", "a<think>b", f"a<|im_{APART}end|>b", "a<tool_call>b", " a\n"]:
        whole = text.replace(APART, "")
        for grammar in ({"choice": [whole]}, {"grammar": f"root ::= {json.dumps(whole)}"}):
            answer = ask(f"hm</think>{text}", tools, reasoning, structured_outputs=grammar)
            assert answer == ("hm", whole, []) or (answer is None and tools and "tool" in text)


def test_a_grammar_begins_at_a_token_and_not_at_its_name(ask: Ask) -> None:
    text, fields = f"a</{APART}think>b", {"structured_outputs": {"regex": "(yes)?"}}
    assert ask(f"{text}</think>yes", "", "qwen3", **fields) == ("ab", "yes", [])
    assert ask(text, "", "qwen3", **fields) is None
    assert ask("hm", "", "qwen3", **fields) == ("hm", "", [])


def test_a_grammars_text_is_not_taken_for_a_call(ask: Ask) -> None:
    fields = {"response_format": {"type": "json_object"}}
    assert ask('{"a": "<function=w></function>"}', "qwen3_coder", **fields) is None
    assert ask(call("qwen3_coder", x="a"), "qwen3_coder", **fields) == ("", "", [{"x": "a"}])


def test_a_call_that_its_parser_missed_is_not_given_as_a_grammars_text(ask: Ask) -> None:
    fields = {"response_format": {"type": "json_object"}}
    assert ask(call("hermes", x="a"), "hermes", "deepseek_r1", **fields, **HIDDEN) is None
    assert ask(call("hermes", x="a</tool_call>b"), "hermes", **fields) is None
    text = '{"a": "</think>"}'
    assert ask(text, "hermes", "qwen3", **fields, **HIDDEN) == ("", text, [])


def test_content_that_no_grammar_held_is_as_vllm_gives_it(ask: Ask) -> None:
    for tools in ("", "hermes"):
        assert ask("hm</think>a</think>b", tools, "qwen3") == ("hm", "ab", [])


def test_reasoning_is_hidden_only_if_the_rest_matches_the_grammar(ask: Ask) -> None:
    tag = {"begin": "<a>", "schema": {"type": "integer"}, "end": "</a>"}
    free = {"type": "structural_tag", "structures": [tag], "triggers": ["<a>"]}
    answer = ask("hm</think>So <a>1</a>", "", "qwen3", response_format=free, **HIDDEN)
    assert answer == ("", "So <a>1</a>", [])
    spelled = {"grammar": 'root ::= "a</think>b"'}
    assert ask("a</think>b", "", "qwen3", structured_outputs=spelled, **HIDDEN) is None


@pytest.mark.parametrize("reasoning", ["qwen3", "glm45", "deepseek_r1"])
@pytest.mark.parametrize("tools", ["", "hermes"])
def test_a_grammar_may_spell_out_its_own_reasoning(ask: Ask, reasoning: str, tools: str) -> None:
    for prompt, start in [("Hi", "<think>"), ("Hi<think>\n", "")]:
        grammar = {"grammar": f'root ::= "{start}" [^<]* "</think>" ("yes" | "no")'}
        fields = {"structured_outputs": grammar, "prompt": prompt, **HIDDEN}
        assert ask(f"{start}hm</think>yes", tools, reasoning, **fields) == ("", "yes", [])


# What comes before and after a call's JSON, and the marker at which its parser splits the text.
SPLIT = {
    "mistral": ("[TOOL_CALLS]w[ARGS]", "", "[TOOL_CALLS]"),
    "kimi_k2": (
        "<|tool_calls_section_begin|><|tool_call_begin|>functions.w:0<|tool_call_argument_begin|>",
        "<|tool_call_end|><|tool_calls_section_end|>",
        "<|tool_call_end|>",
    ),
    "deepseek_v31": (
        "<｜tool▁calls▁begin｜><｜tool▁call▁begin｜>w<｜tool▁sep｜>",
        "<｜tool▁call▁end｜><｜tool▁calls▁end｜>",
        "<｜tool▁call▁end｜>",
    ),
}


@pytest.mark.parametrize("name", SPLIT)
def test_json_that_was_split_at_a_quoted_marker_is_an_error(ask: Ask, name: str) -> None:
    begin, end, marker = SPLIT[name]
    text = begin + '{"x": "a@b", "y": "c"}' + end
    assert ask(text, name)[2] == [{"x": "a@b", "y": "c"}]
    assert ask(text.replace("@", marker), name) is None


def test_a_call_may_name_a_tool_that_was_not_offered_if_the_name_is_plain(ask: Ask) -> None:
    assert ask("[TOOL_CALLS]files.get-all[ARGS]{}", "mistral")[2] == [{}]
    assert ask('[TOOL_CALLS]b", "y": [ARGS]{}', "mistral") is None


def gemma(arguments: str) -> str:
    return f"<|tool_call>call:w{arguments}<tool_call|>".replace("@", '<|"|>')


def test_gemma_may_quote_its_names_or_use_parentheses(ask: Ask) -> None:
    for text, wanted in {
        "{@x@:@1@,@y@:@2@}": {"x": "1", "y": "2"},
        "{h:{@a@:@b@,@b@:@a:b@}}": {"h": {"a": "b", "b": "a:b"}},
        "(x:@1@,y:@2@)": {"x": "1", "y": "2"},
        "{\n é[]: [@a:@, @b@],\n a,b:@{c:d}@}": {"é[]": ["a:", "b"], "a,b": "{c:d}"},
    }.items():
        assert ask(gemma(text) + "Note: at 10:30", "gemma4")[2] == [wanted]
    assert ask(gemma("{@x@:@1@,@x@:@2@}"), "gemma4") is None
    assert ask(gemma("(x:@a@)b@c@)"), "gemma4") is None


@pytest.mark.parametrize("text", ["og:title:@a@", "@og:title@:@a@", "og:width:5", "@http://a@:1"])
def test_a_name_that_gemmas_parser_misreads_is_an_error(ask: Ask, text: str) -> None:
    assert ask(gemma(f"{{{text}}}"), "gemma4") is None
    assert ask(gemma(f"{{h:[{{{text}}}]}}"), "gemma4") is None


def test_a_name_that_functiongemmas_parser_loses_is_an_error(ask: Ask) -> None:
    assert ask(call("functiongemma", **{"og:title": "a"}), "functiongemma") is None
    assert ask(call("functiongemma", x="a").replace("{", "{n:5,"), "functiongemma") is None


def test_the_hf_parser_knows_that_the_prompt_began_the_reasoning(ask: Ask) -> None:
    thinking = {"open": "<think>", "close": "</think>", "content": "text"}
    fields = {"thinking": thinking, "content": {"content": "text"}}
    template = {"start_anchor": "Hi", "fields": fields}
    with mock.patch.object(tokenizer()[0], "response_template", template, create=True):
        assert ask("hm</think>yes", "", "hf", prompt="Hi<think>") == ("hm", "yes", [])
        choice = {"structured_outputs": {"choice": ["<think>a"]}}
        answer = ask("hm</think><think>a", "", "hf", prompt="Hi<think>", **choice)
        assert answer == ("hm", "<think>a", [])


def test_gemmas_last_parenthesis_is_no_part_of_a_value(ask: Ask) -> None:
    assert ask(gemma("(x:@a@,n:1)"), "gemma4")[2] == [{"x": "a", "n": "1"}]
    assert ask(gemma("(n:1,x:@(@)"), "gemma4")[2] == [{"n": "1", "x": "("}]
    assert ask(gemma("(x:@(@,n:1)"), "gemma4") is None


@pytest.mark.parametrize("text", ["{n:1,x:Paris, France}", '{x:"a, b"}', "{n:1,n:2}"])
def test_a_bare_value_of_gemmas_is_not_lost(ask: Ask, text: str) -> None:
    assert ask(gemma("{n:1,a:{n:2,b:[{n:3},{n:4},5,@c,n:6@]},b:[1,2]}"), "gemma4")
    assert ask(gemma(text), "gemma4") is None


def test_a_finished_call_is_checked_though_the_next_was_cut_off(ask: Ask) -> None:
    unfinished = "<|tool_call>call:w{x:"
    assert ask(gemma("{width:5}") + unfinished, "gemma4", finish="length")
    assert ask(gemma("{og:width:5}") + unfinished, "gemma4", finish="length") is None


def test_a_call_that_the_client_does_not_get_is_not_checked(ask: Ask) -> None:
    text = '[TOOL_CALLS]w[ARGS]{"x": "a"}[TOOL_CALLS]"w"[ARGS]{}'
    assert ask(text, "mistral") is None
    assert ask(text, "mistral", parallel_tool_calls=False)


@pytest.mark.parametrize(
    "text",
    ["{x:Paris, France,n:1}", "{n:1,000,x:@a@}", "{x:a[0]}", "(@Paris@)", "{@n@:1,@n@:2}"],
)
def test_no_part_of_a_call_of_gemmas_is_dropped(ask: Ask, text: str) -> None:
    assert ask(gemma("{n:1,h:[1,2,3],k:{},x:@a@}") * 2 + gemma("{}"), "gemma4")
    assert ask(gemma(text), "gemma4") is None


def test_one_name_does_not_stand_for_another_that_was_lost(ask: Ask) -> None:
    text = call("functiongemma", user_id="a")
    assert ask(text + text, "functiongemma")
    assert ask(text.replace("{", "{id:5,"), "functiongemma") is None
    assert ask(text + call("functiongemma").replace("{", "{user_id:5"), "functiongemma") is None


@pytest.mark.parametrize(
    "text", ["{x:a}b}", "{h:{a:1}},n:2}", '{h:["a, b"]}', '{x:"a"}', "{n:1} Note: done"]
)
def test_a_call_of_gemmas_with_a_stray_bracket_or_quote_is_an_error(ask: Ask, text: str) -> None:
    assert ask(gemma('{h:{a:[1,{b:@}"@}]}}'), "gemma4")
    assert ask(gemma(text), "gemma4") is None


def test_a_name_of_gemmas_that_ends_in_a_bracket_is_counted(ask: Ask) -> None:
    assert ask(gemma("{page[size]:1,@ids[]@:[2]}"), "gemma4")
    assert ask(gemma("{ids[]:1,ids[]:2}"), "gemma4") is None
    assert ask(call("functiongemma", **{"page[size]": "a"}), "functiongemma") is None


@pytest.mark.parametrize(
    "text", ["{h:[a[0],b]}", "{h:[1}}", "{h:[1]2}", "{x:a, [b]}", "{h:['a, b']}"]
)
def test_a_call_of_gemmas_that_is_not_well_formed_is_an_error(ask: Ask, text: str) -> None:
    assert ask(gemma("{ x: it's, h: [ [], {}, [1, {a: @b@}] ], }"), "gemma4")
    assert ask(gemma(text), "gemma4") is None


def test_a_number_that_json_does_not_have_is_an_error(ask: Ask) -> None:
    assert ask(call("functiongemma", x="NaN"), "functiongemma") is None
