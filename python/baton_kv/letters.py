"""Reads and writes the classes and literals of a grammar that xgrammar has printed."""

import re
import sys

# The first and last code point of each.
Ranges = list[tuple[int, int]]

LETTER = r"\\x..|\\u.{4}|\\U.{8}|\\.|."
RANGE = re.compile(rf"({LETTER})(?:-({LETTER}))?")
ESCAPES = dict(zip("0abefnrtv", "\0\a\b\x1b\f\n\r\t\v", strict=True))


def text_of(literal: str) -> str:
    return "".join(chr(_code(it)) for it in re.findall(LETTER, literal[1:-1]))


def ranges_of(letters: str) -> Ranges:
    members = letters[1:-1].removeprefix("^")
    ranges = [(_code(low), _code(high or low)) for low, high in RANGE.findall(members)]
    return complement(ranges) if letters.startswith("[^") else ranges


def has(ranges: Ranges, letter: str) -> bool:
    return any(low <= ord(letter) <= high for low, high in ranges)


def without(ranges: Ranges, banned: str) -> Ranges:
    return complement(complement(ranges) + [(ord(it), ord(it)) for it in banned])


def class_of(ranges: Ranges, banned: str = "") -> str:
    kept = "".join(rf"\U{low:08x}-\U{high:08x}" for low, high in without(ranges, banned))
    return f"[{kept}]"


def complement(ranges: Ranges) -> Ranges:
    gaps, start = [], 0
    for low, high in [*sorted(ranges), (sys.maxunicode + 1, 0)]:
        gaps += [(start, low - 1)] if start < low else []
        start = max(start, high + 1)
    return gaps


def _code(letter: str) -> int:
    if len(letter) > 2:
        return int(letter[1:].lstrip("xuU"), 16)
    return ord(ESCAPES.get(letter[1:], letter[-1]))
