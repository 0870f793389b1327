"""An audit of Baton from outside. It runs every part, and prints a verdict for each promise."""

import argparse
import asyncio
import concurrent.futures
import gc
import json
import pathlib
import resource
import shutil
import signal
import subprocess
import sys
import traceback
from functools import partial

import attacks
import changes
import corners
import dialects
import hogs
import insider
import load
import proof
import rules
import survival
import table
import unnamed
from client import Record
from fleet import PROMPT_DRAIN, Fleet, Remote
from judge import Verdicts, judge

ROOT = pathlib.Path(__file__).resolve().parents[2]
PROMISES = {
    "P1": "every token comes from the client's own prompt",
    "P2": "a cancel or a deadline reaches the client in 200 ms",
    "P3": "every page is back within 60 s of healing",
    "P4": "streams are whole and in order, across retries",
    "P5": "a first token or an error in 5 s; busy in 2 s at p99",
    "streams": "events, ids, endings and usage are as documented",
    "errors": "every error has its shape, its status and a cause",
    "requests": "bodies, headers and limits are taken as documented",
    "http": "HTTP/1.0, 1.1 and h2c work in all their forms",
    "readers": "a slow reader keeps its stream; closing stops the work",
    "retries": "retries, duplicates, conflicts and the memory of IDs",
    "cancels": "the cancel route, and the memory of cancels",
    "tenants": "IDs, cancels and cached prefixes are private",
    "fairness": "a tenant under its share is served, whatever another does",
    "survival": "a dead gateway's stream is resumed, and not made again",
    "attacks": "junk, floods and slow senders harm nobody else",
    "tickets": "forged and replayed writes are refused",
    "integrity": "changed memory gives an error, never a wrong token",
    "honesty": "a request pays its model time, on two machines",
    "metrics": "pages add up, and no seal fails by itself",
    "up": "`baton up` restarts its nodes, and stops them all",
    "checker": "this audit can fail, and met the races it looks for",
}


async def storm(record, fleet, v, seed, flags, roles=(), nics=(), seconds=80, drain=PROMPT_DRAIN, **traffic):
    await fleet.up(f"--faults {flags}", drain)
    async with asyncio.TaskGroup() as group:
        group.create_task(load.traffic(record, fleet, seed, seconds, **traffic))
        if roles:
            group.create_task(load.hurt_processes(fleet, seed, seconds, roles))
        if nics:
            group.create_task(load.hurt_nics(fleet, seed, seconds, nics))


WIDE, SMALL = "--gateways 3 --prefill 2 --decode 3 --pages 4000", "--gateways 2 --prefill 2 --decode 2 --pages 1000"
FULL = dict(nics=load.NIC_FAULTS, rate=60, words=(200, 1500), answer=(5, 60))
RACE = dict(nics=["delay-writes --up-to 300ms", "hold-writes"], seconds=30, rate=60, words=(200, 800), answer=(5, 60))
WORKERS = dict(roles=("prefill", "decode", "nic"), nics=load.NIC_FAULTS, rate=40, seconds=100)
LARGE = dict(roles=("gateway", "prefill", "decode", "nic"), nics=load.NIC_FAULTS, rate=10, seconds=70, words=(1, 600))
PARTS = {
    "workers-revoke": partial(storm, flags=WIDE, **WORKERS),
    "workers-drain": partial(storm, flags=f"{WIDE} --fence drain", **WORKERS),
    "gateways": partial(storm, flags=WIDE, roles=("gateway",), rate=40, seconds=100),
    "default-drains": partial(storm, flags=WIDE, roles=("gateway", "prefill", "decode"), drain={}, rate=20, seconds=100),
    "etcd": insider.on_etcd,
    "full-revoke": partial(storm, flags=SMALL, **FULL),
    "full-drain": partial(storm, flags=f"{SMALL} --fence drain", **FULL),
    "unnamed": unnamed.unnamed,
    "memory": rules.memory,
    "attacks": attacks.attacks,
    "drain": rules.drain,
    "intruder": attacks.intruder,
    "readers-quillmark": partial(rules.readers, profile="quillmark"),
    "instant": partial(
        storm,
        flags=f"{SMALL} --profile instant",
        roles=("gateway", "prefill", "decode", "nic"),
        nics=load.NIC_FAULTS,
        rate=100,
        seconds=60,
        answer=(1, 300),
    ),
    "readers-instant": partial(rules.readers, profile="instant"),
    "forger-revoke": partial(insider.forger, fence="revoke"),
    "forger-drain": partial(insider.forger, fence="drain"),
    "id-flood": attacks.id_flood,
    "overload-prefill": partial(storm, flags="--gateways 2 --decode 2", seconds=30, rate=60, words=(2000, 20000), answer=(1, 30)),
    "overload-pool": partial(storm, flags=SMALL, seconds=30, rate=150, words=(200, 1500), answer=(5, 100)),
    "sabotage-no-seals": partial(storm, flags=f"{SMALL} --sabotage no-fence,no-seals", **RACE),
    "sabotage-no-fence": partial(storm, flags=f"{SMALL} --sabotage no-fence", **RACE),
    "bad-links": survival.bad_links,
    "lost-leaders": table.lost_leaders,
    "lost-tables": table.lost_tables,
    "adoption": survival.adoption,
    "limping": survival.limping,
    "brief-freezes": survival.brief_freezes,
    "flipped-pools": survival.flipped_pools,
    "large-pages": partial(storm, flags=f"{SMALL} --page-bytes {1 << 18}", **LARGE),
    "hogs": hogs.hogs,
    "keyless": hogs.keyless,
    "newcomers": hogs.newcomers,
    "crowded-moves": hogs.crowded_moves,
    "crowded-pools": hogs.crowded_pools,
    "crowded-prefill": hogs.crowded_prefill,
    "crowded-fleet": hogs.crowded_fleet,
    "stages": survival.stages,
    "replay-flood": hogs.replays,
    "takeovers": hogs.takeovers,
    "flushed-logs": survival.flushed_logs,
    "late-reader": survival.late_reader,
    "restart-3": partial(survival.rolling_restart, gateways=3),
    "restart-5": partial(survival.rolling_restart, gateways=5),
    "slow-prefill": survival.slow_prefill,
    "no-room": corners.no_room,
    "replays": partial(corners.endings, profile="quillmark"),
    "unread": partial(corners.endings, profile="instant"),
    "rules": rules.rules,
    "dialects-quillmark": partial(dialects.dialects, profile="quillmark"),
    "dialects-instant": partial(dialects.dialects, profile="instant"),
    "keys": rules.keys,
    "tamper": attacks.tamper,
    "new-gateway": changes.new_gateway,
    "stalled-moves": changes.stalled_moves,
    "conversations": changes.conversations,
    "grid": changes.grid,
    "reconnects": partial(hogs.strangers, pester=hogs.reconnect, padding_bytes=0),
    "pesterers": partial(hogs.strangers, pester=hogs.keep_asking, padding_bytes=6000),
    "long-heads": partial(hogs.strangers, pester=hogs.burst, padding_bytes=6000),
    "saturated": partial(corners.saturated, threads=1),
    "saturated-threads": partial(corners.saturated, threads=8),
    "saturated-own": partial(corners.saturated, threads=1, tenants=("rogue",)),
}
# These fleets have capacity to spare, so `busy` needs a fault to explain it.
ROOMY = {"gateways", "etcd", "default-drains", "intruder", "bad-links", "limping", "brief-freezes", "flipped-pools", "new-gateway"}
ROOMY |= {"lost-leaders", "lost-tables"}
# These take several cores, and so wait for the rest to end.
GREEDY = {"grid", "reconnects", "pesterers", "long-heads", "saturated", "saturated-threads", "saturated-own"}


def logged_faults(options):
    return [json.loads(line) for line in options.faults.read_text().splitlines()] if options.faults else []


async def play(name, record, v, options):
    directory = options.out / name
    watchers = [asyncio.create_task(record.watch_own_stalls())]
    if options.record:
        record.load(options.record)
        record.faults += logged_faults(options)
        return None
    if name == "remote":
        fleet = Remote(options.urls, options.admins)
        watchers.append(asyncio.create_task(load.watch_pools(record, fleet)))
        await load.traffic(record, fleet, options.seed, options.seconds, options.rate, tenants=options.keys)
        record.faults = logged_faults(options)
        await load.recovery(record, fleet, v, options.keys[0])
        return None
    fleet = Fleet(options.sabotaged if name.startswith("sabotage") else options.baton, directory, record, options.flags)
    part = asyncio.create_task(PARTS[name](record, fleet, v, f"{options.seed} {name}"))
    try:
        while not hasattr(fleet, "admins") and not part.done():
            await asyncio.sleep(0.1)
        watchers.append(asyncio.create_task(load.watch_pools(record, fleet)))
        watchers.append(asyncio.create_task(load.watch_starvation(record, fleet)))
        await asyncio.wait_for(part, 240)
        if name not in ("keys", "bad-links") and not name.startswith("forger"):
            await load.recovery(record, fleet, v)
    finally:
        left = await fleet.down()
    v.check("up", not left, f"{left} outlived `baton up`")
    for log in directory.glob("*.log"):
        v.check("up", "panicked" not in log.read_text(), f"a node panicked: see {log.name}")
    return fleet.size


def run(name, options):
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the fleet is stopped too.
    gc.disable()  # A collection would be a stall of our own making.
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    (options.out / name).mkdir(parents=True, exist_ok=True)
    for old in (options.out / name).glob("*.log"):
        old.unlink()
    record, size = Record(), None
    v = Verdicts(record.stalls, record.starved)
    try:
        size = asyncio.run(play(name, record, v, options))
    except Exception:
        v.check("checker", False, f"the part did not finish: {traceback.format_exc()}")
    record.calls = [call for call in record.calls if call.ended]
    record.cancels = [cancel for cancel in record.cancels if "ended" in cancel]
    record.save(options.out / name / "record.json")
    overloaded = name.startswith("overload") or options.overloaded
    judge(record, v, size, overloaded, has_room=name in ROOMY, is_timed="quillmark" in record.profiles)
    v = proof.can_fail(name, record, v)
    describe(name, v)
    return v


def build(out, name, *features):
    subprocess.run(["cargo", "build", "--release", "--bin", "baton", *features], cwd=ROOT, check=True)
    (out / name).unlink(missing_ok=True)
    return shutil.copy(ROOT / "target/release/baton", out / name)


def describe(name, v):
    lines = [f"{name}: " + "; ".join(f"{k} {value}" for k, value in v.figures.items())]
    for label, misses in ("BROKEN", v.broken), ("in a stall", v.stalled):
        for promise in PROMISES:
            details = [detail[-500:] for p, detail in misses if p == promise]
            lines += [f"    {label} {promise} ({n + 1} of {len(details)}): {detail}" for n, detail in enumerate(details[:5])]
    print("\n".join(lines), flush=True)


def report(results, out):
    print(f"\n{'':10} {'':55} {'checks':>7} {'broken':>7} {'in a stall':>11}")
    for promise, claim in PROMISES.items():
        checks = sum(v.checks[promise] for v in results.values())
        broken, stalled = (sum(p == promise for v in results.values() for p, _ in getattr(v, k)) for k in ("broken", "stalled"))
        verdict = "BROKEN" if broken else "not checked" if not checks else "kept, but for stalls" if stalled else "kept"
        print(f"{promise:10} {claim:55} {checks:7} {broken:7} {stalled:11}  {verdict}")
    (out / "verdicts.json").write_text(json.dumps({name: vars(v) for name, v in results.items()}, indent=1))
    print(f"\nRecords, logs and every miss are in {out}")
    return any(v.broken for v in results.values())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("parts", nargs="*", help=f"default: {' '.join(PARTS)}")
    add("--baton", help="the binary; default: build it")
    add("--sabotaged", help="one built with `--features sabotage`; default: build it")
    add("--out", type=pathlib.Path, default=ROOT / "target/audit")
    add("--jobs", type=int, default=10, help="parts at once; each needs about a third of a core")
    add("--flags", default="", help="for every `baton up`, as in --flags='--roles fixed'")
    add("--seed", default="1")
    add = parser.add_argument_group("a fleet that is already running, here or elsewhere").add_argument
    add("--urls", nargs="+", help="its gateways")
    add("--admins", nargs="+", default=[], help="its decode nodes' admin URLs, for P3")
    add("--keys", nargs="+", default=["t0", "t1", "t2"], help="API keys, of different tenants")
    add("--seconds", type=float, default=60)
    add("--rate", type=float, default=40, help="new requests a second")
    # Adds the check of P5, and has no gain to measure. Off, since only you know whether your rate
    # is an overload. Turn it on when it is. See journal/the-first-audit.md.
    add("--overloaded", action="store_true", help="the rate is meant to overload it: check P5")
    add(
        "--faults",
        type=pathlib.Path,
        help='read when the load ends; a line for each fault: {"kind": "kill", "freeze", '
        '"drain" or any other, "start" and "end": Unix times, "url": only if it hit that gateway, '
        '"silent": true for lost power}',
    )
    add("--record", type=pathlib.Path, help="send nothing, and judge this record.json with --faults that were logged later")
    options = parser.parse_args()
    is_remote = options.urls or options.record
    parts = ["remote"] if is_remote else options.parts or list(PARTS)
    if not shutil.which("etcd") and any(name.startswith(("etcd", "forger")) for name in parts):
        parser.error("etcd is not on the PATH: tools/audit/run installs it")
    options.out.mkdir(parents=True, exist_ok=True)
    if any(name.startswith("sabotage") for name in parts):
        options.sabotaged = options.sabotaged or build(options.out, "baton-sabotaged", "--features", "sabotage")
    if not is_remote:
        options.baton = options.baton or build(options.out, "baton")
    results = {}
    with concurrent.futures.ProcessPoolExecutor(options.jobs, max_tasks_per_child=1) as pool:
        for batch in [name for name in parts if name not in GREEDY], [name for name in parts if name in GREEDY]:
            results |= zip(batch, pool.map(partial(run, options=options), batch))
    sys.exit(report(results, options.out))


if __name__ == "__main__":
    main()
