"""`cargo xtask measure-gateway`: `vllm bench serve` on vllm-router with NIXL, and on Baton, by turns.

Each has one prefill and one decode, on the same six cores. For overload and a kill, there are two decodes.
"""

import argparse
import json
import os
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from statistics import median

from clients import Json
from fleet import MODEL, PROGRAMS, TARGET, Router, Vllm, running, wait_until
from gateway import behind_gateways, engine

LOGS = TARGET / "logs" / "measure-gateway"
CORES = sorted(os.sched_getaffinity(0))[-6:]
# The model has one thread. vLLM's scheduler spins on a second core, and NIXL on a third.
PREFILL, DECODE = ("kv_producer", CORES[:3]), ("kv_consumer", CORES[3:])
FIGURES = ["completed", "median_ttft_ms", "p99_ttft_ms", "median_tpot_ms", "output_throughput"]


@contextmanager
def nixl(logs: Path, decodes: int) -> Iterator[tuple[str, Vllm]]:
    vllms = [
        Vllm(f"vllm-{i}", logs, role, connector="NixlConnector", blocks=400, cores=cores)
        for i, (role, cores) in enumerate([PREFILL, *[DECODE] * decodes])
    ]
    router = Router(logs, vllms[0], vllms[1])
    # With its own retries and circuit breaker, as it would be run.
    router.command = [word for word in router.command if not word.startswith("--disable")]
    router.command += [f"--decode={vllm.url}" for vllm in vllms[2:]]
    with running(*vllms), running(router):
        # On a CPU, NixlConnector pins its worker to the machine's last core, where all would share one.
        for vllm in vllms:
            for thread in (thread for process in vllm.family() for thread in process.threads()):
                os.sched_setaffinity(thread.id, vllm.cores)
        yield router.url, vllms[-1]


@contextmanager
def baton(logs: Path, decodes: int, ttft: str = "3s") -> Iterator[tuple[str, Vllm]]:
    vllms = [
        engine(f"vllm-{i}", logs, role, blocks=400, cores=cores)
        for i, (role, cores) in enumerate([PREFILL, *[DECODE] * decodes])
    ]
    # By default, what `baton up` picks on these cores.
    objective = f"--ttft-objective={ttft}", "--ttft-objective-per-1k=3s"
    with behind_gateways(vllms, 1, *objective, cores=CORES) as fleet:
        yield fleet.gateways[0].api, vllms[-1]


def bench(url: str, file: Path, flags: str, victim: Vllm | None = None) -> Json:
    """Prompts of 40 to 260 tokens, and answers of 12 to 84."""
    command = f"""
        {PROGRAMS}/vllm bench serve --base-url {url} --model model
        --tokenizer {MODEL} --backend openai-chat --endpoint /v1/chat/completions --temperature 0
        --dataset-name random --random-input-len 150 --random-output-len 48 --ignore-eos
        --random-range-ratio 0.75 --save-result --save-detailed --result-filename {file} {flags}
    """.split()
    with file.with_suffix(".log").open("w") as log:
        client = subprocess.Popen(command, stdout=log, stderr=log)
        if victim:
            wait_until(lambda: victim.metrics().sum("vllm:num_requests_running"), "it was busy")
            time.sleep(5)
            wait_until(lambda: victim.metrics().sum("vllm:num_requests_running"), "it was busy")
            victim.kill()
        assert client.wait() == 0, log.name
    return dict(json.loads(file.read_text()))


def describe(result: Json) -> str:
    errors = Counter(error.strip().splitlines()[-1][:60] for error in result["errors"] if error)
    pause = max(gap for gaps in result["itls"] for gap in gaps)
    figures = ", ".join(f"{name} {result[name]:.0f}" for name in FIGURES)
    return f"{figures}, longest pause {pause:.1f} s, errors {dict(errors)}"


def speed(runs: int, seed: int) -> None:
    loads = {
        "1 client": "--max-concurrency 1 --num-prompts 8 --num-warmups 2",
        "8 clients": "--max-concurrency 8 --num-prompts 64",
    }
    results: dict[tuple[str, str], list[Json]] = {}
    for run in range(runs):
        # Eight prompts at once take over 3 s, and after a refusal this client sends its next at once.
        lax = partial(baton, ttft="10s")
        for side, stack in [("NIXL", nixl), ("Baton", lax)]:
            with stack(logs := LOGS / f"{side}-{run}", 1) as (url, _):
                for number, (name, flags) in enumerate(loads.items()):
                    flags += f" --seed {seed + 10 * run + number}"
                    result = bench(url, logs / f"{number}.json", flags)
                    results.setdefault((name, side), []).append(result)
                    print(f"{side}, {name}: {describe(result)}", flush=True)

    print("\n| | NIXL | Baton | Baton / NIXL, median |\n|---|---|---|---|")
    for name in loads:
        pairs = list(zip(results[name, "NIXL"], results[name, "Baton"], strict=True))
        for figure in FIGURES:
            cells = ("; ".join(f"{pair[side][figure]:.1f}" for pair in pairs) for side in (0, 1))
            ratio = median(ours[figure] / theirs[figure] for theirs, ours in pairs)
            print(f"| {name}: {figure} | {' | '.join(cells)} | {ratio:.2f} |")
        texts = ([text for pair in pairs for text in pair[i]["generated_texts"]] for i in (0, 1))
        same = [theirs == ours for theirs, ours in zip(*texts, strict=True)]
        print(f"| {name}: answers that are the same | | {sum(same)} of {len(same)} | |")


def trouble(seed: int) -> None:
    for side, stack in [("NIXL", nixl), ("Baton", baton)]:
        with stack(logs := LOGS / f"{side}-trouble", 2) as (url, victim):
            flags = f"--request-rate 9 --num-prompts 180 --seed {seed}"
            result = bench(url, logs / "overload.json", flags)
            print(f"{side}, overload: {describe(result)}", flush=True)
            flags = f"--request-rate 1 --num-prompts 40 --seed {seed + 1}"
            result = bench(url, logs / "kill.json", flags, victim)
            print(f"{side}, a decode killed: {describe(result)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", choices=["speed", "trouble"])
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seed", type=int, default=int(time.time()) % 100_000)
    options = parser.parse_args()
    assert len(CORES) == 6, "it needs six cores"
    print(f"Seed {options.seed}. Cores {CORES}.", flush=True)
    if options.only != "trouble":
        speed(options.runs, options.seed)
    if options.only != "speed":
        trouble(options.seed)


if __name__ == "__main__":
    main()
