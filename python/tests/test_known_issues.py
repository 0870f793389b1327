"""Open bugs. Each has a line in docs/known-issues.md."""

import json
import time
from collections.abc import Iterator
from contextlib import closing, suppress
from types import SimpleNamespace
from unittest import mock

import pytest
from matching import COMPILER, INTEGER, STRING, judge, tag
from test_arguments import forced_call, tag_of_call, taking
from test_reasoning import END, Answering
from trier import Trier

from baton_kv.hooks import _why_fatal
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
def test_a_strict_string_may_spell_an_argument_that_is_not_allowed() -> None:
    allows = forced_call("mimo", taking(STRING) | {"additionalProperties": False})
    call = "<tool_call><function=w><parameter=x>a</parameter>"
    if not allows(call + "b", is_whole=False):
        pytest.fail("this is not how a call begins")
    assert allows(call + "<parameter=b>more", is_whole=False)


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_property_that_comes_early_is_not_bent_into_one_that_shares_two_letters() -> None:
    allows = judge({"properties": {"total": INTEGER, "top": INTEGER}, "required": ["total", "top"]})
    assert allows('{"top"', is_whole=False) or not allows('{"to', is_whole=False)


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_forced_call_is_enforced_in_reasoning_that_never_ends() -> None:
    rules = {"call_end": "</tool_call>", "needs_answer": True}
    it = Answering(rules, structural_tag=tag_of_call("hermes", {"type": "object"}))
    other_call = 'So <tool_call>\n{"name": "other", "arguments": {}}\n</tool_call>'
    assert not it.write(other_call) or END not in it.allowed()


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_prompt_is_scored_beside_adapters_on_a_cpu_with_any_model_runner() -> None:
    """These are the settings of vLLM 0.34."""
    config = mock.Mock(lora_config=SimpleNamespace(), use_v2_model_runner=True)
    config.device_config.device_type, config.cache_config.kv_sharing_fast_prefill = "cpu", False
    assert _why_fatal(mock.Mock(prompt_token_ids=[1, 2]), config) is None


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
