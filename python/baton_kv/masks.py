"""Makes vLLM's engine hold an answer to its grammar and its budget, as Baton's gateway promises.

The connector alone does not load this.
"""

from collections import deque
from functools import cache, partial
from threading import Lock
from typing import Any, NamedTuple
from weakref import ref

import numpy
from vllm.v1.request import Request
from vllm.v1.structured_output.backend_types import StructuredOutputGrammar
from xgrammar import TokenizerInfo

from .failures import bad_grammar, guarded
from .grammars import (
    Compiler,
    Grammar,
    Matcher,
    kind_of_own,
    mask_of,
    special_names,
    specials_named,
)
from .hooks import find
from .reasoning import RULES, Messages, Reasoning, Thought

KINDS = {"JSON": "json_schema", "REGEX": "regex", "CHOICE": "choice"}
KINDS |= {"STRUCTURAL_TAG": "structural_tag"}
# vLLM takes back no more tokens than it has drafted in one step.
STATES_KEPT = 1024


class State(NamedTuple):
    # `None` once the grammar has begun.
    thought: Thought | None
    # How many tokens each matcher has taken. One that has refused a token is behind the others.
    taken: tuple[int, ...]
    has_ended: bool = False


class Answer(StructuredOutputGrammar):
    """All of a request's state of grammar and reasoning. Only its tokens change that."""

    def __init__(
        self,
        matchers: list[Matcher],
        reasoning: Reasoning | None,
        texts: list[bytes],
        ends: set[int],
        banned: set[int],
        stop_ids: list[int] | None = None,
    ) -> None:
        """With no matchers, any text may follow the reasoning. `banned` tokens are no text.

        `stop_ids` is the very list by which vLLM stops the request at some of `ends`.
        """
        if reasoning and reasoning.has_headers:
            grammars: list[Matcher | None] = [*matchers] or [None]
            matchers, reasoning = [Messages(it, reasoning, texts) for it in grammars], None
        self._matchers, self._reasoning, self._texts = matchers, reasoning, texts
        self._all_ends, self._banned, self._stop_ids = ends, banned, stop_ids or []
        self._all_stop_ids = [*self._stop_ids]
        # The bits after the last token's stand for nothing.
        self._padding = ~mask_of(range(len(texts) % 32 or 32), 32)[0]
        self._take_for_text(set())
        # The request's length when it last had a mask. All the masks of one step see the same.
        self._masked_at: int | None = None
        first = State(reasoning.first_thought() if reasoning else None, (0,) * len(matchers))
        self._states = deque([first], STATES_KEPT)
        self._has_failed = False
        self._request: ref[Request] | None = None

    @property
    def request(self) -> Request | None:
        """Whom an error here fails. The reference is weak, since the request holds its grammar."""
        return self._request() if self._request else None

    def of(self, request: Request) -> "Answer":
        self._request = ref(request)
        return self

    def _fail(self, *_: object) -> bool:
        """A matcher has met one of its limits, say. It would then allow only the end."""
        self._has_failed = True
        return False

    def _fail_mask(self, bitmask: Any, batch_index: int) -> None:
        """The sampler must draw something. Whatever it is will be refused."""
        self._fail()
        self._fill(bitmask[batch_index], self._ends_mask)

    @guarded(_fail, bad_grammar)
    def accept_tokens(self, request_id: str, tokens: list[int]) -> bool:
        """vLLM fails the request if this is false."""
        return all(self.is_terminated() or self._take(it) for it in tokens)

    @guarded(lambda *_: [], bad_grammar)
    def validate_tokens(self, tokens: list[int]) -> list[int]:
        """Ends a draft early where a stop token could be both text and a stop within one step."""
        count = 0
        for token in tokens:
            could_stop = self._all_stop_ids and self._may_end()
            if token in self._all_stop_ids or self.is_terminated() or not self._take(token):
                break
            if could_stop and not self._may_end():
                self.rollback(1)
                break
            count += 1
        self.rollback(count)
        return tokens[:count]

    @guarded(_fail, bad_grammar)
    def rollback(self, num_tokens: int) -> None:
        latest = self._states[-1]
        for _ in range(num_tokens):
            self._states.pop()
        for matcher, now, then in zip(self._matchers, latest.taken, self._states[-1].taken):  # noqa: B905
            if now > then:
                matcher.give_back(now - then)

    @guarded(_fail_mask, bad_grammar)
    def fill_bitmask(self, bitmask: Any, batch_index: int) -> None:
        if self._all_stop_ids and (request := self.request):
            if self._ends != self._all_ends and request.num_tokens != self._masked_at:
                self._take_for_text(set())
            self._masked_at = request.num_tokens
        if self._has_failed or not (mask := self._mask()).any():
            raise ValueError("it allows no next token")
        self._fill(bitmask[batch_index], mask)

    @guarded(_fail, bad_grammar)
    def is_terminated(self) -> bool:
        return self._states[-1].has_ended

    def reset(self) -> None:
        raise NotImplementedError("vLLM never resets a grammar")

    def _fill(self, row: Any, mask: Any) -> None:
        row = row.numpy()
        row[:] = mask
        # If its first zero is past the last token, xgrammar's kernel for CPU writes past the logits.
        row[-1] |= self._padding

    def _take(self, token: int) -> bool:
        if state := None if self._has_failed else self._after(token):
            self._states.append(state)
        return bool(state)

    def _after(self, token: int) -> State | None:
        state, text = self._states[-1], self._texts[token]
        if self._matchers and token in self._stop_ids and not self._may_end():
            # A resumed answer's tokens are taken with no masks.
            self._mask()
        if self._matchers and token in self._ends:
            return state._replace(has_ended=True) if self._may_end() else None
        if state.thought and self._reasoning:
            if self._reasoning.forced(state.thought) not in (None, token):
                return None
            if self._reasoning.opens_a_call(state.thought, text) and (
                begun := self._matched(token)
            ):
                return begun
            if (
                self._reasoning.may_be_skipped(state.thought)
                and token not in self._reasoning.first_ids
            ):
                return self._matched(token)
            return state._replace(thought=self._reasoning.after(state.thought, token, text))
        return self._matched(token)

    def _matched(self, token: int) -> State | None:
        if self._matchers and token in self._banned:
            return None
        before, live = self._states[-1].taken, self._live()
        taken = tuple(n + (it in live and it.take(token)) for it, n in zip(self._matchers, before))  # noqa: B905
        return State(None, taken) if taken != before or not self._matchers else None

    def _live(self) -> list[Matcher]:
        taken = self._states[-1].taken
        return [it for it, count in zip(self._matchers, taken, strict=True) if count == max(taken)]

    def _may_end(self) -> bool:
        """vLLM would let a turn end in its reasoning, where its grammar has yet to begin."""
        thought = self._states[-1].thought
        if thought and self._reasoning and (thought.has_call or self._reasoning.needs_answer):
            return thought.has_call
        return not self._matchers or any(it.may_end() for it in self._live())

    def _mask(self) -> Any:
        thought = self._states[-1].thought
        if thought and self._reasoning and (forced := self._reasoning.forced(thought)) is not None:
            if forced in self._stop_ids and not self._may_end():
                self._take_for_text({forced})
            return mask_of([forced], len(self._texts))
        if thought and self._reasoning and self._reasoning.may_be_skipped(thought):
            tags = mask_of(self._reasoning.first_ids, len(self._texts))
            mask = self._allowed() & self._texts_mask | tags
        elif thought or not self._matchers:
            mask = ~self._ends_mask
        else:
            allowed = self._allowed()
            if self._stop_ids and not ((allowed & self._texts_mask).any() or self._may_end()):
                self._take_stops_for_text(allowed)
            mask = allowed & self._texts_mask
        return mask | self._ends_mask if self._may_end() else mask

    def _allowed(self) -> Any:
        masks = [numpy.frombuffer(it.mask(), "int32", len(self._ends_mask)) for it in self._live()]
        return numpy.bitwise_or.reduce(masks)

    def _take_stops_for_text(self, allowed: Any) -> None:
        """A stop token never cuts a grammar short. One that is the only way on is text until the next step."""
        needed = {it for it in self._stop_ids if allowed[it // 32] >> it % 32 & 1} - self._banned
        self._take_for_text(needed | (self._all_ends - self._ends))

    def _take_for_text(self, stop_ids: set[int]) -> None:
        """All other stop tokens end the answer, here and in vLLM."""
        self._stop_ids[:] = [it for it in self._all_stop_ids if it not in stop_ids]
        self._ends: set[int] = self._all_ends - stop_ids
        self._ends_mask: Any = mask_of(self._ends, len(self._texts))
        self._texts_mask: Any = ~mask_of(self._banned | self._ends, len(self._texts))
        self._texts_mask[-1] &= ~self._padding


def enforce_grammars(manager: Any) -> None:
    """Takes the place of vLLM's backends, in the threads where those would compile."""
    find(manager, "_create_grammar", "request")
    config, tokenizer, loading = manager.vllm_config, manager.tokenizer, Lock()

    @cache
    def load() -> tuple[Compiler, dict[int, str]]:
        size = config.model_config.get_vocab_size()
        texts = TokenizerInfo.from_huggingface(tokenizer).decoded_vocab
        spaces_max = 0 if config.structured_outputs_config.disable_any_whitespace else None
        return Compiler((texts + [b""] * size)[:size], spaces_max), special_names(tokenizer)

    def create_grammar(request: Any) -> Answer:
        with loading:
            compiler, specials = load()
        state, params = request.structured_output_request, request.sampling_params
        reasoning = None
        variables = (state.reasoning_parser_kwargs or {}).get("chat_template_kwargs") or {}
        if rules := variables.get(RULES):
            forced_ids = getattr(config.reasoning_config, "reasoning_end_token_ids", None) or ()
            reasoning = Reasoning(**rules, forced_ids=forced_ids)
            if reasoning.start and reasoning.needs_answer and not reasoning.has_headers:
                tags = [reasoning.start, reasoning.end]
                encode = partial(tokenizer.encode, add_special_tokens=False)
                reasoning.first_ids = [it if isinstance(it, int) else encode(it)[0] for it in tags]
        ends = set(params.all_stop_token_ids or [tokenizer.eos_token_id])
        if reasoning and reasoning.is_free:
            return Answer([], reasoning, compiler.tokens, ends, set())
        kind, text = _grammar_of(*state.structured_output_key)
        matchers, _left_out, named_ids = compiler.compile(kind, text)
        # A special token would match as its name, such as `<|im_start|>`, but an answer leaves it out.
        # The format of a tool call may name one, for its parser. A client's own tag may not.
        named_ids |= specials_named(text, specials) if kind == "structural_tag" else set()
        banned = specials.keys() - named_ids
        return Answer(matchers, reasoning, compiler.tokens, ends, banned, params.stop_token_ids)

    manager._create_grammar = lambda request, *_: create_grammar(request).of(request)


def _grammar_of(option: Any, text: str) -> Grammar:
    if option.name == "JSON_OBJECT":
        return "json_schema", '{"type": "object"}'
    return KINDS.get(option.name) or kind_of_own(text), text
