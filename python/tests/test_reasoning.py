"""What an engine allows while an answer reasons and after, with no vLLM running."""

import json
from collections.abc import Iterable
from functools import cache
from types import SimpleNamespace
from typing import Any
from unittest import mock

import pytest
from fleet import MODEL
from transformers import AutoTokenizer
from vllm.sampling_params import SamplingParams, StructuredOutputsParams
from vllm.v1.request import Request
from vllm.v1.structured_output import StructuredOutputManager
from xgrammar import allocate_token_bitmask

from baton_kv.masks import enforce_grammars
from baton_kv.reasoning import RULES

END, START = 2, 1


@cache
def manager_of(is_a_token: bool) -> Any:
    manager: Any = object.__new__(StructuredOutputManager)
    manager.tokenizer = words = AutoTokenizer.from_pretrained(MODEL)
    words.add_tokens(["<tool_call>"] + ["</think>"] * is_a_token)
    manager.vllm_config = config = mock.Mock()
    config.model_config.get_vocab_size.return_value = len(words)
    config.structured_outputs_config.disable_any_whitespace = False
    config.reasoning_config = SimpleNamespace(reasoning_end_token_ids=words.encode("</think>"))
    manager.enable_in_reasoning = False
    enforce_grammars(manager)
    return manager


class Answering:
    """A request whose grammar waits for the end of its reasoning, if it is given `rules`."""

    def __init__(
        self, rules: Any = None, is_a_token: bool = True, stops: str = "", **constraint: Any
    ) -> None:
        self.manager = manager_of(is_a_token)
        self.encode = self.manager.tokenizer.encode
        end = self.encode("</think>")[0] if is_a_token else "</think>"
        outputs = StructuredOutputsParams(**constraint)
        sampling = SamplingParams(structured_outputs=outputs, stop_token_ids=self.encode(stops))
        sampling.all_stop_token_ids.add(END)
        self.request: Any = Request("id", [1], sampling, None, reasoning_ended=True)
        state = self.request.structured_output_request
        variables = {} if rules is None else {RULES: {"end": end} | rules}
        state.reasoning_parser_kwargs = {"chat_template_kwargs": variables}
        self.grammar = state.grammar = self.manager._create_grammar(self.request)

    def write(self, text: str | Iterable[int]) -> bool:
        tokens = self.encode(text) if isinstance(text, str) else list(text)
        return bool(self.manager.accept_tokens(self.request, tokens))

    def allowed(self) -> set[int]:
        masks = allocate_token_bitmask(1, count := len(self.manager.tokenizer))
        self.grammar.fill_bitmask(masks, 0)
        words = masks[0].tolist()
        return {it for it in range(count) if words[it // 32] >> it % 32 & 1}


def test_a_turn_may_end_after_a_call_whose_last_tokens_are_drafts() -> None:
    it = Answering({"call_end": "</call>", "needs_answer": True}, regex=".*")
    assert it.write("So <call>{}")
    for draft in (drafts := it.encode("</call>")):
        assert END not in it.allowed() and it.write([draft])
    assert END in it.allowed()
    # They were rejected.
    it.grammar.rollback(len(drafts))
    assert END not in it.allowed()


@pytest.mark.parametrize("step", [1, 2, 100])
@pytest.mark.parametrize("is_a_token", [True, False])
def test_a_grammar_gets_only_what_follows_the_tag(is_a_token: bool, step: int) -> None:
    """A step has several tokens with speculative decoding."""
    it = Answering({}, is_a_token, choice=["So</think>"])
    tokens = [*it.encode("A <tool_call>? No</think>So</think>"), END]
    assert it.grammar.validate_tokens([*tokens[:-1], 500]) == tokens[:-1]
    assert all(it.write(tokens[at : at + step]) for at in range(0, len(tokens), step))
    assert it.grammar.is_terminated()


@pytest.mark.parametrize(("pattern", "may_end"), [("a+", False), ("a*", True)])
def test_while_it_reasons_a_turn_may_end_only_if_its_grammar_may(
    pattern: str, may_end: bool
) -> None:
    allowed = Answering({}, regex=pattern).allowed()
    assert (END in allowed) == may_end and 500 in allowed


@pytest.mark.parametrize("is_a_token", [True, False])
def test_a_budget_counts_from_the_tag_that_opens_the_answer_and_from_no_other(
    is_a_token: bool,
) -> None:
    rules = {"is_free": True, "budget": 3, "start": "<think>"}
    it = Answering(rules, is_a_token, json_object=True)
    assert it.write("\n<think> a b c")
    for token in it.encode("</think>"):
        assert it.allowed() == {token} and it.write([token])
    assert it.write("<think> a b c d") and {END, START, 500} <= it.allowed()
    assert Answering(rules, is_a_token, json_object=True).write("A <think> a b c d e")


def test_a_budget_may_force_a_stop_token_before_its_grammar() -> None:
    it = Answering({"budget": 1, "needs_answer": True}, stops="</think>", choice=["yes"])
    assert it.write("a") and it.allowed() == {*it.encode("</think>")}
    assert not it.request.sampling_params.stop_token_ids
    assert it.write("</think>yes") and END in it.allowed()


def tag(**format: Any) -> dict[str, str]:
    return {"structural_tag": json.dumps({"type": "structural_tag", "format": format})}


@pytest.mark.parametrize(
    ("constraint", "is_allowed"),
    [
        ({"grammar": 'root ::= "<|im_start|>"'}, False),
        ({"grammar": "start: /.{12}/"}, False),
        (tag(type="regex", pattern=".{12}"), False),
        ({"grammar": "root ::= Token(1, 500)"}, True),
        (tag(type="const_string", value="<|im_start|>"), True),
    ],
)
def test_a_special_token_passes_for_its_name_only_in_the_format_of_a_call(
    constraint: dict[str, str], is_allowed: bool
) -> None:
    assert (START in Answering(**constraint).allowed()) == is_allowed


def test_a_clients_grammar_and_a_tools_may_each_be_drafted_and_taken_back() -> None:
    own = {"type": "grammar", "grammar": 'root ::= "a b" | "(" root ")"'}
    it = Answering(**tag(type="or", elements=[{"type": "const_string", "value": "a c"}, own]))
    for text in ["a b", "a c", "(a b)"]:
        assert it.grammar.validate_tokens(tokens := [*it.encode(text), END]) == tokens
    assert it.write("a c") and it.allowed() == {END}


def test_a_matcher_that_meets_a_limit_fails_its_request_and_does_not_end_it() -> None:
    """The gateway does not check a client's own tag, so no looser grammar can take its place."""
    it = Answering(**tag(type="regex", pattern=" a(.*[aeio].{12}){300}"))
    for token in it.encode(" a" * 200):
        if it.allowed() == {END}:
            break
        assert it.write([token])
    assert it.allowed() == {END} and not it.write([END])


def test_a_model_that_always_tags_its_reasoning_may_begin_with_its_grammar() -> None:
    rules = {"start": "<think>", "needs_answer": True}
    it = Answering(rules, choice=["yes"])
    assert it.encode("Hm")[0] not in it.allowed() and it.write("yes") and it.allowed() == {END}
    for thought in ["<think>Hm</think>", "</think>"]:
        it = Answering(rules, choice=["yes"])
        assert it.encode(thought)[0] in it.allowed()
        assert it.write(thought + "yes") and it.allowed() == {END}
