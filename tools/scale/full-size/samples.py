"""Records what a host's cores, memory and nodes are doing, so that a miss can be traced."""

import json
import os
import time
import urllib.request
from collections import defaultdict
from contextlib import suppress
from http.client import HTTPException
from pathlib import Path
from threading import Event

from fleet import Kind
from nodes import Nodes, table_port

# Asking every worker would take a good part of a core.
WORKERS_ASKED = 16


def record(nodes: Nodes, start_at: int, is_over: Event) -> None:
    """Writes a line of JSON every two seconds. Its counters count from each process's start."""
    with open("samples.jsonl", "w") as file:
        while not is_over.wait(2 - (time.time() - start_at) % 2):
            sample = {"at": round(time.time() - start_at), **machine(), **processes(nodes), **metrics(nodes)}
            print(json.dumps(sample), file=file, flush=True)


def seconds(ticks: list[str]) -> float:
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")


def machine() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()
    memory = dict(line.split()[:2] for line in Path("/proc/meminfo").read_text().splitlines())
    names, values = (it.split() for it in Path("/proc/net/snmp").read_text().splitlines() if it.startswith("Tcp:"))
    tcp = dict(zip(names, values, strict=True))
    return {
        "cpu_seconds": seconds(ticks[1:4] + ticks[6:8]),
        "idle_seconds": seconds(ticks[4:6]),
        "memory_available_mib": int(memory["MemAvailable:"]) // 1024,
        **{f"tcp_{it}": int(tcp[it]) for it in ("CurrEstab", "ActiveOpens", "OutSegs", "RetransSegs")},
    }


def processes(nodes: Nodes) -> dict[str, float]:
    cpu: defaultdict[str, float] = defaultdict(float)
    running = [(role, it.get(key)) for it in nodes.listed() for role, key in ((it["role"], "pid"), ("nic", "nic_pid"))]
    if nodes.host.kind is Kind.TABLE:
        running = [("ids", path.read_text()) for path in Path().glob(f"{nodes.state_dir}-*.pid")]
    for role, pid in running:
        with suppress(OSError):
            cpu[f"{role}_cpu_seconds"] += seconds(Path(f"/proc/{pid}/stat").read_text().split()[13:15])
            if role in ("gateway", "ids"):
                main_thread = Path(f"/proc/{pid}/task/{pid}/stat").read_text()
                cpu[f"{role}_main_thread_seconds"] += seconds(main_thread.split()[13:15])
    return cpu


def metrics(nodes: Nodes) -> dict[str, float]:
    """Each series, summed over the nodes that answered."""
    admins = [it["admin"] for it in nodes.listed()]
    if nodes.host.kind is Kind.TABLE:
        admins = [f"http://127.0.0.1:{table_port(shard) + 1}" for shard in range(nodes.fleet.shards)]
    sums: defaultdict[str, float] = defaultdict(float)
    for admin in admins[:: len(admins) // WORKERS_ASKED + 1]:
        with suppress(OSError, HTTPException), urllib.request.urlopen(f"{admin}/metrics", timeout=1) as reply:
            for line in reply.read().decode().splitlines():
                if line.startswith("baton_") and "_bucket{" not in line:
                    series, _, value = line.rpartition(" ")
                    sums[series.removeprefix("baton_")] += float(value)
            sums["nodes_asked"] += 1
    return {series: round(value, 3) for series, value in sums.items() if value}
