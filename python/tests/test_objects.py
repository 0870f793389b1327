"""Which properties an object's grammar allows, and in what order."""

import json
import random
from itertools import permutations

import pytest
from jsonschema import Draft202012Validator
from matching import INTEGER, in_style, judge, judge_of_tag

LISTED = {"type": "object", "properties": dict.fromkeys("abcd", INTEGER)}
CLOSED = LISTED | {"additionalProperties": False}
ORDERS = ["".join(it) for count in range(6) for it in permutations("abcdx", count)]


def in_json(names):
    return "{" + ", ".join(f'"{it}": 1' for it in names) + "}"


def in_xml(names):
    return "".join(f"<parameter={it}>1</parameter>" for it in names)


def test_an_objects_properties_may_come_in_any_order():
    assert judge({"type": "object", "properties": {"a": {}, "b": {}}})('{"b": 1, "a": 2}')


@pytest.mark.parametrize("required", ["", "b", "db", "abcd"])
@pytest.mark.parametrize("counts", [{}, {"minProperties": 3}, {"maxProperties": 4}], ids=str)
@pytest.mark.parametrize("rules", [LISTED, CLOSED], ids=["open", "closed"])
def test_only_required_properties_have_an_order_and_only_in_json(rules, counts, required):
    rules = rules | counts | {"required": [*required]}
    as_json, as_xml = judge(rules), judge_of_tag(in_style("qwen_xml", rules))
    for names in ORDERS:
        is_valid = Draft202012Validator(rules).is_valid(json.loads(in_json(names)))
        # An unlisted name waits for the required ones.
        is_led = set(required) <= set(names.partition("x")[0])
        is_in_order = [it for it in names if it in required] == sorted(required)
        assert as_xml(in_xml(names)) == (is_valid and is_led), names
        assert as_json(in_json(names)) == (is_valid and is_led and is_in_order), names


@pytest.mark.parametrize("early", ["tax", "tax_amount", "ta"])
def test_a_property_that_comes_early_is_not_bent_into_a_later_one(early):
    properties = dict.fromkeys(["total", early, "tax_rate", "title"], INTEGER)
    allows = judge({"properties": properties, "required": ["total", early]})
    assert not allows('{"ta', is_whole=False)
    assert allows(in_json(["title", "total", "tax_rate", early]))
    assert allows(in_json(["total", early, "tax_rate"]))


def test_a_listed_property_comes_only_once():
    assert not judge(LISTED)(in_json("aba"))
    assert not judge_of_tag(in_style("qwen_xml", LISTED))(in_xml("aba"))


def test_no_comma_follows_the_last_property_that_an_object_can_have():
    for rules in [CLOSED, CLOSED | {"required": [*"abcd"]}, LISTED | {"maxProperties": 4}]:
        assert not judge(rules)(in_json("abcd").replace("}", ","), is_whole=False)


@pytest.mark.parametrize("is_required", [False, True])
def test_an_object_may_have_more_properties_than_a_rule_has_flags(is_required):
    names = [f"p{it}" for it in range(300)]
    rules = CLOSED | {"properties": dict.fromkeys(names, INTEGER), "required": names * is_required}
    assert judge(rules)(in_json(names)) and judge(rules)(in_json(names[::-1])) != is_required
    assert judge_of_tag(in_style("qwen_xml", rules))(in_xml(names))


def test_a_map_may_have_thousands_of_names():
    assert judge({"type": "object", "additionalProperties": INTEGER})(in_json(range(3000)))


def test_a_property_that_comes_early_is_not_bent_into_an_earlier_one():
    properties = {"tax_rate": INTEGER, "total": INTEGER, "tax": INTEGER}
    allows = judge({"properties": properties, "required": ["total", "tax"]})
    assert allows('{"tax"', is_whole=False) or not allows('{"tax', is_whole=False)


def test_a_name_that_can_be_begun_can_be_finished():
    """And the schema's own order is always allowed, with nothing required left out."""
    rng, pool = random.Random(0), "tax tax_rate tax_due ta total totals id idle name".split()
    for _ in range(300):
        names = rng.sample(pool, 5)
        required = [f"{it}x" for it in range(rng.choice([0, 0, 40]))] + rng.sample(names, 3)
        listed = [it for it in required if it not in names] + names
        rules = CLOSED | {"properties": dict.fromkeys(listed, INTEGER), "required": required}
        allows, written = judge(rules), listed[:-5]
        assert allows(in_json(listed))
        for _ in names:
            start = in_json([*written, ""]).removesuffix('": 1}')
            unwritten = [it for it in names if it not in written]
            ways = [it for it in unwritten if allows(f'{start}{it}"', is_whole=False)]
            assert ways == [it for it in unwritten if allows(start + it[:3], is_whole=False)], rules
            assert allows(in_json(written)) == ({*required} <= {*written})
            written.append(rng.choice(ways))
