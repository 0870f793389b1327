"""Reads what a run left in a folder for each host, and prints tables in Markdown."""

import json
import subprocess
import sys
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from fleet import Fleet, Host

Line = dict[str, Any]


def files(hosts: list[Host], name: str) -> list[Path]:
    paths = [Path(host.name, name) for host in hosts]
    for path in (it for it in paths if not it.exists()):
        print(f"{path} is missing, and the report leaves it out", file=sys.stderr)
    return [it for it in paths if it.exists()]


def read(host: Host, name: str) -> list[Line]:
    """Leaves out a last line that is unfinished."""
    return [json.loads(it) for path in files([host], f"{name}.jsonl") for it in path.read_text().split("\n")[:-1]]


def merge(fleet: Fleet, hosts: list[Host], name: str, marks: list[str], *flags: str) -> str:
    """The report of those hosts' generators of that name."""
    command = [fleet.program, "bench", "merge", *flags, *(f"--mark={it}" for it in marks)]
    return subprocess.run([*command, *files(hosts, f"{name}.bench")], stdout=subprocess.PIPE, text=True, check=False).stdout


def merged(fleet: Fleet, hosts: list[Host], name: str, marks: list[str]) -> Line:
    return dict(json.loads(merge(fleet, hosts, name, marks, "--json").splitlines()[0]))


def row(*cells: object) -> None:
    shown = (f"{it:,.{0 if it >= 100 else 1 if it >= 10 else 2}f}" if isinstance(it, float) else it for it in cells)
    print("|", " | ".join(map(str, shown)), "|")


def head(*cells: str) -> None:
    print()
    row(*cells)
    row(*["---"] * len(cells))


def share(values: Iterable[float], part: float) -> float:
    ordered = sorted(values)
    return float(ordered[min(int(len(ordered) * part), len(ordered) - 1)])


def spread(name: str, values: dict[str, float]) -> None:
    if values:
        row(name, *(share(values.values(), it) for it in (0.5, 0.9, 1)), max(values, key=lambda it: values[it]))
