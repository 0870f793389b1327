"""What the gateway reads from a call that vLLM's grammar has held satisfies the tool's schema."""

import json
import random
import subprocess
from pathlib import Path

import pytest
import xgrammar
from clients import Json
from jsonschema import Draft202012Validator, FormatChecker
from test_grammars import COMPILER, INTEGER, STRING, allows
from vllm.entrypoints.openai.chat_completion.protocol import ChatCompletionRequest
from vllm.tool_parsers import ToolParserManager
from vllm.tool_parsers.structural_tag_registry import get_model_structural_tag

from baton_kv import schemas
from baton_kv.grammars import narrowed

PARSERS = "qwen3_coder step3p5 mimo minimax_m2 glm47 deepseek_v32 deepseek_v4 deepseek_v41".split()
PARSERS += "hermes longcat kimi_k2 deepseek_v3 deepseek_v31".split()
NULL = {"type": "null"}
DEFINITIONS = {"colour": {"enum": ["red"]}, "count": INTEGER, "box": {"type": "object"}}
KEPT = [
    STRING | {"enum": ["red", " blue", "\n1\n"]},
    STRING | {"format": "ipv4"},
    STRING | {"minLength": 2, "maxLength": 3},
    STRING | {"pattern": r"^\s[a-z]\S.$"},
    {"const": "a"},
    {"$ref": "#/$defs/colour"},
    {"anyOf": [STRING | {"maxLength": 1}, NULL]},
    {"anyOf": [STRING | {"maxLength": 1}, INTEGER]},
    {"type": ["boolean", "null"]},
    INTEGER | {"minimum": 3, "maximum": 9},
    {"type": "array", "items": {"$ref": "#/$defs/box"}, "maxItems": 1},
]
# How each style writes a string.
TAGS = {
    "qwen_xml": ("<parameter=x>", "</parameter>"),
    "minimax_xml": ('<parameter name="x">', "</parameter>"),
    "minimax_m3_xml": ("]<]minimax[>[<x>", "]<]minimax[>[</x>"),
    "glm_xml": ("<arg_key>x</arg_key><arg_value>", "</arg_value>"),
    "cohere_xml": ('<cofl:value name="x" type="raw">', "</cofl:value>"),
    "kimi_k3_xml": ('<|open|>argument key="x" type="string"<|sep|>', "<|close|>argument<|sep|>"),
    "deepseek_xml": ('<｜DSML｜parameter name="x" string="true">', "</｜DSML｜parameter>"),
    "deepseek_v4_1_xml": ('<｜DSML｜ parameter name="x" string="true">', "</｜DSML｜ parameter>"),
}


def taking(argument: Json) -> Json:
    rules = {"type": "object", "properties": {"x": argument}, "required": ["x"]}
    return rules | {"$defs": DEFINITIONS}


def written_as(style: str, rules: Json) -> xgrammar.Grammar:
    schemas.check(rules, style)
    call = {"type": "json_schema", "style": style, "json_schema": rules}
    return xgrammar.Grammar.from_structural_tag({"type": "structural_tag", "format": call})


def forced_call(name: str, rules: Json) -> xgrammar.Grammar:
    tool = {"type": "function", "function": {"name": "w", "parameters": rules, "strict": True}}
    chosen = {"type": "function", "function": {"name": "w"}}
    request = ChatCompletionRequest(messages=[], tools=[tool], tool_choice=chosen)
    model = ToolParserManager.get_tool_parser(name).structural_tag_model
    tag = get_model_structural_tag(model, request.tools, request.tool_choice, reasoning=False)
    return xgrammar.Grammar.from_structural_tag(tag)


def parsed(name: str, rules: Json, texts: list[str], is_strict: bool = False) -> list[Json]:
    """By the gateway's parser."""
    tools = [{"name": "w", "parameters": rules, "strict": is_strict}]
    lines = "".join(json.dumps({"calls": name, "tools": tools, "text": it}) + "\n" for it in texts)
    command = "cargo run --quiet --profile test --package baton-parser --example parse".split()
    output = subprocess.check_output(command, input=lines.encode(), cwd=Path(__file__).parent)
    return [json.loads(it) for it in output.splitlines()]


def random_call(rng: random.Random, grammar: xgrammar.CompiledGrammar) -> str | None:
    matcher, text = xgrammar.GrammarMatcher(grammar), ""
    for _ in range(400):
        if matcher.accept_token(0):
            return text
        letters = [*map(chr, range(32, 127)), *"｜▁", *" \n\t<" * 20]
        rng.shuffle(letters)
        text += next(filter(matcher.accept_string, letters))
    return None


@pytest.mark.parametrize("format", schemas.ENFORCED_FORMATS)
def test_the_gateway_accepts_what_the_grammar_of_a_format_allows(format: str) -> None:
    rng, rules = random.Random(0), taking(STRING | {"format": format})
    compiled = COMPILER.compile_grammar(narrowed(forced_call("qwen3_coder", rules)))
    texts = list(filter(None, (random_call(rng, compiled) for _ in range(100))))
    assert len(texts) > 20
    answers = zip(texts, parsed("qwen3_coder", rules, texts, is_strict=True), strict=True)
    assert not [text for text, answer in answers if answer["error"]]


@pytest.mark.parametrize("name", PARSERS)
def test_random_calls_satisfy_their_schemas_once_parsed(name: str) -> None:
    rng = random.Random(0)
    for rules in map(taking, KEPT):
        schemas.check(rules, "qwen_xml")
        compiled = COMPILER.compile_grammar(narrowed(forced_call(name, rules)))
        texts = list(filter(None, (random_call(rng, compiled) for _ in range(20))))
        assert texts, rules
        validator = Draft202012Validator(rules, format_checker=FormatChecker())
        for text, answer in zip(texts, parsed(name, rules, texts), strict=True):
            assert not answer["error"], (rules, text)
            [call] = answer["calls"]
            assert validator.is_valid(json.loads(call["arguments"])), (rules, text)


@pytest.mark.parametrize("style", TAGS)
def test_a_string_is_all_that_stands_between_its_tags(style: str) -> None:
    begin, end = TAGS[style]
    cases = [({"enum": ["a"]}, ["a"], [" a", "a\n"])]
    # xgrammar refuses the rest in that style.
    if style != "minimax_m3_xml":
        cases += [
            ({"pattern": r"^\S$"}, "aé中", " \xa0\u2003\u2028\u3000\ufeff"),
            ({"pattern": r"^[^@\s]$"}, "aé中", "@ \u2003"),
            ({"pattern": "^.$"}, "a中 \u2003", "\n\r\u2028"),
            ({"pattern": r"^[<>][\s\S]$"}, ["<\n", ">\u2003"], ["a\n"]),
            ({"minLength": 2}, ["a\n"], ["a", f"a{end}"]),
        ]
    for limits, right, wrong in cases:
        grammar = written_as(style, taking(STRING | limits))
        for value in [*right, *wrong]:
            assert allows(grammar, begin + value + end) == (value in right), (limits, value)


@pytest.mark.parametrize("style", ["qwen_xml", "minimax_xml", "glm_xml", "deepseek_xml"])
def test_a_string_with_a_length_may_have_any_tag_but_its_last(style: str) -> None:
    begin, end = TAGS[style]
    for limits in [{"minLength": 1}, {"maxLength": 30}, {"maxLength": 500}]:
        grammar = written_as(style, taking(STRING | limits))
        for value in ["a < b", "<p></p>", "<<", end[:-1], f"a{end}", f"<{end}"]:
            assert allows(grammar, begin + value + end) == (end not in value), (limits, value)
    nested = written_as(style, taking({"type": "array", "items": STRING | {"minLength": 1}}))
    assert allows(nested, begin.replace("true", "false") + '["<p>"]' + end)


@pytest.mark.parametrize("style", ["qwen_xml", "minimax_xml", "glm_xml", "deepseek_xml"])
def test_a_string_with_a_pattern_may_have_a_less_than_sign_between_tags(style: str) -> None:
    begin, end = TAGS[style]
    for pattern in ["^.+$", "^.*$", "^[^@]*$", r"^(\S| )+$", "^.{1,30}$"]:
        grammar = written_as(style, taking(STRING | {"pattern": pattern}))
        for value in ["a < b", "<p></p>", "<<", end[:-1]]:
            assert allows(grammar, begin + value + end), (pattern, value)
        if "(" not in pattern and "{" not in pattern:
            assert not any(allows(grammar, begin + it + end * 2) for it in ["", "a", "<"]), pattern


@pytest.mark.parametrize("style", ["qwen_xml", "minimax_xml", "glm_xml", "deepseek_xml"])
def test_a_loose_tools_argument_may_have_any_name_that_its_tag_can_hold(style: str) -> None:
    begin, end = TAGS[style]
    for name in ["-i", "dry-run", "é", "a<b"]:
        call = begin.replace("x", name) + "a" + end
        assert allows(written_as(style, True), call) == (name != "a<b"), name


@pytest.mark.parametrize(
    "rules",
    [
        taking({"$ref": "#/$defs/box"}),
        taking({"anyOf": [{"$ref": "#/$defs/box"}, NULL]}),
        taking({"type": "array", "items": {"$ref": "#/$defs/count"}}),
        taking({"const": 1}),
        taking({"enum": [1, "2"]}),
        taking({"anyOf": [STRING, INTEGER | {"minimum": 3}]}),
        taking({"type": ["string", "null"], "enum": ["null"]}),
        taking({"type": ["string", "integer"], "enum": ["1"]}),
        taking({"enum": ["a", "a</parameter>b"]}),
        *({"type": "object", "properties": {it: STRING}} for it in ("a>b", " a", 'a"')),
        {"anyOf": [taking(INTEGER)]},
        {"type": "object", "additionalProperties": INTEGER},
        {"type": "object", "patternProperties": {"^.+$": STRING}},
    ],
    ids=json.dumps,
)
def test_an_argument_that_its_parser_would_misread_is_refused(rules: Json) -> None:
    schemas.check(rules)
    with pytest.raises(ValueError, match="this model's calls"):
        schemas.check(rules, "qwen_xml")


def test_a_listed_string_that_no_other_type_fits_is_kept() -> None:
    schemas.check(taking({"type": ["string", "null"], "enum": ["a", "1", "<b>"]}), "qwen_xml")
