"""The list of probes, and how one is run."""

import asyncio
import gc
import json
import signal
import traceback
from functools import partial

from . import (
    attacks,
    changes,
    corners,
    dialects,
    envoy,
    hogs,
    insider,
    load,
    proof,
    rules,
    survival,
    table,
)
from .client import Record
from .fleet import PROMPT_DRAIN, Fleet, Remote
from .judge import Verdicts, judge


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
INSTANT = dict(roles=("gateway", "prefill", "decode", "nic"), nics=load.NIC_FAULTS, rate=100, seconds=60, answer=(1, 300))
LARGE = dict(roles=("gateway", "prefill", "decode", "nic"), nics=load.NIC_FAULTS, rate=10, seconds=70, words=(1, 600))
PROBES = {
    "workers-revoke": partial(storm, flags=WIDE, **WORKERS),
    "workers-drain": partial(storm, flags=f"{WIDE} --fence drain", **WORKERS),
    "lost-gateways": partial(storm, flags=WIDE, roles=("gateway",), rate=40, seconds=100),
    "instant-storm": partial(storm, flags=f"{SMALL} --profile instant", **INSTANT),
    "default-drains": partial(storm, flags=WIDE, roles=("gateway", "prefill", "decode"), drain={}, rate=20, seconds=100),
    "forged-members": insider.forged_members,
    "full-revoke": partial(storm, flags=SMALL, **FULL),
    "full-drain": partial(storm, flags=f"{SMALL} --fence drain", **FULL),
    "memory": rules.memory,
    "attacks": attacks.attacks,
    "drain": rules.drain,
    "intruder": attacks.intruder,
    "readers-quillmark": partial(rules.readers, profile="quillmark"),
    "readers-instant": partial(rules.readers, profile="instant"),
    "forger-revoke": partial(insider.forger, fence="revoke"),
    "forger-drain": partial(insider.forger, fence="drain"),
    "id-flood": attacks.id_flood,
    "bad-links": survival.bad_links,
    "lost-tables": table.lost_tables,
    "limping": survival.limping,
    "brief-freezes": survival.brief_freezes,
    "flipped-pools": survival.flipped_pools,
    "pages-of-256k": partial(storm, flags=f"{SMALL} --page-bytes {1 << 18}", **LARGE),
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
    "adopted": survival.adopted,
    "flushed-logs": survival.flushed_logs,
    "late-reader": survival.late_reader,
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
    "lost-hosts": changes.lost_hosts,
    "reconnects": partial(hogs.strangers, pester=hogs.reconnect, padding_bytes=0),
    "pesterers": partial(hogs.strangers, pester=hogs.keep_asking, padding_bytes=6000),
    "long-heads": partial(hogs.strangers, pester=hogs.burst, padding_bytes=6000),
    "saturated": partial(corners.saturated, threads=1),
    "saturated-threads": partial(corners.saturated, threads=8),
    "saturated-own": partial(corners.saturated, threads=1, tenants=("rogue",)),
}
PROXIES = {"envoy": envoy.envoy}
# These need a build with `--features sabotage`, and pass only if they see what it breaks.
SABOTAGE = {
    "sabotage-no-seals": partial(storm, flags=f"{SMALL} --sabotage no-fence,no-seals", **RACE),
    "sabotage-no-fence": partial(storm, flags=f"{SMALL} --sabotage no-fence", **RACE),
}
# These fleets have capacity to spare, so `busy` needs a fault to explain it.
ROOMY = {"lost-gateways", "forged-members", "lost-tables", "default-drains", "intruder", "bad-links", "limping", "brief-freezes", "flipped-pools", "new-gateway"}
# These take several cores, and so wait for the rest to end.
GREEDY = {"lost-hosts", "reconnects", "pesterers", "long-heads", "saturated", "saturated-threads", "saturated-own"}


def logged_faults(options):
    return [json.loads(line) for line in options.faults.read_text().splitlines()] if options.faults else []


async def play(name, seed, directory, record, v, options):
    watchers = [asyncio.create_task(record.watch_own_stalls())]
    if options.record:
        record.load(options.record)
        record.faults += logged_faults(options)
        return None
    if name == "remote":
        fleet = Remote(options.urls, options.admins)
        watchers.append(asyncio.create_task(load.watch_pools(record, fleet)))
        await load.traffic(record, fleet, seed, options.seconds, options.rate, tenants=options.keys)
        record.faults = logged_faults(options)
        await load.recovery(record, fleet, v, options.keys[0])
        return None
    fleet = Fleet(options.baton, directory, record, " ".join(options.worker_flag))
    probe = asyncio.create_task((PROBES | PROXIES | SABOTAGE)[name](record, fleet, v, f"{seed} {name}"))
    try:
        while not hasattr(fleet, "admins") and not probe.done():
            await asyncio.sleep(0.1)
        watchers.append(asyncio.create_task(load.watch_pools(record, fleet)))
        watchers.append(asyncio.create_task(load.watch_starvation(record, fleet)))
        await asyncio.wait_for(probe, 240)
        if name not in ("keys", "bad-links") and not name.startswith("forger"):
            await load.recovery(record, fleet, v)
    finally:
        left = await fleet.down()
    v.check("up", not left, f"{left} outlived `baton up`")
    for log in directory.glob("*.log"):
        v.check("up", "panicked" not in log.read_text(), f"a node panicked: see {log.name}")
    return fleet.size


def run(name, seed, directory, options):
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the fleet is stopped too.
    gc.disable()  # A collection would be a stall of our own making.
    record, size = Record(), None
    v = Verdicts(record.stalls, record.starved)
    try:
        size = asyncio.run(play(name, seed, directory, record, v, options))
    except Exception:
        v.check("checker", False, f"the probe did not finish: {traceback.format_exc()}")
    record.calls = [call for call in record.calls if call.ended]
    record.cancels = [cancel for cancel in record.cancels if "ended" in cancel]
    record.save(directory / "record.json")
    judge(record, v, size, options.overloaded, has_room=name in ROOMY, is_timed="quillmark" in record.profiles)
    verdict = proof.can_fail(name, record, v).summary()
    (directory / "verdict.json").write_text(json.dumps(verdict, indent=1))
    return verdict
