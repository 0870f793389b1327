"""Changes each subschema of a JSON schema, or of the schemas in a structural tag."""

import json
from collections.abc import Callable
from typing import Any

Schema = dict[str, Any]

# xgrammar reads the first of these that is there, and nothing beside it.
EXCLUSIVE = ["$ref", "const", "enum", "anyOf", "oneOf", "allOf"]


def opened(schema: Schema) -> Schema:
    """With no word on its parts, xgrammar may allow only an empty array or object."""
    types = schema.get("type")
    types = types if isinstance(types, list) else [types]
    items = {"items", "prefixItems", "unevaluatedItems"}
    names = {"additionalProperties", "unevaluatedProperties", "patternProperties", "propertyNames"}
    # With such a minimum, vLLM would refuse it as it stands.
    if schema.keys() & EXCLUSIVE or schema.get("minItems") or schema.get("minProperties"):
        return schema
    if "array" in types and not schema.keys() & items:
        schema = schema | {"items": {}}
    if "object" in types and not (schema.get("properties") or schema.keys() & names):
        schema = schema | {"additionalProperties": True}
    return schema


def rewritten(kind: str, text: str, change: Callable[[Schema], Schema]) -> str:
    """`change` is also given each format of a tag. Other kinds of grammar stay as they are."""

    def within(tree: Any) -> Any:
        if not isinstance(tree, dict):
            return [*map(within, tree)] if isinstance(tree, list) else tree
        new = dict(tree)
        for key, it in tree.items():
            is_by_name = key in ("properties", "patternProperties", "$defs", "definitions")
            if is_by_name and isinstance(it, dict):
                new[key] = {name: within(part) for name, part in it.items()}
            elif key not in ("const", "enum"):
                new[key] = within(it)
        return change(new)

    if kind not in ("json_schema", "structural_tag"):
        return text
    tree = json.loads(text)
    return text if (new := within(tree)) == tree else json.dumps(new)
