"""A structural tag means to Baton what it means to xgrammar, whose format it is."""

import json
from itertools import product

import pytest
import xgrammar
from matching import COMPILER, INTEGER, TOKENS, judge, judge_of_tag, tag


def text(value):
    return {"type": "const_string", "value": value}


def between(begin, content, end):
    return {"type": "tag", "begin": begin, "content": content, "end": end}


ANY, NUMBER = {"type": "any_text"}, {"type": "json_schema", "json_schema": INTEGER}
CALLS = [between("<a", NUMBER, ">"), between("<b", text("1"), ">")]
OPTIONS = [{"at_least_one": a, "stop_after_first": b} for a, b in product([False, True], repeat=2)]
TRIGGERED = {"type": "triggered_tags", "triggers": ["<"], "tags": CALLS}
FORMATS = [
    {"type": "sequence", "elements": [{"type": "regex", "pattern": "a*"}, text("ab")]},
    {"type": "or", "elements": [text("a"), NUMBER, CALLS[0]]},
    {"type": "or", "elements": [CALLS[0], {"type": "regex", "pattern": "<a.1"}]},
    {
        "type": "or",
        "elements": [CALLS[0], {"type": "grammar", "grammar": 'root ::= "<" root | "a"'}],
    },
    *({"type": it, "content": CALLS[0]} for it in ("optional", "plus", "star")),
    {"type": "repeat", "min": 2, "max": 3, "content": text("a")},
    {"type": "repeat", "min": 1, "max": -1, "content": CALLS[0]},
    ANY | {"excludes": ["ab"]},
    ANY | {"max_chars": 2},
    between("<", ANY, [">", "ab"]),
    {"type": "sequence", "elements": [between("<", ANY, ">"), NUMBER]},
    {
        "type": "sequence",
        "elements": [{"type": "or", "elements": [NUMBER, ANY | {"excludes": [">>"]}]}, text(">>")],
    },
    *(TRIGGERED | it for it in OPTIONS),
    TRIGGERED | {"excludes": ["ab"]},
    TRIGGERED | {"triggers": ["<a", "<b"]},
    between("a", TRIGGERED, "b"),
    *({"type": "tags_with_separator", "tags": CALLS, "separator": "a"} | it for it in OPTIONS),
    *({"type": "dispatch", "rules": [["<", text("a")]], "loop": it} for it in (True, False)),
    between("<", ANY, [">", ""]),
    between({"type": "token", "token": ord("<")}, NUMBER, ">"),
]
PIECES = [*"<>ab1", "<a1>", "<b1>"]
TEXTS = ["".join(it) for count in range(5) for it in product(PIECES, repeat=count)]


def by_xgrammar(whole):
    words = xgrammar.TokenizerInfo([*TOKENS, b"end"], stop_token_ids=[len(TOKENS)])
    compiled = xgrammar.GrammarCompiler(words).compile_structural_tag(json.dumps(whole))

    def allows(text):
        matcher = xgrammar.GrammarMatcher(compiled)
        return all(map(matcher.accept_token, [*text.encode(), len(TOKENS)]))

    return allows


@pytest.mark.parametrize("format", FORMATS, ids=json.dumps)
def test_a_format_allows_the_texts_that_xgrammar_allows(format):
    ours, theirs = (set(filter(it(tag(format)), TEXTS)) for it in (judge_of_tag, by_xgrammar))
    assert ours == theirs and ours


def test_what_follows_optional_messages_may_begin_as_they_do():
    message = {"type": "sequence", "elements": [between("<ab", ANY, ">"), text("1")]}
    elements = [*[{"type": "optional", "content": message}] * 2, {"type": "or", "elements": CALLS}]
    allows = judge_of_tag(tag({"type": "sequence", "elements": elements}))
    assert [allows("<abc>1" * it + "<a1>") for it in range(4)] == [True, True, True, False]


def test_the_older_form_of_a_tag_is_read_too():
    structures = [{"begin": "<a", "schema": INTEGER, "end": ">"}]
    allows = judge_of_tag({"type": "structural_tag", "structures": structures, "triggers": ["<"]})
    assert allows("b<a1>b") and not allows("b<ab>")


@pytest.mark.parametrize(
    "format",
    [
        ANY | {"max_tokens": 3},
        NUMBER | {"excludes": ["1"]},
        NUMBER | {"style": "cohere_xml"},
        {"type": "any_tokens"},
        between("<", {"type": "grammar", "grammar": 'root ::= "a"'}, ">"),
        {"type": "sequence", "elements": [ANY, NUMBER]},
    ],
    ids=json.dumps,
)
def test_a_format_that_has_no_rules_is_refused(format):
    with pytest.raises(ValueError, match="cannot be enforced"):
        judge_of_tag(tag(format))


@pytest.mark.parametrize(
    ("kind", "grammar"),
    [
        ("ebnf", 'root ::= "(" root ")" | [a-z]+ "s"'),
        ("lark", 'start: "(" start ")" | /[a-z]+/ "s"'),
    ],
)
def test_a_clients_own_grammar_has_no_greedy_lexer(kind, grammar):
    allows = judge(grammar, kind)
    assert allows("((cats))") and not allows("((cat))") and not allows("(cats")


def test_no_compiled_grammar_is_kept_for_another_tenant_to_time():
    assert judge('root ::= "a"', "ebnf")("a")
    assert COMPILER._xgrammar.get_cache_size_bytes() == 0
