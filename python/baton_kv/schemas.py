"""Writes the rules for the JSON values that a schema allows.

They must allow every valid value as a model would write it, or the model would write another. They
may allow more, since the gateway checks the answer: `Rules.left_out` names those keywords.
"""

import json
from collections.abc import Iterable
from typing import Any, NamedTuple

from .lark import EMPTY, Body, Rules, either, repeated, then
from .objects import Layout, Member, object_of, required_in, schemas_for
from .ranges import bounds_of, listed_numbers, numbers
from .strings import IN_JSON, Spelling, fits, strings
from .subschemas import OWN_KEYWORDS, Branch, Schema, Subschemas, counts_of, rest_of, types_of

TYPE_NAMES = {type(None): "null", bool: "boolean", int: "integer", float: "number", str: "string"}
TYPE_NAMES |= {list: "array", dict: "object"}
CONTAINERS = {"array", "object"}
WORDS = [None, True, False]


class Ways(NamedTuple):
    """The values that one branch allows, other than strings."""

    words: list[bool | None]
    numbers: Body
    containers: Body


class Values:
    def __init__(self, rules: Rules, root: Any, spaces_max: int | None, is_ordered: bool) -> None:
        self.rules, self.subschemas = rules, Subschemas(root, rules.left_out)
        # By the identities of a branch's schemas, which `subschemas` keeps.
        self._ways: dict[tuple[int, ...], Ways] = {}
        self._values: dict[tuple[int, ...], Body] = {}
        self._finite: set[tuple[str | int, ...]] = set()
        space = rules.terminal(repeated(r"/[ \t\r\n]/", 0, spaces_max))
        before, after = f'{space} "{{}}"'.format, f'"{{}}" {space}'.format
        self._comma, self._colon = (rules.terminal(f"{before(it)} {space}") for it in ",:")
        self._brackets = rules.terminal(after("[")), rules.terminal(before("]"))
        braces = rules.terminal(after("{")), rules.terminal(before("}"))
        self._layout = Layout(IN_JSON, self._member, braces, self._comma, is_ordered)

    def value(self, schemas: Iterable[Any]) -> Body:
        """A value that keeps to all of them."""
        return either(map(self._value_in, self.subschemas.branches(schemas)))

    def strings(self, branch: Branch, spelling: Spelling) -> Body:
        if "string" not in types_of(branch):
            return ""
        if (listed := listed_in(branch)) is None:
            return strings(self.rules, branch, spelling)
        texts = [it for it in listed if isinstance(it, str) and fits(self.rules, it, branch)]
        return self.rules.terminal(either(map(spelling.exactly, texts)))

    def ways(self, branch: Branch) -> Ways:
        key = tuple(map(id, branch))
        if key in self._ways:
            return self._ways[key]
        types, listed = types_of(branch), listed_in(branch)
        is_integer = "number" not in types
        if listed is None:
            words = [it for it in WORDS if TYPE_NAMES[type(it)] in types]
            figures = numbers(self.rules, branch, is_integer) if "integer" in types else ""
        else:
            words = [it for it in listed if it is None or isinstance(it, bool)]
            low, high = bounds_of(branch, is_integer)
            values = [it for it in listed if type(it) in (int, float) and low <= it <= high]
            figures = self.rules.terminal(listed_numbers(values, is_integer))
        # A container may hold another of its kind, so it is named before it is written.
        types = {it for it in types & CONTAINERS if listed or self._can_end(branch, it)}
        name = self.rules.new_name() if types else ""
        self._ways[key] = Ways(words, figures, name)
        if name:
            self.rules.define(name, body := self._containers(branch, types, listed))
            self._ways[key] = Ways(words, figures, body and name)
        return self._ways[key]

    def _value_in(self, branch: Branch) -> Body:
        key = tuple(map(id, branch))
        if key not in self._values:
            words, figures, containers = self.ways(branch)
            ways = [*(f'"{json.dumps(it)}"' for it in words), figures, containers]
            self._values[key] = self.rules.rule(either([self.strings(branch, IN_JSON), *ways]))
        return self._values[key]

    def _can_end(self, branch: Branch, kind: str, outer: frozenset[Any] = frozenset()) -> bool:
        """Whether an array or an object can be written that needs no other of its kind within it."""
        key: tuple[str | int, ...] = kind, *map(id, branch)
        if key in self._finite or key in outer:
            return key in self._finite

        def has_a_value(schemas: list[Any]) -> bool:
            return any(
                it not in CONTAINERS or listed_in(way) or self._can_end(way, it, outer | {key})
                for way in self.subschemas.branches(schemas)
                for it in sorted(types_of(way), key=CONTAINERS.__contains__)
            )

        if kind == "object":
            needed = [schemas_for(it, branch) for it in required_in(branch)]
        else:
            needed = _schemas_of_items(branch)[: counts_of(branch, "Items")[0]]
        if all(map(has_a_value, needed)):
            self._finite.add(key)
        return key in self._finite

    def _containers(self, branch: Branch, types: set[str], listed: list[Any] | None) -> Body:
        if listed is None:
            array = self._array(branch) if "array" in types else ""
            return either(
                [array, object_of(self, branch, self._layout) if "object" in types else ""]
            )
        containers = [it for it in listed if isinstance(it, list | dict)]
        for it in branch if containers else ():
            self.rules.left_out |= it.keys() & OWN_KEYWORDS - {"type", "const", "enum"}
        return either(self.value([_schema_of(it)]) for it in containers)

    def _member(self, name: Body, schemas: list[Any]) -> Member:
        return Member(then(self.rules.terminal(name), self._colon, self.value(schemas)))

    def _array(self, branch: Branch) -> Body:
        least, most = counts_of(branch, "Items")
        *items, rest = map(self.value, _schemas_of_items(branch))
        count = len(items)
        if most is not None and most < least:
            return ""
        more = None if most is None else max(most - count, 0)
        tail = repeated(then(self._comma, rest), max(least - count, 0), more)
        for index, item in reversed([*enumerate(items[:most])]):
            tail = then(*[self._comma] * bool(index), item, tail)
            tail = self.rules.rule(either([tail, EMPTY * (index >= least)]))
        return then(self._brackets[0], tail, self._brackets[1])


def listed_in(branch: Branch) -> list[Any] | None:
    """The values of its `const` or `enum` that are of its types, or `None` if it has neither."""
    lists = [[it["const"]] for it in branch if "const" in it]
    if not (lists := lists + [it["enum"] for it in branch if "enum" in it]):
        return None
    types = types_of(branch)

    def type_of(it: Any) -> str:
        return "integer" if isinstance(it, float) and it.is_integer() else TYPE_NAMES[type(it)]

    def is_in(it: Any, values: list[Any]) -> bool:
        return any(it == other and type_of(it) == type_of(other) for other in values)

    return [it for it in lists[0] if type_of(it) in types and all(is_in(it, o) for o in lists[1:])]


def _schema_of(container: list[Any] | dict[str, Any]) -> Schema:
    if isinstance(container, list):
        items = [{"const": it} for it in container]
        return {"type": "array", "prefixItems": items, "minItems": len(items), "items": False}
    properties = {name: {"const": it} for name, it in container.items()}
    closed = {"type": "object", "required": [*container], "additionalProperties": False}
    return closed | {"properties": properties}


def _schemas_of_items(branch: Branch) -> list[list[Any]]:
    """Those of each of an array's first items, which are one or more, and last those of the rest."""
    lists = [*map(_items_of, branch)]
    count = max([1, *(len(first) for first, _ in lists)])
    return [[it[at] if at < len(it) else rest for it, rest in lists] for at in range(count + 1)]


def _items_of(schema: Schema) -> tuple[list[Any], Any]:
    """The schemas of an array's first items, and that of the rest. Older drafts have other keywords."""
    if isinstance(schema.get("items"), list):
        return schema["items"], rest_of(schema, "additionalItems", "unevaluatedItems")
    return schema.get("prefixItems", []), rest_of(schema, "items", "unevaluatedItems")
