#!/usr/bin/env python3
"""Runs four gateways, of which some stall, and prints how many requests were good.

    tools/scale/stalls.py BATON [--stop-ms 150] [--stalling 4] [--haproxy]

A gateway that stalls is stopped for a share of 8 s in every 20, from when scoring begins. Clients call the first
gateway, and the others only while it fails `/health/zone`. With `--haproxy` they call deploy/haproxy.cfg, which
loads all four. A run takes a minute. See journal/a-gateway-that-stalls.md.
"""

import argparse
import json
import os
import random
import re
import signal
import socket
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from threading import Event
from urllib.error import HTTPError

HAPROXY = Path(__file__).parents[2] / "deploy/haproxy.cfg"
WARMUP_S, DURATION_S, SPELL_S, CALM_S = 15, 55, 8, 12


@contextmanager
def running(command: list[str], threads: int = 2) -> Iterator[subprocess.Popen[bytes]]:
    """A server, which is stopped afterwards."""
    environment = os.environ | {"BATON_THREADS": str(threads)}
    with subprocess.Popen(
        command, env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    ) as process:
        try:
            yield process
        finally:
            process.terminate()


def stall(pid: int, draws: random.Random, share: float, mean_s: float, done: Event) -> None:
    """Stops a process again and again. Stops, and the runs between them, have exponential lengths."""
    calm_s = WARMUP_S
    while not done.wait(calm_s):
        calm_s, until = CALM_S, time.monotonic() + SPELL_S
        while time.monotonic() < until and not done.is_set():
            os.kill(pid, signal.SIGSTOP)
            time.sleep(min(draws.expovariate(1 / mean_s), 5 * mean_s))
            os.kill(pid, signal.SIGCONT)
            time.sleep(draws.expovariate(share / (1 - share) / mean_s))


def watch(url: str, done: Event) -> str:
    """A mark for each second: `x` if the gateway failed `/health/zone` in it."""
    began, failed = time.monotonic(), set()
    while not done.wait(0.25):
        try:
            urllib.request.urlopen(f"{url}/health/zone").close()
        except HTTPError:
            failed.add(int(time.monotonic() - began))
    return "".join("x" if second in failed else "." for second in range(DURATION_S))


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


def haproxy_config(address: str, urls: list[str]) -> str:
    """The shipped file, for these gateways. All clients share one address, so its limits are lifted."""

    def servers(line: re.Match[str]) -> str:
        return "".join(
            f"{line[1]}{index} {url.removeprefix('http://')}{line[2]}\n"
            for index, url in enumerate(urls)
        )

    config = re.sub(r"( *server \S+-)0 127.0.0.1:8000(.*)\n.*\n", servers, HAPROXY.read_text())
    config = re.sub(r"(sc[01]_\w+ g[et]) \d+", r"\1 1000000", config)
    return config.replace(":8080", address).replace("127.0.0.1:8079", free_address())


def run(args: argparse.Namespace, directory: Path, stack: ExitStack) -> None:
    flags = f"up --port 0 --gateways 4 {args.fleet} --state-dir {directory}"
    up = stack.enter_context(running([args.baton, *flags.split()], args.threads))
    while not (directory / "fleet.json").exists():
        if up.poll() is not None:
            raise SystemExit(f"`baton {flags}` has failed")
        time.sleep(0.2)
    nodes = json.loads((directory / "fleet.json").read_text())["nodes"]
    gateways = [node for node in nodes if node["role"] == "gateway"]
    urls = [gateway["url"] for gateway in gateways]
    if args.haproxy:
        address, config = free_address(), directory / "haproxy.cfg"
        config.write_text(haproxy_config(address, urls))
        stack.enter_context(running(["haproxy", "-f", str(config)]))
        time.sleep(1)
        flags = f"--url http://{address}"
    else:
        flags = f"--url {urls[0]} --spare-url {','.join(urls[1:])} --avoid-lost-zones"
        flags += " --http2 --streams-per-connection 2000"
    flags += f" --reconnect --rate {args.rate} --seed {args.seed} --drain 3"
    flags += f" --duration {DURATION_S} --warmup {WARMUP_S}"

    done, pool = Event(), stack.enter_context(ThreadPoolExecutor(2 * len(urls)))
    try:
        for index, gateway in enumerate(gateways[: args.stalling]):
            draws = random.Random(f"{args.seed}{'x' * index}")
            pool.submit(stall, gateway["pid"], draws, args.share, args.stop_ms / 1000, done)
        marks = [pool.submit(watch, url, done) for url in urls]
        bench = [args.baton, "bench", *flags.split()]
        report = subprocess.run(bench, capture_output=True, text=True, check=False)
    finally:
        done.set()
    if not report.stdout:
        raise SystemExit(report.stderr)
    for gateway, seconds in zip(gateways, marks, strict=True):
        print(gateway["name"], seconds.result())
    lines = report.stdout.splitlines()
    print(*(line for line in lines if line.startswith("missed")), lines[-1], sep="\n")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("baton", help="the program to run")
    add("--seed", type=int, default=random.randrange(1 << 32), help="of the traffic and the stops")
    add("--stalling", type=int, default=1, help="how many gateways stall")
    add("--share", type=float, default=0.6, help="of the time for which they are then stopped")
    add("--stop-ms", type=float, default=60, help="the mean length of a stop")
    add("--rate", type=float, default=240, help="requests a second")
    add("--fleet", default="--prefill 3 --decode 12 --pages 40000", help="flags for `baton up`")
    add("--threads", type=int, default=2, help="on which each gateway serves clients")
    add("--haproxy", action="store_true", help="call the gateways through HAProxy")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        run(args, Path(directory), stack)


if __name__ == "__main__":
    main()
