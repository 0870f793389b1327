"""Writes the rules for a structural tag, the form in which vLLM asks for a model's calls.

Whatever is regular and stands side by side becomes one terminal, so the lexer cannot end a part of it
too late.
"""

import re
from collections.abc import Iterable, Sequence
from itertools import groupby, takewhile
from typing import Any, NamedTuple

from ._matcher import searching
from .arguments import SPACE, STYLES, arguments, padded
from .lark import ANY_TEXT, EMPTY, Body, Rules, either, literal, repeated, then, without
from .schemas import Values

Format = dict[str, Any]

# Qwen's calls end so, and only its parser takes a newline off each end of a value.
QWENS_END = "</function>\n</tool_call>"
# vLLM's rule for a string of Kimi K3's with a length. It bans every `<|`, and counts `<b` as one letter.
KIMIS_END, KIMIS_STRING = "<|close|>", re.compile(re.escape("(?:[^<]|<[^|])") + r"(\{\d+,\d+\})")
REPEATS = {"optional": (0, 1), "plus": (1, None), "star": (0, None)}
# The lexer would never leave one of these for JSON that follows it.
FREE_TEXTS = "any_text", "triggered_tags", "dispatch"
# Of a tag's options, no rule can count tokens, or keep a text out of JSON.
UNENFORCED = {"any_text": "max_tokens", "json_schema": "excludes"}


class Part(NamedTuple):
    body: Body
    is_regular: bool = True


Parts = list[Part]


def _is_optional_and_closed(it: Format) -> bool:
    """Whether it is optional, and ends with a fixed text, as Harmony's messages do."""
    inner = it["content"].get("elements", []) if it.get("type") == "optional" else []
    return bool(inner) and inner[-1].get("type") == "const_string"


def _with_free_text_closed(elements: list[Format]) -> list[Format]:
    """Moves a fixed text into each way of a choice before it, if one ends in free text that would swallow it."""

    def is_open(it: Format) -> bool:
        match it.get("type"):
            case "or":
                return any(map(is_open, it["elements"]))
            case "sequence":
                return any(map(is_open, it["elements"][-1:]))
        return it.get("type") == "any_text"

    def closed(it: Format, text: Format) -> Format:
        if it.get("type") == "or":
            return it | {"elements": [closed(way, text) for way in it["elements"]]}
        parts = it["elements"] if it.get("type") == "sequence" else [it]
        return {"type": "sequence", "elements": [*parts, text]}

    joined: list[Format] = []
    for it in elements:
        last = joined[-1] if joined else {}
        if it.get("type") == "const_string" and last.get("type") != "any_text" and is_open(last):
            joined[-1] = closed(last, it)
        else:
            joined.append(it)
    return joined


class Tags:
    def __init__(self, rules: Rules, spaces_max: int | None, is_checked: bool) -> None:
        """Unless the format is a client's own tag, the gateway parses and checks the answer."""
        self._rules, self._spaces_max, self._is_checked = rules, spaces_max, is_checked
        self._schemas: dict[str, Parts] = {}

    def body(self, format: Format) -> Body:
        return self._joined(self._parts(format, []))

    def _parts(self, it: Format, ends: Sequence[str]) -> Parts:
        """`ends` are those of the tag around it. Free text stops at one."""
        kind = it.get("type", "tag")
        if it.get(option := UNENFORCED.get(kind, "")) not in (None, []):
            raise ValueError(f"`{option}` cannot be enforced in a format of type `{kind}`")
        match kind:
            case "const_string":
                return [Part(literal(it["value"]))]
            case "regex" if counts := self._counts_of_kimis_string(it["pattern"], ends):
                return [Part(f"({without([KIMIS_END])} & /(?s:.){counts}/)")]
            case "regex":
                return [Part(searching(f"^(?:{it['pattern']})$", False))]
            case "token" if isinstance(it["token"], int):
                return [Part(f"<[{it['token']}]>", is_regular=False)]
            case "any_text":
                short = repeated("/(?s:.)/", 0, it.get("max_chars"))
                return [Part(f"({without([*it.get('excludes', []), *ends])} & {short})")]
            case "json_schema" | "qwen_xml_parameter":
                return self._schema(it, QWENS_END in ends, "")
            case "sequence" if self._is_section(it["elements"]):
                start, calls, end = it["elements"]
                middle = self._calls(calls, [end["value"]])
                return [*self._parts(start, []), *middle, *self._parts(end, [])]
            case "sequence":
                it = it | {"elements": _with_free_text_closed(it["elements"])}
                elements = [self._parts(each, ends) for each in it["elements"]]
                for each, following in zip(it["elements"], elements[1:], strict=False):
                    if each.get("type") in FREE_TEXTS and not all(n.is_regular for n in following):
                        raise ValueError("free text cannot be enforced here. Give it a tag")
                # The lexer would stay in an optional start for as long as what follows begins alike.
                count = len([*takewhile(_is_optional_and_closed, it["elements"])])
                if count < len(elements) and not all(n.is_regular for n in elements[count][:1]):
                    for index, each in enumerate(it["elements"][:count]):
                        part = Part(self.body(each["content"]), is_regular=False)
                        elements[index] = self._repeated([part], 0, 1)
                return [part for parts in elements for part in parts]
            case "or":
                return self._either(self._parts(each, ends) for each in it["elements"])
            case "optional" | "plus" | "star" | "repeat":
                least, most = REPEATS.get(kind) or (it["min"], None if it["max"] < 0 else it["max"])
                return self._repeated(self._parts(it["content"], ends), least, most)
            case "tag":
                return self._tag(it)
            case "tags_with_separator" if self._has_calls(it) and ends:
                return self._calls(it, ends)
            case "tags_with_separator":
                one = self._either(map(self._tag, it["tags"]))
                # A model's own template may put a newline where vLLM has no separator.
                separator = Part(literal(it["separator"]) if it["separator"] else r'"\n"?')
                more = self._repeated(
                    [separator, *one], 0, 0 if it.get("stop_after_first") else None
                )
                return one + more if it.get("at_least_one") else self._repeated(one + more, 0, 1)
            case "triggered_tags":
                return self._triggered(it, ends)
            case "dispatch":
                ways = [(trigger, self._parts(each, ends)) for trigger, each in it["rules"]]
                return self._amid_text(ways, it, ends, is_once=not it.get("loop", True))
        raise ValueError(f"a format of type `{kind}` cannot be enforced where it stands")

    def _counts_of_kimis_string(self, pattern: str, ends: Sequence[str]) -> str:
        is_value = self._is_checked and any(it.startswith(KIMIS_END) for it in ends)
        return found[1] if is_value and (found := KIMIS_STRING.fullmatch(pattern)) else ""

    def _is_call(self, tag: Format) -> bool:
        """Whether the gateway parses it as a call with its arguments between tags."""
        return self._is_checked and tag["content"].get("style") in STYLES

    def _has_calls(self, it: Format) -> bool:
        if it.get("type") == "tags_with_separator":
            return it["at_least_one"] and all(map(self._is_call, it["tags"]))
        return it.get("type") == "tag" and self._is_call(it)

    def _is_section(self, elements: list[Format]) -> bool:
        is_framed = [it.get("type") for it in elements[::2]] == ["const_string"] * 2
        return is_framed and len(elements) == 3 and self._has_calls(elements[1])

    def _calls(self, it: Format, ends: Sequence[str]) -> Parts:
        """A call's end shows only by what follows it, so the two are one terminal."""
        tags, is_once = it.get("tags", [it]), it.get("stop_after_first", True)
        end = Part(then(SPACE, padded(tags[0]["end"].strip()), SPACE))
        sequels = [*ends, *["".join(tags[0]["begin"].partition('"')[:2])] * (not is_once)]
        whole = then(end.body, either(map(literal, sequels)))
        calls = [
            [Part(literal(tag["begin"])), *self._schema(tag["content"], False, whole)[:1]]
            for tag in tags
        ]
        more = self._either([end, *call] for call in calls)
        return [*self._either(calls), *([] if is_once else self._repeated(more, 0, None)), end]

    def _schema(self, it: Format, wraps_in_newlines: bool, call_end: Body) -> Parts:
        # Hermes's format has each tool twice.
        if (key := repr((it, wraps_in_newlines, call_end))) not in self._schemas:
            self._schemas[key] = self._new_schema(it, wraps_in_newlines, call_end)
        return self._schemas[key]

    def _new_schema(self, it: Format, wraps_in_newlines: bool, call_end: Body) -> Parts:
        root = it["json_schema"]
        style = "qwen_xml" if it["type"] == "qwen_xml_parameter" else it.get("style", "json")
        limits = [n for n in (self._spaces_max, it.get("max_whitespace_cnt")) if n is not None]
        values = Values(self._rules, root, min(limits, default=None), not it.get("any_order"))
        if style == "json":
            # Whoever lists properties wants an object, though JSON Schema would allow any other type.
            is_object = isinstance(root, dict) and "properties" in root and "type" not in root
            return [Part(values.value([root, *[{"type": "object"}] * is_object]), is_regular=False)]
        if style not in STYLES:
            raise ValueError(f"the style `{style}` cannot be enforced")
        body = arguments(values, root, style, wraps_in_newlines, call_end)
        return [Part(body, is_regular=False), Part(SPACE)]

    def _tag(self, it: Format, said: str = "") -> Parts:
        """`said` is its trigger, if that has been written already."""
        begin, ends = it["begin"], it["end"] if isinstance(it["end"], list) else [it["end"]]
        if it["content"].get("style") in STYLES:
            ends = [end.lstrip("\n") if isinstance(end, str) else end for end in ends]
        if self._is_call(it) and len(ends) == 1 and ends[0].endswith("tool_call>"):
            end = padded(ends[0])
            call = self._schema(it["content"], QWENS_END in ends, then(SPACE, end))
            return [Part(literal(begin.removeprefix(said))), *call, Part(end)]

        def text_or_token(mark: str | Format) -> Parts:
            return [Part(literal(mark))] if isinstance(mark, str) else self._parts(mark, [])

        content = self._parts(it["content"], [end for end in ends if end and isinstance(end, str)])
        begin = text_or_token(begin.removeprefix(said) if said else begin)
        return [*begin, *content, *self._either(map(text_or_token, ends))]

    def _triggered(self, it: Format, ends: Sequence[str]) -> Parts:
        triggers, tags, is_once = it["triggers"], it["tags"], bool(it.get("stop_after_first"))
        begun = [(t, tag) for tag in tags for t in triggers if tag["begin"].startswith(t)]
        if len(begun) != len(tags) or not all(triggers):
            raise ValueError("each tag must begin with exactly one trigger")
        first = self._either(map(self._tag, tags)) if it.get("at_least_one") else []
        if first and is_once:
            return first
        ways = [(trigger, self._tag(tag, trigger)) for trigger, tag in begun]
        return first + self._amid_text(ways, it, ends, is_once)

    def _amid_text(
        self, ways: list[tuple[str, Parts]], it: Format, ends: Sequence[str], is_once: bool
    ) -> Parts:
        """Free text, in which each trigger is followed by one of its ways."""
        triggers, banned = [*dict(ways)], [*it.get("excludes", []), *ends]
        text = self._rules.terminal(without([*banned, *triggers]))

        def up_to(trigger: str) -> Part:
            """An excluded text may be the end of a trigger. Otherwise this is its first match."""
            start = f"({ANY_TEXT} {literal(trigger[:-1])})"
            body = f"({text} & {start}) {literal(trigger[-1])}"
            return Part(self._rules.terminal(body), is_regular=False)

        one = self._either(
            [up_to(trigger), *self._either(way for own, way in ways if own == trigger)]
            for trigger in triggers
        )
        if is_once:
            return self._either([one, [Part(text)]])
        return [*self._repeated(one, 0, None), Part(text)]

    def _either(self, ways: Iterable[Parts]) -> Parts:
        if len(ways := list(ways)) == 1:
            return ways[0]
        if all(part.is_regular for way in ways for part in way):
            return [Part(self._rules.terminal(either(map(self._joined, ways))))]
        return [Part(self._rules.rule(either(map(self._joined, ways))), is_regular=False)]

    def _repeated(self, parts: Parts, least: int, most: int | None) -> Parts:
        is_regular = all(it.is_regular for it in parts)
        name = self._rules.terminal if is_regular else self._rules.rule
        return [Part(name(repeated(self._joined(parts), least, most)), is_regular)]

    def _joined(self, parts: Parts) -> Body:
        runs = groupby(parts, lambda it: it.is_regular)
        bodies = [(is_regular, then(*(it.body for it in run))) for is_regular, run in runs]
        named = [self._rules.terminal(it) if is_regular else it for is_regular, it in bodies]
        return then(*named or [EMPTY])
