"""Whatever a decode's grammar allows satisfies its schema, if that has passed its trial."""

import calendar
import json
import random
from collections.abc import Iterator
from contextlib import suppress
from itertools import product
from typing import Any

import numpy
import pytest
import xgrammar
from clients import Json
from jsonschema import Draft202012Validator
from xgrammar import GrammarCompiler, GrammarMatcher, TokenizerInfo

from baton_kv import schemas
from baton_kv.grammars import narrowed
from baton_kv.trials import _convert

INTEGER, STRING = {"type": "integer"}, {"type": "string"}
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
FORMATS = ["email", "uri", "uri-template", "duration", "json-pointer"]

# What a JSON text is likeliest to go wrong with is drawn most often.
AWKWARD = [it.encode() for it in ['"', "}", "]", ",", "\\", "é", "a", r"\u0061", r"\n", '"a"']]
TOKENS = [b"end", *AWKWARD, *(bytes([it]) for it in range(1, 127))]
WEIGHTS = numpy.array([20] * (1 + len(AWKWARD)) + [1] * 126)
TOKENIZER = TokenizerInfo(TOKENS, stop_token_ids=[0])
COMPILER = GrammarCompiler(TOKENIZER, max_threads=1, cache_enabled=False)


def allows(grammar: xgrammar.Grammar, text: str) -> bool:
    matcher = GrammarMatcher(COMPILER.compile_grammar(narrowed(grammar)))
    return bool(matcher.accept_string(text) and matcher.accept_token(0))


def in_each_place(rules: Json) -> Iterator[xgrammar.Grammar]:
    schemas.check(rules)
    yield xgrammar.Grammar.from_json_schema(rules)
    parts = [{"type": "json_schema", "json_schema": it} for it in (STRING | {"const": ""}, rules)]
    tag = {"type": "structural_tag", "format": {"type": "or", "elements": parts}}
    yield xgrammar.Grammar.from_structural_tag(tag)


@pytest.mark.parametrize("limits", [{"maxLength": 9}, {"maxLength": 1}, {"minLength": 1}], ids=str)
def test_a_string_of_limited_length_is_strict_json(limits: Json) -> None:
    for grammar in in_each_place(STRING | limits):
        assert allows(grammar, '"é"') and not allows(grammar, '"\t"')


def test_an_escape_counts_as_one_letter_of_a_string() -> None:
    for grammar in in_each_place(STRING | {"minLength": 2, "maxLength": 2}):
        for letter, count in product('\n"\\\0é🦀', [1, 2, 3]):
            assert allows(grammar, json.dumps(letter * count)) == (count == 2), letter


def test_a_property_keeps_its_type_however_its_name_is_written() -> None:
    for grammar in in_each_place(OPEN):
        assert allows(grammar, r'{"a": 1, "b\n": "x", "ab": "\u0061"}')
        assert not allows(grammar, r'{"\u0061": "x"}')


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
    for grammar in in_each_place(STRING | {"pattern": f"^({pattern}){{1,100}}$"}):
        for letter in right + wrong + '"\\\n':
            assert allows(grammar, f'"{letter}"') == (letter in right), letter


@pytest.mark.parametrize(("format", "rest"), [("date", ""), ("date-time", "T23:59:59Z")])
def test_a_date_is_in_the_calendar(format: str, rest: str) -> None:
    for grammar in in_each_place(STRING | {"format": format}):
        compiled = COMPILER.compile_grammar(narrowed(grammar))
        for year, month, day in product([1900, 2000, 2012, 2023], range(1, 13), range(33)):
            text = f'"{year}-{month:02}-{day:02}{rest}"'
            exists = 1 <= day <= calendar.monthrange(year, month)[1]
            assert GrammarMatcher(compiled).accept_string(text) == exists, text


@pytest.mark.parametrize(
    ("format", "right", "wrong"),
    [
        ("time", "12:00:59Z", "12:00:60Z"),
        ("ipv4", "0.10.199.255", "1.2.3.04"),
        ("ipv6", "::ffff:0.10.199.255", "::ffff:1.2.03.4"),
        ("email", "a.q+1@B.cd", r"\"a\q\"@b.cd"),
        ("email", "a@b.cd", r"\"a q\"@b.cd"),
        ("email", "a" * 64 + "@b.cd", "a" * 65 + "@b.cd"),
        ("email", "a." * 31 + "aa@b.cd", "a." * 32 + "a@b.cd"),
        ("email", "a@" + "b" * 63 + ".cd", "a@" + "b" * 64 + ".cd"),
        ("email", "a" * 64 + "@" + ("b" * 63 + ".") * 2 + "c" * 47, "a@" + "bb." * 84 + "c" * 2),
    ],
)
def test_a_string_keeps_to_its_format(format: str, right: str, wrong: str) -> None:
    for grammar in in_each_place(STRING | {"format": format}):
        assert allows(grammar, f'"{right}"') and not allows(grammar, f'"{wrong}"')


def test_a_host_name_is_no_longer_than_dns_allows() -> None:
    usual = ["a", "my-bucket.s3.dualstack.us-east-1.amazonaws.com", ".".join("a" * 15)]
    usual += [".".join(["a" * 63] * 3), *("a" * length + ".org" for length in range(1, 64))]
    wrong = ["a." * 127 + "a", ".".join(["a" * 63] * 3 + ["a" * 62]), "a" * 64, "a." + "b" * 64]
    wrong += ["a.", "a..b", "-a", "a-", "a" * 20 + "-.b"]
    for grammar in in_each_place(STRING | {"format": "hostname"}):
        compiled = COMPILER.compile_grammar(narrowed(grammar))
        for name in usual + wrong:
            assert GrammarMatcher(compiled).accept_string(f'"{name}"') == (name in usual), name


def test_every_address_in_a_call_is_limited_in_length() -> None:
    formats = {"a": "email", "b": "hostname", "c": "email"}
    fields = {name: STRING | {"format": it, "title": name} for name, it in formats.items()}
    rules = {"type": "object", "properties": fields}
    call = {"type": "json_schema", "style": "qwen_xml", "json_schema": rules}
    grammar = xgrammar.Grammar.from_structural_tag({"type": "structural_tag", "format": call})
    for (name, format), length in product(formats.items(), [63, 64]):
        value = "a@" * (format == "email") + "b" * length
        assert allows(grammar, f"<parameter={name}>{value}</parameter>") == (length == 63)


@pytest.mark.parametrize(
    "rules",
    [
        *(STRING | {"format": it} for it in "iri iri-reference idn-email idn-hostname".split()),
        STRING | {"format": "regex"},
        {"format": "date"},
        {"anyOf": [STRING, {"type": "null"}], "format": "date"},
        {"$defs": {"a": STRING}, "$ref": "#/$defs/a", "format": "uuid"},
        {"enum": ["2024-02-29", "2023-02-29"], "format": "date"},
        {"const": "a" * 64, "format": "hostname"},
    ],
    ids=json.dumps,
)
def test_a_format_that_would_be_passed_over_is_refused(rules: Json) -> None:
    with pytest.raises(ValueError, match="`format` cannot be enforced"):
        schemas.check(rules)


def test_a_format_that_is_kept_or_says_nothing_is_not_refused() -> None:
    schemas.check({"enum": ["2024-02-29", None], "format": "date"})
    schemas.check(INTEGER | {"format": "date"})
    schemas.check(STRING | {"format": "password"})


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
    return rng.choice([*objects, {"type": "array"} | array, {"anyOf": [part(), part()]}])


def random_answer(rng: random.Random, grammar: xgrammar.CompiledGrammar) -> bytes | None:
    matcher, text = GrammarMatcher(grammar), b""
    mask = xgrammar.allocate_token_bitmask(1, len(TOKENS))
    for _ in range(60):
        matcher.fill_next_token_bitmask(mask)
        bits = numpy.unpackbits(mask.numpy().view("uint8"), count=len(TOKENS), bitorder="little")
        if not bits.any():
            break
        [token] = rng.choices(range(len(TOKENS)), (bits * WEIGHTS).tolist())
        if not token:
            return text
        matcher.accept_token(token)
        text += TOKENS[token]
    return None


def test_random_answers_to_random_schemas_satisfy_them() -> None:
    rng, answers = random.Random(0), 0
    for _ in range(1500):
        rules = random_schema(rng, rng.randrange(2))
        try:
            grammar = COMPILER.compile_grammar(_convert("json_schema", json.dumps(rules)))
        except (ValueError, RuntimeError):
            continue
        for text in (random_answer(rng, grammar) for _ in range(5)):
            if text is not None:
                answers += 1
                assert is_valid(rules, text), (rules, text)
    assert answers > 2000


def is_valid(rules: Json, text: bytes) -> bool:
    with suppress(json.JSONDecodeError):
        return Draft202012Validator(rules).is_valid(json.loads(text))
    return False
