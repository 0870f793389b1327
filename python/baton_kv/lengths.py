"""Lets a string with a length hold any text.

xgrammar writes one as a repeat of a class. That has no escapes in JSON, and between tags it would
run on past its closing tag. A repeat of anything but a class costs 50 ms a token, so letters are
counted by a rule for each. Where that would take too many, an escape or a `<` ends the counting,
and the gateway's check sees to the length.
"""

import re

Rules = dict[str, str]

COUNTED = re.compile(r"([\w.-]+_characters[_\d]*)\{(\d+), (-?\d+)\}")
# In JSON, and between tags, where each letter takes a rule for each part of the closing tag.
JSON_COUNT_MAX, TAGGED_COUNT_MAX = 128, 8

HEX = "[0-9a-fA-F]"
JSON_RULES = {
    # A pair of surrogates is one letter.
    "basic_counted_escape": (
        rf'[\"\\/bfnrt] | "u" ([0-9a-cefA-CEF] {HEX} | [dD] [0-7]'
        rf' | [dD] [89abAB] {HEX} {HEX} "\\u" [dD] [c-fC-F]) {HEX} {HEX}'
    ),
    "basic_uncounted": r'[^\0-\x1f\"\\]* ("" | "\\" basic_counted_escape basic_uncounted)',
}


def with_escapes(rules: str, bodies: Rules, letter: str) -> str:
    """`letter` is the class that xgrammar's JSON strings with a length are made of."""
    added: Rules = {}

    def replace(counted: re.Match[str]) -> str:
        if bodies[counted[1]] != f"(({letter}))":
            return counted[0]
        least, most = int(counted[2]), int(counted[3])
        name, escape = f"basic_from_{least}_to_{most}", r'"\\" basic_counted_escape'
        exact = most if 0 <= most <= JSON_COUNT_MAX else min(least, JSON_COUNT_MAX)
        for count in range(exact):
            ways = [f"{it} {name}_at_{count + 1}" for it in (letter, escape)]
            added[f"{name}_at_{count}"] = " | ".join(['""'] * (count >= least) + ways)
        rest = _until(letter, least - exact, most - exact, f"{escape} basic_uncounted")
        added.update(JSON_RULES | {f"{name}_at_{exact}": '""' if exact == most else rest})
        return f"{name}_at_0"

    return COUNTED.sub(replace, rules) + written(added)


def between_tags(name: str, counted: re.Match[str], end: str) -> Rules:
    """Rules for a string of that length with any text but `end`. The first is the string's own.

    Each of the others stands for so many letters, the last `matched` of which begin `end`.
    """
    least, most = int(counted[2]), int(counted[3])
    is_short = 0 <= most <= TAGGED_COUNT_MAX
    long = _until(counted[1], least, most, f'"<" {name}_at_0_1')
    rules = {f"{name}_string": f"{name}_at_0_0" if is_short else long}
    for count in range(most + 1 if is_short else 1):
        after = f"{name}_at_{count + is_short}"
        for matched, next_letter in enumerate(end[: count + 1] if is_short else end):
            code = rf"\u{ord(next_letter):04x}"
            ways = ['""'] * (count >= least or not is_short)
            if count < most or not is_short:
                ways += [f'"<" {after}_1', f"[^<{code}] {after}_0"]
                ways += [f'"{code}" {after}_{matched + 1}'] * (0 < matched < len(end) - 1)
            rules[f"{name}_at_{count}_{matched}"] = " | ".join(ways)
    return rules


def read(rules: str) -> Rules:
    return dict(re.findall(r"^(\S+) ::= (.*)$", rules, re.MULTILINE))


def written(rules: Rules) -> str:
    return "".join(f"\n{name} ::= {body}" for name, body in rules.items())


def _until(letter: str, least: int, most: int, rest: str) -> str:
    """So many letters, or any fewer if `rest` follows. A negative `most` is no limit."""
    enough = f'{letter}{{{max(least, 0)}, {max(most, -1)}}} ("" | {rest})'
    return enough + f" | {letter}{{0, {least - 1}}} {rest}" * (least > 0)
