"""Sets what vLLM's parsers made of an answer beside its tokens.

A parser sees only text, so it takes any tag for its own, also one in a grammar's text or an argument.
"""

import codecs
import json
import re
import secrets
from itertools import islice
from typing import Any

from . import tags
from .grammars import special_ids

Json = dict[str, Any]

# Some reasoning parsers read all the tokens that they are given, so each step is first shown a few.
RECENT_TOKENS = 64
FULL_LOOKS_MAX = 8
# A client can tell a model that it has no tool of such a name.
PLAIN_NAME = re.compile(r"[\w.:/ -]+")

TAKEN = "vLLM's parser took some of the grammar's text for reasoning or for a call"


def with_prompt(body: bytes) -> bytes:
    """The `hf` parser reads the prompt, and vLLM gives it only the one in `generate_response`."""
    prompt = re.search(rb'"prompt_token_ids": ?\[[\d, ]*\]', body)
    answer = re.search(rb'"generate_response": ?\{(?=")', body)
    if not (prompt and answer):
        return body
    return body[: answer.end()] + prompt[0] + b"," + body[answer.end() :]


class Answer:
    """Its checks correct `message` where the tokens prove what is right, or raise ValueError."""

    def __init__(
        self, renderer: Any, vocabulary: list[bytes], asked: Json, message: Json, is_whole: bool
    ) -> None:
        from vllm.entrypoints.openai.chat_completion.protocol import ChatCompletionRequest

        self.renderer, self.tokenizer = renderer, renderer.renderer.get_tokenizer()
        self.vocabulary, self.message, self.is_whole = vocabulary, message, is_whole
        self.request = ChatCompletionRequest(**asked["chat_request"])
        self.prompt: list[int] = asked["prompt_token_ids"]
        self.tokens: list[int] = asked["generate_response"]["choices"][0]["token_ids"]
        self.calls: list[Json] = [it["function"] for it in message.get("tool_calls") or []]
        self.may_call = bool(self.request.tools) and self.request.tool_choice != "none"
        self.must_call = self.may_call and self.request.tool_choice != "auto"

    def check(self) -> Json | None:
        """Returns the client's grammar, if the content has yet to be matched against it."""
        if self.calls:
            self._check_calls()
        if self.must_call and self.is_whole:
            self._check_forced()
        grammar = self.request.extract_structured_outputs()
        is_in_doubt = grammar and not self.must_call and self._check_content(grammar)
        return vars(grammar) if is_in_doubt else None

    def _check_content(self, grammar: Any) -> bool:
        """The content is all that the grammar held. Returns whether that is left in doubt."""
        # Some parsers put a grammar within one that has their model's markup.
        toolless = self.request.model_copy(update={"tools": None, "tool_choice": "none"})
        if self._parser().adjust_request(toolless).extract_structured_outputs() != grammar:
            return False
        content, start = self.message.get("content") or "", self._grammars_start()
        if start is None:
            return self.is_whole and bool(content.strip())
        # Only a call's grammar counts a special token as its name.
        special = set() if self.may_call else special_ids(self.tokenizer)
        text = self._text([it for it in self.tokens[start:] if it not in special])
        # A client may have written the model's markup into these.
        has_markup = grammar.grammar is not None or grammar.structural_tag is not None
        if self.calls:
            if not has_markup and content.strip() and content.lstrip()[0] == text.lstrip()[:1]:
                raise ValueError(TAKEN)
        elif content != text and (self.is_whole or not self.may_call):
            # Such a grammar may leave room to reason, though it holds from the first token.
            may_have_reasoned = has_markup and start == 0 and self._parser().reasoning_parser
            if may_have_reasoned and not (content and content.strip() == text.strip()):
                if self.is_whole and not text.rstrip().endswith(content.rstrip()):
                    raise ValueError(TAKEN)
                return self.is_whole and bool(content) and not self._has_reasoned(text, content)
            reasoning, rest, _ = self._parse(self._text(self.tokens[:start]))
            reasoning = reasoning + rest if self.request.include_reasoning else None
            self.message |= {"content": text, "reasoning": reasoning or None}
            # It may be a call that the parser has missed.
            return self.may_call
        elif self.may_call and self.is_whole:
            return not has_markup and text.lstrip().startswith("<")
        return False

    def _has_reasoned(self, text: str, content: str) -> bool:
        """Whether `text` is reasoning between its own two tags, and then `content`."""
        start, end = self._reasoning_tags()
        # It may be a call that the parser has missed.
        if not (start and end) or (self.may_call and content.lstrip().startswith("<")):
            return False
        prompt = self._text(self.prompt[-RECENT_TOKENS:])
        has_begun = text.lstrip().startswith(start) or prompt.rstrip().endswith(start)
        return has_begun and text.partition(end)[2].strip() == content.strip() != ""

    def _reasoning_tags(self) -> list[str | None]:
        reasoner = self._parser().reasoning_parser
        return [getattr(reasoner, f"reasoning_{it}_str", None) for it in ("start", "end")]

    def _grammars_start(self) -> int | None:
        """The first token that the engine held to the grammar, as its `StructuredOutputManager` does."""
        parser, tokens = self._parser(), self.tokens
        reasoner = parser.reasoning_parser
        if not reasoner or self.request.resolve_reasoning_ended(parser, self.prompt):
            return 0
        if hasattr(reasoner, "find_reasoning_end") and reasoner.reasoning_end_token_ids:
            end = reasoner.find_reasoning_end(tokens)
            return end.offset + (not end.implicit) if end.offset < len(tokens) else None
        everything = self.prompt + tokens

        def has_ended(count: int, among: int) -> bool:
            end = len(self.prompt) + count
            seen = everything[max(end - among, 0) : end]
            return bool(reasoner.is_reasoning_end_streaming(seen, seen[-1:]))

        likely = (it for it in range(1, len(tokens) + 1) if has_ended(it, RECENT_TOKENS))
        sure = (it for it in islice(likely, FULL_LOOKS_MAX) if has_ended(it, len(everything)))
        return next(sure, None)

    def _check_forced(self) -> None:
        """An answer with neither content nor a call gets the gateway's error, which has advice."""
        if not self.calls and (self.message.get("content") or "").strip():
            raise ValueError("vLLM's parser found no call, though `tool_choice` demands one")

    def _check_finished_calls(self) -> None:
        """A parser that splits JSON at a quoted marker leaves a string open, and the rest as a name."""
        offered = {it.function.name for it in self.request.tools or []}
        finished = self.calls if self.is_whole else self.calls[:-1]
        # The gateway drops the rest.
        for call in finished[:1] if self.request.parallel_tool_calls is False else finished:
            if call["name"] not in offered and not PLAIN_NAME.fullmatch(call["name"]):
                raise ValueError("a call of the model's has no tool's name")
            try:
                # `NaN` and `Infinity` are no JSON, and no integers.
                json.loads(call["arguments"] or "{}", parse_constant=int)
            except (ValueError, RecursionError):
                raise ValueError(f"the model's call of `{call['name']}` is not JSON") from None

    def _check_calls(self) -> None:
        parser, text = self._parser(), self._text(self.tokens)
        start, end = self._reasoning_tags()
        head = text[: text.index(end) + len(end)] if end and end in text else ""
        _, content, calls = self._parse(head)
        if content.strip() or calls:
            head = ""
        # A parser also drops the name of a special token that was spelled out.
        special = zip(
            self.tokenizer.all_special_tokens, self.tokenizer.all_special_ids, strict=False
        )
        written, rest = set(self.tokens), text[len(head) :]
        names = [start, end, *(name for name, id in special if id not in written)]
        if quoted := [it for it in names if it and it in rest]:
            self._restore(head, rest, quoted)
        self._check_finished_calls()
        template = str(getattr(self.tokenizer, "response_template", ""))
        arguments = [it["arguments"] for it in self.calls]
        tags.check(parser.tool_parser_cls, template, rest, arguments, self.is_whole)

    def _restore(self, head: str, rest: str, quoted: list[str]) -> None:
        """Parses it again with plain words in their places, to see if any was in an argument."""
        words = {it: f"x{secrets.token_hex(8)}" for it in quoted}
        masked = re.sub("|".join(map(re.escape, words)), lambda it: words[it[0]], rest)
        reasoning, _, calls = self._parse(head + masked)
        if not any(word in it["arguments"] for it in calls for word in words.values()):
            return
        for call in calls:
            for tag, word in words.items():
                call["arguments"] = call["arguments"].replace(word, json.dumps(tag)[1:-1])
        old_reasoning, _, old_calls = self._parse(head + rest)
        if calls != old_calls:
            names = [it["name"] for it in calls]
            if (reasoning, names) != (old_reasoning, [it["name"] for it in self.calls]):
                raise ValueError("an argument of the model's call quotes a tag of its reasoning")
            for call, restored in zip(self.calls, calls, strict=True):
                call.update(restored)

    def _parser(self) -> Any:
        """A new one, since each has state."""
        return self.renderer.parser(
            self.tokenizer,
            self.request.tools,
            chat_template_kwargs=self.renderer.effective_chat_template_kwargs(self.request),
            model_config=self.renderer.model_config,
        )

    def _parse(self, text: str) -> tuple[str, str, list[Json]]:
        if not text:
            return "", "", []
        parser = self._parser()
        parser.set_prompt_token_ids(self.prompt)
        parsed = parser.parse(text, self.request, self.renderer.enable_auto_tools)
        reasoning, content, made = parsed
        calls = [{"name": it.name, "arguments": it.arguments} for it in made or []]
        return reasoning or "", content or "", calls

    def _text(self, tokens: list[int]) -> str:
        """Up to its last whole character."""
        pieces = (self.vocabulary[it] for it in tokens if it < len(self.vocabulary))
        return codecs.getincrementaldecoder("utf-8")("replace").decode(b"".join(pieces))
