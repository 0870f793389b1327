"""Narrows a grammar where xgrammar would allow an answer that breaks its schema."""

import json
import re
from functools import cache
from typing import Any

import xgrammar

from .arguments import narrowed_arguments
from .escapes import with_escapes_in_patterns
from .lengths import Rules, with_escapes
from .ranges import with_ranges

# A string of limited length is made of these. JSON allows no control character at all.
LOOSE_CHARACTER, CHARACTER = r"[^\"\\\r\n]", r"[^\0-\x1f\"\\]"
# While an additional property's name begins as a listed one does, an escape could make it the same.
ESCAPE_IN_NAME = re.compile(
    r'^(\S+_key[_\d]* ::= .*?) \| \("\\\\" \S*basic_escape\S* \S*basic_string_sub[_\d]*\)',
    re.MULTILINE,
)

DIGIT, MONTH = "(([0-9]))", '(("0" [1-9]) | ("1" [0-2]))'
DAY = '(("0" [1-9]) | ([1-2] [0-9]) | ("3" [01]))'
FOURTH = '(("0" [48]) | ([2468] [048]) | ([13579] [26]))'
DATE = (
    f'(([0-9] [0-9] [0-9] [0-9] "-" (({MONTH} "-" (("0" [1-9]) | ("1" [0-9]) | ("2" [0-8])))'
    ' | ((("0" [13-9]) | ("1" [0-2])) "-" ("29" | "30"))'
    ' | ((("0" [13578]) | ("1" [02])) "-31")))'
    f' | ((([0-9] [0-9] {FOURTH}) | ({FOURTH} "00")) "-02-29"))'
)
# The parts of formats that are too wide: each with the rules that stand for its `@`, and its cure.
LOOSE_PARTS = [
    # 31 February.
    ('@{4, 4} "-" @ "-" @', (DIGIT, MONTH, DAY), DATE),
    # A leap second in any minute.
    ('":" [0-5] [0-9] ":" @', ('(([0-5] [0-9]) | ("6" "0"))',), '":" [0-5] [0-9] ":" [0-5] [0-9]'),
    # A leading zero in an IP address.
    (
        '("2" [0-4] [0-9]) | (@ @ [0-9])',
        ('("" | ([0-1]))', '("" | ([0-9]))'),
        '("2" [0-4] [0-9]) | ("1" [0-9] [0-9]) | ([1-9] [0-9]) | ([0-9])',
    ),
    ('("2" [0-4]) | (@{0, 1} [0-9])', ('(("1"))',), '("2" [0-4]) | ("1" [0-9]) | ([1-9])'),
]

# A name, or a literal or a class that could be taken for one.
WORD = re.compile(r'"(?:\\.|[^"\\])*"|\[(?:\\.|[^]\\])*\]|([A-Za-z_][\w.-]*)')

# DNS limits each label and the whole name at once. To count both by the letter would take 16,000
# rules, so a label and its dot count as a multiple of this many.
LABEL_STEP, LABEL_MAX, HOST_MAX = 16, 63, 253
MAILBOX_MAX, EMAIL_MAX = 64, 254
MAILBOX_LETTER = r"[a-zA-Z0-9_!#$%&\'*+/=\?^`{|}~\-]"


def _host(name: str, letters: str, length_max: int) -> Rules:
    edge, inner = f"[{letters}0-9]", rf"[{letters}0-9\-]"
    steps_max, sizes = (length_max + 1) // LABEL_STEP, range(1, (LABEL_MAX + 1) // LABEL_STEP + 1)
    rules = {name: f"{name}_within_{steps_max}"}
    for size in sizes:
        fewest, most = max((size - 1) * LABEL_STEP - 2, 0), size * LABEL_STEP - 3
        label = f"{edge} {inner}{{{fewest}, {most}}} {edge}"
        rules[f"{name}_label_{size}"] = f"{edge} | {label}" if size == 1 else label
    for steps in range(1, steps_max + 1):
        rest = {it: f' ("." {name}_within_{steps - it})?' * (it < steps) for it in sizes[:steps]}
        rules[f"{name}_within_{steps}"] = " | ".join(f"{name}_label_{it}{rest[it]}" for it in rest)
    return rules


def _email(name: str) -> Rules:
    """A mailbox is never quoted. In a tool call that is written as XML, its escapes would stay."""
    rules = {name: f'{name}_mailbox_{MAILBOX_MAX} "@" {name}_host'}
    for left in range(1, MAILBOX_MAX + 1):
        rests = ['""', f"{name}_mailbox_{left - 1}", f'"." {name}_mailbox_{left - 2}'][:left]
        rules[f"{name}_mailbox_{left}"] = f"{MAILBOX_LETTER} ({' | '.join(rests)})"
    return rules | _host(f"{name}_host", "A-Za-z", EMAIL_MAX - MAILBOX_MAX - 1)


# The formats whose length xgrammar does not limit, and the rules that take their place.
BOUNDED_FORMATS = {
    "hostname": _host("bounded_hostname", "a-z", HOST_MAX),
    "email": _email("bounded_email"),
}


def narrowed(grammar: xgrammar.Grammar) -> xgrammar.Grammar:
    rules = str(grammar)
    narrow = ESCAPE_IN_NAME.sub(r"\1", rules.replace(LOOSE_CHARACTER, CHARACTER))
    bodies = _read(rules)

    def cured(text: str, part: str, wanted: tuple[str, ...], cure: str) -> str:
        def replace(found: re.Match[str]) -> str:
            return cure if tuple(map(bodies.get, found.groups())) == wanted else found[0]

        return re.sub(r"\b(\w+)\b".join(map(re.escape, part.split("@"))), replace, text)

    for loose in LOOSE_PARTS:
        narrow = cured(narrow, *loose)
    for format, bounded in BOUNDED_FORMATS.items():
        if names := {it for it in bodies if _is_format(bodies, it, format)}:
            cures = {f"{it} ::= {bodies[it]}": f"{it} ::= bounded_{format}" for it in names}
            lines = [cures.get(it, it) for it in narrow.split("\n")]
            narrow = "\n".join(lines + [f"{name} ::= {it}" for name, it in bounded.items()])
    narrow = with_escapes_in_patterns(with_escapes(narrow, _read(narrow), CHARACTER))
    narrow = with_ranges(narrowed_arguments(narrow))
    if narrow == rules:
        return grammar
    # xgrammar prints `ée` as `\xe9e`, and would read that as one letter.
    narrow = re.sub(r"\\.", lambda it: r"\u00" if it[0] == r"\x" else it[0], narrow)
    return xgrammar.Grammar.from_ebnf(narrow)


@cache
def format_grammar(format: str) -> xgrammar.Grammar:
    return xgrammar.Grammar.from_json_schema({"type": "string", "format": format})


def _read(rules: str) -> Rules:
    return dict(re.findall(r"^(\S+) ::= (.*)$", rules, re.MULTILINE))


@cache
def _format_rules(format: str) -> list[tuple[Rules, str]]:
    """In JSON and in a call that is written as XML, each with the name of the string's rule."""
    schema = {"type": "object", "properties": {"a": {"type": "string", "format": format}}}
    call = {"type": "json_schema", "style": "qwen_xml", "json_schema": schema}
    in_xml = xgrammar.Grammar.from_structural_tag({"type": "structural_tag", "format": call})
    forms = []
    for grammar, root in [(format_grammar(format), "root"), (in_xml, "root_prop_0")]:
        rules = _read(str(grammar))
        [name] = filter(None, WORD.findall(rules[root]))
        forms.append((rules, name))
    return forms


def _is_format(rules: Rules, name: str, format: str) -> bool:
    return any(_is_same(rules, name, *form) for form in _format_rules(format))


def _is_same(rules: Rules, name: str, model: Rules, start: str) -> bool:
    """Whether that rule and those that it uses are the model's, under other names."""
    pairs = [(name, start)]
    for ours, theirs in pairs:
        bodies = rules.get(ours, ""), model[theirs]
        if len({WORD.sub(lambda it: "@" if it[1] else it[0], body) for body in bodies}) > 1:
            return False
        used = zip(*(filter(None, WORD.findall(it)) for it in bodies), strict=True)
        pairs += set(used) - set(pairs)
    return True


def special_ids(tokenizer: Any) -> set[int]:
    """Of the tokens that an answer's text leaves out."""
    added = getattr(tokenizer, "added_tokens_decoder", {})
    return {id for id, token in added.items() if token.special} | set(tokenizer.all_special_ids)


def names_a_special_token(tag: str, tokenizer: Any) -> bool:
    text = json.dumps(json.loads(tag), ensure_ascii=False)
    return any(
        it and it in text for it in tokenizer.convert_ids_to_tokens([*special_ids(tokenizer)])
    )


def named_ids(grammar: xgrammar.Grammar) -> set[int]:
    """Of the tokens that it asks for as such, and not as text."""
    lists = re.findall(r"\bToken\((\d+(?:, \d+)*)\)", str(grammar))
    return {int(id) for it in lists for id in it.split(",")}


def mask_without(ids: set[int], vocabulary_size: int) -> Any:
    mask = xgrammar.allocate_token_bitmask(1, vocabulary_size)[0]
    bits = mask.numpy().view("uint8")
    for id in (it for it in ids if it < vocabulary_size):
        bits[id // 8] &= 255 - (1 << id % 8)
    return mask
