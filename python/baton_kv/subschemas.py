"""Takes a JSON schema apart into branches, which have no `$ref`, `allOf`, `anyOf` or `oneOf`."""

from collections.abc import Iterable
from typing import Any
from urllib.parse import unquote

Schema = dict[str, Any]
# Schemas that all hold for one value. Only their own keywords count.
Branch = tuple[Schema, ...]

TYPES = {"null", "boolean", "integer", "number", "string", "array", "object"}
# No grammar holds these, so only the gateway's check does.
CHECKED_ONLY = {"not", "if", "uniqueItems", "contains", "unevaluatedItems", "unevaluatedProperties"}
CHECKED_ONLY |= {"dependencies", "dependentRequired", "dependentSchemas"}
# Any other keyword is an annotation, or combines schemas.
OWN_KEYWORDS = CHECKED_ONLY | {"type", "const", "enum", "pattern", "format", "multipleOf"}
OWN_KEYWORDS |= {"minimum", "maximum", "exclusiveMinimum", "exclusiveMaximum"}
OWN_KEYWORDS |= {end + it for end in ("min", "max") for it in ("Length", "Items", "Properties")}
OWN_KEYWORDS |= {"items", "prefixItems", "properties", "required", "propertyNames"}
OWN_KEYWORDS |= {"patternProperties", "additionalProperties"}
COMBINERS = {"$ref", "allOf", "anyOf", "oneOf"}
NULL = {"type": "null"}

# Where two choices would multiply to more branches, the second is left to the gateway's check.
BRANCHES_MAX = 64
# No answer is long enough for a larger limit to matter.
COUNT_MAX = 1 << 24


class Subschemas:
    def __init__(self, root: Any, left_out: set[str]) -> None:
        self._root, self._left_out = root, left_out
        # By a schema's identity, so each is kept too. `None` while it is being taken apart.
        self._known: dict[int, tuple[Schema, list[Branch] | None]] = {}

    def branches(self, schemas: Iterable[Any]) -> list[Branch]:
        """A value that keeps to all of those schemas keeps to one of these."""
        factors = [*map(self._branches_of, schemas)]
        return factors[0] if len(factors) == 1 else self._product(factors)

    def _product(self, factors: Iterable[list[Branch]]) -> list[Branch]:
        product: list[Branch] = [()]
        for factor in factors:
            if len(product) * len(factor) > max(BRANCHES_MAX, len(product), len(factor)):
                self._left_out.add("anyOf")
            else:
                product = [_joined(one, other) for one in product for other in factor]
        return product

    def _branches_of(self, schema: Any) -> list[Branch]:
        if isinstance(schema, bool):
            return [()] * schema
        if not isinstance(schema, dict):
            raise ValueError("a schema must be an object or a boolean")  # noqa: TRY004
        if id(schema) not in self._known:
            self._known[id(schema)] = schema, None
            branches = self._product(self._factors(schema))
            self._known[id(schema)] = (
                schema,
                branches + [(NULL,)] * (schema.get("nullable") is True),
            )
        if (known := self._known[id(schema)][1]) is None:
            raise ValueError("a `$ref` leads back to itself")
        return known

    def _factors(self, schema: Schema) -> Iterable[list[Branch]]:
        """In the order in which it is written, which becomes that of an object's properties."""
        if schema.keys() & {"$dynamicRef", "$recursiveRef"}:
            raise ValueError("a dynamic reference cannot be enforced")
        self._left_out |= {it for it in schema.keys() & CHECKED_ONLY if _asserts(schema, it)}
        self._left_out |= schema.keys() & {"oneOf"}
        for keyword, it in schema.items():
            if keyword == "properties":
                yield [(schema,)]
            elif keyword == "$ref":
                yield self._branches_of(self._resolved(it))
            elif keyword == "allOf":
                yield from map(self._branches_of, it)
            elif keyword in COMBINERS:
                yield [branch for way in it for branch in self._branches_of(way)]
        if schema.keys() & OWN_KEYWORDS:
            yield [(schema,)]

    def _resolved(self, reference: str) -> Any:
        start, *steps = unquote(reference).split("/")
        target = self._root if start == "#" else None
        for step in (it.replace("~1", "/").replace("~0", "~") for it in steps):
            if isinstance(target, list):
                target = dict(zip(map(str, range(len(target))), target, strict=True))
            target = target.get(step) if isinstance(target, dict) else None
        if target is None:
            raise ValueError("a `$ref` must be a JSON pointer to a part of its own schema")
        return target


def values_of(branch: Branch, keyword: str) -> list[Any]:
    return [it[keyword] for it in branch if keyword in it]


def types_of(branch: Branch) -> set[str]:
    """`number` comes with `integer`."""
    types = set(TYPES)
    for named in values_of(branch, "type"):
        names = {named} if isinstance(named, str) else set(named)
        if not names <= TYPES:
            raise ValueError("a `type` has a name that JSON Schema lacks")
        types &= names | {"integer"} if "number" in names else names
    return types


def counts_of(branch: Branch, what: str) -> tuple[int, int | None]:
    """The least and the greatest `Length`, or number of `Items` or `Properties`."""
    most = int(min(values_of(branch, f"max{what}"), default=COUNT_MAX))
    return int(max([0, *values_of(branch, f"min{what}")])), most if most < COUNT_MAX else None


def rest_of(schema: Schema, keyword: str, unevaluated: str) -> Any:
    """The schema for the items or the properties that no other keyword of this one speaks of."""
    return schema.get(keyword, schema.get(unevaluated, True) if _stands_alone(schema) else True)


def _stands_alone(schema: Schema) -> bool:
    return not schema.keys() & (COMBINERS | {"if", "contains", "dependentSchemas"})


def _asserts(schema: Schema, keyword: str) -> bool:
    """Whether one of `CHECKED_ONLY` says more than a grammar holds."""
    if keyword.startswith("unevaluated"):
        return not _stands_alone(schema)
    return keyword != "uniqueItems" or schema[keyword] is True


def _joined(one: Branch, other: Branch) -> Branch:
    return tuple({id(it): it for it in one + other}.values()) if one else other
