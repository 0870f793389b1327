"""What the gateway reads from a call that vLLM's grammar has held satisfies the tool's schema."""

import json
import random
import re
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from clients import Json
from jsonschema import Draft202012Validator, FormatChecker
from matching import COMPILER, INTEGER, STRING, TOKENS, in_style, judge_of_tag, random_answer
from vllm.entrypoints.openai.chat_completion.protocol import ChatCompletionRequest
from vllm.tool_parsers import ToolParserManager
from vllm.tool_parsers.structural_tag_registry import get_model_structural_tag

FORMATS = "date time date-time duration email hostname ipv4 ipv6 uuid uri uri-reference".split()
FORMATS += ["uri-template"]
WEIGHTS = [20 if it in b' \n\t<"' else int(it >= 32) for it in range(256)]
WEIGHTS += [0] * (len(TOKENS) - 256)
PARSERS = "qwen3_coder step3p5 mimo minimax_m2 glm47 deepseek_v32 deepseek_v4 deepseek_v41".split()
PARSERS += "hermes longcat kimi_k2 deepseek_v3 deepseek_v31".split()
NULL = {"type": "null"}
DEFINITIONS = {"colour": {"enum": ["red"]}, "count": INTEGER, "box": {"type": "object"}}
KEPT = [
    STRING | {"enum": ["red", " blue", "\n1\n"]},
    STRING | {"format": "ipv4"},
    STRING | {"minLength": 2, "maxLength": 3},
    STRING | {"pattern": r"^[ \n][a-z]\S.$"},
    {"const": "a"},
    {"$ref": "#/$defs/colour"},
    {"anyOf": [STRING | {"maxLength": 1}, NULL]},
    {"anyOf": [STRING | {"maxLength": 1}, INTEGER]},
    {"type": ["boolean", "null"]},
    INTEGER | {"minimum": 3, "maximum": 9},
    {"type": "array", "items": {"$ref": "#/$defs/box"}, "maxItems": 1},
    {"$ref": "#/$defs/count"},
    {"anyOf": [{"$ref": "#/$defs/box"}, NULL]},
    {"const": 1},
    {"enum": [1, "2"]},
    {"type": ["string", "null"], "enum": ["null"]},
    {"type": ["string", "integer"], "enum": ["1"]},
]
# How each style writes a string.
TAGS = {
    "qwen_xml": ("<parameter=x>", "</parameter>"),
    "minimax_xml": ('<parameter name="x">', "</parameter>"),
    "glm_xml": ("<arg_key>x</arg_key><arg_value>", "</arg_value>"),
    "deepseek_xml": ('<｜DSML｜parameter name="x" string="true">', "</｜DSML｜parameter>"),
    "deepseek_v4_1_xml": ('<｜DSML｜ parameter name="x" string="true">', "</｜DSML｜ parameter>"),
}


def taking(argument: Json) -> Json:
    rules = {"type": "object", "properties": {"x": argument}, "required": ["x"]}
    return rules | {"$defs": DEFINITIONS}


def written_as(style: str, rules: Json) -> Callable[[str], bool]:
    return judge_of_tag(in_style(style, rules))


def forced_call(name: str, rules: Json) -> Callable[[str], bool]:
    return judge_of_tag(tag_of_call(name, rules))


def tag_of_call(name: str, rules: Json, choice: str = "") -> str:
    tool = {"type": "function", "function": {"name": "w", "parameters": rules, "strict": True}}
    chosen = {"type": "function", "function": {"name": "w"}}
    request = ChatCompletionRequest(messages=[], tools=[tool], tool_choice=choice or chosen)
    model = ToolParserManager.get_tool_parser(name).structural_tag_model
    tag = get_model_structural_tag(model, request.tools, request.tool_choice, reasoning=False)
    return json.dumps(json.loads(tag.model_dump_json()) | {"baton_checked": True})


def parsed(name: str, rules: Json, texts: list[str], is_strict: bool = False) -> list[Json]:
    tools = [{"name": "w", "parameters": rules, "strict": is_strict}]
    return run_parser([{"calls": name, "tools": tools, "text": it} for it in texts])


def run_parser(requests: list[Json]) -> list[Json]:
    """The gateway's."""
    lines = "".join(json.dumps(it) + "\n" for it in requests)
    command = "cargo run --quiet --profile test --package baton-parser --example parse".split()
    output = subprocess.check_output(command, input=lines.encode(), cwd=Path(__file__).parent)
    return [json.loads(it) for it in output.splitlines()]


def random_calls(rng: random.Random, name: str, rules: Json, count: int) -> list[str]:
    [matcher] = COMPILER.compile("structural_tag", tag_of_call(name, rules)).matchers
    return list(filter(None, (random_answer(rng, matcher, WEIGHTS, 600) for _ in range(count))))


@pytest.mark.parametrize("format", FORMATS)
def test_the_gateway_accepts_what_the_grammar_of_a_format_allows(format: str) -> None:
    """Only the gateway knows the lengths that DNS allows, and when a leap second may be."""
    rules = taking(STRING | {"format": format})
    texts = random_calls(random.Random(0), "qwen3_coder", rules, 100)
    texts = [it for it in texts if not re.search(r":60[.zZ+-]|[^.@\n]{64}|.{65}@|.{254}", it)]
    assert len(texts) > 20
    answers = zip(texts, parsed("qwen3_coder", rules, texts, is_strict=True), strict=True)
    assert not [text for text, answer in answers if answer["error"]]


@pytest.mark.parametrize("name", PARSERS)
def test_random_calls_satisfy_their_schemas_once_parsed(name: str) -> None:
    rng = random.Random(0)
    for rules in map(taking, KEPT):
        texts = random_calls(rng, name, rules, 20)
        assert texts, rules
        validator = Draft202012Validator(rules, format_checker=FormatChecker())
        for text, answer in zip(texts, parsed(name, rules, texts), strict=True):
            assert not answer["error"], (rules, text)
            [call] = answer["calls"]
            # No grammar can keep an unlisted name from coming twice. That breaks a call, and makes no wrong one.
            if answer["has_mistake"]:
                [strict] = parsed(name, rules, [text], is_strict=True)
                assert re.match("a call has two values named `(?!x`)", strict["error"]), text
                written, _, last = call["arguments"].rpartition("\n")
                assert last == '[}"[}'
                # JSON comes as it was written. Other arguments are followed by their whole call.
                assert written in text or text.endswith(written.rpartition("\n")[2])
                with pytest.raises(json.JSONDecodeError):
                    json.loads(call["arguments"])
                continue
            assert validator.is_valid(json.loads(call["arguments"])), (rules, text)


@pytest.mark.parametrize("style", TAGS)
def test_a_string_is_all_that_stands_between_its_tags(style: str) -> None:
    begin, end = TAGS[style]
    cases = [({"enum": ["a"]}, ["a"], [" a", "a\n"])]
    cases += [
        ({"pattern": r"^\S$"}, "aé中", " \xa0\u2003\u2028\u3000\ufeff"),
        ({"pattern": r"^[^@\s]$"}, "aé中", "@ \u2003"),
        ({"pattern": "^.$"}, "a中 \u2003", "\n\r\u2028"),
        ({"pattern": r"^[<>][\s\S]$"}, ["<\n", ">\u2003"], ["a\n"]),
        ({"minLength": 2}, ["a\n"], ["a", f"a{end}"]),
    ]
    for limits, right, wrong in cases:
        allows = written_as(style, taking(STRING | limits))
        for value in [*right, *wrong]:
            assert allows(begin + value + end) == (value in right), (limits, value)


@pytest.mark.parametrize("style", ["qwen_xml", "minimax_xml", "glm_xml", "deepseek_xml"])
def test_a_string_with_a_length_may_have_any_tag_but_its_last(style: str) -> None:
    begin, end = TAGS[style]
    for limits in [{"minLength": 1}, {"maxLength": 30}, {"maxLength": 500}]:
        allows = written_as(style, taking(STRING | limits))
        for value in ["a < b", "<p></p>", "<<", end[:-1], f"a{end}", f"<{end}"]:
            assert allows(begin + value + end) == (end not in value), (limits, value)
    allows = written_as(style, taking(STRING | {"maxLength": 3000}))
    assert allows(f"{begin}a{end}\n{begin.replace('x', 'y')}a{end}")
    nested = written_as(style, taking({"type": "array", "items": STRING | {"minLength": 1}}))
    assert nested(begin.replace("true", "false") + '["<p>"]' + end)


@pytest.mark.parametrize("style", ["qwen_xml", "minimax_xml", "glm_xml", "deepseek_xml"])
def test_a_string_with_a_pattern_may_have_a_less_than_sign_between_tags(style: str) -> None:
    begin, end = TAGS[style]
    for pattern in ["^.+$", "^.*$", "^[^@]*$", r"^(\S| )+$", "^.{1,30}$"]:
        allows = written_as(style, taking(STRING | {"pattern": pattern}))
        for value in ["a < b", "<p></p>", "<<", end[:-1]]:
            assert allows(begin + value + end), (pattern, value)
        assert not any(allows(begin + it + end * 2) for it in ["", "a", "<"]), pattern


@pytest.mark.parametrize("style", ["qwen_xml", "minimax_xml", "glm_xml", "deepseek_xml"])
def test_a_loose_tools_argument_may_have_any_name_that_its_tag_can_hold(style: str) -> None:
    begin, end = TAGS[style]
    for name in ["-i", "dry-run", "é", "a<b"]:
        call = begin.replace("x", name) + "a" + end
        assert written_as(style, True)(call) == (name != "a<b"), name


@pytest.mark.parametrize(
    "rules",
    [
        taking({"enum": ["a", "a</parameter>b"]}),
        *({"type": "object", "properties": {it: STRING}} for it in ("a>b", " a", 'a"')),
        {"type": "object", "required": ["<a>"]},
    ],
    ids=json.dumps,
)
def test_an_argument_that_its_parser_would_misread_is_refused(rules: Json) -> None:
    written_as("json", rules)
    with pytest.raises(ValueError, match="this model's calls"):
        written_as("qwen_xml", rules)


@pytest.mark.parametrize(
    "rules",
    [
        {"anyOf": [taking(INTEGER)]},
        {"type": "object", "additionalProperties": INTEGER},
        {"type": "object", "patternProperties": {"^.+$": INTEGER}},
    ],
    ids=json.dumps,
)
def test_an_argument_keeps_its_type_wherever_that_stands(rules: Json) -> None:
    allows = written_as("qwen_xml", rules)
    assert allows("<parameter=x>1</parameter>") and not allows("<parameter=x>a</parameter>")


# For each parser: the section's start, a call's start, an argument's two tags, a call's end and the section's.
MARKUP = {
    "qwen3_coder": ("<tool_call>\n", "<function=w>\n", "<parameter={}>\n", "\n</parameter>\n", "</function>\n", "</tool_call>"),
    "mimo": ("<tool_call>", "<function=w>", "<parameter={}>", "</parameter>", "</function>", "</tool_call>"),
    "glm45": ("", "<tool_call>w\n", "<arg_key>{}</arg_key>\n<arg_value>", "</arg_value>\n", "</tool_call>", ""),
    "minimax_m2": ("\n<minimax:tool_call>\n", '<invoke name="w">\n', '<parameter name="{}">', "</parameter>\n", "</invoke>\n", "</minimax:tool_call>"),
    "deepseek_v32": ("\n\n<｜DSML｜function_calls>\n", '<｜DSML｜invoke name="w">\n', '<｜DSML｜parameter name="{}" string="true">', "</｜DSML｜parameter>\n", "</｜DSML｜invoke>\n", "</｜DSML｜function_calls>"),
}  # fmt: skip
PAIR = {"type": "object", "required": ["x", "y"], "additionalProperties": False}


def written_call(name: str, **values: str) -> str:
    section, start, opening, closing, *ends = MARKUP[name]
    arguments = (opening.format(key) + it + closing for key, it in values.items())
    return "".join([section, start, *arguments, *ends])


@pytest.mark.parametrize("choice", ["", "required", "auto"])
@pytest.mark.parametrize("name", MARKUP)
def test_a_grammar_and_its_parser_agree_on_where_a_value_ends(name: str, choice: str) -> None:
    rng, (*_, closing, call_end, section_end) = random.Random(0), MARKUP[name]
    end = closing.strip()
    parts = [end, end, end, "\n", " ", "a", "<", "<b>", "</b>", "<param", call_end.strip()]
    values = ["".join(rng.choices(parts, k=rng.randint(1, 5))) for _ in range(150)]
    # With no section, nothing more is needed to end a call.
    values = [it for it in values if section_end or not re.search(rf"{end}\s*{call_end}", it)]
    calls = [{"x": one, "y": other} for one, other in zip(values, values[::-1], strict=True)]
    texts = [written_call(name, **it) for it in calls]
    for limits in [
        {},
        {"minLength": 1},
        {"maxLength": 100_000},
        {"pattern": "^[^@]{0,9000}$"},
        {"pattern": "^[^@]*$"},
    ]:
        rules = PAIR | {"properties": dict.fromkeys("xy", STRING | limits)}
        allows = judge_of_tag(tag_of_call(name, rules, choice))
        for call, text, answer in zip(calls, texts, parsed(name, rules, texts, True), strict=True):
            assert allows(text), (limits, text)
            assert json.loads(answer["calls"][0]["arguments"]) == call, (limits, text)


@pytest.mark.parametrize("choice", ["", "required", "auto"])
@pytest.mark.parametrize("name", MARKUP)
def test_a_model_is_led_on_from_an_early_end_or_an_extra_argument(name: str, choice: str) -> None:
    _, _, opening, closing, *ends = MARKUP[name]
    rules, end = PAIR | {"properties": dict.fromkeys("xy", STRING)}, "".join(ends)
    allows = judge_of_tag(tag_of_call(name, rules, choice))
    early = written_call(name, x="a")
    extra = written_call(name, x="a", y="b").removesuffix(end) + opening.partition("{")[0]
    for begun, rest in [(early, opening.format("y") + "b" + closing + end), (extra, end)]:
        assert allows(begun, is_whole=False) and not allows(begun)
        assert not allows(begun + "z", is_whole=False) and allows(begun + rest)
        [answer] = parsed(name, rules, [begun + rest], is_strict=True)
        assert [json.loads(it["arguments"]) for it in answer["calls"]] == [{"x": "a", "y": "b"}]
        assert not (answer["error"] or answer["content"])


def test_a_string_that_has_no_room_for_its_closing_tag_ends_there() -> None:
    for limits in [{"maxLength": 3}, {"pattern": "^a+$"}, {"format": "hostname"}]:
        allows = forced_call("qwen3_coder", taking(STRING | limits))
        start = "<tool_call>\n<function=w>\n<parameter=x>\naaa\n</parameter>\n"
        assert allows(start + "</f", is_whole=False) and not allows(start + "a", is_whole=False)


def test_a_string_with_any_pattern_may_quote_its_closing_tag() -> None:
    allows = forced_call("mimo", taking(STRING | {"pattern": ";$"}))
    assert allows("<tool_call><function=w><parameter=x>a;</parameter>b;", is_whole=False)


@pytest.mark.parametrize("name", MARKUP)
def test_a_string_may_quote_its_closing_tag_before_it_keeps_to_its_pattern(name: str) -> None:
    end = MARKUP[name][3].strip()
    for limits, value in [
        ({"pattern": ";$"}, f"a{end}b;"),
        ({"pattern": ";$", "maxLength": 3000}, f"{end}\n{end};"),
        ({"pattern": r"^<a>[\s\S]*</a>$"}, f"<a>\n{end}\n</a>"),
        ({"pattern": "^(.+\n)+end$"}, f"a\nb{end}\nend"),
        ({"pattern": "^.{40,5000}$"}, end + "a" * 40),
        ({"pattern": "^" + ".a" * 300 + ".*;$"}, "ba" * 300 + end + ";"),
        ({"pattern": f"^(a|b<{end}c)$"}, f"b<{end}c"),
    ]:
        rules, text = taking(STRING | limits), written_call(name, x=value)
        assert forced_call(name, rules)(text), limits
        [answer] = parsed(name, rules, [text], is_strict=True)
        assert json.loads(answer["calls"][0]["arguments"]) == {"x": value}


@pytest.mark.parametrize("name", MARKUP)
def test_a_closing_tag_that_its_pattern_has_no_place_for_does_not_end_a_string(name: str) -> None:
    for pattern, value in [("^abc", "ab"), ("^[a-z]+ .*$", "abc"), ("^(ab)+.$", "aba b")]:
        allows = forced_call(name, taking(STRING | {"pattern": pattern}))
        assert not allows(written_call(name, x=value)), pattern


def test_a_string_that_ends_where_it_could_have_quoted_its_closing_tag_is_checked() -> None:
    rules, text = taking(STRING | {"pattern": ";$"}), written_call("mimo", x="a")
    [answer] = parsed("mimo", rules, [text], is_strict=True)
    assert forced_call("mimo", rules)(text) and "pattern" in answer["error"]


def test_a_bounded_string_of_kimi_k3_may_have_the_start_of_a_tag() -> None:
    rules = taking(STRING | {"minLength": 2, "maxLength": 9})
    allows = forced_call("kimi_k3", rules)
    start = "<|open|>response<|sep|><|close|>response<|sep|><|open|>tools<|sep|>"
    start += '<|open|>call tool="w" index="1"<|sep|><|open|>argument key="x" type="string"<|sep|>'
    end = "<|close|>argument<|sep|><|close|>call<|sep|><|close|>tools<|sep|>"
    for value in ["f < x", "f <| x", "f <", "<|", "<b", "1234567<|"]:
        assert allows(start + value + end), value
        [answer] = parsed("kimi_k3", rules, [start + value + end], is_strict=True)
        assert json.loads(answer["calls"][0]["arguments"]) == {"x": value}
    assert not any(allows(start + it + end) for it in ["a", "<b" * 5, "<|close|>"])
