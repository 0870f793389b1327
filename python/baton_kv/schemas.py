"""Which JSON schemas xgrammar enforces in full.

It reads one group of each subschema's keywords, and passes over the rest without a word. vLLM looks
for a few such cases, and for none in a tool's schema.
"""

import json
import re
from contextlib import suppress
from typing import Any

from jsonschema import Draft202012Validator
from xgrammar import Grammar, GrammarCompiler, GrammarMatcher, TokenizerInfo

from .escapes import ESCAPED
from .formats import format_grammar
from .grammars import narrowed
from .patterns import has_a_long_repeat
from .ranges import BOUNDS, bounds_of
from .subschemas import EXCLUSIVE, Schema

# With no `type`, any of these implies one.
IMPLYING = {
    "object": {"properties", "additionalProperties", "unevaluatedProperties"},
    "array": {"items", "prefixItems", "unevaluatedItems"},
}
ENFORCED = {
    "integer": BOUNDS,
    "number": BOUNDS,
    "string": {"minLength", "maxLength", "pattern"},
    "array": IMPLYING["array"] | {"minItems", "maxItems"},
    "object": IMPLYING["object"]
    | {"required", "minProperties", "maxProperties", "patternProperties", "propertyNames"},
}
IGNORED = {
    "integer": {"multipleOf"},
    "number": {"multipleOf"},
    "array": {"uniqueItems", "contains"},
    "object": {"dependencies", "dependentRequired", "dependentSchemas"},
}
GENERAL = {"type", "not", "if", "$dynamicRef", "$recursiveRef", *EXCLUSIVE}
# Any other keyword is an annotation.
ASSERTIONS = GENERAL.union(*ENFORCED.values(), *IGNORED.values())
SCALAR = {"type", "const", "enum", "multipleOf", *BOUNDS, *ENFORCED["string"]}
# It takes two subschemas for the same if they differ only in these keys, even as names of properties.
OVERLOOKED = {"title", "description", "default", "examples", "deprecated", "readOnly", "writeOnly"}
OVERLOOKED |= {"$comment", "$schema"}

# In a call that is written as XML, a parser would not read such a name or value whole.
CUT_NAME = re.compile(r'[<>"]|^\s|\s$|^$')
CUT_VALUE = re.compile(r"</(?:parameter|arg_value)>")

# What stands for one character in a pattern.
ATOM = re.compile(r"\[(?:\\.|[^\\\]])*\]|\\x..|\\u....|\\.|[^()*+?{}|^$]", re.DOTALL)
ENFORCED_FORMATS = ["date", "time", "date-time", "duration", "email", "hostname", "ipv4", "ipv6"]
ENFORCED_FORMATS += ["uuid", "uri", "uri-reference", "uri-template"]
# The rest of JSON Schema's. It passes over them, or allows a raw quote. Any other is an annotation.
LOOSE_FORMATS = ["json-pointer", "relative-json-pointer", "regex"]
LOOSE_FORMATS += ["iri", "iri-reference", "idn-email", "idn-hostname"]
# It reads a larger integer as a double, and a number's limit always.
INTEGER_MAX, EXACT_MAX = 2**63 - 1, 2**53


def check(root: Any, style: str = "json") -> None:
    """Raises ValueError if an answer that xgrammar allows could break the schema."""
    waiting, seen = [root], set()
    meanings: dict[str, str] = {}
    while waiting:
        schema = waiting.pop()
        if not isinstance(schema, dict) or id(schema) in seen:
            continue
        seen.add(id(schema))
        if unenforced := _unenforced(schema, root):
            raise ValueError(f"`{min(unenforced)}` cannot be enforced where it stands")
        # As XML, a listed property could be written again as an additional one.
        if style != "json" and schema.get("properties") and _allows_others(schema):
            raise ValueError("`additionalProperties` cannot be enforced in this model's calls")
        # Nor does anything keep a name from ending its tag.
        if style != "json" and (namers := schema.keys() & {"patternProperties", "propertyNames"}):
            raise ValueError(f"`{min(namers)}` cannot be enforced in this model's calls")
        meaning = json.dumps(_meaning(schema), sort_keys=True)
        if meanings.setdefault(json.dumps(_blurred(schema), sort_keys=True), meaning) != meaning:
            raise ValueError("two parts differ only in a property like `title` or `description`")
        waiting += _parts(schema, root)
    if style != "json" and isinstance(root, dict):
        _check_arguments(root)


def _check_arguments(root: Schema) -> None:
    """A parser of XML gives each value the first type that fits, of those that its schema names."""

    def named(schema: Any) -> set[str]:
        if not isinstance(schema, dict):
            return set()
        own = {it: schema[it] for it in ("type", "enum") if it in schema}
        return (_types(own, root) if own else set()).union(*map(named, _branches(schema)))

    def is_only_typed(schema: Any) -> bool:
        if not isinstance(schema, dict) or _types(schema, root) <= {"string", "null"}:
            return True
        rules = schema.keys() & ASSERTIONS - {"type", "anyOf", "oneOf", *ENFORCED["string"]}
        return not rules and all(map(is_only_typed, _branches(schema)))

    def is_misread(text: str, other_types: set[str]) -> bool:
        with suppress(ValueError):
            return bool(_types({"const": json.loads(text.lower())}, root) & other_types)
        return bool(CUT_VALUE.search(text))

    if any(map(CUT_NAME.search, root.get("properties", {}))):
        raise ValueError("this model's calls cannot have a name with `<`, `>`, a quote or padding")
    others = root.get("additionalProperties", root.get("unevaluatedProperties"))
    is_typed = isinstance(others, dict) and others.keys() & ASSERTIONS
    if root.keys() & EXCLUSIVE or (is_typed and _types(others, root) != {"string"}):
        raise ValueError("this model's calls need each argument under `properties`")
    # Within an argument, an object or an array has been read as JSON already.
    waiting = [(it, {"string"}) for it in root.get("properties", {}).values()]
    for schema, evident in waiting:
        if not isinstance(schema, dict) or not schema.keys() & ASSERTIONS:
            continue
        if not (types := _types(schema, root)) <= named(schema) | evident:
            raise ValueError("this model's calls need a `type` in place, and not behind a `$ref`")
        if "string" in types and not is_only_typed(schema):
            raise ValueError("this model's calls cannot tell a string from another type with rules")
        texts = [it for it in schema.get("enum", [schema.get("const")]) if isinstance(it, str)]
        if any(is_misread(it, _declared(schema) - types) for it in texts):
            raise ValueError("this model's calls would take a listed string for a tag or a value")
        parts = [schema.get("items"), *schema.get("properties", {}).values()]
        waiting += [(it, {"string", "object", "array"}) for it in parts]


def _branches(schema: Schema) -> list[Any]:
    return [it for keyword in ("anyOf", "oneOf", "allOf") for it in schema.get(keyword, [])]


def _unenforced(schema: Schema, root: Any) -> set[str]:
    asserted = schema.keys() & ASSERTIONS
    head = next((it for it in EXCLUSIVE if it in schema), None)
    if not _keeps_format(schema, head, root):
        return {"format"}
    if head in ("const", "enum"):
        values = [schema["const"]] if head == "const" else schema["enum"]
        validators = {
            it: Draft202012Validator({it: schema[it]}) for it in asserted & SCALAR - {head}
        }
        kept = {it for it, validator in validators.items() if all(map(validator.is_valid, values))}
        is_changed = _is_rounded(values, INTEGER_MAX) or any(map(_holds_a_fraction, values))
        return asserted - kept - (set() if is_changed else {head})
    if head == "allOf" and len(schema[head]) != 1:
        return {head}
    if head == "oneOf" and not _are_disjoint(schema[head], root):
        return {head}
    if head:
        is_implied = "type" in schema and _types(schema, root) <= _declared(schema)
        return asserted - {head, "type"} if is_implied else asserted - {head}
    if not (types := _declared(schema)):
        return asserted
    unenforced = asserted & GENERAL - {"type"}
    unenforced |= {it for kind in types for it in asserted & IGNORED.get(kind, set())}
    if "string" in types and schema.keys() & {"pattern", "format"}:
        unenforced |= asserted & ENFORCED["string"] - (set() if "format" in schema else {"pattern"})
        unenforced |= {"pattern"} if _leaves_its_string(schema.get("pattern", "")) else set()
    limits = [schema[it] for it in asserted & BOUNDS]
    if "number" in types and (_is_rounded(limits, EXACT_MAX) or _is_empty(schema)):
        unenforced |= asserted & BOUNDS
    if "object" in types:
        unenforced |= _unenforced_of_object(schema)
    return unenforced


def _keeps_format(schema: Schema, head: str | None, root: Any) -> bool:
    format = schema.get("format")
    if format not in ENFORCED_FORMATS + LOOSE_FORMATS or "string" not in _types(schema, root):
        return True
    if format in LOOSE_FORMATS:
        return False
    if head not in ("const", "enum"):
        return not head and "type" in schema
    compiler = GrammarCompiler(TokenizerInfo([]), max_threads=1, cache_enabled=False)
    grammar = compiler.compile_grammar(narrowed(format_grammar(format)))
    values = [schema["const"]] if head == "const" else schema["enum"]
    texts = [json.dumps(it) for it in values if isinstance(it, str)]
    return all(GrammarMatcher(grammar).accept_string(it) for it in texts)


def _unenforced_of_object(schema: Schema) -> set[str]:
    namers = schema.keys() & {"properties", "patternProperties", "propertyNames"}
    names, patterns = schema.get("properties", {}), schema.get("patternProperties", {})
    has_others = _allows_others(schema)
    is_open = namers - {"properties"} or has_others
    # It keeps only such names from being taken for an additional property's.
    are_plain = all(it.isascii() and set(it).isdisjoint(ESCAPED) for it in names)
    faults = {
        "required": not set(schema.get("required", [])) <= set(names),
        "patternProperties": (
            len(namers) > 1 or len(patterns) > 1 or any(map(_leaves_its_string, patterns))
        ),
        "propertyNames": len(namers) > 1 or "unevaluatedProperties" in schema,
        "additionalProperties": not are_plain if has_others else "propertyNames" in schema,
        "unevaluatedProperties": has_others and not are_plain,
        # One name could be written twice.
        "minProperties": is_open and schema.get("minProperties", 0) > 1,
    }
    return {keyword for keyword, is_so in faults.items() if is_so and keyword in schema}


def _allows_others(schema: Schema) -> bool:
    others = schema.get("additionalProperties", schema.get("unevaluatedProperties", False))
    return others is not False


def _is_empty(schema: Schema) -> bool:
    low, high = bounds_of(schema)
    return low > high


def _is_rounded(tree: Any, limit: int) -> bool:
    if isinstance(tree, dict | list):
        parts = tree.values() if isinstance(tree, dict) else tree
        return any(_is_rounded(it, limit) for it in parts)
    return isinstance(tree, int) and not -limit - 1 <= tree <= limit


def _holds_a_fraction(value: Any) -> bool:
    """Within a listed array or object, xgrammar would demand `0.69999999999999996` for `0.7`."""
    parts = value.values() if isinstance(value, dict) else value if isinstance(value, list) else []
    return any(
        f"{it:.17g}" != repr(it).removesuffix(".0")
        if isinstance(it, float)
        else _holds_a_fraction(it)
        for it in parts
    )


def _leaves_its_string(pattern: str) -> bool:
    """It keeps a raw quote out of a match only where it makes an automaton, with no long repeat."""

    def needs_an_escape(atom: str) -> bool:
        try:
            return any(map(re.compile(atom).fullmatch, ESCAPED))
        except re.error:
            return True

    if not any(map(needs_an_escape, set(ATOM.findall(pattern)))):
        return False
    if has_a_long_repeat(pattern):
        return True
    rules = str(Grammar.from_json_schema({"type": "string", "pattern": pattern}))
    return not re.search(r"^\S+ ::= Regex\(", rules, re.MULTILINE)


def _are_disjoint(branches: list[Any], root: Any) -> bool:
    """`oneOf` is enforced as `anyOf`, so each pair must differ in its types, its values or a tag."""

    def values(schema: Any) -> list[Any] | None:
        if not isinstance(schema := _resolved(schema, root), dict):
            return None
        return [schema["const"]] if "const" in schema else schema.get("enum")

    def differ_in_value(one: Any, other: Any) -> bool:
        ours, theirs = values(one), values(other)
        return bool(ours and theirs and not any(it in theirs for it in ours))

    def differ(one: Any, other: Any) -> bool:
        one, other = _resolved(one, root), _resolved(other, root)
        ours, theirs = (_types(it, root, are_implied=False) for it in (one, other))
        if ours.isdisjoint(theirs) or differ_in_value(one, other):
            return True
        if not ours == theirs == {"object"} or "type" not in one or "type" not in other:
            return False
        tags = set(one.get("required", [])) & set(other.get("required", []))
        fields = one.get("properties", {}), other.get("properties", {})
        return any(differ_in_value(fields[0].get(tag), fields[1].get(tag)) for tag in tags)

    return all(differ(it, other) for index, it in enumerate(branches) for other in branches[:index])


def _declared(schema: Schema) -> set[str]:
    """A number may be an integer."""
    if "type" not in schema:
        return set([kind for kind, keywords in IMPLYING.items() if schema.keys() & keywords][:1])
    types = {schema["type"]} if isinstance(schema["type"], str) else set(schema["type"])
    return types | {"integer"} if "number" in types else types


def _types(schema: Any, root: Any, are_implied: bool = True) -> set[str]:
    """Of all that it could allow. xgrammar infers a missing `type`, and a validator does not."""
    every = {"null", "boolean", *ENFORCED}
    if not isinstance(schema := _resolved(schema, root), dict):
        return every
    if branches := next((schema[it] for it in ("anyOf", "oneOf", "allOf") if it in schema), None):
        return set().union(*(_types(it, root, are_implied) for it in branches))
    if "const" in schema or "enum" in schema:
        values = [schema["const"]] if "const" in schema else schema["enum"]
        is_type = Draft202012Validator({}).is_type
        return {kind for kind in every if any(is_type(it, kind) for it in values)}
    return (_declared(schema) if are_implied or "type" in schema else set()) or every


def _resolved(schema: Any, root: Any) -> Any:
    if not isinstance(schema, dict) or "$ref" not in schema:
        return schema
    if re.search(r"~[01]|%[\da-fA-F]{2}", schema["$ref"]):
        raise ValueError("a `$ref` with an escape, such as `~1` or `%20`, cannot be enforced")
    start, *steps = schema["$ref"].split("/")
    for step in steps:
        root = root.get(step) if isinstance(root, dict) else None
    if start != "#" or root is None:
        raise ValueError("a `$ref` points at nothing in the schema")
    return root


def _parts(schema: Schema, root: Any) -> list[Any]:
    if "$ref" in schema:
        return [_resolved(schema, root)]
    if isinstance(names := schema.get("propertyNames"), dict):
        names.setdefault("type", "string")
    ones = "items unevaluatedItems additionalProperties unevaluatedProperties propertyNames"
    parts = [schema.get(it) for it in ones.split()]
    for keyword in ("anyOf", "oneOf", "allOf", "prefixItems"):
        parts += schema.get(keyword, [])
    for keyword in ("properties", "patternProperties"):
        parts += schema.get(keyword, {}).values()
    return parts


def _blurred(tree: Any) -> Any:
    if isinstance(tree, dict):
        return {key: _blurred(it) for key, it in tree.items() if key not in OVERLOOKED}
    return [_blurred(it) for it in tree] if isinstance(tree, list) else tree


def _meaning(schema: Any) -> Any:
    """Without those keys where they are annotations."""
    if not isinstance(schema, dict):
        return [_meaning(it) for it in schema] if isinstance(schema, list) else schema
    meaning = {}
    for keyword in schema.keys() & ASSERTIONS:
        if keyword in ("properties", "patternProperties"):
            meaning[keyword] = {name: _meaning(it) for name, it in schema[keyword].items()}
        else:
            is_literal = keyword in ("const", "enum")
            meaning[keyword] = schema[keyword] if is_literal else _meaning(schema[keyword])
    return meaning
