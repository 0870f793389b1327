"""Compiles a request's grammar, for a trial or for a decode.

Baton writes the rules, and llguidance matches them. But a client's own `grammar` is in a dialect of
xgrammar's, whose meaning llguidance's lexer would change, so xgrammar matches that as it is.
"""

import json
import re
from collections.abc import Callable, Iterable, Sequence
from functools import cached_property, partial
from typing import Any, NamedTuple, Protocol

import numpy
import xgrammar

from . import _matcher
from .lark import UNSATISFIABLE, Rules
from .tags import Format, Tags

# A kind of grammar, and its text.
Grammar = tuple[str, str]

# A renderer puts this key in a structural tag that is all of vLLM's making. The gateway checks its answers.
CHECKED = "baton_checked"

# A Lark grammar's escapes that xgrammar gets wrong. It also prints `ée` as one of them, `\xe9e`.
MISREAD = re.compile(r"\\x\w\w[\da-fA-F]|\[\\(\^|x5e)|-\\[dsw]")
MISPRINTED = re.compile(r"[\x7f-\xff][\da-fA-F]")


class Matcher(Protocol):
    """Follows an answer's text. Whoever holds it sees to the tokens that end one."""

    def take(self, token: int) -> bool: ...
    def give_back(self, tokens: int) -> None: ...
    def may_end(self) -> bool: ...
    def mask(self) -> bytes: ...


class Compiled(NamedTuple):
    # An answer must keep to one of them.
    matchers: list[Matcher]
    # The keywords of JSON Schema that only the gateway's check enforces.
    left_out: set[str]
    # The tokens that it asks for as such, and not as text.
    named_ids: set[int]


class Compiler:
    def __init__(self, tokens: Sequence[bytes], spaces_max: int | None = None) -> None:
        """`spaces_max` limits each run of whitespace in JSON."""
        self.tokens, self._spaces_max = list(tokens), spaces_max
        self._vocabulary = _matcher.Vocabulary(self.tokens)
        self._bytes = set(b"".join(self.tokens))

    @cached_property
    def _xgrammar(self) -> xgrammar.GrammarCompiler:
        """Its cache would be shared between tenants, and a hit can be timed."""
        words = xgrammar.TokenizerInfo([*self.tokens, b"end"], stop_token_ids=[len(self.tokens)])
        return xgrammar.GrammarCompiler(words, max_threads=1, cache_enabled=False)

    def compile(self, kind: str, text: str) -> Compiled:
        """Raises ValueError if the grammar is at fault, and other errors if it is malformed."""
        format, compiled = _as_a_format(kind, text, self._bytes), Compiled([], set(), set())
        is_checked = kind != "structural_tag" or CHECKED in json.loads(text)
        # vLLM puts a client's constraint and the tools' calls side by side so.
        is_pair = format["type"] == "or" and len(format["elements"]) == 2
        for it in format["elements"] if is_pair else [format]:
            if it["type"] == "grammar":
                grammar = getattr(xgrammar.Grammar, f"from_{it.get('syntax', 'ebnf')}")
                ready = self._xgrammar.compile_grammar(grammar(it["grammar"]))
                compiled.matchers.append(_Xgrammar(ready, len(self.tokens)))
                named = re.findall(r"\bToken\((\d+(?:, \d+)*)\)", str(ready.grammar))
            else:
                rules = Rules()
                lark = rules.text(Tags(rules, self._spaces_max, is_checked).body(it))
                matcher: Matcher = _matcher.Matcher(self._vocabulary, lark)
                if is_checked:
                    matcher = _Loosening(matcher, partial(self._without_patterns, it))
                compiled.matchers.append(matcher)
                compiled.left_out.update(rules.left_out)
                named = re.findall(r"(?:: | )<\[(\d+)\]>", lark)
            compiled.named_ids.update(int(id) for ids in named for id in ids.split(","))
        return compiled

    def _without_patterns(self, format: Format) -> Matcher:
        rules = Rules(has_patterns=False)
        format = {"type": "any_text"} if format["type"] == "regex" else format
        lark = rules.text(Tags(rules, self._spaces_max, is_checked=True).body(format))
        return _matcher.Matcher(self._vocabulary, lark)


class _Loosening:
    """A matcher that goes on by a looser grammar if it meets a limit of llguidance's, as nested counts do."""

    def __init__(self, matcher: Matcher, make_looser: Callable[[], Matcher]) -> None:
        self._matcher = matcher
        self._make_looser: Callable[[], Matcher] | None = make_looser
        self._tokens: list[int] = []

    def take(self, token: int) -> bool:
        if is_taken := self._ask("take", token):
            self._tokens.append(token)
        return bool(is_taken)

    def give_back(self, tokens: int) -> None:
        self._matcher.give_back(tokens)
        del self._tokens[len(self._tokens) - tokens :]

    def may_end(self) -> bool:
        return bool(self._ask("may_end"))

    def mask(self) -> bytes:
        return bytes(self._ask("mask"))

    def _ask(self, method: str, *arguments: int) -> Any:
        try:
            return getattr(self._matcher, method)(*arguments)
        except ValueError as error:
            # At its start, a trial refuses it.
            if not (self._make_looser and self._tokens) or UNSATISFIABLE in str(error):
                raise
            looser, self._make_looser = self._make_looser(), None
            if not all(map(looser.take, self._tokens)):
                raise
        self._matcher = looser
        return getattr(looser, method)(*arguments)


class _Xgrammar:
    def __init__(self, grammar: xgrammar.CompiledGrammar, tokens: int) -> None:
        self._matcher = xgrammar.GrammarMatcher(grammar)
        self._mask = xgrammar.allocate_token_bitmask(1, tokens + 1)

    def take(self, token: int) -> bool:
        return bool(self._matcher.accept_token(token))

    def give_back(self, tokens: int) -> None:
        self._matcher.rollback(tokens)

    def may_end(self) -> bool:
        return bool(self._matcher.is_completed())

    def mask(self) -> bytes:
        self._matcher.fill_next_token_bitmask(self._mask)
        return bytes(self._mask.numpy().tobytes())


def _as_a_format(kind: str, text: str, known: set[int]) -> Format:
    """`known` are the bytes that some token has."""
    match kind:
        case "json_schema":
            return {"type": "json_schema", "json_schema": json.loads(text)}
        case "regex":
            return {"type": "regex", "pattern": text}
        case "choice":
            texts = [it for it in json.loads(text) if known.issuperset(it.encode())]
            return {
                "type": "or",
                "elements": [{"type": "const_string", "value": it} for it in texts],
            }
        case "lark" if MISREAD.search(text):
            raise ValueError("xgrammar would misread an escape in it. Write `\\x20` as `\\u0020`")
        case "lark" | "ebnf":
            return {"type": "grammar", "syntax": kind, "grammar": text}
    if "structures" not in (tag := json.loads(text)):
        return xgrammar.StructuralTag.model_validate(tag).format.model_dump()
    tags = [
        it | {"content": {"type": "json_schema", "json_schema": it["schema"]}}
        for it in tag["structures"]
    ]
    return {"type": "triggered_tags", "triggers": tag["triggers"], "tags": tags}


def kind_of_own(grammar: str) -> str:
    from vllm.v1.structured_output.utils import grammar_is_likely_lark

    return "lark" if grammar_is_likely_lark(grammar) else "ebnf"


def special_ids(tokenizer: Any) -> set[int]:
    """Of the tokens that an answer's text leaves out."""
    added = getattr(tokenizer, "added_tokens_decoder", {})
    return {id for id, token in added.items() if token.special} | set(tokenizer.all_special_ids)


def specials_named(tag: str, names: dict[int, str]) -> set[int]:
    """Those of these special tokens whose names are in a structural tag."""
    text = json.dumps(json.loads(tag), ensure_ascii=False)
    return {id for id, name in names.items() if name and name in text}


def special_names(tokenizer: Any) -> dict[int, str]:
    return {id: tokenizer.convert_ids_to_tokens(id) for id in special_ids(tokenizer)}


def mask_of(ids: Iterable[int], tokens: int) -> Any:
    """A bit for each of so many tokens, in words of 32, that is set for those."""
    bits = numpy.zeros(-(-tokens // 32) * 32, bool)
    bits[[it for it in ids if 0 <= it < tokens]] = True
    return numpy.packbits(bits, bitorder="little").view("int32")
