"""Records what a host's cores, disk, network and nodes are doing, so that a miss can be traced."""

import json
import os
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from typing import Any

from nodes import START_SECONDS, Nodes

# Each worker's own figures are kept too. Of the histograms, only these keep their buckets.
OF_EACH_WORKER = "pass_seconds_total", "step_seconds_total", "streams"
HISTOGRAMS = "commit_time_seconds", "token_delay_seconds"
COUNTERS = "_total", "_sum", "_count", "_bucket"


def record(nodes: Nodes, generators: list[int], start_at: int) -> None:
    """Writes a line of JSON every two seconds, for ever. Its counters count from each process's start."""
    counted: dict[str, dict[str, float]] = {}
    with open("samples.jsonl", "w", buffering=1) as file:
        while True:
            time.sleep(2 - (time.time() - start_at) % 2)
            sample = {"at": round(time.time() - start_at, 2), "start_seconds": float(START_SECONDS.read_text())}
            sample |= machine() | processes(nodes, generators) | metrics(nodes, counted)
            print(json.dumps(sample), file=file)


def seconds(*ticks: str) -> float:
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")


def probe_ms() -> float:
    """The CPU time of a fixed piece of work, which tells a slow machine from a busy one."""
    began = time.thread_time()
    sum(it * it for it in range(20_000))
    return round((time.thread_time() - began) * 1000, 2)


def machine() -> dict[str, Any]:
    user, nice, system, idle, iowait, irq, softirq, steal = Path("/proc/stat").read_text().split()[1:9]
    memory = dict(line.split()[:2] for line in Path("/proc/meminfo").read_text().splitlines())
    names, values = (it.split() for it in Path("/proc/net/snmp").read_text().splitlines() if it.startswith("Tcp:"))
    tcp = dict(zip(names, values, strict=True))
    disks = [it.read_text().split() for it in Path("/sys/block").glob("*/stat") if (it.parent / "device").exists()]
    return {
        "cores": os.cpu_count(),
        "probe_ms": probe_ms(),
        "cpu_seconds": seconds(user, nice, system, irq, softirq),
        "idle_seconds": seconds(idle),
        "iowait_seconds": seconds(iowait),
        "stolen_seconds": seconds(steal),
        "disk_busy_seconds": sum(int(it[9]) for it in disks) / 1000,
        "disk_written_mb": sum(int(it[6]) for it in disks) * 512 // 10**6,
        "memory_available_mib": int(memory["MemAvailable:"]) // 1024,
        **{f"tcp_{it}": int(tcp[it]) for it in ("CurrEstab", "ActiveOpens", "OutSegs", "RetransSegs")},
    }


def processes(nodes: Nodes, generators: list[int]) -> dict[str, Any]:
    cpu: defaultdict[str, float] = defaultdict(float)
    running = [process for it in nodes.listed for process in ((it.role, it.pid), ("nic", it.nic_pid))]
    for role, pid in [*running, *(("generator", it) for it in [*generators, os.getpid()])]:
        with suppress(OSError):
            user, kernel = Path(f"/proc/{pid}/stat").read_text().split()[13:15]
            cpu[f"{role}_user_seconds"] += seconds(user)
            cpu[f"{role}_kernel_seconds"] += seconds(kernel)
            ran, queued, _ = Path(f"/proc/{pid}/schedstat").read_text().split()
            cpu[f"{role}_main_thread_seconds"] += int(ran) / 1e9
            cpu[f"{role}_main_thread_queued_seconds"] += int(queued) / 1e9
    return {name: round(value, 2) for name, value in cpu.items()}


def metrics(nodes: Nodes, counted: dict[str, dict[str, float]]) -> dict[str, Any]:
    """Each series, summed over the nodes. One that is silent or has gone keeps its last counters, in `counted`."""
    gauges, workers = [], {}
    for node in nodes.listed:
        if not (own := node.metrics()):
            continue
        kept = [it for it in own if it.startswith(HISTOGRAMS) or not ("_bucket{" in it or "tenant=" in it)]
        counted[node.name] = {it: own[it] for it in kept if it.partition("{")[0].endswith(COUNTERS)}
        gauges.append({it: own[it] for it in kept if it not in counted[node.name]} | {"nodes_asked": 1})
        if node.role in ("prefill", "decode"):
            workers[node.name] = [round(own[it], 1) for it in OF_EACH_WORKER]
    sums: defaultdict[str, float] = defaultdict(float)
    for series, value in (item for it in [*counted.values(), *gauges] for item in it.items()):
        sums[series] += value
    return {series: round(value, 4) for series, value in sums.items() if value} | {"each_worker": workers}
