"""A budget for reasoning that is in messages, as gpt-oss writes it. A token is a byte."""

import pytest
import torch
import xgrammar
from matching import COMPILER, TOKENS

from baton_kv.masks import Answer
from baton_kv.reasoning import Reasoning

END_OF_TURN = 0


def written(script: bytes, pattern: str | None) -> bytes:
    """The model writes as much of its script as the masks allow. Else it ends its message."""
    matchers = COMPILER.compile("regex", pattern).matchers if pattern else []
    rules = Reasoning(end=">", start="r<", budget=3, has_headers=True)
    answer, text = Answer(matchers, rules, TOKENS, {END_OF_TURN}, set()), b""
    mask = xgrammar.allocate_token_bitmask(1, len(TOKENS))
    while script:
        # A drafter's tokens are tried and taken back.
        answer.validate_tokens([*script[:4]])
        answer.fill_bitmask(mask, 0)
        if not int(mask[0, script[0] // 32]) >> script[0] % 32 & 1:
            script = script[script.index(b">") :]
        assert answer.accept_tokens("id", [script[0]])
        text, script = text + script[:1], script[1:]
    return text


@pytest.mark.parametrize("pattern", [None, "([rc]<[a-z]*>)*"])
def test_all_messages_of_reasoning_share_one_budget(pattern: str | None) -> None:
    script = b"r<ab>c<content>r<cdef>r<gh>c<more>"
    assert written(script, pattern) == b"r<ab>c<content>r<c>r<>c<more>"


def test_a_grammar_lets_a_character_end_before_its_message() -> None:
    assert written("r<abéd>".encode(), "r<[a-zé]*>") == "r<abé>".encode()


def test_a_mask_that_allows_every_token_changes_no_logit_of_the_next_request() -> None:
    rules = Reasoning(end=">", start="r<", budget=3, has_headers=True)
    logits = torch.zeros(2, len(TOKENS))
    mask = xgrammar.allocate_token_bitmask(1, len(TOKENS))
    Answer([], rules, TOKENS, {END_OF_TURN}, set()).fill_bitmask(mask, 0)
    xgrammar.apply_token_bitmask_inplace(logits[:1], mask)
    assert not logits.any()
