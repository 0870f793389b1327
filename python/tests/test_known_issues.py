"""Open bugs. Each has a line in docs/known-issues.md."""

import time
from collections.abc import Iterator
from contextlib import closing, suppress

import pytest
from trier import Trier, schema

from baton_kv.params import read_wanted
from baton_kv.trials import Unfit


@pytest.fixture(scope="module")
def trier() -> Iterator[Trier]:
    with closing(Trier()) as trier:
        yield trier


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_number_with_a_bound_may_have_an_exponent_after_any_mantissa() -> None:
    from test_ranges import judge

    assert judge({"type": "number", "minimum": 0, "maximum": 2000})("1500e-9")


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_pattern_with_a_counted_repeat_may_match_a_letter_by_its_code() -> None:
    from test_ranges import judge

    assert judge({"type": "string", "pattern": "^.{1,20}$"})(r'"caf\u00e9"')


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_grammar_allows_items_after_a_prefix_and_dots_in_a_uris_ipv6() -> None:
    from test_ranges import judge

    assert judge({"type": "array", "prefixItems": [{}]})("[1, 2]")
    assert judge({"type": "string", "format": "uri"})('"http://[::1.2.3.4]"')


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_an_objects_properties_may_come_in_any_order() -> None:
    from test_ranges import judge

    assert judge({"type": "object", "properties": {"a": {}, "b": {}}})('{"b": 1, "a": 2}')


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_strict_call_of_qwens_may_have_pythons_words() -> None:
    from test_arguments import forced_call, taking
    from test_grammars import allows

    call = "<tool_call>\n<function=w>\n<parameter=x>\nNone\n</parameter>\n</function>\n</tool_call>"
    assert allows(forced_call("qwen3_coder", taking({"enum": ["North", None]})), call)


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
def test_the_connector_alone_dials_no_address_that_a_client_made_up() -> None:
    assert read_wanted({"baton_agents": ["127.0.0.1:1"]}, ranks=1).sources == []
