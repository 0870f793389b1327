"""Writes the rules for a call whose arguments stand between tags, as in XML.

A string has no quotes or escapes there: its parser takes all that is between two tags. It ends at the
first closing tag that another argument or the call's end follows, as in the gateway's `tags.rs`.

So what follows a closing tag is not known to be markup until all of it has come, and none of it can be
masked: the model would write something else, into the value. If it then proves to be an early end or
an extra argument, the model is led on from there, and the parser passes over it.
"""

import json
import re
from typing import Any, NamedTuple

from .lark import EMPTY, NOTHING, Body, either, literal, then, without
from .objects import Layout, Member, Sequels, object_of, required_in
from .schemas import Values, listed_in
from .strings import BEFORE_A_TAG, BETWEEN_TAGS, is_any_string, may_have
from .subschemas import Branch, counts_of, types_of, values_of


class Style(NamedTuple):
    before_name: str
    # What follows the name, for a string and for another value.
    before_text: str
    before_json: str
    end: str


def _deepseeks(mark: str) -> Style:
    tag = f"{mark}parameter"
    return Style(f'<{tag} name="', '" string="true">', '" string="false">', f"</{tag}>")


STYLES = {
    "qwen_xml": Style("<parameter=", ">", ">", "</parameter>"),
    "minimax_xml": Style('<parameter name="', '">', '">', "</parameter>"),
    "glm_xml": Style("<arg_key>", "</arg_key><arg_value>", "</arg_key><arg_value>", "</arg_value>"),
    "deepseek_xml": _deepseeks("｜DSML｜"),
    "deepseek_v4_1_xml": _deepseeks("｜DSML｜ "),
}
SPACE = r"/[ \t\r\n]{0,16}/"
# A parser would not read such a name whole.
CUT_NAME = re.compile(r'[<>"\n]|^\s|\s$|^$')


def schema_of_shallow_call(format: Any) -> dict[str, Any] | None:
    """vLLM spells out the arguments of a tool of GLM's that is not strict, and ends each at its first tag."""
    style, properties = STYLES["glm_xml"], {}

    def schema_of(value: dict[str, Any]) -> Any:
        match value["type"]:
            case "or":
                return {"anyOf": [*map(schema_of, value["elements"])]}
            case "const_string":
                return {"const": value["value"]}
        return value.get("json_schema", {"type": "string"})

    match format:
        case {"type": "star", "content": {"type": "or", "elements": arguments}}:
            pass
        case {"type": "star", "content": argument}:
            arguments = [argument]
        case _:
            return None
    for it in arguments:
        match it.get("elements"):
            case [{"value": start}, value, {"value": style.end}]:
                name = start.removeprefix(style.before_name).removesuffix(style.before_text)
                properties[name] = schema_of(value)
            case _:
                return None
    if any(map(CUT_NAME.search, properties)) or style.end in json.dumps(properties):
        return None
    return {"type": "object", "properties": properties, "additionalProperties": False}


def padded(markup: str) -> Body:
    """Those tags, with any whitespace between two."""
    return f" {SPACE} ".join(map(literal, re.split(r"(?<=>)\s*(?=<)", markup)))


def arguments(
    values: Values, root: Any, style_name: str, wraps_in_newlines: bool, call_end: Body
) -> Body:
    """Whitespace comes before each argument. Whoever ends the call allows it after the last.

    `call_end` is all that shows a parser the end of the call. With none, a value ends at its first closing tag.
    """
    rules, style = values.rules, STYLES[style_name]
    end, newline = literal(style.end), r'"\n"' if wraps_in_newlines else EMPTY
    any_text = rules.terminal(without([style.end]))

    def start_of_string(branch: Branch) -> Body:
        """Up to its first closing tag, where its rules could take that for text. The gateway checks all of it."""
        patterns, most = values_of(branch, "pattern"), counts_of(branch, "Length")[1]
        room = {} if most is None else {"maxLength": most - len(style.end)}
        if not may_have(rules, style.end, branch):
            return ""
        if is_any_string(rules, short := (room, *({"pattern": it} for it in patterns))):
            return then(any_text, end)
        text = values.strings(short, BEFORE_A_TAG)
        return then(newline, text and f"({text} & {any_text})", end)

    def member(name: Body, schemas: list[Any]) -> Member:
        branches = values.subschemas.branches(schemas)
        ways = [*map(values.ways, branches)]
        container = either(it.containers for it in ways)
        texts, starts = [], []
        for branch in branches:
            listed = listed_in(branch)
            if any(isinstance(it, str) and style.end in it for it in listed or ()):
                raise ValueError("this model's calls would take a listed string for a tag")
            is_string = listed is None and "string" in types_of(branch)
            if is_string and is_any_string(rules, branch):
                texts.append(any_text)
            # The lexer would not leave a string for a container that begins alike.
            elif is_string and container and style.before_text == style.before_json:
                rules.left_out.add("type")
                texts.append(any_text)
            elif text := values.strings(branch, BETWEEN_TAGS):
                texts.append(then(newline, text if listed else f"({text} & {any_text})", newline))
                if is_string and call_end:
                    starts.append(start_of_string(branch))
        words = [word for it in ways for word in it.words]
        pythons = [*map(str, words)] if style_name == "qwen_xml" else []
        scalars = map(literal, [*map(json.dumps, words), *pythons])
        # Where a string is allowed, a parser takes a value with other padding for one.
        padding = newline if texts else SPACE
        scalar = then(padding, either([*scalars, *(it.numbers for it in ways)]), padding, end)
        opened = then(rules.terminal(SPACE), container, rules.terminal(then(SPACE, end)))

        def after(mark: str, value: Body) -> Body:
            tag = then(SPACE, literal(style.before_name), name, padded(mark))
            return then(rules.terminal(tag), value) if value else ""

        if call_end and any_text in texts:
            texts, starts = [], [then(any_text, end)]
        text = after(style.before_text, rules.terminal(then(either(texts), end)))
        other = after(style.before_json, either([rules.terminal(scalar), opened]))
        unclosed = after(style.before_text, rules.terminal(either(starts)))
        return Member(either([text, other]), unclosed)

    sequels = None
    if call_end:
        start = then(SPACE, literal(style.before_name))
        more = f"{any_text} {end} & ~(({start} | {call_end}) ~{NOTHING})"
        sequels = Sequels(*map(rules.terminal, [more, call_end, start]))
    layout = Layout(BETWEEN_TAGS, member, (EMPTY, EMPTY), EMPTY, False, sequels)
    branches = [it for it in values.subschemas.branches([root]) if "object" in types_of(it)]
    for branch in branches:
        lists = [*values_of(branch, "properties"), required_in(branch)]
        if any(CUT_NAME.search(name) for it in lists for name in it):
            why = "this model's calls cannot have a name with `<`, `>`, a quote or padding"
            raise ValueError(why)
        rules.left_out |= {key for it in branch for key in it.keys() & {"const", "enum"}}
    return rules.rule(either(object_of(values, it, layout) for it in branches))
