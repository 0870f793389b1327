"""Accounts for the text of calls that are written with tags, as in XML.

A value has no escapes there, so its parser ends it at any tag that it quotes, and drops the rest.
"""

import json
import re
from collections import Counter
from typing import NamedTuple

CUT = "an argument of the model's call quotes one of its format's tags, or lacks one"
MISREAD = "vLLM's parser lost or misread a name in the model's call, as it does one with a colon"


class Format(NamedTuple):
    """A pattern for each tag."""

    call: str
    argument: str
    argument_end: str
    call_end: str
    has_bare_names: bool = False


def _elements(prefix: str) -> Format:
    call, argument = f"{prefix}invoke", f"{prefix}parameter"
    call_end = f"</{call}>|</[^<>]*calls?>"
    return Format(f"<{call}", rf"<\s*{argument}\s[^<>]*>", f"</{argument}>", call_end)


def _keyed(prefix: str = "", suffix: str = "") -> Format:
    names = "tool_call", "arg_key", "arg_type", "arg_value"
    call, key, kind, value = (f"{prefix}{it}{suffix}>" for it in names)
    argument = rf"<{key}[^<]*</{key}\s*(?:<{kind}[^<]*</{kind}\s*)?<{value}"
    return Format(f"<{call}", argument, f"</{value}", f"</{call}")


def _quoted(quote: str) -> Format:
    """Gemma's objects are nested, and a string in a list has no name."""
    argument = f"(?:(?<=[{{,>])[^{{}},:<>]*:)?{quote}"
    return Format("call:|[{}]", argument, quote, r"[,:\]}]|\)\s*(?:<tool_call\|>|\Z)", True)


# By the modules of vLLM's tool parsers.
FORMATS = {
    "qwen3_engine mimo seed_oss_engine step3p5": Format(
        "<function=", r"<\s*parameter\s*=[^<>]*>", "</parameter>", r"</function>|</\S*?tool_call>"
    ),
    "minimax_m2 dots": _elements(""),
    "deepseekv32_engine deepseekv4_engine deepseekv41_engine": _elements("｜DSML｜ ?"),
    "step3": _elements("steptml:"),
    "muse_glimmer": _elements("atem:"),
    "glm47_moe ling3 poolside_v1": _keyed(),
    "hy_v3 hy_v4": _keyed(suffix=r"(?::[^\s<>]+)?"),
    "k2_horizon": _keyed(prefix=r"ifm\|"),
    "minicpm5xml": Format(
        "<function", r"<param\s*name[^<>]*>(?:<!\[CDATA\[)?", "</param>", "</function>|</arguments>"
    ),
    "kimi_k3": Format(
        r"<\|open\|>call",
        r"<\|open\|>argument\s[^<]*<\|sep\|>",
        r"<\|close\|>argument<\|sep\|>",
        r"<\|close\|>call",
    ),
    "gemma4_engine": _quoted(r'<\|"\|>'),
    "functiongemma": _quoted("<escape>"),
}
GEMMA_BEGIN = r"<\|tool_call>|<start_function_call>"
GEMMA_END = r"<tool_call\|>|<end_function_call>"
DEPTH_MAX = 64
# MiniMax M3's elements are nested, and each of its tags begins so.
NAMESPACE = "]<]minimax[>["


def check(
    parser: type | None, template: str, text: str, arguments: list[str], is_whole: bool
) -> None:
    """Raises ValueError unless `arguments` hold all that the calls in `text` have between tags.

    `template` is the tokenizer's `response_template`, which gives the `hf` parser its format.
    """
    kinds = getattr(parser, "__mro__", ())
    modules = {it.__module__.split(".")[-1].removesuffix("_tool_parser") for it in kinds}
    if "minimax_m3" in modules:
        _check_nested(text, is_whole)
    for names, format in FORMATS.items():
        is_in_template = "response_template" in modules and re.search(format.argument_end, template)
        if is_in_template or modules.intersection(names.split()):
            values = _values(format, text, is_whole)
            # A value may be trimmed or given a type. But every tag has one of these.
            if is_whole and "".join(values).count("<") > "".join(arguments).count("<"):
                raise ValueError(CUT)
            if format.has_bare_names:
                # Only the calls that were finished.
                ends = [0, *(it.end() for it in re.finditer(GEMMA_END, text))]
                finished = (
                    (text, arguments)
                    if is_whole
                    else (text[: ends[-1]], arguments[: len(ends) - 1])
                )
                _check_names(format.argument_end, *finished)


def _check_names(quote: str, text: str, arguments: list[str]) -> None:
    """Each name in Gemma's calls must reach the client. A bare one runs to its last colon."""
    names: Counter[str] = Counter()

    def count(members: dict[str, object]) -> dict[str, object]:
        names.update(map(_end_of, members))
        return members

    parsed = json.dumps([json.loads(it or "{}", object_hook=count) for it in arguments])
    if re.search(quote, parsed.replace('\\"', '"')):
        raise ValueError(MISREAD)
    piece = rf"(?s){quote}(.*?){quote}(\s*:)?|((?:(?!{quote})[^,{{}}\[\]])+)"
    for opening, call in re.findall(
        rf"(?s)(?:{GEMMA_BEGIN})[^<{{(]*([{{(])(.*?)(?:{GEMMA_END}|\Z)", text
    ):
        _check_bare_values(quote, opening, call)
        for string, colon, bare in re.findall(piece, call):
            name = string if colon else bare.rpartition(":")[0].strip()
            # Each time that it was written: of two with one name, a parser keeps one.
            names[name := _end_of(name)] -= bool(colon) or ":" in bare
            if names[name] < 0:
                raise ValueError(MISREAD)


def _end_of(name: str) -> str:
    """Only that is found of a bare name with a comma or a bracket."""
    return re.split(r"[,{}\[\]]", name)[-1].strip()


def _check_bare_values(quote: str, opening: str, call: str) -> None:
    # vLLM counts the parentheses in strings too, and may leave the last in a bare value.
    is_kept = opening == "(" and call.count("(") >= call.count(")")
    if is_kept and not re.search(rf"(?:{quote}|[\]}}])\s*\)\s*\Z", call):
        raise ValueError(CUT)
    outline = re.sub(rf"(?s){quote}.*?{quote}", "\0", call)
    outline = outline.rstrip().removesuffix("}" if opening == "{" else ")")
    # Other quotes are none of Gemma's, and would stay in a value or fail to keep it whole.
    if re.search(r"\"|[:,\[]\s*'", outline):
        raise ValueError(CUT)
    # vLLM makes something of any text, so it must be well formed: bare, quoted, or a whole value.
    shape = re.sub(r"[^{}\[\],:\0]+", lambda it: "b" if it[0].strip() else "", outline)
    shape = "{" + shape.replace("\0", "q") + "}"
    # A name may end in brackets, and have commas where no bare value could own them.
    shape = re.sub(r"b(?:\[b?\])+(?=:)", "b", shape)
    shape = re.sub(r"(?:(?<={)|(?<=[q\]}],))b(?:,b)+(?=:)", "b", shape)
    for _ in range(DEPTH_MAX):
        shape = re.sub(r"\[(?:[bqv](?:,|(?=\])))*\]|{(?:[bq]:[bqv](?:,|(?=})))*}", "v", shape)
        if shape == "v":
            return
    raise ValueError(CUT)


def _values(format: Format, text: str, is_whole: bool) -> list[str]:
    """Each must be closed, and followed by the next or by its call's end."""
    call, argument, end, call_end, _ = format
    tags = re.compile(f"({argument})|({end})|{call}")
    value_end, sequel = re.compile(end), re.compile(rf"\s*(?:{argument}|{call_end}|\Z)")
    if not is_whole:
        text = text[: max((it.end() for it in value_end.finditer(text)), default=0)]
    at = first.start() if (first := re.search(call, text)) else len(text)
    values: list[str] = []
    named: dict[str, str] = {}
    while tag := tags.search(text, at):
        at = tag.end()
        if not (tag[1] or tag[2]):
            named.clear()
            continue
        closed = value_end.search(text, at)
        if tag[1] and not (closed or is_whole):
            break
        if tag[2] or not closed or not sequel.match(text, closed.end()):
            raise ValueError(CUT)
        # Gemma may quote a name, which was then read as the last value.
        name = "".join(values[-1:]) + tag[1] if tag[1].lstrip().startswith(":") else tag[1]
        values.append(value := text[at : closed.start()])
        # Of two with one name, a parser keeps one.
        if not value_end.match(tag[1]) and named.setdefault(name, value) != value:
            raise ValueError(CUT)
        at = closed.end()
    return values


def _check_nested(text: str, is_whole: bool) -> None:
    parts, unclosed = text.split(NAMESPACE)[1:], [""]
    for part in parts if is_whole else parts[:-1]:
        tag = re.match(r"<(/?)(invoke(?= )|[^<>]+(?=>))[^<>]*>", part)
        if not tag or (tag[1] and unclosed.pop() != tag[2]):
            raise ValueError(CUT)
        if not tag[1] and tag[2] in ("tool_call", "invoke") and "invoke" in unclosed:
            raise ValueError(CUT)
        unclosed += [] if tag[1] else [tag[2]]
        if unclosed[-1] == "invoke" and part[tag.end() :].strip():
            raise ValueError(CUT)
    if is_whole and unclosed[-1] not in ("", "tool_call", "invoke"):
        raise ValueError(CUT)
