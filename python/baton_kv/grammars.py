"""Narrows a grammar where xgrammar would allow an answer that breaks its schema."""

import json
import re
from typing import Any

import xgrammar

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
    # An escape that JSON lacks, in an email address.
    (r'("\\" [ -~]) | ([ !#-[\]-~])', (), r"([ !#-[\]-~])"),
]


def narrowed(grammar: xgrammar.Grammar) -> xgrammar.Grammar:
    rules = str(grammar)
    narrow = ESCAPE_IN_NAME.sub(r"\1", rules.replace(LOOSE_CHARACTER, CHARACTER))
    bodies = dict(re.findall(r"^(\S+) ::= (.*)$", rules, re.MULTILINE))

    def cured(text: str, part: str, wanted: tuple[str, ...], cure: str) -> str:
        def replace(found: re.Match[str]) -> str:
            return cure if tuple(map(bodies.get, found.groups())) == wanted else found[0]

        return re.sub(r"\b(\w+)\b".join(map(re.escape, part.split("@"))), replace, text)

    for loose in LOOSE_PARTS:
        narrow = cured(narrow, *loose)
    return grammar if narrow == rules else xgrammar.Grammar.from_ebnf(narrow)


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
