"""Whatever a decode's grammar allows satisfies its schema, but for the rules that it says it leaves out."""

import calendar
import json
import random
from collections.abc import Callable, Iterator
from itertools import product
from typing import Any
from unittest import mock

import pytest
import torch
from clients import Json
from jsonschema import Draft202012Validator
from matching import (
    AWKWARD,
    COMPILER,
    INTEGER,
    STRING,
    TOKENS,
    judge,
    judge_of_tag,
    random_answer,
    tag,
)

from baton_kv.masks import Answer

OPEN = {"properties": {"a": INTEGER}, "additionalProperties": True}
NAMES = ["a", "ab", "é", 'a"', "a\\", "a\n", ""]
NUMBERS = [0, -1, 99, 0.5, 1e-7, 2.25]
PATTERNS = [
    "a",
    "^.{1,3}$",
    "^.{2,200}$",
    r"^[\w ]+$",
    "^[^a]+$",
    "^é+$",
    "^[^é]$",
    '^a"$',
    r"^\n$",
]
FORMATS = ["email", "uri", "uri-template", "duration"]

WEIGHTS = [1] * 256 + [20] * len(AWKWARD)


def in_each_place(rules: Json) -> Iterator[Callable[[str], bool]]:
    yield judge(rules)
    parts = [{"type": "json_schema", "json_schema": it} for it in ({"const": ""}, rules, False)]
    yield judge_of_tag(tag({"type": "or", "elements": parts}))


@pytest.mark.parametrize("limits", [{"maxLength": 9}, {"maxLength": 1}, {"minLength": 1}], ids=str)
def test_a_string_of_limited_length_is_strict_json(limits: Json) -> None:
    for allows in in_each_place(STRING | limits):
        assert allows('"é"') and not allows('"\t"')


def test_an_escape_counts_as_one_letter_of_a_string() -> None:
    for allows in in_each_place(STRING | {"minLength": 2, "maxLength": 2}):
        for letter, count in product('\n"\\\0é🦀', [1, 2, 3]):
            assert allows(json.dumps(letter * count)) == (count == 2), letter


def test_a_property_keeps_its_type_however_its_name_is_written() -> None:
    for allows in in_each_place(OPEN):
        assert allows(r'{"a": 1, "b\n": "x", "ab": "\u0061"}')
        assert not allows(r'{"\u0061": "x"}')


@pytest.mark.parametrize(
    ("pattern", "right", "wrong"),
    [
        *((it, "aé中", "\xa0\u2003\u3000\ufeff ") for it in (r"\S", r"[^\s]", r"[^@\s]", r"[\S]")),
        (r"[\S ]", "aé ", "\xa0"),
        (".", "aé中\xa0", "\u2028\u2029"),
        (r"[\s\S]", "a\xa0\u2028", ""),
        (r"[.\]]|\.", ".]", "a"),
    ],
)
def test_a_pattern_knows_the_spaces_outside_ascii(pattern: str, right: str, wrong: str) -> None:
    for allows in in_each_place(STRING | {"pattern": f"^({pattern}){{1,100}}$"}):
        for letter in right + wrong + '"\\\n':
            assert allows(f'"{letter}"') == (letter in right), letter


@pytest.mark.parametrize(("format", "rest"), [("date", ""), ("date-time", "T23:59:59Z")])
def test_a_date_is_in_the_calendar(format: str, rest: str) -> None:
    for allows in in_each_place(STRING | {"format": format}):
        for year, month, day in product([1900, 2000, 2012, 2023], range(1, 13), range(33)):
            text = f'"{year}-{month:02}-{day:02}{rest}"'
            exists = 1 <= day <= calendar.monthrange(year, month)[1]
            assert allows(text) == exists, text


@pytest.mark.parametrize(
    ("format", "right", "wrong"),
    [
        ("time", "12:00:59Z", "12:00:61Z"),
        ("ipv4", "0.10.199.255", "1.2.3.04"),
        ("ipv6", "::ffff:0.10.199.255", "::ffff:1.2.03.4"),
        ("email", "a.q+1@B.cd", "a..q@b.cd"),
        ("email", r"\"a q\"@b.cd", r"\"a\q\"@b.cd"),
        ("hostname", ".".join("a" * 20), "a..b"),
        ("hostname", "my-bucket.s3.dualstack.us-east-1.amazonaws.com", "a-.b"),
    ],
)
def test_a_string_keeps_to_its_format(format: str, right: str, wrong: str) -> None:
    for allows in in_each_place(STRING | {"format": format}):
        assert allows(f'"{right}"') and not allows(f'"{wrong}"')


@pytest.mark.parametrize("format", "iri iri-reference idn-email idn-hostname regex".split())
def test_a_format_that_nothing_would_check_is_refused(format: str) -> None:
    with pytest.raises(ValueError, match="cannot be enforced"):
        judge(STRING | {"format": format})


@pytest.mark.parametrize(
    "rules",
    [
        {"format": "date"},
        {"anyOf": [STRING, {"type": "null"}], "format": "date"},
        {"$defs": {"a": STRING}, "$ref": "#/$defs/a", "format": "date"},
        {"enum": ["2024-02-29", "2023-02-29"], "format": "date"},
    ],
    ids=json.dumps,
)
def test_a_format_holds_wherever_it_stands(rules: Json) -> None:
    assert judge(rules)('"2024-02-29"') and not judge(rules)('"2023-02-29"')


def test_a_format_that_says_nothing_is_not_refused() -> None:
    assert judge(INTEGER | {"format": "date"})("1") and judge(STRING | {"format": "password"})('""')


def random_schema(rng: random.Random, depth: int) -> Any:
    def part() -> Any:
        return random_schema(rng, depth - 1)

    def some(**choices: Any) -> Json:
        return {key: rng.choice(it) for key, it in choices.items() if rng.random() < 0.4}

    counts = range(4)
    if not depth:
        limits = some(minimum=NUMBERS, exclusiveMinimum=NUMBERS, maximum=NUMBERS)
        strings = [some(minLength=counts, maxLength=counts), some(pattern=PATTERNS, format=FORMATS)]
        numbers = [INTEGER | limits, {"type": "number"} | limits]
        return rng.choice([*numbers, *(STRING | it for it in strings), {"enum": NAMES}])
    others = [True, False, part()]
    named = {name: part() for name in rng.sample(NAMES, rng.randrange(3))}
    namers = [{"properties": named, "required": list(named)[:1]}, {"properties": named}]
    namers += [{"patternProperties": {rng.choice(PATTERNS): part()}}, {"propertyNames": part()}]
    record = some(additionalProperties=others, unevaluatedProperties=others, minProperties=counts)
    array = some(items=others, prefixItems=[[part()]], minItems=counts, maxItems=counts)
    objects = [{"type": "object"} | it | record for it in namers]
    combined = [{it: [part(), part()]} for it in ("anyOf", "allOf")]
    return rng.choice([*objects, {"type": "array"} | array, *combined])


def test_random_answers_to_random_schemas_satisfy_them() -> None:
    rng, answers = random.Random(0), 0
    for _ in range(1500):
        rules = random_schema(rng, rng.randrange(2))
        try:
            [matcher], left_out, _ = COMPILER.compile("json_schema", json.dumps(rules))
            texts = [random_answer(rng, matcher, WEIGHTS, 60) for _ in range(5)]
        except ValueError as error:
            assert "no answer could keep to it" in str(error), rules
            continue
        for text in texts:
            if text is not None and not left_out:
                answers += 1
                # As in ECMA-262, where `$` matches only at the end.
                exact = json.loads(json.dumps(rules).replace('$"', r'\\Z"'))
                assert Draft202012Validator(exact).is_valid(json.loads(text)), (rules, text)
    assert answers > 2000


@pytest.mark.parametrize("pattern", ["((a{1,50}){1,50}){1,50}", "([a-z]{1,100} ?){1,100}"])
def test_a_grammar_that_passes_its_trial_can_be_followed_to_its_end(pattern: str) -> None:
    schema = json.dumps(STRING | {"pattern": f"^{pattern}$"})
    for kind, grammar, quote in [("json_schema", schema, b'"'), ("regex", pattern, b"")]:
        [matcher] = COMPILER.compile(kind, grammar).matchers
        for token in quote + b"a" * 900 + quote:
            assert any(matcher.mask()) and matcher.take(token)
        assert matcher.may_end()


@pytest.mark.parametrize("has_masks", [True, False])
def test_a_stop_token_that_a_grammar_needs_is_text(has_masks: bool) -> None:
    stops, mask = [*b"yz"], torch.zeros(1, -(-len(TOKENS) // 32), dtype=torch.int32)
    matchers = COMPILER.compile("regex", "[nz]yo").matchers
    answer = Answer(matchers, None, TOKENS, {0, *stops}, set(), stops)
    assert answer.validate_tokens([*b"z"]) == []
    for token in b"nyoz":
        if has_masks:
            answer.fill_bitmask(mask, 0)
            assert mask[0, token // 32] >> token % 32 & 1
        assert not answer.is_terminated() and answer.accept_tokens("id", [token])
    assert answer.is_terminated() and stops == [*b"z"]


@pytest.mark.parametrize("is_resumed", [False, True])
def test_a_stop_token_that_a_grammar_has_needed_stops_it_later(is_resumed: bool) -> None:
    stops, mask = [*b"y"], torch.zeros(1, -(-len(TOKENS) // 32), dtype=torch.int32)
    request = mock.Mock(num_tokens=0)
    matchers = COMPILER.compile("regex", "ayy.*").matchers
    answer = Answer(matchers, None, TOKENS, {0, *stops}, set(), stops).of(request)
    for place, token in enumerate(b"ayyy"):
        if place == 3 or not is_resumed:
            answer.fill_bitmask(mask, 0)
            assert mask[0, token // 32] >> token % 32 & 1
        # vLLM looks in its list before the grammar has the token.
        assert (token in stops) == (place == 3) or (is_resumed and place < 3)
        request.num_tokens += 1
        assert not answer.is_terminated() and answer.accept_tokens("id", [token])
    assert answer.is_terminated()


@pytest.mark.parametrize(("pattern", "draft"), [("ay.*", b"ayy"), ("a(by)?", b"ab")])
def test_no_draft_makes_a_stop_token_both_text_and_a_stop(pattern: str, draft: bytes) -> None:
    matchers = COMPILER.compile("regex", pattern).matchers
    answer = Answer(matchers, None, TOKENS, {0, *b"y"}, set(), [*b"y"])
    assert answer.validate_tokens([*draft]) == [*b"a"] and answer.accept_tokens("id", [*draft])


def test_a_value_that_could_never_end_is_not_begun() -> None:
    link = {"$ref": "#/$defs/it"}
    chain = {"type": "object", "properties": {"next": link}, "required": ["next"]}
    for endless in [chain, {"type": "array", "items": {"anyOf": [link, chain]}, "minItems": 1}]:
        with pytest.raises(ValueError, match="no answer could keep to it"):
            judge(link | {"$defs": {"it": endless}})
        allows = judge({"anyOf": [link, INTEGER], "$defs": {"it": endless}})
        assert allows("1") and not any(allows(it, is_whole=False) for it in "[{")
    assert judge(link | {"$defs": {"it": {"anyOf": [chain, INTEGER]}}})('{"next": {"next": 1}}')


def test_an_integers_bound_may_be_the_largest_double() -> None:
    largest = 1.7976931348623157e308
    for limits in [{"maximum": largest}, {"exclusiveMaximum": largest, "minimum": -largest}]:
        allows = judge(INTEGER | limits)
        assert allows("7") and allows("-7") and allows("1" + "0" * 308) and not allows("2" * 309)
