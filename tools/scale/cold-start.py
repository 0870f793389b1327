#!/usr/bin/env python3
"""Starts a large fleet with tiny pools on loopback, and reports what each kind of node costs.

It times the start, watches the fleet idle and then under `baton bench`, and at last kills a zone.
"""

import argparse
import asyncio
import contextlib
import json
import os
import random
import resource
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

ETCD = "http://127.100.0.1:2379"
REPLICAS = 3
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
CALLS = asyncio.Semaphore(64)


@dataclass
class Node:
    role: str
    name: str
    zone: int
    ip: str
    pid: int = 0

    async def get(self, path: str) -> bytes | None:
        """The body of a success at its admin port."""
        async with CALLS:
            with contextlib.suppress(OSError, TimeoutError):
                async with asyncio.timeout(10):
                    reader, writer = await asyncio.open_connection(self.ip, 7001)
                    writer.write(f"GET {path} HTTP/1.0\r\n\r\n".encode())
                    head, _, body = (await reader.read()).partition(b"\r\n\r\n")
                    writer.close()
                    return body if b" 200 " in head else None
        return None

    async def until_healthy(self, deadline: float) -> bool:
        while await self.get("/health") is None:
            if time.monotonic() > deadline:
                return False
            await asyncio.sleep(0.5)
        return True


def plan(role: str, block: int, count: int, zones: int) -> list[Node]:
    return [Node(role, f"{role}-{n}", n % zones, f"127.{block}.{n // 250}.{1 + n % 250}") for n in range(count)]


def stat(pid: int | str) -> list[str]:
    """The fields of a process's or a thread's `stat`, from its state on."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()


def cpu_seconds(pid: int | str) -> float:
    return sum(map(int, stat(pid)[11:13])) / TICKS_PER_SECOND


def files(pid: int) -> int:
    """All that it has open, so a dozen more than its links."""
    return len(os.listdir(f"/proc/{pid}/fd"))


def children(parents: list[Node]) -> list[int]:
    pids, found = {node.pid for node in parents}, []
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            found += [int(pid)] * (int(stat(pid)[1]) in pids)
    return found


class Fleet:
    def __init__(self, args: argparse.Namespace, directory: str) -> None:
        self.args, self.directory = args, directory
        self.replicas = plan("ids", 101, REPLICAS, args.zones)
        self.gateways = plan("gateway", 102, args.gateways or max(1, args.workers // 50), args.zones)
        self.prefills = plan("prefill", 103, args.workers // 5, args.zones)
        self.decodes = plan("decode", 104, args.workers - len(self.prefills), args.zones)
        self.workers = self.prefills + self.decodes
        self.ids = "--ids=" + ",".join(f"{node.ip}:7000" for node in self.replicas)
        self.environment = {**os.environ, "BATON_SECRET": os.urandom(16).hex(), "BATON_LOG": "warn"}
        self.pids: list[int] = []
        self.etcd = 0

    def spawn(self, *command: str) -> int:
        log = (os.POSIX_SPAWN_OPEN, 2, f"{self.directory}/log", os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600)
        self.pids.append(os.posix_spawnp(command[0], command, self.environment, file_actions=[log]))
        return self.pids[-1]

    def flags(self, node: Node) -> Iterator[str]:
        yield from (node.role, f"--name={node.name}", f"--zone=zone-{node.zone}")
        yield from (f"--listen={node.ip}:7000", f"--etcd={ETCD}")
        if node.role == "ids":
            yield from (self.ids, f"--ordinal={self.replicas.index(node)}", f"--data-dir={self.directory}/{node.name}")
        elif node.role == "gateway":
            yield from (self.ids, "--threads=1", f"--http={node.ip}:7003")
        else:
            yield from (f"--pages={self.args.pages}", "--page-bytes=128")

    async def start(self) -> None:
        urls = [f"--listen-client-urls={ETCD}", f"--advertise-client-urls={ETCD}"]
        urls.append("--listen-peer-urls=http://127.100.0.1:2380")
        # One core is all that it may need.
        self.etcd = self.spawn("env", "GOMAXPROCS=1", self.args.etcd, f"--data-dir={self.directory}/etcd", *urls)
        for node in self.replicas:
            node.pid = self.spawn(self.args.baton, *self.flags(node))
        for order in (["init"], ["confirm", "--none-lost"]):
            command = [self.args.baton, "ids", *order, self.ids]
            await asyncio.to_thread(subprocess.run, command, env=self.environment, check=True, stdout=subprocess.DEVNULL)
        # Each waits, stopped, until all have been spawned. They yield to etcd and to the ID table,
        # which would have machines of their own.
        nodes = random.sample(self.gateways + self.workers, len(self.gateways + self.workers))
        for node in nodes:
            niceness = "10" if node.role == "gateway" else "19"
            stopped = ["sh", "-c", 'kill -STOP $$; exec "$@"', "-"]
            node.pid = self.spawn("nice", "-n", niceness, *stopped, self.args.baton, *self.flags(node))
        while any(stat(node.pid)[0] != "T" for node in nodes):
            await asyncio.sleep(0.1)
        began = time.monotonic()
        for node in nodes:
            os.kill(node.pid, signal.SIGCONT)
        for name, group in (("gateways", self.gateways), ("workers", self.workers)):
            healthy = await asyncio.gather(*(node.until_healthy(began + self.args.patience) for node in group))
            print(f"start: {sum(healthy)} of {len(group)} {name} healthy by {time.monotonic() - began:.1f} s")
        gateway = statistics.mean(cpu_seconds(node.pid) for node in self.gateways)
        print(f"start: CPU s: etcd {cpu_seconds(self.etcd):.1f}, a gateway {gateway:.2f}")

    async def most_links(self) -> int:
        pages = await asyncio.gather(*(node.get("/metrics") for node in self.gateways))
        lines = (line for page in pages for line in (page or b"").splitlines())
        return max((int(line.split()[1]) for line in lines if line.startswith(b"baton_links ")), default=0)

    async def watch(self, label: str, seconds: float) -> None:
        groups: dict[str, list[int] | list[str]] = {
            "etcd": [self.etcd],
            "gateway": [node.pid for node in self.gateways],
            "its main thread": [f"{node.pid}/task/{node.pid}" for node in self.gateways],
            "prefill": [node.pid for node in self.prefills],
            "decode": [node.pid for node in self.decodes[:1000]],
        }

        def used() -> dict[str, float]:
            return {name: statistics.mean(map(cpu_seconds, pids)) for name, pids in groups.items()}

        began, before, links = time.monotonic(), used(), 0
        while time.monotonic() < began + seconds:
            await asyncio.sleep(2.5)
            links = max(links, await self.most_links())
        took, after = time.monotonic() - began, used()
        print(f"{label}: CPU %:", ", ".join(f"{it} {100 * (after[it] - before[it]) / took:.2f}" for it in groups))
        worker, nic = max(files(node.pid) for node in self.workers), max(map(files, children(self.workers)))
        print(f"{label}: most links: gateway {links}; most files: worker {worker}, NIC {nic}")

    async def load(self) -> None:
        seconds, busy = self.args.seconds, self.gateways[: self.args.busy_gateways]
        flags = [f"--rate={self.args.rate}", f"--duration={seconds}", "--drain=5", *self.args.bench]
        flags += [f"--url=http://{node.ip}:7003" for node in busy]
        bench = await asyncio.create_subprocess_exec(self.args.baton, "bench", *flags, stdout=subprocess.PIPE)
        await self.watch("load", seconds)
        wanted = ("good", "ttft_p50", "ttft_p99", "cancel_max", "cached", "failed", "wrong")
        figures = (await bench.communicate())[0].decode().split()
        print("load:", *(figure for figure in figures if "=" in figure and figure.partition("=")[0] in wanted))

    async def lose_zone(self) -> None:
        for node in self.replicas + self.gateways + self.workers:
            if node.zone == 0:
                os.kill(node.pid, signal.SIGKILL)
        # Well within etcd's lease, so the dead are still listed.
        await asyncio.sleep(6)
        stranded = {node.name for node in self.workers if node.zone != 0}
        for status in await asyncio.gather(*(node.get("/status") for node in self.gateways if node.zone != 0)):
            peers = json.loads(status)["peers"] if status else []
            stranded -= {peer["name"] for peer in peers if peer["state"] == "up"}
        print(f"zone lost: {len(stranded)} live workers have no gateway; most links {await self.most_links()}")

    def stop(self) -> None:
        for pid in self.pids:
            os.kill(pid, signal.SIGKILL)
        for pid in self.pids:
            os.waitpid(pid, 0)


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--baton", default="target/release/baton")
    parser.add_argument("--etcd", default="etcd")
    parser.add_argument("--workers", type=int, default=1000, help="a fifth of them start as prefill")
    parser.add_argument("--gateways", type=int, help="default: one for 50 workers")
    parser.add_argument("--zones", type=int, default=3)
    parser.add_argument("--pages", type=int, default=2500)
    parser.add_argument("--patience", type=float, default=90, help="seconds to wait for the start")
    parser.add_argument("--rate", type=float, default=600, help="requests a second")
    parser.add_argument("--busy-gateways", type=int, default=3, help="how many share those requests")
    parser.add_argument("--seconds", type=int, default=20, help="of load")
    parser.add_argument("bench", nargs="*", help="more flags for `baton bench`, after --")
    args = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory() as directory:
        fleet = Fleet(args, directory)
        try:
            await fleet.start()
            await asyncio.sleep(3)
            await fleet.watch("idle", 7)
            await fleet.load()
            if args.zones > 1:
                await fleet.lose_zone()
        finally:
            fleet.stop()


if __name__ == "__main__":
    asyncio.run(main())
