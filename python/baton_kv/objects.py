"""Writes the rules for an object's properties, in JSON or as the arguments of a call.

Each listed property comes at most once, and an optional one anywhere. The object ends only after the
required ones, and so do unlisted names begin: a model that cannot see the schema must be led to them.

A rule of llguidance's has a parameter of 64 bits. Here those count the required properties that have
come in order, count the others if their number has a limit, and then flag each listed one.
"""

from collections.abc import Callable, Iterable, Iterator
from functools import reduce
from typing import Any, NamedTuple, Protocol

from ._matcher import finds
from .lark import Body, Rules, either, then
from .strings import Spelling
from .subschemas import Branch, Schema, Subschemas, counts_of, rest_of, values_of

PARAMETER_BITS = 64
# With more required properties, flags for them would leave too few for the others.
UNORDERED_MAX = 32
# Names begin alike if they share so many letters, or all of the required one.
ALIKE_LETTERS = 3
# With a plain `true`, llguidance would inline a rule that has one way, and lose its parameter.
TRUE = "and(true, true)"


class Layout(NamedTuple):
    spelling: Spelling
    # Takes a regular expression for a name, and the schemas of its value.
    member: Callable[[Body, list[Any]], Body]
    ends: tuple[Body, Body]
    separator: Body
    # Whether the required properties keep their schema's order, as clients count on in JSON.
    is_ordered: bool


class Writer(Protocol):
    rules: Rules
    subschemas: Subschemas

    def strings(self, branch: Branch, spelling: Spelling) -> Body: ...


def object_of(writer: Writer, branch: Branch, layout: Layout) -> Body:
    rules = writer.rules
    # In the third draft, a property itself says whether it is required.
    needed = [name for it in values_of(branch, "required") if isinstance(it, list) for name in it]
    names = dict.fromkeys([*(n for it in values_of(branch, "properties") for n in it), *needed])
    spelled = {it: rules.terminal(layout.spelling.exactly(it)) for it in names}
    members = {it: layout.member(spelled[it], _schemas_for(it, branch)) for it in names}
    required = [members[it] for it in names if it in needed]
    optional = [(members[it], turn) for it, turn in _first_turns(names, {*needed}) if members[it]]
    unlisted = rules.rule(either(_unlisted(writer, branch, layout, either(spelled.values()))))
    least, most = counts_of(branch, "Properties")
    least, most = max(least - len(required), 0), None if most is None else most - len(required)
    if not all(required) or (most is not None and most < least):
        return ""
    if not unlisted and len(optional) < least:
        return ""
    if names and values_of(branch, "propertyNames"):
        rules.left_out.add("propertyNames")
    # One that has no flag could come twice, and count twice.
    if least > 1 and (unlisted or len(names) > UNORDERED_MAX):
        rules.left_out.add("minProperties")
    if most == 0:
        optional, unlisted = [], ""
    opening, closing = layout.ends
    first = _members(rules, layout, required, optional, unlisted, (least, most))
    return then(opening, either([first, "" if required or least else closing]))


def _first_turns(names: Iterable[str], needed: set[str]) -> Iterator[tuple[str, int]]:
    """Each optional name, and how many required ones must come before it.

    It waits for the turn of each that is listed earlier and begins alike. Otherwise a model that
    began that one early could finish only this one, as `tax_rate` for `tax`.
    """
    turns: dict[str, int] = {}
    count = 0
    for name in names:
        if name in needed:
            turns[name[:ALIKE_LETTERS]], count = count, count + 1
        else:
            yield name, max(turns.get(name[: it + 1], 0) for it in range(ALIKE_LETTERS))


def _members(
    rules: Rules,
    layout: Layout,
    required: list[Body],
    optional: list[tuple[Body, int]],
    unlisted: Body,
    counts: tuple[int, int | None],
) -> Body:
    """One member or more, and the object's end. `counts` are of those that are not required."""
    if not (required or optional or unlisted):
        return ""
    if not (required or optional) and counts == (0, None):
        return f"{unlisted} ({layout.separator} {unlisted})* {layout.ends[1]}"
    (least, most), (name, closing) = counts, (rules.new_name(), layout.ends[1])
    is_ordered = layout.is_ordered or len(required) > UNORDERED_MAX
    start = len(required).bit_length() if is_ordered else len(required)
    flags = start + max(least, most or 0).bit_length()
    order, count, end = f"[0:{start}]", f"[{start}:{flags}]", flags + len(optional)
    has_required = f"eq({order}, {len(required)})" if is_ordered else f"is_ones({order})"
    has_required = has_required if required else TRUE
    has_room = f"lt({count}, {most})" if most else TRUE

    after = f"{name}_after::"
    ways = [
        f"{it} {after}incr({order}) %if eq({order}, {index})"
        if is_ordered
        else f"{it} {after}set_bit({index}) %if bit_clear({index})"
        for index, it in enumerate(required)
    ]
    others = []
    for bit, (member, turn) in enumerate(optional, flags):
        has_flag = bit < PARAMETER_BITS
        terms = [f"bit_clear({bit})"] * has_flag + [f"ge({order}, {turn})"] * (
            is_ordered and turn > 0
        )
        condition = reduce("and({}, {})".format, terms) if terms else TRUE
        others.append(f"{member} {after}{f'set_bit({bit})' if has_flag else '_'} %if {condition}")
    others += [f"{unlisted} {after}_ %if {has_required}"] * bool(unlisted)
    if others and flags > start:
        rules.define(f"{name}_other::_", " | ".join(others))
        others = [f"{name}_other::incr({count}) %if {has_room}"]
    rules.define(f"{name}_next::_", " | ".join(ways + others))

    if unlisted or end > PARAMETER_BITS:
        has_more = has_room
    else:
        has_more = f"and({has_room}, not(is_ones([{flags}:{end}])))" if optional else "not(true)"
    has_more = f"or(not({has_required}), {has_more})" if required else has_more
    is_whole = f"and({has_required}, ge({count}, {least}))" if least else has_required
    more = f"{layout.separator} {name}_next::_ %if {has_more}"
    rules.define(f"{after}_", f"{closing} %if {is_whole} | {more}")
    return f"{name}_next::0"


def _schemas_for(name: str, branch: Branch) -> list[Any]:
    def own(schema: Schema) -> list[Any]:
        found = [it for key, it in schema.get("patternProperties", {}).items() if finds(key, name)]
        listed = schema.get("properties", {})
        return ([listed[name], *found] if name in listed else found) or [_others(schema)]

    return [it for schema in branch for it in own(schema)]


def _unlisted(writer: Writer, branch: Branch, layout: Layout, listed: Body) -> Iterator[Body]:
    """A member for the names that match each pattern, and one for those that match none."""
    rules, spelling = writer.rules, layout.spelling
    patterns = {key: None for it in values_of(branch, "patternProperties") for key in it}
    matching = {it: rules.once(spelling.matching, it) for it in patterns}
    if len(patterns) > 1:
        rules.left_out.add("patternProperties")
    letter = (
        spelling.letter
        if spelling.is_json and not (listed or patterns)
        else spelling.letter_of_a_name
    )
    limits = [spelling.whole(rules.terminal(letter) + ("*" if spelling.is_json else "+"))]
    if namers := values_of(branch, "propertyNames"):
        names = (writer.strings(it, spelling) for it in writer.subschemas.branches(namers))
        limits.append(either(names))

    def member(limits: list[Body], taken: Body, schemas: list[Any]) -> Body:
        name = " & ".join(limits + [f"~({taken})"] * bool(taken))
        return layout.member(f"({name})", schemas) if all(limits) else ""

    def schema_under(pattern: str, schema: Schema) -> Any:
        """A name that matches another schema's pattern may match one of this one's too, or none."""
        own = schema.get("patternProperties")
        return own.get(pattern, True) if own else _others(schema)

    for pattern, name in matching.items():
        yield member([*limits, name], listed, [schema_under(pattern, it) for it in branch])
    yield member(limits, either([listed, *matching.values()]), [*map(_others, branch)])


def _others(schema: Schema) -> Any:
    return rest_of(schema, "additionalProperties", "unevaluatedProperties")
