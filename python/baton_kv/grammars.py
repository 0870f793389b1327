"""Narrows a grammar where xgrammar would allow an answer that breaks its schema."""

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


def narrowed(grammar: xgrammar.Grammar) -> xgrammar.Grammar:
    rules = str(grammar)
    narrow = ESCAPE_IN_NAME.sub(r"\1", rules.replace(LOOSE_CHARACTER, CHARACTER))
    return grammar if narrow == rules else xgrammar.Grammar.from_ebnf(narrow)


def special_ids(tokenizer: Any) -> set[int]:
    """Of the tokens that an answer's text leaves out."""
    added = getattr(tokenizer, "added_tokens_decoder", {})
    return {id for id, token in added.items() if token.special} | set(tokenizer.all_special_ids)


def mask_without(ids: set[int], vocabulary_size: int) -> Any:
    mask = xgrammar.allocate_token_bitmask(1, vocabulary_size)[0]
    bits = mask.numpy().view("uint8")
    for id in (it for it in ids if it < vocabulary_size):
        bits[id // 8] &= 255 - (1 << id % 8)
    return mask
