"""Asks a decode's grammar about texts, with a token for each byte and no vLLM."""

import json
import random
from collections.abc import Callable, Sequence
from typing import Any

import numpy

from baton_kv.grammars import Compiler

INTEGER, STRING = {"type": "integer"}, {"type": "string"}
# What a text is likeliest to go wrong with has a token of its own too, and is drawn most often.
AWKWARD = [it.encode() for it in ['"', "}", "]", ",", "\\", "é", "a", r"\u0061", r"\n", '"a"']]
TOKENS = [*(bytes([it]) for it in range(256)), *AWKWARD]
COMPILER = Compiler(TOKENS)


def tag(format: dict[str, Any]) -> dict[str, Any]:
    return {"type": "structural_tag", "format": format}


def in_style(style: str, rules: Any) -> dict[str, Any]:
    return tag({"type": "json_schema", "style": style, "json_schema": rules})


def judge(grammar: Any, kind: str = "json_schema") -> Callable[..., bool]:
    """Tells whether the grammar allows a text, or a text that begins so."""
    text = grammar if isinstance(grammar, str) else json.dumps(grammar)
    matchers = COMPILER.compile(kind, text).matchers

    def allows(text: str, is_whole: bool = True) -> bool:
        def by(matcher: Any) -> bool:
            tokens = text.encode()
            count = next((n for n, it in enumerate(tokens) if not matcher.take(it)), len(tokens))
            verdict = count == len(tokens) and (not is_whole or matcher.may_end())
            matcher.give_back(count)
            return bool(verdict)

        return any(map(by, matchers))

    return allows


def judge_of_tag(tag: Any) -> Callable[..., bool]:
    return judge(tag, "structural_tag")


def random_answer(
    rng: random.Random, matcher: Any, weights: Sequence[int], tokens_max: int
) -> str | None:
    """Draws from the masks. Returns `None` if the answer has not ended after so many tokens."""
    tokens: list[int] = []
    while len(tokens) < tokens_max:
        bits = numpy.unpackbits(numpy.frombuffer(matcher.mask(), "uint8"), bitorder="little")
        chances = [*bits[: len(TOKENS)] * numpy.array(weights), max(weights) * matcher.may_end()]
        assert any(chances), f"nothing can follow {b''.join(TOKENS[it] for it in tokens)!r}"
        if (token := rng.choices(range(len(chances)), chances)[0]) == len(TOKENS):
            break
        assert matcher.take(token)
        tokens.append(token)
    matcher.give_back(len(tokens))
    return b"".join(TOKENS[it] for it in tokens).decode() if len(tokens) < tokens_max else None
