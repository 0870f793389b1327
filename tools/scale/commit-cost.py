#!/usr/bin/env python3
"""Runs fleets of two builds side by side, and prints what committing each token costs.

    tools/scale/commit-cost.py main|alone|zone SEED OLD_BATON NEW_BATON

It wants 32 cores. The fleets keep their state, logs and reports under target/commit-cost, which must be
on a real disk. See journal/what-a-commit-costs.md.
"""

import json
import os
import re
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

MAIN = "--duration 300 --warmup 120 --drain 10"
BUSY = "--http2 --prefill 2 --decode 8 --rate 240"
ZONE = (
    "--zones 3 --gateways 6 --prefill 60 --decode 240 --pages 30000 --page-bytes 128 --http2 "
    "--threads 2 --warmup 20 --drain 30 --zone-failure lost"
)
HEAVY = "--rate 200 --extra 0..50=documents:0.1 --duration 50"


class Fleet(NamedTuple):
    """One run of `baton bench`. Its name begins with the build that it uses."""

    name: str
    cores: int
    flags: str


JOBS = {
    "main": [
        Fleet("old-1.0", 5, f"{MAIN} --load 1.0"),
        Fleet("new-1.0", 5, f"{MAIN} --load 1.0"),
        Fleet("new-1.0-sampled", 5, f"{MAIN} --load 1.0 --sampled"),
        Fleet("old-240", 5, f"{MAIN} {BUSY}"),
        Fleet("new-240", 5, f"{MAIN} {BUSY}"),
        Fleet("new-240-sampled", 5, f"{MAIN} {BUSY} --sampled"),
    ],
    "alone": [Fleet("new-alone", 5, "--duration 40 --warmup 15 --drain 1 --load 1.0 --sampled")],
    "zone": [
        Fleet("new-100-sampled", 8, f"{ZONE} --rate 100 --duration 30 --sampled"),
        Fleet("new-200-sampled", 12, f"{ZONE} {HEAVY} --sampled"),
        Fleet("old-200", 12, f"{ZONE} {HEAVY}"),
    ],
}


def commit_times(directory: Path) -> dict[str, float]:
    """Reads the gateway's histogram of commit times: its sum, its count, and each bucket by its bound."""
    nodes = json.loads(next(directory.glob("baton-*/fleet.json")).read_text())["nodes"]
    admin = next(node["admin"] for node in nodes if node["role"] == "gateway")
    text = urllib.request.urlopen(f"{admin}/metrics", timeout=5).read().decode()
    pattern = r'^baton_commit_time_seconds_(?:(sum|count)|bucket\{le="(.*)"\}) (.*)$'
    found = re.findall(pattern, text, re.MULTILINE)
    return {name or bound: float(value) for name, bound, value in found}


def watch_commits(directory: Path, flags: list[str]) -> str:
    """Gives the mean commit time while the run is scored, and the bounds of p50, p99 and the slowest."""
    warmup, duration = (int(flags[flags.index(flag) + 1]) for flag in ("--warmup", "--duration"))
    try:
        time.sleep(warmup)
        before = commit_times(directory)
        time.sleep(duration - warmup)
        times = {key: value - before[key] for key, value in commit_times(directory).items()}
        count, total = times.pop("count"), times.pop("sum")
        mean = 1000 * total / count
    except (OSError, StopIteration, KeyError, ZeroDivisionError) as error:
        return f" commit={error!r:.40}"
    bounds = (
        min(float(bound) for bound, below in times.items() if below >= share * count)
        for share in (0.5, 0.99, 1)
    )
    return f" commit={mean:.2f}" + "".join(f"<{1000 * bound:g}" for bound in bounds)


def summary(report: dict[str, Any]) -> str:
    """Puts a report on one line. Times are in ms, and CPU in µs a token."""

    def spread(name: str) -> str:
        return "/".join(f"{report[name][it + '_ms']:.1f}" for it in ("p50", "p99", "max"))

    promises = {promise["name"]: promise for promise in report["promises"]}
    broken = [name for name, promise in promises.items() if promise["status"] != "held"]
    line = (
        f"good={report['good_percent']:.2f}/{report['good_long_percent'] or 0:.2f} "
        f"n={report['requests']} busy={report['busy']} failed={report['failed']} "
        f"unfinished={report['unfinished']} wrong={report['wrong']} broken={','.join(broken)} "
        f"ttft={spread('first_token')} late={report['lateness']['max_ms']:.0f} "
    )
    for episode in report["episodes"]:
        return line + (
            f"open={report['streaming']} resumed={episode['streams_resumed']} "
            f"lost={episode['streams_failed']} pause={report['longest_pause_ms']} "
            f"again={episode['good_again_s']}/{episode['long_good_again_s']} "
            f"cores={report['cost']['cores']:.1f} {promises['P4']['figures']} {promises['P2']['figures']}"
        )
    costs = report["cost_by_role"]
    roles = "/".join(
        f"{costs[role]['cpu_us_per_token']:.2f}" for role in ("gateway", "ids", "decode", "prefill")
    )
    return line + (
        f"gap={spread('gaps')} short={report['short_gaps_percent']:.1f} "
        f"cancel={report['cancel']['max_ms']:.0f} cpu={report['cost']['cpu_us_per_token']:.2f}({roles})"
    )


def run(fleet: Fleet, first_core: int, seed: int, baton: str) -> str:
    directory = Path(f"target/commit-cost/{seed}-{fleet.name}").resolve()
    directory.mkdir(parents=True, exist_ok=True)
    flags = fleet.flags.split()
    has_zones = "--zones" in flags
    environment = os.environ | {"TMPDIR": str(directory)}
    if has_zones:
        environment["BATON_THREADS"] = "1"
    cores = f"{first_core}-{first_core + fleet.cores - 1}"
    command = ["taskset", "-c", cores, baton, "bench", "--json", "--seed", str(seed), *flags]
    report, log = directory / "report", directory / "log"
    with (
        report.open("w") as stdout,
        log.open("w") as stderr,
        subprocess.Popen(command, env=environment, stdout=stdout, stderr=stderr),
    ):
        has_commits = fleet.name.startswith("new") and not has_zones
        commits = watch_commits(directory, flags) if has_commits else ""
    lines = report.read_text().splitlines()
    if not lines:
        return f"{fleet.name} gave no report: {log.read_text()[-250:]}"
    try:
        return f"{fleet.name} {summary(json.loads(lines[0]))}{commits}"
    except (KeyError, TypeError):
        return f"{fleet.name} {lines[-1]}{commits}"


def main() -> None:
    job, seed, old, new = sys.argv[1:]
    # Each seed deals the cores in another order.
    shift = int(seed) % len(JOBS[job])
    fleets = JOBS[job][shift:] + JOBS[job][:shift]
    with ThreadPoolExecutor(len(fleets)) as pool:
        runs, first_core = [], 0
        for fleet in fleets:
            baton = old if fleet.name.startswith("old") else new
            runs.append(pool.submit(run, fleet, first_core, int(seed), baton))
            first_core += fleet.cores
    print(*sorted(it.result() for it in runs), sep="\n")


if __name__ == "__main__":
    main()
