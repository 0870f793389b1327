"""One host's part in a run of a large fleet. tools/scale/README.md shows a whole run."""

import argparse
import resource
import signal
import subprocess
import sys
import time
from pathlib import Path
from threading import Event, Thread

import samples
import times
import traces
from clients import Clients
from fleet import Fleet, Kind
from nodes import TRACES_PORT, Nodes
from runs import RUNS


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fleet", type=Path, help="a TOML file, like example.toml")
    verbs = parser.add_subparsers(dest="verb", required=True)
    verbs.add_parser("up", help="start this host's nodes").add_argument("host")
    verbs.add_parser("found", help="found the ID table, once its replicas run").add_argument("host")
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
    report = verbs.add_parser("report", help="merge every host's chat.bench, or every agents.bench")
    report.add_argument("run", choices=RUNS)
    report.add_argument("merged", nargs=argparse.REMAINDER, help="the files, and flags of `baton bench merge`")
    spent = verbs.add_parser("times", help="say where the time went, from a folder here for each host")
    spent.add_argument("scored", type=int, nargs=2, metavar="SECOND", help="when scoring began, and sending ended")
    return parser.parse_args()


def take_part(nodes: Nodes, args: argparse.Namespace) -> int:
    run, host = RUNS[args.run], nodes.host
    duration, drain = args.duration or run.duration, args.drain or run.drain
    clients = Clients(nodes, args.seed, args.start_at, args.skip, drain, calls_next_release=args.run == "every-day")
    generators = []
    if host.kind not in (Kind.ETCD, Kind.TABLE):
        more = run.chat_flags + (clients.as_much_chat_again(*run.doubled) if run.doubled else [])
        generators.append(clients.chat(duration, min(run.chat_warmup, duration * 2 // 3), more))
    if host.has_clients and nodes.fleet.trace_copies:
        generators.append(clients.agents("agents", 0, duration, min(run.agents_warmup, duration * 2 // 3)))
        if run.doubled:
            generators.append(clients.agents("more-agents", *run.doubled, warmup=0))
    is_over = Event()
    # A run that is cut short keeps its samples and traces.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    Thread(target=samples.record, args=(nodes, [it.pid for it in generators], args.start_at, is_over)).start()
    if host.has_gateways:
        Thread(target=traces.collect, args=(host.port(TRACES_PORT), args.start_at, is_over)).start()
    try:
        steps = sorted(run.steps(nodes, args.zone or nodes.fleet.zones[0]), key=lambda it: it[0])
        for at, step in (it for it in steps if it[0] < duration):
            time.sleep(max(0, args.start_at + at - time.time()))
            step()
            print(f"{step.__name__} from {at:.0f} s to {time.time() - args.start_at:.0f} s", flush=True)
        # The last samples show the pools once the clients have gone.
        time.sleep(max(0, args.start_at + duration + drain + 6 - time.time()))
        failed = [generator.wait() for generator in generators]
        return int(any(failed))
    finally:
        is_over.set()


def main() -> int:
    args = arguments()
    fleet = Fleet.read(args.fleet)
    if args.verb == "report":
        marks = [f"--mark={mark}" for mark in RUNS[args.run].marks]
        return subprocess.run([fleet.program, "bench", "merge", *marks, *args.merged], check=False).returncode
    if args.verb == "times":
        times.report(fleet, *args.scored)
        return 0
    nodes = Nodes(fleet, fleet.host(args.host))
    _, files_max = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (files_max, files_max))
    if args.verb == "run":
        return take_part(nodes, args)
    {"up": nodes.up, "found": nodes.found_table, "down": nodes.down}[args.verb]()
    return 0


sys.exit(main())
