"""Checks a strict tool's call as it was parsed. A parser may not read what the grammar meant.

A client's `pattern` can take any time, so this runs only in a trial.
"""

import json
import re
from collections.abc import Iterator
from contextlib import suppress
from typing import Any

from jsonschema import Draft202012Validator, ValidationError, validators
from referencing import Registry


def _pattern(_: Any, pattern: str, value: Any, __: Any) -> Iterator[ValidationError]:
    """ECMA-262's classes are partly ASCII. What `re` cannot read is left to the grammar."""
    matches = (re.search(pattern, value, it) for it in (re.ASCII, re.UNICODE))
    with suppress(re.error):
        if isinstance(value, str) and not any(matches):
            yield ValidationError(pattern)


Validator = validators.extend(Draft202012Validator, {"pattern": _pattern})


def check(schemas: dict[str, list[Any]], calls: list[dict[str, str]]) -> None:
    """Raises ValueError unless each call satisfies a schema of its name."""
    for call in calls:
        subject = f"the model's call of `{call['name']}`"
        try:
            value = json.loads(call["arguments"] or "{}")
        except ValueError:
            raise ValueError(f"{subject} is not JSON") from None
        # The default registry would fetch a `$ref` from anywhere.
        judges = [Validator(it, registry=Registry()) for it in schemas[call["name"]]]
        first, *others = (next(it.iter_errors(value), None) for it in judges)
        if first and all(others):
            raise ValueError(f"{subject} breaks `{first.validator}` at `{first.json_path}`")
