"""Collects a grammar in llguidance's dialect of Lark.

Its lexer reads each terminal as far as it can, and never goes back. So where two terminals may begin
at one place, the longer must not run on into what follows the shorter.
"""

import json
import re
from collections.abc import Callable, Hashable, Iterable
from itertools import count

from ._matcher import Matcher, Vocabulary

# An expression of Lark. One that is empty matches no text, and `EMPTY` matches the empty text.
Body = str
EMPTY, ANY_TEXT, NOTHING = '""', "/(?s:.*)/", "/[a&&b]/"
UNSATISFIABLE = "no answer could keep to it"
BYTES = Vocabulary([bytes([it]) for it in range(255)])


class Rules:
    def __init__(self, has_patterns: bool = True) -> None:
        # Otherwise a string's `pattern` is left to the gateway's check.
        self.has_patterns = has_patterns
        self._bodies: dict[str, Body] = {}
        self._names: dict[tuple[str, Body], str] = {}
        self._numbers = count()
        self._written: dict[Hashable, Body] = {}
        # The keywords of JSON Schema that these rules leave to the gateway's check.
        self.left_out: set[str] = set()

    def rule(self, body: Body) -> Body:
        return self._named("r", body)

    def terminal(self, body: Body) -> Body:
        """Names a regular expression, which may have `&` and `~`."""
        return self._named("T", body)

    def intersection(self, parts: list[Body]) -> Body:
        """A terminal for the texts that match them all. llguidance would lead a model up to one with none."""
        name = self.terminal(" & ".join(parts))
        return self.once(self._unless_void, name) if len(parts) > 1 else name

    def once(self, write: Callable[..., Body], *arguments: Hashable) -> Body:
        """A terminal that is costly to write, and that many values share."""
        if (write, arguments) not in self._written:
            self._written[write, arguments] = self.terminal(write(*arguments))
        return self._written[write, arguments]

    def new_name(self, prefix: str = "r") -> str:
        """For a rule that is yet to be defined."""
        return f"{prefix}{next(self._numbers)}"

    def define(self, name: str, body: Body) -> None:
        self._bodies[name] = body

    def text(self, start: Body) -> str:
        if not start:
            raise ValueError(UNSATISFIABLE)
        lines = (f"{name}: {body or NOTHING}" for name, body in self._bodies.items())
        return "\n".join([f"start: {start}", *lines])

    def _unless_void(self, terminal: str) -> Body:
        alone, names = Rules(), [terminal]
        while names:
            if (name := names.pop()) in self._bodies and name not in alone._bodies:
                alone.define(name, self._bodies[name])
                names += re.findall(r"\bT\d+\b", self._bodies[name])
        try:
            Matcher(BYTES, alone.text(terminal)).mask()
        except ValueError as error:
            if UNSATISFIABLE not in str(error):
                raise
            return ""
        return terminal

    def _named(self, prefix: str, body: Body) -> Body:
        if not body or body in self._bodies:
            return body
        if (prefix, body) not in self._names:
            self._names[prefix, body] = name = self.new_name(prefix)
            self.define(name, body)
        return self._names[prefix, body]


def literal(text: str) -> Body:
    return json.dumps(text, ensure_ascii=False).replace("\x7f", r"\u007f")


def either(ways: Iterable[Body]) -> Body:
    some = [*dict.fromkeys(filter(None, ways))]
    return f"({' | '.join(some)})" if len(some) > 1 else "".join(some)


def then(*parts: Body) -> Body:
    return " ".join(parts) if all(parts) else ""


def repeated(body: Body, least: int, most: int | None) -> Body:
    if not body or most == 0:
        return "" if least else EMPTY
    return f"({body}){{{least},{'' if most is None else most}}}"


def without(texts: Iterable[str]) -> Body:
    """A regular expression for any text that has none of those in it."""
    banned = either(map(literal, filter(None, texts)))
    # With any bytes after it, and not only text, llguidance sees at once that nothing can follow one.
    return f"({ANY_TEXT} & ~({ANY_TEXT} {banned} ~{NOTHING}))" if banned else ANY_TEXT
