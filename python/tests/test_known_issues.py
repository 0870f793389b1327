"""Open bugs. Each has a line in docs/known-issues.md."""

import time
from collections.abc import Iterator
from contextlib import closing, suppress

import pytest
from trier import Trier, schema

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
