"""Holds the grammar and the gateway's check against public schemas, whose instances are labelled.

    python tests/measure_schemas.py [--calls] FOLDER...

A folder is `maskbench/data` of guidance-ai/jsonschemabench, or `validation/tests` of the JSON Schema
Test Suite. With `--calls` each instance is the arguments of a strict call in Qwen's XML.
It prints each wrong verdict, and then the counts.
"""

import json
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from matching import judge
from test_arguments import forced_call, run_parser

AS_CALLS = "--calls" in sys.argv
DRAFT = 2020


def is_of_the_draft(group):
    def holds(term):
        number = int(term.lstrip("<="))
        return {"<": DRAFT <= number, "=": DRAFT == number}.get(term[0], DRAFT >= number)

    terms = group.get("compatibility", "3").split(",")
    return all(map(holds, terms)) or (terms[0][0] in "<=" and holds(terms[-1]))


def groups_in(file):
    content = json.loads(file.read_text())
    return [content] if "schema" in content else [*filter(is_of_the_draft, content["tests"])]


def as_call(arguments):
    def written(it):
        return it if isinstance(it, str) else json.dumps(it, ensure_ascii=False)

    tags = (f"<parameter={name}>\n{written(it)}\n</parameter>\n" for name, it in arguments.items())
    return f"<tool_call>\n<function=w>\n{''.join(tags)}</function>\n</tool_call>"


def measure(files):
    counts, requests, cases = Counter(), [], []
    for file, group in [(path, it) for path in files for it in groups_in(path)]:
        schema, name = group["schema"], f"{file.name} {group.get('description', '')}"
        counts["schemas"] += 1
        try:
            allows = forced_call("qwen3_coder", schema) if AS_CALLS else judge(json.dumps(schema))
        except (ValueError, TypeError, AttributeError, RecursionError):
            counts["schemas refused by the grammar"] += 1
            continue
        tools = [{"name": "w", "parameters": schema, "strict": True}]
        request = {"calls": "qwen3_coder", "tools": tools} if AS_CALLS else {"schema": schema}
        requests.append(request | {"text": ""})
        cases.append((name, None, None))
        for test in group.get("tests", []):
            if AS_CALLS and not isinstance(test["data"], dict):
                continue
            text = as_call(test["data"]) if AS_CALLS else json.dumps(test["data"])
            try:
                is_allowed = allows(text)
            except ValueError:
                is_allowed = False
                print("the matcher has failed:", name)
            requests.append(request | {"text": text})
            cases.append((name, test, is_allowed))
    for (name, test, is_allowed), answer in zip(cases, run_parser(requests), strict=True):
        if answer["refusal"]:
            if not test:
                counts["schemas refused by the gateway"] += 1
                print("refused:", name, answer["refusal"])
        elif test:
            label = "valid" if test["valid"] else "invalid"
            counts[label] += 1
            outcome = "blocked" if not is_allowed else "failed" if answer["error"] else "served"
            # Between tags, `"1"` is written as `1` is.
            if AS_CALLS and outcome == "served":
                outcome += " otherwise" * (
                    json.loads(answer["calls"][0]["arguments"]) != test["data"]
                )
            counts[f"{label}, {outcome}"] += 1
            if (label, outcome) in [("valid", "failed"), ("invalid", "served")]:
                print(f"{label}, {outcome}:", name, "|", test.get("description"), answer["error"])
    sys.stdout.flush()
    return counts


if __name__ == "__main__":
    files = sorted(file for it in sys.argv[1:] if it[0] != "-" for file in Path(it).glob("*.json"))
    with ProcessPoolExecutor(3) as pool:
        total = sum(pool.map(measure, [files[it::100] for it in range(100)]), Counter())
    print(json.dumps(dict(sorted(total.items())), indent=2))
