"""Grammars on trial, with xgrammar and no vLLM."""

import asyncio
import json
import time
from collections.abc import Callable, Iterator
from typing import Any, Literal

import psutil
import pytest
from clients import Json
from fleet import MODEL, wait_until
from pydantic import BaseModel, Field

from baton_kv.trials import TRIALS_MAX, Grammar, Trials, Unfit, Untried

INTEGER, STRING = {"type": "integer"}, {"type": "string"}
SEVENS = {"type": "number", "multipleOf": 7}


class Bench:
    def __init__(self) -> None:
        from transformers import AutoTokenizer
        from xgrammar import TokenizerInfo

        tokens = TokenizerInfo.from_huggingface(AutoTokenizer.from_pretrained(MODEL)).decoded_vocab
        self.loop, self.trials = asyncio.new_event_loop(), Trials(tokens)
        self.run(schema({}))

    def run(self, grammar: Grammar) -> None:
        self.loop.run_until_complete(self.trials.run("tenant", grammar))

    def process(self) -> psutil.Process:
        [process] = [it for it in psutil.Process().children() if "baton_kv.trials" in it.cmdline()]
        return process

    def run_beside(self, meddle: Callable[[psutil.Process], None]) -> None:
        """The schema is too long for one write, so its trial cannot end before it is meddled with."""
        process, grammar = self.process(), schema({"description": "a" * 2_000_000})
        wait_until(lambda: not process.children(), "no trial was under way")
        trial = self.loop.create_task(self.trials.run("tenant", grammar))
        while not process.children():
            self.loop.run_until_complete(asyncio.sleep(0))
            time.sleep(0.05)
        meddle(process.children()[0])
        self.loop.run_until_complete(trial)


@pytest.fixture(scope="module")
def bench() -> Iterator[Bench]:
    yield (bench := Bench())
    bench.process().kill()


def schema(it: Any) -> Grammar:
    return "json_schema", json.dumps(it)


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
        schema(wide(200)),
        schema({"type": "object", "anyOf": [{"properties": {"a": INTEGER}, "required": ["a"]}]}),
        schema({"type": ["string", "null"], "enum": ["a", None], "maxLength": 1, "x-mine": 1}),
        schema({"oneOf": [INTEGER, STRING | {"format": "date"}]}),
        schema({"enum": [f"value {index}" for index in range(2000)]}),
        ("regex", r"\d{3}-[a-z]+"),
        ("ebnf", 'root ::= "a" | "b" root'),
        ("ebnf", "root ::= Token(40000)"),
        ("lark", 'start: "a" | "b" start'),
    ],
    ids=lambda it: it[1][:40],
)
def test_what_clients_usually_send_passes(bench: Bench, grammar: Grammar) -> None:
    bench.run(grammar)


@pytest.mark.parametrize(
    ("rules", "breach"),
    [
        (SEVENS, 1),
        (INTEGER | {"not": {"const": 1}}, 1),
        (INTEGER | {"if": {"const": 1}, "then": False}, 1),
        ({"minimum": 5}, 1),
        ({"oneOf": [INTEGER, {"type": "number"}]}, 1),
        ({"allOf": [INTEGER | {"minimum": 5}, INTEGER]}, 1),
        ({"anyOf": [INTEGER, STRING], "maxLength": 1}, "aa"),
        (INTEGER | {"anyOf": [INTEGER, STRING]}, "a"),
        (STRING | {"enum": ["a", 1]}, 1),
        (STRING | {"pattern": "^a+$", "maxLength": 1}, "aa"),
        (STRING | {"pattern": "^2", "format": "date"}, "1999-01-01"),
        (STRING | {"pattern": "^(?!a).$"}, "a"),
        ({"$defs": {"a": INTEGER}, "$ref": "#/$defs/a", "minimum": 5}, 1),
        ({"$defs": {"a": STRING | {"$anchor": "a"}}, "$ref": "#a"}, 1),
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
def test_a_schema_that_xgrammar_would_half_obey_fails(
    bench: Bench, rules: Json, breach: Any
) -> None:
    from jsonschema import Draft202012Validator
    from xgrammar import Grammar, testing

    assert testing._is_grammar_accept_string(Grammar.from_json_schema(rules), json.dumps(breach))
    assert not Draft202012Validator(rules).is_valid(breach)
    tag = {"type": "structural_tag", "format": {"type": "json_schema", "json_schema": rules}}
    for grammar in [schema(rules), ("structural_tag", json.dumps(tag))]:
        with pytest.raises(Unfit, match="cannot be enforced|points at nothing|differ only"):
            bench.run(grammar)


@pytest.mark.parametrize(
    "rules",
    [
        STRING | {"pattern": "(" * 100_000 + "a" + ")" * 100_000},
        wide(1100, minProperties=330, maxProperties=770),
        wide(2000),
    ],
    ids=["stack", "conversion", "compilation"],
)
def test_a_schema_that_would_harm_an_engine_fails(bench: Bench, rules: Json) -> None:
    with pytest.raises(Unfit):
        bench.run(schema(rules))


def test_a_trial_that_gets_no_cpu_for_a_while_still_passes(bench: Bench) -> None:
    def starve(child: psutil.Process) -> None:
        child.suspend()
        time.sleep(3)
        child.resume()

    bench.run_beside(starve)


def test_a_trial_that_something_else_ends_blames_no_grammar(bench: Bench) -> None:
    with pytest.raises(Untried):
        bench.run_beside(psutil.Process.kill)


def test_trials_go_on_after_their_process_is_killed(bench: Bench) -> None:
    (process := bench.process()).kill()
    process.wait()
    bench.run(schema({}))


def test_one_tenants_trials_do_not_make_anothers_wait(bench: Bench) -> None:
    async def crowd() -> None:
        slow = (bench.trials.run("hog", schema(wide(2000))) for _ in range(4 * TRIALS_MAX))
        hogs = [asyncio.ensure_future(it) for it in slow]
        await asyncio.sleep(0)
        await bench.trials.run("other", schema(INTEGER))
        assert sum(it.done() for it in hogs) < TRIALS_MAX
        await asyncio.gather(*hogs, return_exceptions=True)

    bench.loop.run_until_complete(crowd())
