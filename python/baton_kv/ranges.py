"""Lets a `number` with a bound have any decimals, and an exponent.

xgrammar would allow six decimals and no exponent, and so cut `2.5e-7` short as `2.5`. Its rules do
not say which bounds they came from. So a schema's number is first replaced by a mark, an `enum` that
holds its bounds, and the mark's rule is then written here.

A listed number gets a mark too, since xgrammar would allow `0.7` only as `0.69999999999999996`.
"""

import math
import re
import struct
from collections.abc import Iterable
from decimal import Decimal
from itertools import groupby
from typing import Any

from .lengths import Rules, written
from .subschemas import EXCLUSIVE, Schema

BOUNDS = {"minimum", "maximum", "exclusiveMinimum", "exclusiveMaximum"}

# Any integer that no real `enum` begins with.
MARK = -7_318_264_095_571_640_283
MARKED = re.compile(rf'\(\("{MARK}"\) \| \("(-?\d+)"\) \| \("(-?\d+)"\)\)')
LIST_MARK = MARK + 1
LISTED = re.compile(rf'\(\("{LIST_MARK}"\)((?: \| \("-?\d+"\))+)\)')

# A number that is not yet in its range must get there within so many decimals, so that a model
# which wants to stop cannot be made to write digits for ever.
DECIMALS_MAX, MANTISSA_DECIMALS_MAX = 24, 17
# With every mantissa, a range would be no regular language. These are 0.1 to 999.9.
MANTISSA_PLACES = range(-1, 3)
SMALLEST, LARGEST = Decimal("1e-324"), Decimal("1e308")
TEN = Decimal(10)

# The body of a rule. One that is empty matches no text.
Body = str


def bounds_of(schema: Schema) -> tuple[float, float]:
    """The least and the greatest double that it allows."""

    def bound(keyword: str, outwards: float) -> list[float]:
        exclusive = schema.get(f"exclusive{keyword.title()}")
        inner = outwards if exclusive is None else math.nextafter(exclusive, -outwards)
        return [float(schema.get(keyword, outwards)), inner]

    return max(bound("minimum", -math.inf)), min(bound("maximum", math.inf))


def marked(schema: Schema) -> Schema:
    values = [schema["const"]] if "const" in schema else schema.get("enum")
    if isinstance(values, list) and "$ref" not in schema and float in map(type, values):
        return _listed(values)
    types = schema.get("type")
    types = types if isinstance(types, list) else [types]
    if "number" not in types or not schema.keys() & BOUNDS or schema.keys() & EXCLUSIVE:
        return schema
    bits = struct.unpack("2q", struct.pack("2d", *bounds_of(schema)))
    mark = {"type": "number", "enum": [MARK, *bits]}
    others = [it for it in types if it not in ("number", "integer")]
    return schema | ({"anyOf": [mark, schema | {"type": others}]} if others else mark)


def _listed(values: list[Any]) -> Schema:
    def is_double(value: Any) -> bool:
        return type(value) in (int, float) and float(value) == value

    bits = {struct.unpack("q", struct.pack("d", it))[0] for it in values if is_double(it)}
    mark = {"type": "number", "enum": [LIST_MARK, *sorted(bits)]}
    others = [it for it in values if not is_double(it)]
    return {"anyOf": [mark, {"enum": others}]} if others else mark


def with_ranges(rules: str) -> str:
    added: Rules = {}

    def replace(mark: re.Match[str]) -> str:
        name = f"basic_number_from_{mark[1]}_to_{mark[2]}"
        if name not in added:
            added[name] = _range(*struct.unpack("2d", struct.pack("2q", *map(int, mark.groups()))))
        return name

    def spelled(mark: re.Match[str]) -> str:
        bits = [*map(int, re.findall(r"-?\d+", mark[1]))]
        doubles = struct.unpack(f"{len(bits)}d", struct.pack(f"{len(bits)}q", *bits))
        numbers = [Decimal(repr(it)) for it in doubles]
        # All or none, or `1e-` could go on only to another number. None if they are all short,
        # or a model that began `7` would be forced on to `7e-1`.
        has_exponents = any(abs(it.adjusted()) > 2 for it in numbers)
        return _either(_spellings(it, has_exponents) for it in numbers)

    return LISTED.sub(spelled, MARKED.sub(replace, rules)) + written(added)


def _spellings(number: Decimal, has_exponents: bool) -> Body:
    """With a few zeros after its last digit or none, and with an exponent or none."""

    def padded(exact: Decimal) -> Body:
        digits = f"{exact.normalize():f}"
        return f'"{digits}" ' + ('"0"{0, 3}' if "." in digits else '("." "0"{1, 3})?')

    power = number.adjusted() if number else 0
    sign = '"-"' if power < 0 else '"+"?'
    ways = [padded(number)] * (abs(power) <= DECIMALS_MAX)
    if has_exponents:
        ways.append(f'{padded(number.scaleb(-power))} [eE] {sign} "0"? "{abs(power)}"')
    return _either(ways)


def _range(low: float, high: float) -> Body:
    return _either([_unsigned(max(low, 0), high), _then('"-"', _unsigned(max(-high, 0), -low))])


def _unsigned(least: float, most: float) -> Body:
    if least > most:
        return ""
    # A text between the shortest texts of two doubles is read as a double between them.
    low = Decimal(repr(least))
    high = max(low, LARGEST) if most == math.inf else Decimal(repr(most))
    first, last = (max(it, Decimal(1)).adjusted() for it in (low, high))
    ways = [_digits(max(low, TEN**it * (it > 0)), high, it, -1) for it in sorted({first, last})]
    if last > first + 1:
        longest = "" if most == math.inf else last - 1
        ways.append(f"[1-9] [0-9]{{{first + 1},{longest}}} {_any('[0-9]', -1, -1)}")
    if low == 0:
        ways.append('"0" ("." "0"+)? [eE] [+\\-]? [0-9]{1,3}')
    if high > 0:
        ways += [_with_exponent(max(low, SMALLEST), high, it) for it in MANTISSA_PLACES]
    return _either(ways)


def _with_exponent(low: Decimal, high: Decimal, place: int) -> Body:
    """The numbers whose mantissa begins with the digit that counts `10**place`."""

    def mantissas(low: Decimal, high: Decimal, decimals_max: int) -> Body:
        digits = _digits(max(low, TEN**place), high, place, decimals_max)
        return _then('"0"', digits) if place < 0 else digits

    def exponents(least: int, most: int) -> Body:
        def integers(least: int, most: int) -> Body:
            return _either(_digits(Decimal(least), Decimal(most), it, 0) for it in range(3))

        signed = [_then('"+"?', integers(least, most)), _then('"-"', integers(-most, -least))]
        return _then("[eE]", _either(signed))

    first, last = low.adjusted() - place, high.adjusted() - place
    ways = [
        _then(mantissas(low / TEN**it, high / TEN**it, MANTISSA_DECIMALS_MAX), exponents(it, it))
        for it in sorted({first, last})
    ]
    # One that is itself in the range can stop anywhere, so it needs no limit.
    every = [mantissas(SMALLEST, LARGEST, MANTISSA_DECIMALS_MAX), mantissas(low, high, -1)]
    return _either([*ways, _then(_either(every), exponents(first + 1, last - 1))])


def _digits(low: Decimal, high: Decimal, place: int, decimals_max: int) -> Body:
    """The digits from the one that counts `10**place` onwards, which add up to a value in that range.

    A negative `decimals_max` is no limit.
    """
    unit = TEN**place
    if low > high or high < 0 or low >= 10 * unit:
        return ""
    if -place > (DECIMALS_MAX if decimals_max < 0 else decimals_max):
        return '""' * (low <= 0)
    if low <= 0 and (high == 0 or high >= 10 * unit):
        return _any("[0-9]" if high else "[0]", place, decimals_max)
    rests = [
        _digits(low - it * unit, high - it * unit, place - 1, decimals_max) for it in range(10)
    ]
    ways, point = ['""'] * (place < 0 and low <= 0), '"." ' * (place == -1)
    for rest, digits in groupby(range(10), rests.__getitem__):
        ways.append(_then(f"{point}[{''.join(map(str, digits))}]", rest))
    return _either(ways)


def _any(digit: str, place: int, decimals_max: int) -> Body:
    most = "" if decimals_max < 0 else decimals_max + min(place + 1, 0)
    if place < -1:
        return f"{digit}{{0,{most}}}"
    whole = f"{digit}{{{place + 1}}}" if place >= 0 else '""'
    return whole + f' ("." {digit}{{1,{most}}})?' * (decimals_max != 0)


def _either(ways: Iterable[Body]) -> Body:
    some = [*filter(None, ways)]
    return f"({' | '.join(some)})" if len(some) > 1 else "".join(some)


def _then(*parts: Body) -> Body:
    return " ".join(parts) if all(parts) else ""
