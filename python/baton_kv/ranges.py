"""Regular expressions for the numbers that a schema allows, however they are written.

llguidance's own allow no exponent beside a bound, and so would cut `2.5e-7` short as `2.5`.
"""

import json
import math
from collections.abc import Iterator
from decimal import ROUND_CEILING, ROUND_FLOOR, Context, Decimal

from .lark import Body, Rules, either, literal, then
from .subschemas import Branch, values_of

BOUNDS = {"minimum", "maximum", "exclusiveMinimum", "exclusiveMaximum"}
INTEGER, ZERO = "/-?(0|[1-9][0-9]*)/", r"/-?0(\.0+)?([eE][+-]?[0-9]{1,3})?/"
POSITIVE = r"/([1-9][0-9]*(\.[0-9]+)?|0\.0*[1-9][0-9]*)([eE][+-]?[0-9]{1,3})?/"
ANY_NUMBER = r"/-?(0|[1-9][0-9]*)(\.[0-9]+)?([eE][+-]?[0-9]{1,3})?/"

# A digit's place is the power of ten that it counts. With a mantissa that began at any place, a range
# would be no regular language. These hold all 17 digits of a double on either side of the point.
MANTISSA_PLACES = range(-17, 18)
# A number that is not yet in its range must get there within so many decimals, so that a model
# which wants to stop cannot be made to write digits for ever.
DECIMALS_MAX = 36
# Each digit of a bound nests its pattern deeper. Further ones are left to the gateway's check.
BOUND_DIGITS_MAX = 40
SMALLEST, LARGEST = Decimal("1e-324"), Decimal("9e308")


def bounds_of(branch: Branch, is_integer: bool) -> tuple[float, float]:
    """The least and the greatest number that it allows."""

    def limits(keyword: str, inwards: int) -> Iterator[float]:
        for it in branch:
            limit, exclusive = it.get(keyword), it.get(f"exclusive{keyword.title()}")
            # In older drafts, it only says whether the other limit is exclusive.
            if isinstance(exclusive, bool):
                exclusive = limit if exclusive else None
            if limit is not None:
                yield inwards * math.ceil(_as_written(inwards * limit)) if is_integer else limit
            if exclusive is not None and is_integer:
                yield inwards * (math.floor(_as_written(inwards * exclusive)) + 1)
            elif exclusive is not None:
                yield math.nextafter(exclusive, inwards * math.inf)

    low = max(limits("minimum", 1), default=-math.inf)
    return low, min(limits("maximum", -1), default=math.inf)


def numbers(rules: Rules, branch: Branch, is_integer: bool) -> Body:
    low, high = bounds_of(branch, is_integer)
    if (low, high) == (-math.inf, math.inf):
        body = INTEGER if is_integer else ANY_NUMBER
    else:
        positive = _magnitudes(rules, low, high, is_integer)
        negative = then('"-"', _magnitudes(rules, -high, -low, is_integer))
        body = either([('"0"' if is_integer else ZERO) * (low <= 0 <= high), positive, negative])
    for factor in values_of(branch, "multipleOf"):
        if body and is_integer and type(factor) is int and 0 < factor <= 1000:
            multiples = json.dumps({"type": "integer", "minimum": 0, "multipleOf": factor})
            body = rules.intersection([f"({body})", f'("-"? %regex {multiples})'])
        else:
            rules.left_out.add("multipleOf")
    return rules.terminal(body)


def listed_numbers(values: list[float], is_integer: bool) -> Body:
    """Each with a few zeros after its last digit or none. Integers alone are written as integers."""
    if is_integer or float not in map(type, values):
        return either(literal(str(int(_as_written(it)))) for it in values)
    exact = [*map(_as_written, values)]
    # All have an exponent or none, or `1e-` could go on only to another number. None if they are
    # all short, or a model that began `7` would be forced on to `7e-1`.
    has_exponents = any(abs(it.adjusted()) > 2 for it in exact)

    def padded(number: Decimal) -> str:
        digits = f"{number.normalize():f}"
        return digits.replace(".", r"\.") + ("0{0,3}" if "." in digits else r"(\.0{1,3})?")

    def spellings(number: Decimal) -> Body:
        power = number.adjusted() if number else 0
        scaled = (
            f"/{padded(number.scaleb(-power))}[eE]{'-' if power < 0 else '[+]?'}0?{abs(power)}/"
        )
        return either([f"/{padded(number)}/", scaled * has_exponents])

    return either(map(spellings, exact))


def _as_written(number: float) -> Decimal:
    return Decimal(repr(number))


def _magnitudes(rules: Rules, least: float, most: float, is_integer: bool) -> Body:
    """The positive numbers in that range."""
    if most <= 0 or least > most:
        return ""
    if least <= 0 and most == math.inf:
        return "/[1-9][0-9]*/" if is_integer else POSITIVE
    # A text between the shortest texts of two doubles is read as a double between them.
    low = max(_as_written(least), Decimal(1) if is_integer else SMALLEST)
    high = min(_as_written(most), LARGEST)
    low = Context(BOUND_DIGITS_MAX, ROUND_FLOOR).plus(low)
    high = Context(BOUND_DIGITS_MAX, ROUND_CEILING).plus(high)
    first, last = low.adjusted(), high.adjusted()
    # Each band has the places where a number's first digit may be, and what its digits must match.
    at_least = [_digits_from(low)] if least > 0 else []
    at_most = [_digits_to(high)] if most < math.inf else []
    bands = [(first, last, at_least + at_most)]
    if first < last:
        bands = [(first, first, at_least)] * len(at_least) + [(last, last, at_most)] * len(at_most)
        bands += [(first + len(at_least), last - len(at_most), [])]

    def band(lowest: int, highest: int, digits: list[Body]) -> Body:
        shape = (
            _plain(lowest, highest, "")
            if is_integer
            else rules.once(_scaled, rules, lowest, highest)
        )
        return shape and f"({' & '.join([shape, *digits])})"

    return either(band(*it) for it in bands if it[0] <= it[1])


def _plain(lowest: int, highest: int, fraction: str) -> Body:
    """Numbers with no exponent, whose first digit is at one of those places."""
    whole = f"/[1-9][0-9]{{{max(lowest, 0)},{highest}}}{fraction}/" if highest >= 0 else ""
    zeros = range(max(-highest, 1) - 1, min(-lowest, DECIMALS_MAX))
    rest = "[0-9]*" if "+" in fraction else "[0-9]{0,17}"
    return either([whole, rf"/0\.0{{{zeros[0]},{zeros[-1]}}}[1-9]{rest}/" if zeros else ""])


def _scaled(rules: Rules, lowest: int, highest: int) -> Body:
    """Numbers whose first digit counts for one of those places, once any exponent is applied."""
    ways = [_plain(lowest, highest, r"(\.[0-9]+)?")]
    for place in MANTISSA_PLACES:
        mantissa = rules.terminal(_plain(place, place, rf"(\.[0-9]{{1,{DECIMALS_MAX}}})?"))
        # A number that is too small for a double is read as zero, which is in such a band's range.
        least = -999 if lowest == SMALLEST.adjusted() and highest > lowest else lowest - place
        ways.append(f"{mantissa} {rules.once(_exponents, least, highest - place)}")
    return either(ways)


def _exponents(least: int, most: int) -> Body:
    def unsigned(least: int, most: int) -> Body:
        ways = "|".join(_integers(max(least, 0), most))
        return ways and f"/0?({ways})/"

    signed = [then('"+"?', unsigned(least, most)), then('"-"', unsigned(-most, -least))]
    return then("/[eE]/", either(signed))


def _integers(least: int, most: int) -> Iterator[str]:
    """Patterns for those integers. Each has fixed digits, one digit's range, and then any digits."""
    while least <= most:
        free = 0
        while least and least % 10 ** (free + 1) == 0 and least + 10 ** (free + 1) - 1 <= most:
            free += 1
        fixed, digit = divmod(least // 10**free, 10)
        count = min(10 - digit, (most + 1 - least) // 10**free)
        yield f"{fixed or ''}[{digit}-{digit + count - 1}]" + "[0-9]" * free
        least += count * 10**free


def _digits_from(bound: Decimal) -> Body:
    """Texts whose significant digits, wherever their point is, count for no less than the bound's."""
    rest = "[0-9.]*"
    for digit in reversed(_significant(bound)):
        rest = rf"\.?({digit}{rest}" + f"|[{digit + 1}-9][0-9.]*" * (digit < 9) + ")"
    return rf"/(0\.0*)?{rest}([eE].*)?/"


def _digits_to(bound: Decimal) -> Body:
    """Likewise, for no more."""
    digits, rest = _significant(bound), "[0.]*"
    for index, digit in reversed([*enumerate(digits)]):
        smallest = 0 if index else 1
        less = f"|[{smallest}-{digit - 1}][0-9.]*" * (digit > smallest)
        rest = rf"(\.?({digit}{rest}{less}))" + "?" * bool(index)
    return rf"/(0\.0*)?{rest}([eE].*)?/"


def _significant(number: Decimal) -> list[int]:
    return [*map(int, "".join(map(str, number.as_tuple().digits)).strip("0"))]
