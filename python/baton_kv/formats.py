"""Mends the rules that xgrammar writes for the keyword `format`."""

import re
from functools import cache

import xgrammar

from .lengths import Rules, read, written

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


def _host(name: str, length_max: int) -> Rules:
    edge, inner = "[A-Za-z0-9]", r"[A-Za-z0-9\-]"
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
    return rules | _host(f"{name}_host", EMAIL_MAX - MAILBOX_MAX - 1)


def _uris() -> Rules:
    """As in RFC 3986. xgrammar's have no digit in a scheme, and its references no scheme at all."""

    def run(more: str) -> str:
        letters = rf"[a-zA-Z0-9_.~!$&\'()*+,;={more}\-]"
        return f'{letters}* ("%" [0-9A-Fa-f] [0-9A-Fa-f] {letters}*)*'

    def groups(most: int) -> str:
        return f'(uri_group (":" uri_group){{0, {most - 1}}})?' if most else '""'

    ipv6 = ['uri_group (":" uri_group){7}']
    ipv6 += [f'{groups(it)} "::" {groups(7 - it)}' for it in range(8)]
    return {
        "mended_uri": '[a-zA-Z] [a-zA-Z0-9+.\\-]* ":" (uri_rooted | uri_rootless) uri_end',
        "mended_uri-reference": "mended_uri | (uri_rooted | uri_relative) uri_end",
        "uri_rooted": '"//" uri_authority uri_path | "/" uri_rootless',
        "uri_authority": f'({run(":")} "@")? ({run("")} | "[" uri_ipv6 "]") (":" [0-9]*)?',
        "uri_ipv6": " | ".join(ipv6),
        "uri_group": "[0-9A-Fa-f]{1, 4}",
        "uri_path": f'("/" {run(":@/")})?',
        "uri_rootless": f'(uri_first {run(":@/")} | ":" {run(":@/")})?',
        "uri_relative": f"(uri_first {run('@')} uri_path)?",
        "uri_first": r"""[a-zA-Z0-9_.~!$&\'()*+,;=@\-] | "%" [0-9A-Fa-f] [0-9A-Fa-f]""",
        "uri_end": f'("?" {run(":@/?")})? ("#" {run(":@/?")})?',
    }


# The formats that are written anew, each under the name `mended_` and its own.
MENDED_FORMATS = {
    "hostname": _host("mended_hostname", HOST_MAX),
    "email": _email("mended_email"),
    "uri": _uris(),
    "uri-reference": _uris(),
}


def with_formats_mended(rules: str) -> str:
    bodies = read(rules)
    added: Rules = {}

    def cured(text: str, part: str, wanted: tuple[str, ...], cure: str) -> str:
        def replace(found: re.Match[str]) -> str:
            return cure if tuple(map(bodies.get, found.groups())) == wanted else found[0]

        return re.sub(r"\b(\w+)\b".join(map(re.escape, part.split("@"))), replace, text)

    for loose in LOOSE_PARTS:
        rules = cured(rules, *loose)
    for format, mended in MENDED_FORMATS.items():
        if names := {it for it in bodies if _is_format(bodies, it, format)}:
            cures = {f"{it} ::= {bodies[it]}": f"{it} ::= mended_{format}" for it in names}
            rules = "\n".join(cures.get(it, it) for it in rules.split("\n"))
            added |= mended
    return rules + written(added)


@cache
def format_grammar(format: str) -> xgrammar.Grammar:
    return xgrammar.Grammar.from_json_schema({"type": "string", "format": format})


@cache
def _format_rules(format: str) -> list[tuple[Rules, str]]:
    """In JSON and in a call that is written as XML, each with the name of the string's rule."""
    schema = {"type": "object", "properties": {"a": {"type": "string", "format": format}}}
    call = {"type": "json_schema", "style": "qwen_xml", "json_schema": schema}
    in_xml = xgrammar.Grammar.from_structural_tag({"type": "structural_tag", "format": call})
    forms = []
    for grammar, root in [(format_grammar(format), "root"), (in_xml, "root_prop_0")]:
        rules = read(str(grammar))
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
