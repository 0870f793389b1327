"""A `number` with bounds allows the numbers between them, however they are written, and no other."""

import math
import random
from decimal import Decimal

import pytest
from jsonschema import Draft202012Validator
from matching import judge

BOUNDS = [0, 1, -1, 0.5, -2.5, 5, 100, 99.99, 1e-9, 2.5e-7, -1e-30, 6.02e23, 1e300, 0.1 + 0.2]


def spellings(number):
    exact = Decimal(repr(number))
    yield repr(number)
    if exact.as_tuple().exponent >= -24:
        yield f"{exact:f}"
    for exponent in range(exact.adjusted() - 17, exact.adjusted() + 18, 3):
        yield f"{exact.scaleb(-exponent):f}e{exponent}"
        yield f"{exact.scaleb(-exponent):f}E{exponent:+03}"


def test_a_number_with_a_bound_may_have_an_exponent():
    allows = judge({"type": ["number", "null"], "minimum": 0})
    assert all(map(allows, ["2.5e-7", "0.0000004", "100e-9", f"1.{'23' * 20}e5", "null"]))
    assert not any(map(allows, ["-2.5e-7", "01", "1.", ".5", "1e", "1.e5", "00.5e1", ""]))


def test_a_number_with_a_bound_may_have_an_exponent_after_any_mantissa():
    allows = judge({"type": "number", "minimum": 0, "maximum": 2000})
    assert allows("1500e-9") and allows("0.0002e7") and not allows("1500e1")


@pytest.mark.parametrize("low", [-101, -7, 0, 0.5, 10, 2**63 - 9])
def test_an_integer_keeps_to_its_bounds_and_its_factor(low):
    rules = {"type": "integer", "exclusiveMinimum": low, "maximum": low + 95, "multipleOf": 3}
    allows, is_valid = judge(rules), Draft202012Validator(rules).is_valid
    assert all(allows(str(it)) == is_valid(it) for it in range(int(low) - 20, int(low) + 120))


@pytest.mark.parametrize("seed", range(60))
def test_a_grammar_allows_just_the_numbers_that_a_validator_does(seed):
    draw = random.Random(seed)
    low, high = sorted(draw.sample(BOUNDS, 2))
    bounds = [(draw.choice(["minimum", "exclusiveMinimum"]), low)]
    bounds += [(draw.choice(["maximum", "exclusiveMaximum"]), high)]
    rules = {"type": "number"} | dict(draw.sample(bounds, draw.choice([1, 2, 2])))
    allows, is_valid = judge(rules), Draft202012Validator(rules).is_valid
    numbers = [math.nextafter(it, to) for it in BOUNDS for to in (-math.inf, it, math.inf)]
    numbers += [float(f"{it * draw.uniform(-3, 3):.{draw.randint(1, 17)}g}") for it in BOUNDS * 9]
    for text in (it for number in numbers for it in spellings(number)):
        assert allows(text) == is_valid(float(text)), (rules, text)


def test_a_number_that_is_not_yet_in_its_range_cannot_run_on_for_ever():
    allows = judge({"type": "number", "exclusiveMinimum": 0, "maximum": 1})
    for start in ["0.", "8.5", "85.", "8", "8e-"]:
        assert allows(start, is_whole=False) and not allows(start + "0" * 40, is_whole=False)


@pytest.mark.parametrize(
    ("style", "call"),
    [
        ("json", '{"a": @}'),
        ("qwen_xml", "<parameter=a>@</parameter>"),
        ("glm_xml", "<arg_key>a</arg_key><arg_value>@</arg_value>"),
        ("minimax_xml", '<parameter name="a">@</parameter>'),
        ("deepseek_xml", '<｜DSML｜parameter name="a" string="false">@</｜DSML｜parameter>'),
    ],
)
def test_so_may_an_argument_of_a_call(style, call):
    rules = {"type": "object", "properties": {"a": {"type": "number", "minimum": 0, "maximum": 1}}}
    format = {"type": "json_schema", "style": style, "json_schema": rules}
    allows = judge({"type": "structural_tag", "format": format}, "structural_tag")
    assert allows(call.replace("@", "2.5e-7")) and not allows(call.replace("@", "2.5"))


def test_a_range_of_one_number_allows_it_and_an_empty_one_is_refused():
    allows = judge({"type": "number", "minimum": 1e-7, "maximum": 1e-7})
    assert allows("1e-7") and not allows("0")
    with pytest.raises(ValueError, match="no answer could keep to it"):
        judge({"type": "number", "exclusiveMinimum": 1, "maximum": 1})
