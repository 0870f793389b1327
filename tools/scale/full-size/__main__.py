"""One host's part in a run of a large fleet. tools/scale/README.md shows a whole run."""

import argparse
import fcntl
import json
import os
import resource
import sys
import time
from pathlib import Path
from threading import Thread
from typing import TextIO

import results
import rows
import samples
import times
import traces
from clients import Clients
from fleet import Fleet, Kind
from nodes import TRACES_PORT, Nodes
from runs import RUNS, Step


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fleet", type=Path, help="a TOML file, like example.toml")
    verbs = parser.add_subparsers(dest="verb", required=True)
    verbs.add_parser("up", help="start this host's nodes, and wait until they serve").add_argument("host")
    verbs.add_parser("down", help="kill this host's nodes").add_argument("host")
    run = verbs.add_parser("run", help="send this host's load, and inject its faults")
    run.add_argument("host")
    run.add_argument("run", choices=RUNS)
    run.add_argument("--seed", type=int, required=True)
    run.add_argument("--start-at", type=int, required=True, metavar="UNIX_TIME")
    run.add_argument("--skip", type=int, default=0, help="the seconds of the agents' trace that were already sent")
    run.add_argument("--duration", type=int, help="end early, after so many seconds")
    run.add_argument("--drain", type=int, help="the seconds that open streams then have. Default: the run's own")
    run.add_argument("--zone", help="the zone that is lost. Default: the first")
    verbs.add_parser("report", help="score a run, from a folder here for each host").add_argument("run", choices=RUNS)
    spent = verbs.add_parser("times", help="say where the time went, from those folders")
    spent.add_argument("scored", type=int, nargs=2, metavar="SECOND", help="the begin and end of a time with no fault")
    return parser.parse_args()


def take_step(step: Step, at: float, start_at: int, file: TextIO) -> None:
    time.sleep(max(0, start_at + at - time.time()))
    found = step() or {}
    file.write(json.dumps({"at": round(at, 1), "until": round(time.time() - start_at, 1), **found}) + "\n")


def take_part(nodes: Nodes, args: argparse.Namespace) -> int:
    run, fleet, host = RUNS[args.run], nodes.fleet, nodes.host
    duration, drain = args.duration or run.duration, args.drain or run.drain
    # `baton bench` and `baton fault` trust a list of nodes only while its folder is locked.
    fcntl.flock(os.open(".", os.O_RDONLY), fcntl.LOCK_EX)
    clients = Clients(fleet, host, args.seed, args.start_at, args.skip, drain)
    generators = []
    if host.kind is not Kind.ETCD:
        more = run.chat_flags + (clients.as_much_chat_again(*run.doubled) if run.doubled else [])
        generators.append(clients.chat(duration, min(run.chat_warmup, duration * 2 // 3), more))
    if host.kind is Kind.CLIENTS:
        generators.append(clients.agents("agents", 0, duration, min(run.agents_warmup, duration * 2 // 3)))
        if run.doubled:
            generators.append(clients.agents("more-agents", *run.doubled, warmup=0))
    Thread(target=samples.record, args=(nodes, [it.pid for it in generators], args.start_at), daemon=True).start()
    if host.kind is Kind.GATEWAYS:
        Thread(target=traces.collect, args=((host.bound, TRACES_PORT), args.start_at), daemon=True).start()
    with open("steps.jsonl", "w", buffering=1) as file:
        for at, step in run.steps(nodes, args.zone or fleet.zones[0]):
            if at < duration:
                Thread(target=take_step, args=(step, at, args.start_at, file), daemon=True).start()
        # The last samples show the pools once the clients have gone.
        time.sleep(max(0, args.start_at + duration + drain + 6 - time.time()))
        codes = [generator.wait() for generator in generators]
        return int(any(codes))


def report(fleet: Fleet, name: str) -> None:
    run, clients = RUNS[name], fleet.of_kind(Kind.CLIENTS)
    rows.report(fleet, run)
    for load, hosts in ("chat", clients + fleet.of_kind(Kind.WORKERS, Kind.GATEWAYS, Kind.TABLE)), ("agents", clients):
        print(f"\n## All of the {load}\n\n```\n{results.merge(fleet, hosts, load, run.marks, f'--plot={load}.svg')}```")


def main() -> int:
    args = arguments()
    fleet = Fleet.read(args.fleet)
    if args.verb == "report":
        report(fleet, args.run)
        return 0
    if args.verb == "times":
        times.report(fleet, *args.scored)
        return 0
    nodes = Nodes(fleet, fleet.host(args.host))
    _, files_max = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (files_max, files_max))
    if args.verb == "run":
        return take_part(nodes, args)
    {"up": nodes.up, "down": nodes.down}[args.verb]()
    return 0


sys.exit(main())
