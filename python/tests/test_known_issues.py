"""Open bugs. Each has a line in docs/known-issues.md."""

import json
import time
from collections.abc import Iterator
from contextlib import closing, suppress

import pytest
from matching import COMPILER, STRING, tag
from test_arguments import forced_call, taking
from trier import Trier

from baton_kv.trials import Unfit


@pytest.fixture(scope="module")
def trier() -> Iterator[Trier]:
    with closing(Trier()) as trier:
        yield trier


@pytest.mark.xfail(strict=True, raises=ValueError)
def test_a_tag_that_passes_its_trial_can_be_followed_to_its_end(trier: Trier) -> None:
    text = json.dumps(tag({"type": "regex", "pattern": "((a{1,50}){1,50}){1,50}"}))
    with suppress(Unfit):
        trier.run(("own_tag", text))
        [matcher] = COMPILER.compile("structural_tag", text).matchers
        for token in b"a" * 300:
            assert any(matcher.mask()) and matcher.take(token)


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_string_with_any_pattern_may_quote_its_closing_tag() -> None:
    allows = forced_call("mimo", taking(STRING | {"pattern": ";$"}))
    assert allows("<tool_call><function=w><parameter=x>a;</parameter>b;", is_whole=False)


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
