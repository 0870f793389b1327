"""A grammar allows a valid value as a model would write it, or the model would write another."""

import json

import pytest
from matching import STRING, judge
from test_arguments import forced_call


def in_each_place(rules):
    """Whether a text is allowed as content, and as an argument between tags."""
    call = {"type": "json_schema", "style": "qwen_xml", "json_schema": {"properties": {"a": rules}}}
    in_call = judge({"type": "structural_tag", "format": call}, "structural_tag")
    yield judge(rules)
    yield lambda it: in_call("<parameter=a>" + it.strip('"') + "</parameter>")


def check(rules, right, wrong):
    for is_allowed in in_each_place(rules):
        assert list(filter(is_allowed, right + wrong)) == right


def test_a_listed_number_is_allowed_as_it_is_usually_written():
    rules = {"type": ["number", "null"], "enum": [0.7, 0.75, 1, 1.5, -9.99, 1e-7, 0, None]}
    right = "0.7 0.70 0.75 1 1.0 1.5 -9.99 1e-7 1e-07 0.0000001 0 0.0 null".split()
    check(rules, right, "0.6 0.71 7 1. 9.99 1e-8 0.69999999999999996 15".split())
    check({"type": "number", "enum": [0.001, 0.01, 0.1]}, ["1e-3", "1e-2", "1e-1"], ["1e-4"])
    check({"type": "number", "const": 0.3}, ["0.3"], ["0.30001", "3"])


def test_a_listed_array_may_have_a_fraction():
    check({"enum": [[{"a": 0.7}]]}, ['[{"a": 0.7}]'], ['[{"a": 0.8}]', "[]"])


def test_a_grammar_allows_items_after_a_prefix_and_dots_in_a_uris_ipv6():
    assert judge({"type": "array", "prefixItems": [{}]})("[1, 2]")
    assert judge({"type": "string", "format": "uri"})('"http://[::1.2.3.4]"')


def test_a_letter_may_be_written_by_its_code_wherever_a_string_has_rules():
    for rules in [{"pattern": "^.{1,20}$"}, {"pattern": r"^\w+é/🦀$"}, {"enum": ["café/🦀", "b"]}]:
        allows = judge(STRING | rules)
        assert allows(r'"caf\u00e9/\ud83e\uDD80"') and allows('"café/🦀"'), rules
    assert judge(STRING)(r'"a\/b"') and judge(STRING | {"format": "uri"})(r'"a:\/b"')
    assert judge({"required": ["é"], "type": "object"})(r'{"\u00e9": 1}')


def test_a_strict_call_of_qwens_may_have_pythons_words():
    call = "<tool_call>\n<function=w>\n<parameter=x>\n{}\n</parameter>\n</function>\n</tool_call>"
    allows = forced_call("qwen3_coder", {"properties": {"x": {"enum": ["North", None]}}})
    assert [allows(call.format(it)) for it in ("None", "null", "North", "Nope")] == [1, 1, 1, 0]


def test_an_array_or_object_with_no_word_on_its_parts_may_have_any():
    check({"type": "array"}, ['[1, "a"]', "[]"], ["{}"])
    check({"type": "array", "maxItems": 2}, ["[1, {}]"], ["[1, 2, 3]"])
    check({"type": "object", "properties": {}}, ['{"k": 1}', "{}"], ["[]"])
    check({"type": "object", "maxProperties": 1}, ['{"k": 1}'], ['{"k": 1, "l": 2}'])
    check({"type": "object", "properties": {}, "additionalProperties": False}, ["{}"], ['{"k": 1}'])


def test_an_argument_may_be_a_string_or_any_object_or_array():
    rules = {"properties": {"a": {"type": ["string", "object", "array"]}}}
    call = {"type": "json_schema", "style": "qwen_xml", "json_schema": rules}
    is_allowed = judge({"type": "structural_tag", "format": call}, "structural_tag")
    assert all(is_allowed(f"<parameter=a>{it}</parameter>") for it in ["x", "[1]", '{"k": 1}'])


URIS = ["s3://bucket/k", "https://u:p@[2001:db8::1]:80/a%20b?c=/d#e", "mailto:a@b", "file:///a//b"]
URIS += ["a:", "a:/b", "urn:a:b", "http://[1:2:3:4:5:6:7:8]", "http://[::]"]
REFERENCES = ["", "/x", "../b#c", "//a.com", "./1:b", "?q", "a@b/c:d"]
NEITHER = ["1:b", "a b", "a:%2", "http://a/[b]", "http://[1::2::3]", "http://a:b/", "a#b#c", "é"]


@pytest.mark.parametrize(
    ("format", "right", "wrong"),
    [
        ("uri", URIS, REFERENCES + NEITHER),
        ("uri-reference", URIS + REFERENCES, NEITHER),
        ("hostname", ["API.Example.com"], ["a_b"]),
    ],
)
def test_a_format_allows_its_usual_values(format, right, wrong):
    check(STRING | {"format": format}, [*map(json.dumps, right)], [*map(json.dumps, wrong)])


@pytest.mark.parametrize("properties", [{}, {"x": {"type": "boolean"}}], ids=str)
def test_a_call_of_qwens_may_have_no_arguments(properties):
    rules = {"type": "object", "properties": properties, "additionalProperties": False}
    call = "<tool_call>\n<function=w>\n</function>\n</tool_call>"
    assert forced_call("qwen3_coder", rules)(call)
    if properties:
        assert not forced_call("qwen3_coder", rules | {"required": ["x"]})(call)
