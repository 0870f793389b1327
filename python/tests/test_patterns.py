"""A pattern means to a grammar what it means to Python, wherever it stands."""

import json
import random
import re
import warnings
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from itertools import product

import pytest
from matching import judge

LETTERS = r"a d 0 z é \^ \- \. \] \\ \n \x20 \x2d \x30 \x39 \x5c \x5d \x5e \x00 \u005e".split()
MEMBERS = [*LETTERS, *"--^+.[", r"\d", r"\w", r"\s", r"\S"]
CLOSED = {"additionalProperties": False}
ALPHABET = "ad05z^_-.,+]\\ \n\0\u2003"


def in_each_place(pattern: str) -> Iterator[tuple[str, str, Callable[[str], str]]]:
    """A kind of grammar, one with that pattern, and how an answer writes a text there."""

    def tag(**format: object) -> str:
        return json.dumps({"type": "structural_tag", "format": format})

    string = {"type": "string", "pattern": f"^{pattern}$"}
    call = tag(type="json_schema", style="qwen_xml", json_schema={"properties": {"a": string}})
    yield "regex", pattern, str
    yield "structural_tag", tag(type="regex", pattern=pattern), str
    yield "json_schema", json.dumps(string), lambda it: json.dumps(it, ensure_ascii=False)
    yield "structural_tag", call, "<parameter=a>{}</parameter>".format


def allowed(kind: str, grammar: str, write: Callable[[str], str], texts: list[str]) -> set[str]:
    allows = judge(grammar, kind)
    return {it for it in texts if allows(write(it))}


@pytest.mark.parametrize(
    ("pattern", "right", "wrong"),
    [
        (r"[\^*]", "^", "a"),
        (r"é[\x5e-a]", "é^", "éb"),
        (r"1\x20day", "1 day", "1\u20day"),
        (r"[\x30-\x39a-f]", "b", "A"),
        (r"[\xe9a]", "a", "\u0e9a"),
        (r"[+-\d]", "5", "."),
        (r"\ud83e\udd80", "🦀", "a"),
        ("a.b", "a b", "a\nb"),
    ],
)
def test_a_pattern_is_not_misread(pattern: str, right: str, wrong: str) -> None:
    for place in in_each_place(pattern):
        assert allowed(*place, [right, wrong]) == {right}, place


@pytest.mark.parametrize("pattern", ["(?!b)a", r"\ba", "a^b", r"\012", r"[\1]"])
def test_a_pattern_that_no_grammar_holds_is_refused(pattern: str) -> None:
    for kind, grammar, _ in in_each_place(pattern):
        with pytest.raises(ValueError, match="cannot be enforced"):
            judge(grammar, kind)


@pytest.mark.parametrize("pattern", [r"[\^*]", r"1\x20day", r"[+-\d]"])
def test_a_lark_grammar_that_xgrammar_would_misread_is_refused(pattern: str) -> None:
    with pytest.raises(ValueError, match="would misread"):
        judge(f"start: /{pattern}/", "lark")


def test_a_letter_outside_ascii_swallows_nothing() -> None:
    rules = {"anyOf": [{"const": "année"}, {"type": "string", "maxLength": 1}]}
    texts = ["année", "ann\u0e9e"]
    assert allowed("json_schema", json.dumps(rules), '"{}"'.format, texts) == {"année"}


def test_a_reference_may_have_an_escape() -> None:
    rules = {"$defs": {"a/b": {"const": 1}, "a~1b": {"const": 2}}, "$ref": "#/$defs/a~1b"}
    assert judge(rules)("1") and not judge(rules)("2")


def test_random_patterns_allow_just_what_they_match() -> None:
    def atom() -> str:
        members = "".join(rng.choices(MEMBERS, k=rng.randint(1, 4)))
        return rng.choice([f"[{members}]", f"[^{members}]", rng.choice([*LETTERS, ".", r"\S"])])

    rng, compared = random.Random(0), 0
    texts = [*ALPHABET, *map("".join, product(ALPHABET, repeat=2))]
    for _ in range(400):
        pattern = atom() + rng.choice(["", "a", atom()])
        with suppress(re.error, ValueError, RuntimeError), warnings.catch_warnings(action="ignore"):
            # To Python, that bracket would be a member of the class.
            matches = set(filter(re.compile(pattern.replace("[^]", "(?s:.)")).fullmatch, texts))
            for place in in_each_place(pattern):
                assert allowed(*place, texts) == matches, place
                compared += 1
    assert compared > 1200


@pytest.mark.parametrize(
    "pattern",
    ["^/", r"\.py$", "b", "^a|y$", "(a|/)b|é", "[|$]", r"a\$", "^é", "^[a-z]{1,200}", r"\S", ""],
)
def test_a_schemas_pattern_may_match_any_part_of_its_string(pattern: str) -> None:
    texts = ["", " ", "/", "/tmp/a b", "a.py", "a.pyc", "cab", "xy", "yx", "été", "a$1", "1|<é"]
    string = {"type": "string", "pattern": pattern}
    call = {
        "type": "json_schema",
        "style": "qwen_xml",
        "json_schema": {"properties": {"a": string}},
    }
    tag = json.dumps({"type": "structural_tag", "format": call})
    keys = [{"patternProperties": {pattern: {"const": 1}}} | CLOSED, {"propertyNames": string}]
    for place in [
        ("json_schema", json.dumps(string), '"{}"'.format),
        ("structural_tag", tag, "<parameter=a>{}</parameter>".format),
        *(
            ("json_schema", json.dumps({"type": "object"} | it), '{{"{}": 1}}'.format)
            for it in keys
        ),
    ]:
        assert allowed(*place, texts) == set(filter(re.compile(pattern).search, texts)), place
    assert not allowed("json_schema", json.dumps(string), '"{}"'.format, ['/é"b', "é\nb", 'a"'])


@pytest.mark.parametrize("pattern", [r"\S", "^a", "b$", "x|b", "é", "^a|b$", "[ab]{1,200}"])
def test_the_text_around_a_match_may_have_escapes(pattern: str) -> None:
    texts = ['a "b"\n', "\n\\ b", "\n", "a\tb", '"a', "é a\\"]
    string = {"type": "string", "pattern": pattern}
    rules = {"properties": {"a": {"type": "array", "items": string}}}
    call = {"type": "json_schema", "style": "qwen_xml", "json_schema": rules}
    tag = json.dumps({"type": "structural_tag", "format": call})
    write = partial(json.dumps, ensure_ascii=False)
    for place in [
        ("json_schema", json.dumps(string), write),
        ("structural_tag", tag, lambda it: f"<parameter=a>{write([it])}</parameter>"),
    ]:
        assert allowed(*place, texts) == set(filter(re.compile(pattern).search, texts)), place


ESCAPED_TEXTS = [
    'a "b"',
    "C:\\tmp/a",
    "a\nb",
    "a\tb",
    '"',
    "é\x01",
    "🦀",
    "\u2028",
    "\u2003a",
    "ab",
    "",
]


@pytest.mark.parametrize(
    "pattern",
    [
        "^.*$",
        "^.{1,3}$",
        r"^\S+$",
        r'^[^"]*$',
        r"^[\s\S]+$",
        r'^a ["b]+$',
        r"^\w+\s\w$",
        r"^C:[\\/].+",
    ],
)
def test_a_pattern_in_json_may_match_what_needs_an_escape(pattern: str) -> None:
    # In ECMA-262, a dot matches no end of a line, and `$` only the end.
    python = re.compile(pattern.replace(".", r"[^\n\r\u2028\u2029]").replace("$", r"\Z"))
    string = {"type": "string", "pattern": pattern}
    names = {"type": "object", "patternProperties": {pattern: {"const": 1}}} | CLOSED
    for is_ascii in (False, True):
        write = partial(json.dumps, ensure_ascii=is_ascii)
        for rules, place in [(string, write), (names, lambda it, write=write: write({it: 1}))]:
            ours = allowed("json_schema", json.dumps(rules), place, ESCAPED_TEXTS)
            assert ours == set(filter(python.search, ESCAPED_TEXTS)), (rules, is_ascii)
    broken = ['a"b', "a\nb", "a\\", r"\x", r"\u12", r"\ud83e", r"\udd80\ud83e"]
    assert not allowed("json_schema", json.dumps(string), '"{}"'.format, broken)


@pytest.mark.parametrize("pattern", ["é", "b", "[ab]{1,200}"])
def test_the_text_around_a_match_between_tags_may_have_a_quote(pattern: str) -> None:
    texts = ['é "b"\n\\.', '"']
    rules = {"properties": {"a": {"type": "string", "pattern": pattern}}}
    call = {"type": "json_schema", "style": "qwen_xml", "json_schema": rules}
    tag = json.dumps({"type": "structural_tag", "format": call})
    assert allowed("structural_tag", tag, "<parameter=a>{}</parameter>".format, texts) == {texts[0]}


def test_a_pattern_with_a_counted_repeat_may_match_a_letter_by_its_code() -> None:
    rules = json.dumps({"type": "string", "pattern": r"^\S{1,64}@\S{1,128}$"})
    assert allowed("json_schema", rules, json.dumps, ['"é"@\\', "a@\xa0"]) == {'"é"@\\'}


def test_a_long_repeat_with_no_anchor_is_not_too_costly() -> None:
    assert judge({"patternProperties": {"[a-z.]{1,255}": {"const": 1}}})('{"%s": 1}' % ("a" * 300))


def test_a_class_allows_the_code_of_each_of_its_letters_and_of_no_other() -> None:
    rng = random.Random(0)
    for _ in range(40):
        low, high = sorted(rng.randrange(rng.choice([0x80, 0xE000]), 1 << 18) for _ in range(2))
        near = [it + step for it in (low, high, rng.randint(low, high)) for step in range(-40, 40)]
        codes = [it for it in [*near, *rng.sample(range(1 << 18), 99)] if it >> 11 != 0xD800 >> 11]
        if low in codes and high in codes:
            allows = judge({"type": "string", "pattern": f"^[{chr(low)}-{chr(high)}]$"})
            assert all(allows(json.dumps(chr(it))) == (low <= it <= high) for it in codes)
