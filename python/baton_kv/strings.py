"""Regular expressions for the strings that a schema allows, in JSON or as they are."""

import re
from typing import NamedTuple

from ._matcher import before, finds, pattern_of_format, searching
from .lark import Body, Rules, literal, repeated
from .subschemas import Branch, counts_of, values_of

# The rest of JSON Schema's formats, which the gateway cannot check. Any other is an annotation.
UNCHECKED_FORMATS = ["json-pointer", "relative-json-pointer", "regex"]
UNCHECKED_FORMATS += ["iri", "iri-reference", "idn-email", "idn-hostname"]
# A pattern is all that the gateway asks of these. It asks more of any other that has one.
WHOLE_FORMATS = ["date", "duration", "ipv4", "ipv6", "uuid", "uri", "uri-reference", "uri-template"]

REPEATED_GROUP = re.compile(r"\)[*+{]")
# `searching` writes every letter and class so.
RANGE = re.compile(r"\\x\{(\w+)\}-\\x\{(\w+)\}")

HEX = "[0-9a-fA-F]"
RAW_OR_SHORT = r'[^"\\\x00-\x1f]|\\["\\bfnrt]'
BEYOND_ASCII = rf"\\u(00[89a-fA-F]{HEX}|0[1-9a-fA-F]{HEX}{{2}}|[1-9a-ce-fA-CE-F]{HEX}{{3}}"
BEYOND_ASCII += rf"|[dD][0-7]{HEX}{{2}}|[dD][89abAB]{HEX}{{2}}\\u[dD][c-fC-F]{HEX}{{2}})"
# In a listed string these stand as they are. A model that is led to one would escape them at random.
PRINTABLE = re.compile(r"([ !#-\[\]-~]+)|(.)", re.DOTALL)


class Spelling(NamedTuple):
    is_json: bool
    letter: Body
    # One of a name that is not listed. It has no escape that could hide a listed name or a match.
    letter_of_a_name: Body
    # If it has one, a pattern stands for the starts of its matches that this letter may follow.
    next_letter: str = ""

    def whole(self, body: Body) -> Body:
        return rf'("\"" {body} "\"")' if self.is_json else body

    def exactly(self, text: str) -> Body:
        if not self.is_json:
            return literal(text)
        parts = [
            literal(run) if run else searching(rf"^\u{{{ord(other):x}}}$", True)
            for run, other in PRINTABLE.findall(text)
        ]
        return literal(f'"{text}"') if parts == [literal(text)] else self.whole(" ".join(parts))

    def matching(self, pattern: str) -> Body:
        if self.next_letter:
            return before(self.next_letter, pattern)
        return self.whole(searching(pattern, self.is_json))


IN_JSON = Spelling(
    is_json=True,
    letter=rf"/{RAW_OR_SHORT}|{BEYOND_ASCII}|\\\/|\\u00[0-7]{HEX}/",
    letter_of_a_name=rf"/{RAW_OR_SHORT}|{BEYOND_ASCII}|\\u00([01]{HEX}|7[fF])/",
)
BETWEEN_TAGS = Spelling(is_json=False, letter="/(?s:.)/", letter_of_a_name=r'/[^<>"\n]/')
BEFORE_A_TAG = BETWEEN_TAGS._replace(next_letter="<")


def strings(rules: Rules, branch: Branch, spelling: Spelling) -> Body:
    least, most = counts_of(branch, "Length")
    if most is not None and least > most:
        return ""
    patterns = _patterns_of(rules, branch)
    parts = [rules.once(spelling.matching, it) for it in patterns]
    if least or most is not None or not parts:
        parts.append(spelling.whole(repeated(rules.terminal(spelling.letter), least, most)))
    # At each step llguidance must find a text that matches them all, and may run out of fuel.
    if len(parts) > 1 and any(map(REPEATED_GROUP.search, patterns)):
        rules.left_out.add("pattern")
        del parts[1:]
    return rules.intersection(parts)


def is_any_string(rules: Rules, branch: Branch) -> bool:
    return counts_of(branch, "Length") == (0, None) and not _patterns_of(rules, branch)


def may_have(rules: Rules, tag: str, branch: Branch) -> bool:
    """Whether a string has no `format`, and each of its patterns has a place for each letter of that tag."""
    patterns = _patterns_of(rules, branch)
    for pattern in patterns:
        ranges = [(int(a, 16), int(b, 16)) for a, b in RANGE.findall(searching(pattern, False))]
        if not all(any(first <= ord(it) <= last for first, last in ranges) for it in tag):
            return False
    return {*patterns} <= {*values_of(branch, "pattern")}


def fits(rules: Rules, text: str, branch: Branch) -> bool:
    least, most = counts_of(branch, "Length")
    is_within = least <= len(text) and (most is None or len(text) <= most)
    return is_within and all(finds(it, text) for it in _patterns_of(rules, branch))


def _patterns_of(rules: Rules, branch: Branch) -> list[str]:
    formats = [it for it in values_of(branch, "format") if isinstance(it, str)]
    if unchecked := next((it for it in formats if it in UNCHECKED_FORMATS), None):
        raise ValueError(f"the `format` `{unchecked}` cannot be enforced")
    patterns = {it: pattern for it in formats if (pattern := pattern_of_format(it))}
    rules.left_out |= {f"format: {it}" for it in patterns if it not in WHOLE_FORMATS}
    return [*values_of(branch, "pattern") * rules.has_patterns, *patterns.values()]
