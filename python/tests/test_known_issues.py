"""Open bugs. Each has a line in docs/known-issues.md."""

# `fleet` is a fixture.
# ruff: noqa: F811

import json
import time
from collections.abc import Iterator
from contextlib import closing, suppress

import pytest
from gateway import Fleet
from test_arguments import forced_call, taking
from test_gateway_reasoning import QUESTION, choice, fleet  # noqa: F401
from test_grammars import STRING, allows
from trier import Trier, schema

from baton_kv import calls
from baton_kv.trials import Unfit


@pytest.fixture(scope="module")
def trier() -> Iterator[Trier]:
    with closing(Trier()) as trier:
        yield trier


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_grammar_that_passes_its_trial_is_cheap_for_a_decode(trier: Trier) -> None:
    from xgrammar import GrammarCompiler

    patterns = [{"type": "string", "pattern": f"^[a-z ]{{1,{100 + it}}}$"} for it in range(12)]
    grammar = schema({"type": "array", "prefixItems": patterns})
    with suppress(Unfit):
        trier.run(grammar)
        began = time.process_time()
        GrammarCompiler(trier.tokenizer, max_threads=1).compile_json_schema(grammar[1])
        assert time.process_time() - began < 1


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_an_argument_that_was_cut_at_a_tag_does_not_pass_its_check() -> None:
    grammar, read = forced_call("qwen3_coder", rules := taking(STRING))
    argument = "<parameter=x>\na</parameter >b\n</parameter>"
    text = f"<tool_call>\n<function=w>\n{argument}\n</function>\n</tool_call>"
    with suppress(ValueError):
        calls.check({"w": [rules]}, [{"name": "w", "arguments": json.dumps(read(text))}])
        assert not allows(grammar, text) or read(text) == {"x": "a</parameter >b"}


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_parsed_answer_keeps_a_tag_that_its_grammar_spells(fleet: Fleet) -> None:
    body = QUESTION | {"structured_outputs": {"choice": ["a</think>b"]}, "logit_bias": {"4": 100}}
    answer = choice(fleet.gateways[0].api, "chat/completions", body | {"max_tokens": 40})
    assert answer["message"]["content"] == "a</think>b"
