"""Workers in guests. Their gateway and its clients run on this machine."""

from __future__ import annotations

import json
import re
import subprocess
import tempfile
import threading
import time
import urllib.error
import urllib.request
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Self, TypeVar

from guests import PATIENCE_SECONDS, PORTS, Failure, Guest, spare_address, spawn

SECRET = "only these guests can be reached with it"
RDMA = "--transport rdma --insecure-plaintext-pages"

# Room for about three prompts, so that a page is reused as soon as it is freed.
MODEL = "--pages 96 --page-bytes 65536 --roles fixed"

# Pages leave at once, and then stay in use for as long as a real answer would keep them.
PROFILES = {"prefill": "--profile instant", "decode": "--profile quillmark"}

# Requests that are all cancelled as their pages are sent, beside some that are read to the end.
TRAFFIC = (
    "--mix doomed --rate 12",
    "--mix fixed --input-tokens 400 --output-tokens 16 --concurrency 2",
)

# Succeeds in a guest that has a queue pair which is connected.
HAS_LANE = "rdma resource show qp | grep -q 'type RC state RTS'"

T = TypeVar("T")

DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def until(what: str, look: Callable[[], T | None]) -> T:
    """Returns the first thing seen that is not empty or false."""
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not (seen := look()):
        if time.monotonic() > deadline:
            raise Failure(f"waited in vain until {what}")
        time.sleep(0.2)
    return seen


def get(url: str) -> str:
    """The body, whatever the status. It is empty if nobody answers."""
    try:
        with DIRECT.open(url, timeout=10) as response:
            return str(response.read().decode())
    except urllib.error.HTTPError as error:
        return error.read().decode()
    except OSError:
        return ""


class Worker:
    def __init__(self, name: str, role: str, guest: Guest, port: int = PORTS[0]) -> None:
        self.name, self.role, self.guest, self.port = name, role, guest, port
        self.calls, self.admin = guest.forwards[port], f"http://{guest.forwards[port + 1]}"
        self.pid = self.flags = ""

    def start(self, flags: str = RDMA, model: str = "") -> None:
        self.flags = flags
        addresses = f"--listen 0.0.0.0:{self.port} --advertise {self.guest.address}"
        model = f"{model or MODEL} {PROFILES[self.role]}"
        line = f"/baton {self.role} --name {self.name} {addresses} {model} {flags}"
        self.pid = self.guest.run(f"BATON_SECRET='{SECRET}' {line} >>/tmp/log 2>&1 & echo $!")
        self.metrics()

    def kill(self) -> None:
        self.guest.run(f"kill -KILL {self.pid}")
        until(f"{self.name} has gone", lambda: self.guest.attempt(f"kill -0 {self.pid}")[0])

    @property
    def list_nic(self) -> str:
        """A line of shell that prints its NIC's process id."""
        return f"cat /proc/{self.pid}/task/{self.pid}/children"

    def freeze_in_mid_transfer(self) -> None:
        """Stops a prefill at a moment when it has a lane open."""
        stop, go_on = f"kill -STOP {self.pid}", f"kill -CONT {self.pid}"
        self.guest.run(f"until {HAS_LANE} && {stop} && {HAS_LANE}; do {go_on} || exit; done")

    def metrics(self) -> dict[str, float]:
        lines = until(f"{self.name} answers", lambda: get(f"{self.admin}/metrics")).splitlines()
        pairs = (line.rpartition(" ") for line in lines if not line.startswith("#"))
        return {name.removeprefix("baton_"): float(value) for name, _, value in pairs}

    def until_it_has_sent(self, pages: int) -> None:
        goal = self.metrics()["pages_sent_total"] + pages
        until(f"{self.name} sends pages", lambda: self.metrics()["pages_sent_total"] >= goal)

    def until_health_says(self, pattern: str) -> None:
        health = f"{self.admin}/health"
        until(f"{self.name} says `{pattern}`", lambda: re.search(pattern, get(health)))

    def held(self) -> dict[str, float]:
        """What it has not given back. Lanes and regions are counted by the guest's kernel."""
        metrics = self.metrics()
        names = [f'pages{{state="{state}"}}' for state in ("receiving", "live", "quarantined")]
        held = {name: metrics[name] for name in [*names, "transfers_outgoing"]}
        words = self.guest.run("rdma resource").split()
        # The kernel has one of the first three. The sender has a region, as may the NIC.
        regions = 2 if "--rdma-reach pool" in self.flags else 1
        idle = {"qp": 1, "cq": 1, "pd": 1 + regions, "mr": regions}
        held |= {kind: int(words[words.index(kind) + 1]) - count for kind, count in idle.items()}
        return {name: count for name, count in held.items() if count}


class Gateway:
    """With the three replicas of its ID table. All of them write to one log."""

    def __init__(self, baton: Path, workers: list[Worker], scratch: Path) -> None:
        members, self.log = scratch / "members.json", scratch / "gateway.log"
        entries = [{"name": it.name, "role": it.role, "address": it.calls} for it in workers]
        members.write_text(json.dumps(entries))
        http, ids = spare_address(), "--ids=" + ",".join(spare_address() for _ in range(3))
        self.url = f"http://{http}"
        self._disks = tempfile.TemporaryDirectory(dir=scratch)
        replica = ["ids", "--election-timeout=1s"]
        nodes = [
            *([*replica, f"--ordinal={it}", f"--data-dir={self._disks.name}/{it}"] for it in range(3)),
            ["gateway", "--http", http, "--listen", spare_address(), "--members", str(members)],
        ]
        with self.log.open("w") as log:
            options = {"env": {"BATON_SECRET": SECRET}, "stdout": log, "stderr": log}
            lines = ([baton, *node, ids, "--admin", spare_address()] for node in nodes)
            self._processes = [spawn(line, **options) for line in lines]
            until("the ID table is founded", lambda: spawn([baton, "ids", "init", ids], **options).wait() == 0)
            confirm = [baton, "ids", "confirm", ids, "--none-lost"]
            until("the ID table is confirmed", lambda: spawn(confirm, **options).wait() == 0)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for process in self._processes:
            process.kill()
            process.wait()
        self._disks.cleanup()

    def report(self) -> str:
        """The end of its log, but for the lines about single requests, which would bury the rest."""
        lines = [it for it in self.log.read_text().splitlines() if "request_id=" not in it]
        return "\n".join(["--- gateway", get(f"{self.url}/health"), *lines[-20:]])


class Load:
    """Runs `baton bench` for a few seconds at a time, and fails if any token or ending is wrong.

    Times are not judged, since they are an emulator's.
    """

    def __init__(self, baton: Path, url: str, traffic: Sequence[str] = TRAFFIC) -> None:
        self.counts: Counter[str] = Counter()
        self._baton, self._url = baton, url
        self._since, self._answers = 0.0, 0
        self._lock, self._is_over = threading.Lock(), threading.Event()
        self._threads = ThreadPoolExecutor()
        self._runs: list[Future[None]] = [self._threads.submit(self._run, it) for it in traffic]

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._is_over.set()
        self._threads.shutdown()
        self._check()

    def serves(self) -> None:
        """Waits until requests that are sent from now on have been answered in full."""
        with self._lock:
            self._since, self._answers = time.monotonic(), 0
        until("requests are answered", self._has_answers)

    def _has_answers(self) -> bool:
        self._check()
        return self._answers >= 3

    def _check(self) -> None:
        for run in self._runs:
            if run.done():
                run.result()

    def _run(self, traffic: str) -> None:
        line = f"bench --url {self._url} {traffic} --duration 2s --warmup 0s --threads 1 --json"
        while not self._is_over.is_set():
            began = time.monotonic()
            bench = spawn(
                [self._baton, *line.split()], stdout=subprocess.PIPE, stderr=subprocess.PIPE
            )
            output, errors = bench.communicate()
            if not output:
                raise Failure(f"`baton {line}` failed: {errors}")
            report = json.loads(output.splitlines()[0])
            verdicts = {it["name"]: it["status"] for it in report["promises"]}
            if report["wrong"] or "broken" in (verdicts["P1"], verdicts["P4"]):
                raise Failure(f"a wrong answer: {report['promises']} {report['violations']}")
            with self._lock:
                self.counts.update({it: report[it] for it in ("complete", "ended_early", "busy")})
                self.counts.update(report["failed"])
                self._answers += report["complete"] if began >= self._since else 0
