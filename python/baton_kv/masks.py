"""Makes vLLM's engine hold an answer to its grammar, as Baton's gateway promises.

The connector alone does not load this.
"""

from typing import Any

import xgrammar
from vllm.v1.structured_output import StructuredOutputManager
from vllm.v1.structured_output.backend_types import StructuredOutputOptions
from vllm.v1.structured_output.backend_xgrammar import XgrammarBackend, XgrammarGrammar
from vllm.v1.structured_output.utils import grammar_is_likely_lark

from .grammars import mask_without, named_ids, names_a_special_token, narrowed, special_ids
from .hooks import find
from .patterns import respelled
from .ranges import marked
from .reasoning import begin_grammars_as_told, follows_a_call
from .subschemas import opened, rewritten

# The trials' names for those of vLLM's kinds of grammar that may have patterns.
KINDS = {"JSON": "json_schema", "REGEX": "regex", "STRUCTURAL_TAG": "structural_tag"}


def enforce_grammars() -> None:
    narrow_grammars()
    rewrite_patterns_and_ranges()
    mask_special_tokens()
    begin_grammars_as_told()
    end_only_where_grammars_do()


def narrow_grammars() -> None:
    def converting(kind: str) -> None:
        find(xgrammar.GrammarCompiler, f"compile_{kind}")
        convert = find(xgrammar.Grammar, f"from_{kind}")

        def compile(compiler: Any, *arguments: Any, **named: Any) -> Any:
            return compiler.compile_grammar(narrowed(convert(*arguments, **named)))

        setattr(xgrammar.GrammarCompiler, f"compile_{kind}", compile)

    converting("json_schema")
    converting("structural_tag")


def rewrite_patterns_and_ranges() -> None:
    compile = find(XgrammarBackend, "compile_grammar", "stop_token_ids")

    def compile_grammar(backend: Any, kind: Any, text: str, stop_token_ids: Any = None) -> Any:
        is_lark = kind == StructuredOutputOptions.GRAMMAR and grammar_is_likely_lark(text)
        name = "lark" if is_lark else KINDS.get(kind.name, "")
        text = rewritten(name, respelled(name, text), lambda it: marked(opened(it)))
        return compile(backend, kind, text, stop_token_ids)

    XgrammarBackend.compile_grammar = compile_grammar  # type: ignore[assignment, method-assign]


def mask_special_tokens() -> None:
    """xgrammar would count one as its name, such as `<|im_start|>`, but an answer leaves it out."""
    compile = find(XgrammarBackend, "compile_grammar", "stop_token_ids")

    def compile_grammar(backend: Any, kind: Any, text: str, stop_token_ids: Any = None) -> Any:
        grammar = compile(backend, kind, text, stop_token_ids)
        # The format of a tool call may name one, for its parser. A client's own tag may not.
        is_tag = kind == StructuredOutputOptions.STRUCTURAL_TAG
        if not (is_tag and names_a_special_token(text, backend.tokenizer)):
            matcher = grammar.matcher
            banned = special_ids(backend.tokenizer) - set(matcher.stop_token_ids)
            if is_tag or kind == StructuredOutputOptions.GRAMMAR:
                banned -= named_ids(grammar.ctx.grammar)
            allowed = mask_without(banned, backend.vocab_size)

            def fill_bitmask(masks: Any, index: int) -> None:
                matcher.fill_next_token_bitmask(masks, index)
                masks[index] &= allowed

            grammar.fill_bitmask = fill_bitmask
        return grammar

    XgrammarBackend.compile_grammar = compile_grammar  # type: ignore[assignment, method-assign]


def end_only_where_grammars_do() -> None:
    """A grammar waits for the end of the reasoning, and vLLM would let the turn end before that."""
    fill = find(StructuredOutputManager, "_fill_bitmasks", "batch")

    def fill_bitmasks(manager: Any, batch: Any) -> None:
        for row in batch:
            fill(manager, [row])
            grammar, index, has_begun, *_ = row
            if has_begun or not isinstance(grammar, XgrammarGrammar) or grammar.is_terminated():
                continue
            if follows_a_call(grammar):
                continue
            allowed = mask_without(set(grammar.matcher.stop_token_ids), grammar.vocab_size)
            # A grammar for calls that the model need not make allows an empty answer.
            if not getattr(grammar, "needs_answer", False):
                first = xgrammar.allocate_token_bitmask(1, grammar.vocab_size)
                grammar.fill_bitmask(first, 0)
                allowed |= first[0]
            manager._grammar_bitmask[index] &= allowed

    StructuredOutputManager._fill_bitmasks = fill_bitmasks  # type: ignore[assignment, method-assign]
