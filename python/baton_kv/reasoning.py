"""Follows an answer's reasoning as the gateway's parser does, to begin its grammar and keep its budget.

vLLM's own parsers would also begin a grammar at a call that is only a draft, and would count a budget
from a tag that is only quoted. The gateway's `Plan::reasoning_rules` writes what is read here.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy

from .grammars import Matcher, mask_of

# The key of those rules in a request's `chat_template_kwargs`, which alone reach the engine.
RULES = "baton_reasoning"
# Enough for any tag.
TAIL_BYTES = 64


class Thought(NamedTuple):
    """Reasoning that has not ended yet."""

    tokens: int = 0
    # The last of its text.
    tail: bytes = b""
    # The tokens that count against its budget. `None` until the answer has opened its reasoning.
    counted: int | None = 0
    has_call: bool = False


@dataclass
class Reasoning:
    # The id of the token that ends it, or its tag if the vocabulary has no such token.
    end: int | str
    # The tokens that begin a call, and so the grammar, if one is the first of its answer.
    call_starts: Sequence[str] = ()
    # The tag after which the turn may end, though its grammar has not begun. The gateway checks that call.
    call_end: str | None = None
    # Otherwise the turn cannot end in its reasoning, even if the grammar allows an empty answer.
    needs_answer: bool = False
    # The request has no grammar. vLLM was given one only so that it asks for masks.
    is_free: bool = False
    budget: int | None = None
    # The budget counts only if the answer begins with this tag. Without one, it counts at once.
    start: str | None = None
    # What is forced on the answer when the budget is spent.
    forced_ids: Sequence[int] = ()
    # If there are any, reasoning begins with one of these tokens, and any other begins the grammar.
    first_ids: Sequence[int] = ()
    # The answer is a list of messages, and any may be reasoning. Its grammar spells them all out.
    has_headers: bool = False

    def first_thought(self) -> Thought:
        return Thought(counted=None if self.start else 0)

    def may_be_skipped(self, thought: Thought) -> bool:
        return bool(self.first_ids) and not thought.tokens

    def opens_a_call(self, thought: Thought, text: bytes) -> bool:
        return not thought.tokens and text.decode(errors="replace") in self.call_starts

    def after(self, thought: Thought, token: int, text: bytes) -> Thought | None:
        """Returns `None` if that token ends the reasoning."""
        tail, counted = thought.tail + text, thought.counted
        if token == self.end or (isinstance(self.end, str) and self.end.encode() in tail):
            return None
        if counted is not None:
            counted += 1
        elif (
            self.start and len(tail) < TAIL_BYTES and tail.lstrip().startswith(self.start.encode())
        ):
            counted = 0
        has_call = thought.has_call or bool(self.call_end and self.call_end.encode() in tail)
        return Thought(thought.tokens + 1, tail[-TAIL_BYTES:], counted, has_call)

    def forced(self, thought: Thought) -> int | None:
        """The token that must come next, once the budget is spent."""
        if self.budget is None or thought.counted is None:
            return None
        index = thought.counted - self.budget
        return self.forced_ids[index] if 0 <= index < len(self.forced_ids) else None


class Messages:
    """A matcher that ends each message of reasoning once they have spent the budget together."""

    def __init__(self, grammar: Matcher | None, reasoning: Reasoning, texts: list[bytes]) -> None:
        assert reasoning.start and reasoning.budget is not None
        end = reasoning.end
        self._end = end if isinstance(end, int) else texts.index(end.encode())
        self._start, self._budget = reasoning.start.encode(), reasoning.budget
        self._grammar, self._texts = grammar, texts
        # After each token: the last of the text, the tokens of reasoning, and whether that goes on.
        self._states = [(b"", 0, False)]

    def take(self, token: int) -> bool:
        if self._grammar and not self._grammar.take(token):
            return False
        tail, spent, is_open = self._states[-1]
        tail, is_open = (tail + self._texts[token])[-TAIL_BYTES:], is_open and token != self._end
        self._states.append((tail, spent + is_open, is_open or tail.endswith(self._start)))
        return True

    def give_back(self, tokens: int) -> None:
        del self._states[len(self._states) - tokens :]
        if self._grammar:
            self._grammar.give_back(tokens)

    def may_end(self) -> bool:
        return not self._grammar or self._grammar.may_end()

    def mask(self) -> bytes:
        end, (_, spent, is_open) = mask_of([self._end], len(self._texts)), self._states[-1]
        mask = (
            numpy.frombuffer(self._grammar.mask(), "int32", len(end)) if self._grammar else end | -1
        )
        # A grammar allows no end within a character.
        must_end = is_open and spent >= self._budget and (mask & end).any()
        return bytes((end if must_end else mask).tobytes())
