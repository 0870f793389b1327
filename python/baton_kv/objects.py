"""Writes the rules for an object's properties, in JSON or as the arguments of a call.

Each listed property comes at most once, and an optional one anywhere. The object ends only after the
required ones, and so do unlisted names begin: a model that cannot see the schema must be led to them.

A rule of llguidance's has a parameter of 64 bits. Here those count the required properties that have
come in order, flag the other required ones, count the rest if their number has a limit, and then flag
each optional one.
"""

from collections.abc import Callable, Iterator
from functools import reduce
from typing import Any, NamedTuple, Protocol

from ._matcher import finds
from .lark import Body, Rules, either, then
from .strings import Spelling
from .subschemas import Branch, Schema, Subschemas, counts_of, rest_of, values_of

PARAMETER_BITS = 64
# With more required properties, flags for them would leave too few for the others.
UNORDERED_MAX = 32
# Names begin alike if they share so many letters, or all of one of them.
ALIKE_LETTERS = 3
# With a plain `true`, llguidance would inline a rule that has one way, and lose its parameter.
TRUE = "and(true, true)"


class Member(NamedTuple):
    """A name and its value."""

    body: Body
    # Those whose value's closing tag may prove to be a part of it. Its layout's `Sequels` follow one.
    unclosed: Body = ""

    def __bool__(self) -> bool:
        return bool(self.body or self.unclosed)


class Sequels(NamedTuple):
    """What may follow a closing tag that a value may only have quoted."""

    # More of that value, and the tag again.
    more: Body
    # The call's end, while it lacks an argument. The parser passes over it.
    early_end: Body
    # Likewise, the start of an argument for which there is no room.
    extra_start: Body


class Turn(NamedTuple):
    """How many required properties must have come, of those in order and of those with a flag."""

    counted: int = 0
    flagged: int = 0


class Place(NamedTuple):
    member: Member
    turn: Turn


class Places(NamedTuple):
    # The required properties that keep their order, and the other required ones.
    counted: list[Place]
    flagged: list[Place]
    optional: list[Place]


class Layout(NamedTuple):
    spelling: Spelling
    # Takes a regular expression for a name, and the schemas of its value.
    member: Callable[[Body, list[Any]], Member]
    ends: tuple[Body, Body]
    separator: Body
    # Whether the required properties keep their schema's order, as clients count on in JSON.
    is_ordered: bool
    sequels: Sequels | None = None


class Writer(Protocol):
    rules: Rules
    subschemas: Subschemas

    def strings(self, branch: Branch, spelling: Spelling) -> Body: ...


def object_of(writer: Writer, branch: Branch, layout: Layout) -> Body:
    rules = writer.rules
    needed = required_in(branch)
    names = dict.fromkeys([*(n for it in values_of(branch, "properties") for n in it), *needed])
    spelled = {it: rules.terminal(layout.spelling.exactly(it)) for it in names}
    members = {it: layout.member(spelled[it], schemas_for(it, branch)) for it in names}
    required = [members[it] for it in names if it in needed]
    is_ordered = layout.is_ordered or len(required) > UNORDERED_MAX
    places = _places(members, {*needed}, is_ordered)
    others = [*_unlisted(writer, branch, layout, either(spelled.values()))]
    unlisted = Member(*(rules.rule(either(it)) for it in zip(*others, strict=True)))
    least, most = counts_of(branch, "Properties")
    least, most = max(least - len(required), 0), None if most is None else most - len(required)
    if not all(required) or (most is not None and most < least):
        return ""
    if not unlisted and len(places.optional) < least:
        return ""
    if names and values_of(branch, "propertyNames"):
        rules.left_out.add("propertyNames")
    # One that has no flag could come twice, and count twice.
    if least > 1 and (unlisted or len(names) > UNORDERED_MAX):
        rules.left_out.add("minProperties")
    if most == 0:
        places, unlisted = places._replace(optional=[]), Member("")
    opening, closing = layout.ends
    first = _members(rules, layout, places, unlisted, (least, most))
    return then(opening, either([first, "" if required or least else closing]))


def _places(members: dict[str, Member], needed: set[str], is_ordered: bool) -> Places:
    """Names that begin alike have one turn, which is that of the first of them.

    Otherwise a model that began one early could finish only another, as `tax_rate` for `tax`.
    """

    def start_of(name: str) -> str:
        starts = (name[:length] for length in range(1, ALIKE_LETTERS))
        return next((it for it in starts if it in members), name[:ALIKE_LETTERS])

    counted, flagged, optional = places = Places([], [], [])
    waiting = {*map(start_of, needed)} if is_ordered else set()
    turns: dict[str, Turn] = {}
    for name, member in members.items():
        start, own = start_of(name), Turn(len(counted), len(flagged))
        is_first = is_ordered and start not in turns
        turn = turns.setdefault(start, own if start in waiting else Turn())
        if name not in needed:
            optional += [Place(member, turn)] * bool(member)
        elif is_first or len(flagged) == UNORDERED_MAX:
            counted.append(Place(member, own))
        else:
            flagged.append(Place(member, turn))
    return places


def _members(
    rules: Rules, layout: Layout, places: Places, unlisted: Member, counts: tuple[int, int | None]
) -> Body:
    """One member or more, and the object's end. `counts` are of those that are not required."""
    if not (any(places) or unlisted):
        return ""
    if not (any(places) or unlisted.unclosed) and counts == (0, None):
        return f"{unlisted.body} ({layout.separator} {unlisted.body})* {layout.ends[1]}"
    (counted, flagged, optional), (least, most), name = places, counts, rules.new_name()
    first = len(counted).bit_length()
    start = first + len(flagged)
    flags = start + max(least, most or 0).bit_length()
    order, count, end = f"[0:{first}]", f"[{start}:{flags}]", flags + len(optional)

    def has_come(turn: Turn, *terms: str) -> str:
        terms += (f"ge({order}, {turn.counted})",) * bool(turn.counted)
        terms += (f"is_ones([{first}:{first + turn.flagged}])",) * bool(turn.flagged)
        return reduce("and({}, {})".format, terms) if terms else TRUE

    def ways_of(member: Member, change: str, condition: str) -> list[Body]:
        pairs = zip(member, ["after", "unclosed"], strict=True)
        return [f"{it} {name}_{rule}::{change} %if {condition}" for it, rule in pairs if it]

    has_required = has_come(Turn(len(counted), len(flagged)))
    has_room = f"lt({count}, {most})" if most else TRUE
    ways, others = [], []
    for member, turn in counted:
        is_next = has_come(Turn(0, turn.flagged), f"eq({order}, {turn.counted})")
        ways += ways_of(member, f"incr({order})", is_next)
    for bit, (member, turn) in enumerate(flagged, first):
        ways += ways_of(member, f"set_bit({bit})", has_come(turn, f"bit_clear({bit})"))
    for bit, (member, turn) in enumerate(optional, flags):
        if bit < PARAMETER_BITS:
            others += ways_of(member, f"set_bit({bit})", has_come(turn, f"bit_clear({bit})"))
        else:
            others += ways_of(member, "_", has_come(turn))
    others += ways_of(unlisted, "_", has_required)
    if others and flags > start:
        rules.define(f"{name}_other::_", " | ".join(others))
        others = [f"{name}_other::incr({count}) %if {has_room}"]
    rules.define(f"{name}_next::_", " | ".join(ways + others))

    if unlisted or end > PARAMETER_BITS:
        has_more = has_room
    else:
        has_more = f"and({has_room}, not(is_ones([{flags}:{end}])))" if optional else "not(true)"
    has_more = f"or(not({has_required}), {has_more})" if counted or flagged else has_more
    is_whole = f"and({has_required}, ge({count}, {least}))" if least else has_required
    after = f"{layout.ends[1]} %if {is_whole} | {layout.separator} {name}_next::_ %if {has_more}"
    rules.define(f"{name}_after::_", after)
    if sequels := layout.sequels:
        more = f"{sequels.more} {name}_unclosed::_"
        early = f"{sequels.early_end} {name}_next::_ %if and(not({is_whole}), {has_more})"
        extra = f"{sequels.extra_start} %if not({has_more})"
        rules.define(f"{name}_unclosed::_", f"{after} | {more} | {early} | {extra}")
    return f"{name}_next::0"


def required_in(branch: Branch) -> list[str]:
    # In the third draft, a property itself says whether it is required.
    return [name for it in values_of(branch, "required") if isinstance(it, list) for name in it]


def schemas_for(name: str, branch: Branch) -> list[Any]:
    def own(schema: Schema) -> list[Any]:
        found = [it for key, it in schema.get("patternProperties", {}).items() if finds(key, name)]
        listed = schema.get("properties", {})
        return ([listed[name], *found] if name in listed else found) or [_others(schema)]

    return [it for schema in branch for it in own(schema)]


def _unlisted(writer: Writer, branch: Branch, layout: Layout, listed: Body) -> Iterator[Member]:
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

    def member(limits: list[Body], taken: Body, schemas: list[Any]) -> Member:
        name = " & ".join(limits + [f"~({taken})"] * bool(taken))
        return layout.member(f"({name})", schemas) if all(limits) else Member("")

    def schema_under(pattern: str, schema: Schema) -> Any:
        """A name that matches another schema's pattern may match one of this one's too, or none."""
        own = schema.get("patternProperties")
        return own.get(pattern, True) if own else _others(schema)

    for pattern, name in matching.items():
        yield member([*limits, name], listed, [schema_under(pattern, it) for it in branch])
    yield member(limits, either([listed, *matching.values()]), [*map(_others, branch)])


def _others(schema: Schema) -> Any:
    return rest_of(schema, "additionalProperties", "unevaluatedProperties")
