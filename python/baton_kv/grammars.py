"""Narrows a grammar where xgrammar would allow an answer that breaks its schema."""

import json
import re
from typing import Any

import xgrammar

from .arguments import narrowed_arguments
from .escapes import with_escapes_in_patterns
from .formats import with_formats_mended
from .lengths import read, with_escapes
from .ranges import with_ranges

# A string of limited length is made of these. JSON allows no control character at all.
LOOSE_CHARACTER, CHARACTER = r"[^\"\\\r\n]", r"[^\0-\x1f\"\\]"
# While an additional property's name begins as a listed one does, an escape could make it the same.
ESCAPE_IN_NAME = re.compile(
    r'^(\S+_key[_\d]* ::= .*?) \| \("\\\\" \S*basic_escape\S* \S*basic_string_sub[_\d]*\)',
    re.MULTILINE,
)


def narrowed(grammar: xgrammar.Grammar) -> xgrammar.Grammar:
    rules = str(grammar)
    narrow = ESCAPE_IN_NAME.sub(r"\1", rules.replace(LOOSE_CHARACTER, CHARACTER))
    narrow = with_formats_mended(narrow)
    narrow = with_escapes_in_patterns(with_escapes(narrow, read(narrow), CHARACTER))
    narrow = with_ranges(narrowed_arguments(narrow))
    if narrow == rules:
        return grammar
    # xgrammar prints `ée` as `\xe9e`, and would read that as one letter.
    narrow = re.sub(r"\\.", lambda it: r"\u00" if it[0] == r"\x" else it[0], narrow)
    return xgrammar.Grammar.from_ebnf(narrow)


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
