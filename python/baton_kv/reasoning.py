"""Begins a grammar where the gateway's parser ends the reasoning.

vLLM's own parsers would also begin it at a call that is only a draft, or at once if the request has
turned thinking off. The gateway's `Plan::grammar_start` writes what is read here.
"""

from collections.abc import Sequence
from typing import Any

from vllm.v1.structured_output import ConstraintBounds, StructuredOutputManager

from .hooks import find

# The id of the token that ends the reasoning, or its tag if the vocabulary has no such token.
END = "baton_reasoning_end"
# The tokens that begin a call, and so the grammar, if one is the first of its answer.
CALL_STARTS = "baton_call_starts"
# The tag after which the turn may end, though its grammar has not begun. The gateway checks that call.
CALL_END = "baton_call_end"
# Otherwise the turn cannot end in its reasoning, even if the grammar allows an empty answer.
NEEDS_ANSWER = "baton_needs_answer"


def begin_grammars_as_told() -> None:
    get_reasoner = find(StructuredOutputManager, "_get_reasoner", "request")
    get_bounds = find(StructuredOutputManager, "_get_constraint_bounds", "spec_tokens_committed")

    def reasoner(manager: Any, request: Any) -> Any:
        return None if END in _told(request) else get_reasoner(manager, request)

    def bounds(
        manager: Any, request: Any, spec_tokens: Sequence[int], spec_tokens_committed: bool = False
    ) -> Any:
        told, state = _told(request), request.structured_output_request
        if END not in told or state.reasoning_ended:
            return get_bounds(manager, request, spec_tokens, spec_tokens_committed)
        state.grammar.needs_answer = told.get(NEEDS_ANSWER, False)
        written = request.num_output_tokens - len(spec_tokens) * spec_tokens_committed

        def last_text(tag: str, count: int) -> str:
            """Enough to hold that tag, up to so many of the new tokens."""
            earlier = request.output_token_ids[max(written - len(tag.encode()), 0) : written]
            return str(manager.tokenizer.decode([*earlier, *spec_tokens[:count]]))

        first, starts = list(spec_tokens[:1]), () if written else told.get(CALL_STARTS, ())
        is_call = starts and manager.tokenizer.decode(first) in starts
        if is_call and state.grammar.validate_tokens(first):
            return ConstraintBounds(0, 1)
        end = told[END]
        for count, token in enumerate(spec_tokens, 1):
            if token == end or (isinstance(end, str) and end in last_text(end, count)):
                return ConstraintBounds(count, count)
        if (tag := told.get(CALL_END)) and not getattr(state.grammar, "follows_a_call", False):
            rows = [tag in last_text(tag, count) for count in range(len(spec_tokens) + 1)]
            state.grammar.follows_a_call = rows[-1 if spec_tokens_committed else 0]
            state.grammar.rows_after_a_call = iter(rows)
        return ConstraintBounds(len(spec_tokens) + 1, len(spec_tokens) + 1)

    StructuredOutputManager._get_reasoner = reasoner  # type: ignore[assignment, method-assign]
    StructuredOutputManager._get_constraint_bounds = bounds  # type: ignore[assignment, method-assign]


def follows_a_call(grammar: Any) -> bool:
    """Whether the reasoning that this grammar waits for has had a whole call.

    It is asked once for each row of a step's mask, in order. Each row follows one more draft token.
    """
    is_drafted = next(getattr(grammar, "rows_after_a_call", iter(())), False)
    return is_drafted or getattr(grammar, "follows_a_call", False)


def _told(request: Any) -> dict[str, Any]:
    settings = getattr(request.structured_output_request, "reasoning_parser_kwargs", None)
    return (settings or {}).get("chat_template_kwargs") or {}
