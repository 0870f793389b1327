"""Narrows the arguments of a call that is written as XML.

A string has no quotes or escapes there: its parser takes all that is between two tags.
"""

import json
import re
import sys

from .lengths import COUNTED, Rules, between_tags, written
from .letters import class_of, has, ranges_of

PADDING = r" \[ \\n\\r\\t\]\* "
END_TAG = r'"(?:</parameter>|</arg_value>|</cofl:value>|<\|close\|>argument<\|sep\|>'
END_TAG += r'|</\\uff5cDSML\\uff5c ?parameter>)"'
VALUE = re.compile(rf'(?<=")(?:{PADDING}| )([\w.-]+)(?:{PADDING}| )(?=({END_TAG}))')
# Qwen's calls end so, and only its parser takes a newline off each end of a value.
QWEN_END = r'"\n</function>\n</tool_call>"'
# With no arguments, one newline stands for both of these.
QWEN_CALL = re.compile(rf'>\\n"( [\w.-]+ {re.escape(QWEN_END)})')
# These rules allow any value of their type.
FREE = ("xml_", "basic_", "cohere_any")
# The name of an argument that no schema lists, as in any tool that is not strict.
IDENTIFIER = re.compile(r"^(xml_variable_name[_\d]* ::= ).*$", re.MULTILINE)
ANY_NAME = r"[^<>\"\n]+"
ANY_LETTER = r"(([\0-\U0010ffff]))"

# A literal, a class, or a name.
WORD = re.compile(r'"(?:\\.|[^"\\])*"|\[(\^?)((?:\\.|[^]\\])*)\]|([A-Za-z_][\w.-]*)')
CLASS = r"\[(?:\\.|[^]\\])*\]"
LINE_ENDS = "\n\r\u2028\u2029"
SPACES = "\u1680\u2028\u2029\u202f\u205f\u3000\ufeff" + "".join(map(chr, range(0x2000, 0x200B)))


def narrowed_arguments(rules: str) -> str:
    # The rules that values are made of, each with the tag that ends its value.
    names: list[tuple[str, str]] = []
    padding = r' "\n" ' if QWEN_END in rules else " "

    def unpadded(value: re.Match[str]) -> str:
        if value[1].startswith(FREE):
            return value[0]
        names.append((value[1], json.loads(value[2]).partition(">")[0] + ">"))
        return f"{padding}{value[1]}{padding}"

    rules = IDENTIFIER.sub(lambda it: it[1] + ANY_NAME, VALUE.sub(unpadded, rules))
    rules = QWEN_CALL.sub(r'>" "\\n"?\1', rules)
    rule = re.compile(r"^(\S+) ::= (.*)$", re.MULTILINE)
    bodies, cures = dict(rule.findall(rules)), {}
    added: dict[str, str] = {}
    for name, end in names:
        if name in bodies and name not in cures and not name.startswith(FREE):
            names += [(it[3], end) for it in WORD.finditer(bodies[name]) if it[3]]
            added |= _stopping_at(end, name, _narrowed_rule(name, bodies[name]))
            cures[name] = added.pop(name)
            if (counted := COUNTED.search(cures[name])) and bodies[counted[1]] == ANY_LETTER:
                added |= (string := between_tags(name, counted, end))
                cures[name] = cures[name].replace(counted[0], next(iter(string)))
    rules = rule.sub(lambda it: f"{it[1]} ::= {cures.get(it[1], it[2])}", rules)
    return rules + written(added)


def _narrowed_rule(name: str, body: str) -> str:
    is_counted = re.search(r"_characters[_\d]*$", name)
    # In a JSON string, whose quotes show where it ends.
    if is_counted and body != ANY_LETTER:
        return body

    def narrowed_class(word: re.Match[str]) -> str:
        if not word[2]:
            return word[0]
        ranges = ranges_of(word[0])

        def spans(letter: str) -> bool:
            return any(low < ord(letter) < high for low, high in ranges)

        # `between_tags` allows it again.
        banned = "<" if is_counted else LINE_ENDS * (ranges == [(0, sys.maxunicode)])
        # Some form of `\S`.
        if spans("\u2003") and not has(ranges, "\xa0"):
            banned += SPACES
        return class_of(ranges, banned) if banned else word[0]

    return WORD.sub(narrowed_class, body)


def _stopping_at(end: str, name: str, body: str) -> Rules:
    """That rule and what it needs, so that no endless repeat of a class runs on past `end`.

    Any other way to spell that tag is left to the gateway's check. A ban on `<` would be worse:
    the model would write it all the same, as the tag's start, and so cut its string short.
    """
    rules: Rules = {}

    def rules_for(letters: str) -> str | None:
        """Each stands for a text whose last `matched` letters begin `end`."""
        ranges, run = ranges_of(letters), f"{name}_run_{len(rules)}"
        if not all(has(ranges, it) for it in end):
            return None
        rules[f"{run}_0"] = f'{class_of(ranges, "<")}* ("" | "<" {run}_1)'
        rules[f"{run}_some"] = f'{class_of(ranges, "<")} {run}_0 | "<" {run}_1'
        for matched, letter in enumerate(end[1:], 1):
            ways = ['""', f'"<" {run}_1', f"{class_of(ranges, '<' + letter)} {run}_0"]
            ways += [rf'"\u{ord(letter):04x}" {run}_{matched + 1}'] * (matched < len(end) - 1)
            rules[f"{run}_{matched}"] = " | ".join(ways)
        return run

    def stopped(word: re.Match[str]) -> str:
        run = word[0].endswith("]*") and rules_for(word[0][:-1])
        return f"{run}_0" if run else word[0]

    some = re.fullmatch(rf"\(\(({CLASS}) {re.escape(name)}\) \| \(\1\)\)", body)
    run = some and rules_for(some[1])
    body = f"{run}_some" if run else re.sub(rf"{CLASS}\*|{WORD.pattern}", stopped, body)
    return rules | {name: body}
