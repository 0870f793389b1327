"""Open bugs. Each has a line in docs/known-issues.md."""

import time
from collections.abc import Iterator
from contextlib import closing, suppress

import pytest
from matching import COMPILER, INTEGER, STRING, TOKENS, judge
from trier import Trier, schema

from baton_kv.masks import Answer
from baton_kv.params import read_wanted
from baton_kv.trials import Unfit


@pytest.fixture(scope="module")
def trier() -> Iterator[Trier]:
    with closing(Trier()) as trier:
        yield trier


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_grammar_that_passes_its_trial_is_cheap_for_a_decode(trier: Trier) -> None:
    """Its trial takes a fourteenth of the limit, and a decode seven times this bound."""
    from xgrammar import GrammarCompiler

    grammar = "ebnf", "root ::= " + ' "," '.join(f"[a-z {it}]{{1,100}}" for it in "ABCDEFGH")
    with suppress(Unfit):
        trier.run(grammar)
        began = time.process_time()
        GrammarCompiler(trier.tokenizer, max_threads=1).compile_grammar(grammar[1])
        assert time.process_time() - began < 1


@pytest.mark.xfail(strict=True, raises=ValueError)
def test_a_schema_that_passes_its_trial_can_be_followed_to_its_end(trier: Trier) -> None:
    rules = STRING | {"pattern": "^((a{1,50}){1,50}){1,50}$"}
    with suppress(Unfit):
        trier.run(grammar := schema(rules))
        [matcher] = COMPILER.compile(*grammar).matchers
        for token in b'"' + b"a" * 300 + b'"':
            assert any(matcher.mask()) and matcher.take(token)


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_stop_token_that_a_grammar_needs_ends_its_answer() -> None:
    matchers = COMPILER.compile("regex", "y").matchers
    assert Answer(matchers, None, TOKENS, {ord("y")}, set()).accept_tokens("id", [ord("y")])


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_property_that_comes_early_is_not_bent_into_an_earlier_one() -> None:
    properties = {"tax_rate": INTEGER, "total": INTEGER, "tax": INTEGER}
    allows = judge({"properties": properties, "required": ["total", "tax"]})
    assert allows('{"tax"', is_whole=False) or not allows('{"tax', is_whole=False)


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_the_connector_alone_dials_no_address_that_a_client_made_up() -> None:
    assert read_wanted({"baton_agents": ["127.0.0.1:1"]}, ranks=1).sources == []
