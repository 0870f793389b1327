"""Grammars on trial, with no vLLM."""

import asyncio
import json
import time
from collections.abc import Iterator
from contextlib import closing
from typing import Any, Literal
from unittest import mock

import psutil
import pytest
from clients import Json
from jsonschema import Draft202012Validator
from matching import INTEGER, STRING, in_style, judge, tag
from pydantic import BaseModel, Field
from test_arguments import FORMATS, run_parser
from trier import Trier, schema

from baton_kv import renders
from baton_kv.grammars import Grammar
from baton_kv.trials import TRIALS_MAX, Unfit, Untried

SEVENS = {"type": "number", "multipleOf": 7}


@pytest.fixture(scope="module")
def trier() -> Iterator[Trier]:
    with closing(Trier()) as trier:
        yield trier


def record(required: bool = True, **properties: Any) -> Json:
    return {"type": "object", "properties": properties, "required": list(properties) * required}


def wide(count: int, **more: Any) -> Json:
    return record(False, **{f"p{index}": STRING for index in range(count)}) | more


class Cat(BaseModel):
    kind: Literal["cat"]
    title: str = Field(max_length=40, description="Its name")
    lives: int | None = Field(None, ge=0, le=9)


class Dog(BaseModel):
    kind: Literal["dog"]
    tag: str = Field(pattern="^[a-z]{2,8}$")
    size: Literal["small", "large"] = "small"
    friends: list["Dog"] = Field(max_length=3)


class Home(BaseModel):
    pet: Cat | Dog = Field(discriminator="kind")
    rooms: dict[str, tuple[int, float]]
    anything: Any


@pytest.mark.parametrize(
    "grammar",
    [
        schema(Home.model_json_schema()),
        schema(Dog.model_json_schema()),
        schema(wide(2000)),
        schema(record(**{it: STRING | {"format": it} for it in FORMATS})),
        schema({"type": "object", "anyOf": [{"properties": {"a": INTEGER}, "required": ["a"]}]}),
        schema({"type": ["string", "null"], "enum": ["a", None], "maxLength": 1, "x-mine": 1}),
        schema({"oneOf": [INTEGER, STRING | {"format": "date"}]}),
        schema(record(a=INTEGER) | {"additionalProperties": True}),
        schema(STRING | {"pattern": r"^[^@\s]+@.{1,100}$"}),
        schema(STRING | {"pattern": r"^[\wé]{1,255}$"}),
        schema({"enum": [f"value {index}" for index in range(2000)]}),
        ("regex", r"\d{3}-[a-z]+"),
        ("ebnf", 'root ::= "a" | "b" root'),
        ("ebnf", "root ::= Token(40000)"),
        ("lark", 'start: "a" | "b" start'),
    ],
    ids=lambda it: it[1][:40],
)
def test_what_clients_usually_send_passes(trier: Trier, grammar: Grammar) -> None:
    trier.run(grammar)


@pytest.mark.parametrize(
    ("rules", "breach"),
    [
        (SEVENS, 1),
        (INTEGER | {"not": {"const": 1}}, 1),
        (INTEGER | {"if": {"const": 1}, "then": False}, 1),
        ({"minimum": 5}, 1),
        ({"oneOf": [INTEGER, {"type": "number"}]}, 1),
        ({"oneOf": [STRING, {"properties": {"a": INTEGER}, "required": ["a"]}]}, "a"),
        ({"enum": [[12345678901234567890]]}, [1.2345678901234567e19]),
        ({"type": "number", "minimum": 2**53 + 1}, 2**53),
        ({"allOf": [INTEGER | {"minimum": 5}, INTEGER]}, 1),
        ({"anyOf": [INTEGER, STRING], "maxLength": 1}, "aa"),
        (INTEGER | {"anyOf": [INTEGER, STRING]}, "a"),
        (STRING | {"enum": ["a", 1]}, 1),
        (STRING | {"pattern": "^a+$", "maxLength": 1}, "aa"),
        (STRING | {"pattern": "^2", "format": "date"}, "1999-01-01"),
        (STRING | {"pattern": r"^a\\b$"}, "a\b"),
        (STRING | {"pattern": "^.{2,200}$"}, "\n"),
        ({"type": "object", "propertyNames": STRING, "additionalProperties": False}, {"a": 1}),
        ({"$defs": {"a": INTEGER}, "$ref": "#/$defs/a", "minimum": 5}, 1),
        ({"elsewhere": SEVENS, "$ref": "#/elsewhere"}, 1),
        ({"type": "array", "items": INTEGER, "uniqueItems": True}, [1, 1]),
        ({"type": "array", "items": SEVENS}, [1]),
        (record(b=INTEGER) | {"required": ["a"]}, {"b": 1}),
        (record(False, a=INTEGER, b=INTEGER) | {"dependentRequired": {"a": ["b"]}}, {"a": 1}),
        (
            record(a=record(title=INTEGER), b=record(title=STRING)),
            {"a": {"title": 1}, "b": {"title": 1}},
        ),
    ],
    ids=json.dumps,
)
def test_a_rule_is_held_by_the_grammar_or_else_checked_by_the_gateway(
    trier: Trier, rules: Json, breach: Any
) -> None:
    """The gateway cannot check a client's own structural tag, so there such a rule is refused."""
    assert not Draft202012Validator(rules).is_valid(breach)
    trier.run(schema(rules))
    if judge(rules)(text := json.dumps(breach)):
        assert "breaks" in run_parser([{"schema": rules, "text": text}])[0]["error"]
        with pytest.raises(Unfit, match="cannot be enforced"):
            trier.run(("own_tag", json.dumps(in_style("json", rules))))


@pytest.mark.parametrize(
    ("format", "breach"),
    [
        ("hostname", "a" * 64),
        ("email", "a" * 65 + "@b.cd"),
        ("time", "12:00:60Z"),
        ("date-time", "2016-12-31T12:00:60Z"),
    ],
    ids=lambda it: it[:9],
)
def test_a_format_that_only_the_gateway_holds_whole_is_refused_in_an_own_tag(
    trier: Trier, format: str, breach: str
) -> None:
    listed, names = {"enum": [breach], "format": format}, {"propertyNames": {"format": format}}
    for rules, value in [
        (STRING | {"format": format}, breach),
        (listed, breach),
        (names, {breach: 1}),
    ]:
        assert judge(rules)(json.dumps(value))
        trier.run(schema(rules))
        with pytest.raises(Unfit, match=f"`format: {format}` cannot be enforced"):
            trier.run(("own_tag", json.dumps(in_style("json", rules))))


def test_an_own_tag_cannot_say_that_the_gateway_checks_it(trier: Trier) -> None:
    """Its matcher would then allow any text once it had met a limit."""
    own = tag({"type": "regex", "pattern": "((a{1,50}){1,50}){1,50}"})
    trier.run(("structural_tag", text := json.dumps(own | {"baton_checked": True})))
    for spelled in text, text.replace("baton_", r"baton\u005f"):
        with pytest.raises(Unfit, match="baton_checked"):
            trier.run(("own_tag", spelled))


@pytest.mark.parametrize("format", ["date", "duration", "ipv4", "uuid", "uri", "password"])
def test_any_other_format_passes_in_an_own_tag(trier: Trier, format: str) -> None:
    trier.run(("own_tag", json.dumps(in_style("json", STRING | {"format": format}))))


@pytest.mark.parametrize(
    "rules",
    [
        STRING | {"pattern": "^a$", "minLength": 2},
        STRING | {"pattern": "^[a-z]{5}$", "maxLength": 3},
        STRING | {"pattern": "^a+$", "format": "date"},
        INTEGER | {"minimum": 1, "maximum": 5, "multipleOf": 7},
    ],
    ids=json.dumps,
)
def test_no_answer_is_led_to_a_value_whose_rules_contradict(trier: Trier, rules: Json) -> None:
    needed = record(a=INTEGER, b=rules)
    for grammar in [schema(needed), ("structural_tag", json.dumps(in_style("qwen_xml", needed)))]:
        with pytest.raises(Unfit, match="no answer could keep to it"):
            trier.run(grammar)
    allows = judge(record(False, a=INTEGER, b=rules))
    assert allows('{"a": 1}') and not allows('{"a": 1, "b"', is_whole=False)


@pytest.mark.parametrize(
    "rules",
    [
        {"$defs": {"a": STRING | {"$anchor": "a"}}, "$ref": "#a"},
        {"$ref": "https://example.com/a"},
        {"$ref": "#"},
        STRING | {"pattern": "^(?!a).$"},
        {"type": "text"},
        {"properties": 1},
        {"properties": {"a": 1}},
        {"allOf": [INTEGER, STRING]},
    ],
    ids=json.dumps,
)
def test_a_schema_that_cannot_be_read_or_kept_to_fails(trier: Trier, rules: Json) -> None:
    with pytest.raises(Unfit):
        trier.run(schema(rules))


CHAIN = {str(it): record(a={"$ref": f"#/$defs/{it + 1}"}) for it in range(4000)} | {"4000": {}}
SLOW = record(**{f"p{it}": {"type": "number", "maximum": it + 0.5} for it in range(5000)})


@pytest.mark.parametrize(
    "rules",
    [
        STRING | {"pattern": "(" * 100_000 + "a" + ")" * 100_000},
        {"$defs": CHAIN, "$ref": "#/$defs/0"},
        wide(100_000),
        SLOW,
    ],
    ids=["pattern", "references", "properties", "numbers"],
)
def test_a_schema_that_would_harm_an_engine_fails(trier: Trier, rules: Json) -> None:
    with pytest.raises(Unfit):
        trier.run(schema(rules))


def status_of_cut(trier: Trier, grammar: str, answer: str) -> int:
    body = json.dumps([{"sampling_params": {"structured_outputs": {"grammar": grammar}}}, answer])
    receive = mock.AsyncMock(return_value={"type": "http.request", "body": body.encode()})
    judged = renders.judge(trier.trials, {"type": "http", "query_string": b""}, receive)
    return trier.loop.run_until_complete(judged).status_code


@pytest.mark.parametrize(("end", "status"), [(".", 200), ("", 400)])
def test_a_long_answer_that_stop_cuts_is_followed_to_its_end(
    trier: Trier, end: str, status: int
) -> None:
    assert status_of_cut(trier, 'root ::= [a-z ]* "."', "yes " * 50_000 + end) == status


def test_an_answer_that_is_too_costly_to_follow_is_neither_passed_nor_blamed(trier: Trier) -> None:
    assert status_of_cut(trier, 'root ::= root root | "a"', "a" * 3000) == 422


def test_a_trial_that_gets_no_cpu_for_a_while_still_passes(trier: Trier) -> None:
    def starve(child: psutil.Process) -> None:
        child.suspend()
        time.sleep(3)
        child.resume()

    trier.run_beside(starve)


def test_a_trial_that_something_else_ends_blames_no_grammar(trier: Trier) -> None:
    with pytest.raises(Untried):
        trier.run_beside(psutil.Process.kill)


def test_trials_go_on_after_their_process_is_killed(trier: Trier) -> None:
    (process := trier.process()).kill()
    process.wait()
    trier.run(schema({}))


def test_a_grammar_that_passed_is_tried_again_only_for_another_tenant_or_salt(trier: Trier) -> None:
    def run_once(tenant: str, salt: str, rules: Json) -> None:
        trier.loop.run_until_complete(trier.trials.run_once(tenant, salt, schema(rules)))

    with mock.patch.object(trier.trials, "run", wraps=trier.trials.run) as run:
        for tenant, salt, trials in [("a", "", 1), ("a", "", 1), ("a", "s", 2), ("b", "", 3)]:
            run_once(tenant, salt, {"type": "integer"})
            assert run.call_count == trials
    for _ in range(2):
        with pytest.raises(Unfit):
            run_once("a", "", {"type": "text"})


def test_one_tenants_trials_do_not_make_anothers_wait(trier: Trier) -> None:
    async def crowd() -> None:
        slow = (trier.trials.run("hog", schema(SLOW)) for _ in range(4 * TRIALS_MAX))
        hogs = [asyncio.ensure_future(it) for it in slow]
        await asyncio.sleep(0)
        await trier.trials.run("other", schema(INTEGER))
        assert sum(it.done() for it in hogs) < TRIALS_MAX
        await asyncio.gather(*hogs, return_exceptions=True)

    trier.loop.run_until_complete(crowd())
