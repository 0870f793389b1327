r"""Respells regular expressions where xgrammar would misread them.

It lets `\x20` swallow the next hex digits, and negates a class that begins with an escaped caret.
It also takes a schema's pattern for all of a string, where JSON Schema looks for it in any part.
"""

import json
import re

from .subschemas import Schema, rewritten

PAIR = r"\\u[dD][89abAB]\w\w\\u[dD][c-fC-F]\w\w"
LETTER = rf"(?>{PAIR}|\\x[\da-fA-F]{{2}}|\\u\w{{4}}|\\u\{{\w+\}}|\\U\w{{8}}|\\c\w|\\0\d?|\\.|.)"
SET = r"\\[dswDSW]"
REPEAT = r"(?:[?*+]|\{[\d,]+\})"
ATOM = re.compile(rf"\[(\^?)((?:\\.|[^]\\])*)\]|({REPEAT}\??(?!\?){REPEAT})|{LETTER}", re.DOTALL)
MEMBER = re.compile(rf"({SET})|({LETTER})(?:-(?!{SET})({LETTER}))?", re.DOTALL)
CARET = re.compile(r"\\?\^|\\[xuU]\{?0*5[eE]\}?")
HEX_DIGIT = re.compile(r"[0-9a-fA-F]|\\[xuU]\{?0*(3\d|[46][1-6])\}?")
# A string or a comment, either of which may have slashes, or else a pattern.
LARK_WORD = re.compile(r'"(?:\\.|[^"\\])*"|(?://|#).*|/((?:\\.|[^/\\\n])+)/')

# To xgrammar, only a few characters are spaces, and none ends a line. These are as in ECMA-262.
SPACES = r"\s\u1680\u2000-\u200a\u2028\u2029\u202f\u205f\u3000\ufeff"
OTHERS = r"\u0000-\u0008\u000e-\u001f!-\u009f\u00a1-\u167f\u1681-\u1fff\u200b-\u2027\u202a-\u202e"
OTHERS += r"\u2030-\u205e\u2060-\u2fff\u3001-\ufefe\uff00-\U0010ffff"
SPACE_SETS = {r"\s": SPACES, r"\S": OTHERS}
SETS = SPACE_SETS | {".": r"^\n\r\u2028\u2029"}

# Beyond that, or with a letter outside ASCII, xgrammar would let a class match a raw quote in JSON.
REPEATS_MAX = 128
ANY_TEXT = r"[\s\S]*"
# Stands for any text until `escapes` sees where it is. No client would repeat its members so.
PADDING = r'[^"\\\u0000-\u001f\u0007\u0001\u0007]*'


def respelled(kind: str, text: str) -> str:
    """A grammar of that kind, with each of its patterns respelled."""
    if kind == "regex":
        return _pattern(text, SETS)
    if kind == "lark":
        return LARK_WORD.sub(
            lambda it: f"/{_pattern(it[1], SPACE_SETS)}/" if it[1] else it[0], text
        )
    return rewritten(kind, text, _with_patterns_respelled)


def is_misread(lark: str) -> bool:
    r"""Whether xgrammar would get it wrong as it stands, or once it has printed `ée` as `\xe9e`."""
    return bool(re.search(r"(\\x\w\w|[\x7f-\xff])[\da-fA-F]|\[\\(\^|x5e)|-\\[dsw]", lark))


def _branches(pattern: str) -> list[list[str]]:
    """The atoms of each of its outermost alternatives."""
    branches: list[list[str]] = [[]]
    depth = 0
    for atom in (it[0] for it in ATOM.finditer(pattern)):
        depth += (atom == "(") - (atom == ")")
        if atom == "|" and not depth:
            branches.append([])
        else:
            branches[-1].append(atom)
    return branches


def has_a_long_repeat(pattern: str, count_max: int = REPEATS_MAX) -> bool:
    return any(int(it) > count_max for it in re.findall(r"[{,]\s*(\d+)", pattern))


def _with_patterns_respelled(schema: Schema) -> Schema:
    """In a schema's patterns, `grammars.narrowed` sees to the spaces and the dot."""
    new = dict(schema)
    if isinstance(pattern := schema.get("pattern"), str):
        is_whole = schema.get("type") == "regex"
        new["pattern"] = _pattern(pattern, SETS) if is_whole else _padded(_pattern(pattern, {}))
    if isinstance(parts := schema.get("patternProperties"), dict):
        new["patternProperties"] = {_padded(_pattern(name, {})): it for name, it in parts.items()}
    return new


def _padded(pattern: str) -> str:
    """Matches all of each string that `pattern` finds something in. Trials refuse an inner anchor."""
    return "|".join(
        PADDING * (it[0] != "^") + "".join(it) + PADDING * (it[-1] != "$") if it else PADDING
        for it in _branches(pattern)
    )


def _pattern(pattern: str, sets: dict[str, str]) -> str:
    def atom(it: re.Match[str]) -> str:
        if it[3]:
            raise ValueError(f"`{it[3]}` in a pattern cannot be enforced")
        if it[0] in sets:
            return f"[{sets[it[0]]}]"
        new = _class(it[1], it[2], sets) if it[2] else _letter(it[0])
        if re.fullmatch(r"\[?(\\u0000-?|\0-?)+\]?", new):
            raise ValueError("a NUL by itself in a pattern cannot be enforced")
        return new

    return ATOM.sub(atom, pattern)


def _class(negation: str, members: str, sets: dict[str, str]) -> str:
    def may_be_swallowed(member: tuple[str, ...]) -> bool:
        return member[0] in (r"\d", r"\w") or bool(HEX_DIGIT.fullmatch(member[1]))

    written, has_caret = "", False
    # xgrammar itself writes a member such as `\u00e9` with `\x`, so hex digits go before any other.
    for named, low, high in sorted(MEMBER.findall(members), key=may_be_swallowed, reverse=True):
        if not (negation or written) and CARET.fullmatch(low):
            has_caret = True
            low, high = ("_", high) if high and not CARET.fullmatch(high) else ("", "")
        ends = [r"\-" if it == "-" else _letter(it) for it in (low, high) if it]
        written += sets.get(named, named) + "-".join(ends)
    caret = r"\^" * has_caret
    return f"[{negation}{written}{caret}]" if written else caret


def _letter(letter: str) -> str:
    if re.fullmatch(r"\\(0\d|[1-9x])", letter):
        raise ValueError(f"`{letter}` in a pattern cannot be enforced")
    if re.fullmatch(PAIR, letter):
        return str(json.loads(f'"{letter}"'))
    return r"\u0000" if letter == r"\0" else letter.replace(r"\x", r"\u00")
