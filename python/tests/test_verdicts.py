"""The gateway's verdict on a random value is that of the `jsonschema` package, with `regex` for its patterns."""

import json
import random
from fractions import Fraction

import pytest
import regex
from jsonschema import Draft202012Validator, ValidationError, validators
from test_arguments import run_parser

CLASSES = [r"\p{L}", r"[\p{L} '-]", r"\P{Lu}", "[^<>]", "[ab]", ".", r"\d", "a", "é", " ", "ab"]
COUNTS = ["", "", "?", "*", "+", "{2}", "{0,3}", "{2,}", "{1,40}", "{1,100}", "{3,5000}"]
NUMBERS = [0, 1, 1.0, -2, 3, 7, 0.5, 19.99, 0.9999999999999999, 1e-7, 2**53 + 1, 10**25, 10**25 + 1]
NAMES = ["a", "b", "é", "ab"]
TYPES = ["null", "boolean", "integer", "number", "string", "array", "object"]


def search(pattern, text):
    return regex.search(pattern.replace("$", r"\Z"), text, timeout=1)


def keeps_pattern(validator, pattern, value, schema):
    if isinstance(value, str) and not search(pattern, value):
        yield ValidationError("pattern")


def keeps_factor(validator, factor, value, schema):
    """The package's own divides in binary."""
    if validator.is_type(value, "number") and Fraction(str(value)) % Fraction(str(factor)):
        yield ValidationError("multipleOf")


def keeps_one(validator, branches, value, schema):
    """The package's own lists every error of every branch, which a deep tree has too many of."""
    if not any(validator.evolve(schema=it).is_valid(value) for it in branches):
        yield ValidationError("anyOf")


Independent = validators.extend(
    Draft202012Validator, {"pattern": keeps_pattern, "multipleOf": keeps_factor, "anyOf": keeps_one}
)


def draw_pattern(rng, depth=2):
    def part():
        if depth and rng.random() < 0.4:
            return "|".join(draw_pattern(rng, depth - 1) for _ in range(rng.randint(1, 2)))
        return rng.choice(CLASSES)

    return "".join(f"(?:{part()}){rng.choice(COUNTS)}" for _ in range(rng.randint(1, 2)))


def draw_text(rng):
    letters = rng.choice(["ab", "ab é", "aΩ1<", "a"])
    return "".join(rng.choices(letters, k=rng.choice([0, 1, 2, 3, 4, 6, 9, 41, 101])))


def draw_value(rng, depth=2):
    count = range(rng.randint(0, 3))
    match rng.randrange(5 if depth else 3):
        case 0:
            return rng.choice(NUMBERS)
        case 1:
            return draw_text(rng)
        case 2:
            return rng.choice([None, True, False, *NAMES])
        case 3:
            return [draw_value(rng, depth - 1) for _ in count]
    return {rng.choice(NAMES): draw_value(rng, depth - 1) for _ in count}


def draw_schema(rng, depth, definitions):
    def inner():
        return draw_schema(rng, depth - 1, definitions)

    def several():
        return [inner() for _ in range(rng.choice([1, 2, 2, 5]))]

    def defined():
        definition = inner()
        if not definitions or rng.random() < 0.5:
            definitions[str(len(definitions))] = definition
        return f"#/$defs/{rng.choice([*definitions])}"

    def each(keywords, draw):
        return [lambda it=it: {it: draw()} for it in keywords.split()]

    rules = [
        *each("type", lambda: rng.sample(TYPES, rng.randint(1, 5))),
        *each("const", lambda: draw_value(rng, 1)),
        *each("enum", lambda: [draw_value(rng, 1) for _ in range(rng.choice([2, 30]))]),
        *each("pattern pattern", lambda: f"^{draw_pattern(rng)}$"),
        *each("minimum maximum exclusiveMinimum exclusiveMaximum", lambda: rng.choice(NUMBERS)),
        *each("multipleOf", lambda: rng.choice([0.01, 0.5, 2, 7, 1001])),
        *each("minLength maxLength minItems maxItems minProperties", lambda: rng.randint(0, 3)),
        *each("required", lambda: rng.sample(NAMES, 1)),
        *each("uniqueItems", lambda: True),
        *each("dependentRequired", lambda: {"a": ["b"]}),
    ]
    outer = [
        *each("allOf anyOf oneOf prefixItems", several),
        *each("not items contains additionalProperties propertyNames", inner),
        *each("unevaluatedItems unevaluatedProperties", inner),
        *each("properties properties dependentSchemas", lambda: {rng.choice(NAMES): inner()}),
        *each("patternProperties", lambda: {rng.choice(["^a", "b$"]): inner()}),
        *each("$ref", defined),
        lambda: {"if": inner(), "then": inner(), "else": inner()},
    ]
    if rng.random() < 0.1:
        return rng.random() < 0.5
    drawn = rng.choices(rules + outer * 3 * bool(depth), k=rng.randint(1, 3))
    return {keyword: it for draw in drawn for keyword, it in draw().items()}


def mixed(rng):
    rules = draw_schema(rng, 3, definitions := {})
    return {"allOf": [rules], "$defs": definitions}, draw_value(rng)


def patterns(rng):
    start, end = rng.choice(["^", "^", ""]), rng.choice(["$", "$", ""])
    return {"pattern": start + draw_pattern(rng) + end}, draw_text(rng)


def trees(rng):
    kinds = range(rng.randint(2, 40))
    node = {"anyOf": [{"$ref": f"#/$defs/{it}"} for it in kinds]}
    tag = rng.choice([lambda it: {"const": it}, lambda it: {"minimum": it, "maximum": it}])
    parts = {it: {"properties": {"type": tag(it), "children": {"items": node}}} for it in kinds}
    tree = {"type": rng.choice([0, -1])}
    for _ in range(rng.randint(1, 70)):
        tree = {"type": rng.choice(kinds), "children": [{"type": rng.choice(kinds)}, tree]}
    return json.loads(json.dumps(node | {"$defs": parts})), tree


@pytest.mark.parametrize(("draw", "count"), [(mixed, 10_000), (patterns, 3000), (trees, 60)])
def test_the_gateway_agrees_with_an_independent_validator(draw, count):
    rng, cases = random.Random(0), []
    while len(cases) < count:
        schema, value = draw(rng)
        try:
            cases.append((schema, value, Independent(schema).is_valid(value)))
        except TimeoutError:
            # `regex` backtracks.
            continue
    assert count / 5 < sum(is_valid for *_, is_valid in cases) < count * 4 / 5
    answers = run_parser([{"schema": it[0], "text": json.dumps(it[1])} for it in cases])
    for (schema, value, is_valid), answer in zip(cases, answers, strict=True):
        assert not answer.get("refusal"), schema
        assert (answer["error"] is None) == is_valid, (schema, value, answer["error"])
        assert is_valid or " breaks " in answer["error"], (schema, value)
