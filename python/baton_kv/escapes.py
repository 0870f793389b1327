"""Lets a JSON string with a `pattern` hold what JSON must escape.

xgrammar matches a pattern against the string as it is written, less every quote and backslash. So
each part of a pattern that stands for a letter is replaced here by the ways to write that letter.
"""

import json
import re
import sys
from functools import cache
from itertools import groupby

import xgrammar

from .lengths import JSON_RULES, written
from .letters import Ranges, complement, has, ranges_of, text_of, without
from .patterns import ANY_TEXT, ATOM, PADDING, has_a_long_repeat, respelled

# What a JSON string cannot hold without an escape.
ESCAPED = '"\\' + "".join(map(chr, range(32)))
SHORT_ESCAPES = dict(zip('"\\/\b\f\n\r\t', '"\\/bfnrt', strict=True))
SURROGATES = [(0xD800, 0xDFFF)]
PAIR = r"[dD][89abAB][0-9a-fA-F][0-9a-fA-F]\\u[dD][c-fC-F][0-9a-fA-F][0-9a-fA-F]"
# Each counted place has states of its own, and codes such as `\u00e9` take seven times as long to compile.
REPEATS_WITH_CODES_MAX = 8

AUTOMATON = re.compile(r'Regex\(("(?:\\.|[^"\\])*"), json_string=true\)')
RULE = re.compile(r"^(\S+) ::= .*$", re.MULTILINE)


def with_escapes_in_patterns(rules: str) -> str:
    spellings = cache(_spellings)

    def encoded(automaton: re.Match[str]) -> str:
        pattern = text_of(automaton[1]).replace(PADDING, ANY_TEXT)
        has_codes = not has_a_long_repeat(pattern, REPEATS_WITH_CODES_MAX)
        return f"Regex({json.dumps(ATOM.sub(lambda it: spellings(it[0], has_codes), pattern))})"

    return _with_any_text_for_padding(AUTOMATON.sub(encoded, rules))


def _with_any_text_for_padding(rules: str) -> str:
    """Where xgrammar has made rules of a pattern: for a letter outside ASCII, or between tags."""
    if (padding := _printed(PADDING)) not in rules:
        return rules
    in_json = set(re.findall(r'"\\"" ([\w.-]+) "\\"', rules))

    def opened(rule: re.Match[str]) -> str:
        text = "basic_uncounted" if rule[1] in in_json else _printed(ANY_TEXT)
        return rule[0].replace(padding, text)

    known = set(RULE.findall(rules))
    needed = {name: it for name, it in JSON_RULES.items() if name not in known}
    return RULE.sub(opened, rules) + written(needed)


def _spellings(atom: str, has_codes: bool) -> str:
    if atom[0] not in f"[.{ESCAPED}":
        return atom
    word = _printed(respelled("regex", atom))
    ranges = ranges_of(word) if word[0] == "[" else [(ord(it), ord(it)) for it in text_of(word)]
    members = (rf"\u{{{low:x}}}-\u{{{high:x}}}" for low, high in without(ranges, ESCAPED))
    plain = f"[{''.join(members)}]"
    if not any(has(ranges, it) for it in ESCAPED):
        return plain
    escapes = [re.escape(short) for it, short in SHORT_ESCAPES.items() if has(ranges, it)]
    # A model that may begin an escape should be able to end it as it meant to.
    if has_codes or not escapes:
        codes = [_hex(complement(complement(ranges) + SURROGATES), 4)]
        codes += [PAIR] * has(ranges, chr(sys.maxunicode))
        escapes += [f"u({'|'.join(codes)})"]
    return "(" + f"{plain}|" * (plain != "[]") + rf"\\({'|'.join(escapes)}))"


def _hex(ranges: Ranges, digits: int) -> str:
    """A pattern for the numbers of so many digits in those ranges, of which there must be one."""
    if any(low <= 0 and high >= 16**digits - 1 for low, high in ranges):
        return "[0-9a-fA-F]" * digits
    unit = 16 ** (digits - 1)

    def rest(digit: int) -> str | None:
        shifted = [(low - digit * unit, high - digit * unit) for low, high in ranges]
        within = [(low, high) for low, high in shifted if high >= 0 and low < unit]
        return _hex(within, digits - 1) if within else None

    ways = [
        f"[{''.join(f'{it:x}{it:X}' for it in firsts)}]{after}"
        for after, firsts in groupby(range(16), rest)
        if after is not None
    ]
    return f"({'|'.join(ways)})"


def _printed(pattern: str) -> str:
    """As xgrammar writes it in a rule."""
    return str(xgrammar.Grammar.from_regex(pattern)).strip().removeprefix("root ::= ((")[:-2]
