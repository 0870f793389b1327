"""Streams must outlive lost gateways, slow and frozen workers, and flipped bits."""

import asyncio
import contextlib
import itertools
import json
import os
import random

from . import load, wire
from .client import Call, now, prompt
from .fleet import metrics
from .hogs import flood, rogue
from .insider import running, spare_address
from .rules import Probe, say


async def resumed_in_place(p, what, calls, url):
    """Each resume must be served, and the workers may make only the tokens that had not been sent."""
    made = await p.gauge("worker", "baton_generation_tokens_total")
    resumes = [call.again(url, call.marks[-1]) for call in calls]
    await asyncio.gather(*(p.ends("survival", f"a resume {what}", call) for call in resumes))
    made = await p.gauge("worker", "baton_generation_tokens_total") - made
    due = sum(call.body["max_tokens"] - call.skipped for call in resumes)
    p.v.check("survival", made <= due, f"resumes {what} lacked {due} tokens, and {made:.0f} were made")


async def begin(p, count=8, tokens=300, read=250):
    calls = [Call(p.a, prompt(300, tokens)) for _ in range(count)]
    tasks = [await p.begun(call, via=["h1", "h2"][n % 2], close_s=20) for n, call in enumerate(calls)]
    while any(len(call.marks) < read and not call.ended for call in calls):
        await asyncio.sleep(0.02)
    return calls, tasks


async def adopted(record, fleet, v, seed):
    """No token is made twice: after a kill, 28 s after one, after a move, or beside a frozen gateway."""
    await fleet.up("--gateways 3 --decode 2")
    p = Probe(record, fleet, v)
    for what, wait_s, first in ("at once", 0, None), ("28 s after a kill", 28, None), ("of streams that had moved", 0, "drain"):
        calls, tasks = await begin(p, read=100 if first else 250)
        if first:
            await fleet.hurt(first, "decode", 0)
            await asyncio.sleep(1)
        killed = now()
        await asyncio.gather(fleet.hurt("kill", "gateway", 0), *tasks)
        await asyncio.sleep(killed + wait_s - now())
        await resumed_in_place(p, what, calls, p.b)
        await asyncio.sleep(2)

    calls, tasks = await begin(p)
    frozen = asyncio.create_task(fleet.hurt("freeze", "gateway", 0, 8))
    await asyncio.sleep(0.1)
    await resumed_in_place(p, "beside a frozen gateway", calls, p.b)
    await asyncio.gather(frozen, *tasks)


async def flushed_logs(record, fleet, v, seed):
    """A gateway dies, and another tenant's requests end before its clients come back."""
    await fleet.up("--gateways 2 --decode 1")
    p, long = Probe(record, fleet, v), prompt(**say("a " * 100_000), max_tokens=1)
    await p.ends("checker", "a long prompt", Call(p.a, long, tenant="rogue"))
    calls, tasks = await begin(p)
    await asyncio.gather(fleet.hurt("kill", "gateway", 0), *tasks)
    await asyncio.sleep(1)
    request, end = rogue(long), now() + 20
    async with flood(p, "another tenant's", 4, lambda: request) as statuses:
        while statuses[200] < 500 and now() < end:
            await asyncio.sleep(0.1)
    await asyncio.sleep(0.5)
    await resumed_in_place(p, "after another tenant's requests", calls, p.b)


async def late_reader(record, fleet, v, seed):
    """The answer is complete, its client has stopped reading for under 30 s, and then its gateway dies."""
    await fleet.up("--gateways 2 --decode 1")
    p, call = Probe(record, fleet, v), Call(fleet.urls[0], prompt(20, 300))
    link = await wire.Http2.open(p.a, 1000)
    call.written = now()
    reply = await wire.send(p.a, "POST", "/v1/chat/completions", call.request_headers(), json.dumps(call.body).encode(), link)
    await p.chat(call, reply=reply, events=280)
    await asyncio.sleep(20)
    await fleet.hurt("kill", "gateway", 0)
    await asyncio.sleep(20)
    await resumed_in_place(p, "20 s after a kill, of an answer that was complete 20 s before it", [call], p.b)


async def limping(record, fleet, v, seed):
    """Each node in turn runs for only a part of the time. The only prefill node also gets a long prompt."""
    await fleet.up("--gateways 2 --decode 3")
    p = Probe(record, fleet, v)

    async def strike():
        for role, index in ("decode", 0), ("nic", 1), ("gateway", 1), ("prefill", 0), ("decode", 2):
            await asyncio.sleep(2)
            long = [p.chat(Call(p.a, prompt(100_000, 2)))] if role == "prefill" else []
            await asyncio.gather(fleet.limp(role, index, 10), *long)

    await asyncio.gather(load.traffic(record, fleet, seed, 60, 20, answer=(1, 300)), strike())
    v.figures["streams migrated"] = int(await p.gauge("gateway", "baton_streams_migrated_total"))


async def brief_freezes(record, fleet, v, seed):
    """Decode nodes are frozen for long enough to fall silent, and seldom for long enough to be given up.

    Their streams race a second attempt, which wins unless writes are held: in every other freeze they are.
    """
    await fleet.up("--faults --gateways 2 --prefill 2 --decode 3")
    p, rng, end = Probe(record, fleet, v), random.Random(seed), now() + 60
    held = []

    async def strike():
        for is_held in itertools.cycle([False, True]):
            await asyncio.sleep(rng.uniform(1, 3))
            if now() > end - 3:
                return
            frozen_s, victims = rng.uniform(0.6, 2.2), rng.sample(range(3), rng.choice([1, 1, 2, 3]))
            if is_held:
                await fleet.nic_fault("hold-writes", frozen_s + 1)
                held.append((now() + 0.1, now() + frozen_s + 0.5))
            await asyncio.gather(*(fleet.hurt("freeze", "decode", index, frozen_s) for index in victims))

    await asyncio.gather(load.traffic(record, fleet, seed, 60, 40, answer=(1, 300)), strike())
    # While writes are held, no new attempt can end a pause.
    pauses = [(a[2], b[2]) for call in record.calls if not call.stall_s for a, b in itertools.pairwise(call.marks) if b[2] - a[2] > 0.7]
    in_place = sum(any(start < until < stop for start, stop in held) for _, until in pauses)
    v.figures |= {"went on in place": in_place, "streams moved": int(await p.gauge("gateway", "baton_streams_moved_total"))}
    v.check("checker", in_place and v.figures["streams moved"], "no stream outran a second attempt: the race never happened")
    # Every client has gone, so a stream that still steps has been left behind.
    await asyncio.sleep(1)
    made = await p.gauge("worker", "baton_generation_tokens_total")
    await asyncio.sleep(1)
    more = await p.gauge("worker", "baton_generation_tokens_total") - made
    v.check("readers", not more, f"{more:.0f} tokens were made after the last request had ended")


async def slow_prefill(record, fleet, v, seed):
    """With the fake model and default pages, the limit on a first token does not run on."""
    await fleet.up("--decode 1 --slow prefill-0=8")
    record.faults.append(fault := {"kind": "slow", "start": now(), "end": now() + 60})
    await record.chat(Call(fleet.urls[0], prompt(100_000, 2)))
    fault["end"] = now()


async def stages(record, fleet, v, seed):
    """One attempt at a time, so that the counters show which machines ran its passes, and which its steps."""
    await fleet.up("--gateways 2 --decode 3")
    p = Probe(record, fleet, v)

    async def counters():
        samples = await asyncio.gather(*(metrics(node["admin"]) for node in fleet.nodes("decode")))
        return [(it["baton_prompt_tokens_total"], it["baton_generation_tokens_total"]) for it in samples]

    async def attempt(what, call, **how):
        before = await counters()
        await p.chat(call, **how)
        # A closed connection's last steps are its own, and not the next attempt's.
        earlier, after = None, await counters()
        while after != earlier:
            await asyncio.sleep(0.1)
            earlier, after = after, await counters()
        both = [n for n, (old, new) in enumerate(zip(before, after)) if new[0] > old[0] and new[1] > old[1]]
        v.check("honesty", not both, f"decode-{both} ran both passes and steps of one attempt, {what}")

    async def trial(what, url, resumes):
        call = Call(p.a, prompt(2000, 40))
        await attempt("the first", call, events=5)
        if call.marks:
            await attempt(what, call.again(url, call.marks[-1] if resumes else None))

    frozen = asyncio.create_task(fleet.hurt("freeze", "prefill", 0, 45))
    await asyncio.sleep(4)
    for _ in range(4):
        for url, where in (p.a, "the same gateway"), (p.b, "another gateway"):
            await trial(f"retried at {where}", url, False)
            await trial(f"resumed at {where}", url, True)
    await frozen


async def flipped_pools(record, fleet, v, seed):
    """Bits flip at random in every pool, while prefixes are shared and streams are parked, adopted and migrated."""
    await fleet.up("--gateways 2 --prefill 2 --decode 3 --pages 2000")
    rng, end = random.Random(seed), now() + 50
    record.faults.append(fault := {"kind": "tamper", "start": now(), "end": end})

    async def flip():
        while now() < end:
            with contextlib.suppress(OSError, StopIteration, ValueError), fleet.pool(rng.choice(fleet.nodes("worker"))) as pool:
                for _ in range(3):
                    pool[rng.randrange(2000 * 256)] ^= 1 << rng.randrange(8)
            await asyncio.sleep(0.05)

    async def strike():
        while now() < end - 5:
            await asyncio.sleep(3)
            await fleet.hurt(*rng.choice([("drain", "decode", rng.randrange(3)), ("kill", "gateway", rng.randrange(2))]))

    await asyncio.gather(load.traffic(record, fleet, seed, 50, 30, words=(1, 400)), flip(), strike())
    await asyncio.sleep(1)
    fault["end"] = now()
    for call in record.calls:
        call.expect = "integrity" if call.ending == "integrity" else None


class Wire:
    """A link between nodes, on which bits can flip in either direction, or nothing get through."""

    def __init__(self, address, rng):
        self.address, self.rng, self.flips, self.flipped, self.whole = address, rng, 0, 0, asyncio.Event()
        self.whole.set()

    async def listen(self):
        return f"127.0.0.1:{(await asyncio.start_server(self.serve, '127.0.0.1', 0)).sockets[0].getsockname()[1]}"

    async def serve(self, reader, writer):
        async def carry(source, sink):
            with contextlib.suppress(OSError):
                while data := bytearray(await source.read(65536)):
                    await self.whole.wait()
                    if self.rng.random() < self.flips:
                        data[self.rng.randrange(len(data))] ^= 1 << self.rng.randrange(8)
                        self.flipped += 1
                    sink.write(data)
            await self.whole.wait()
            sink.transport.abort()

        with contextlib.suppress(OSError, asyncio.CancelledError):
            far_reader, far_writer = await wire.connect(self.address)
            await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))
        writer.transport.abort()


async def bad_links(record, fleet, v, seed):
    """Two more gateways and two more decode nodes, whose links all pass through this process."""
    os.environ["BATON_SECRET"], rng = os.urandom(16).hex(), random.Random(seed)
    await fleet.up("--prefill 2 --decode 1 --pages 20000")
    nodes, wires, nics, doors = [*fleet.nodes("prefill")], [[], []], [], []
    to_table = [[Wire(replica["address"], rng) for replica in fleet.nodes("ids")] for _ in wires]
    async with contextlib.AsyncExitStack() as stack:
        processes = []

        async def start(role, name, flags, address=None):
            address, admin = address or spare_address(), spare_address()
            command = f"{role} --name {name} --listen {address} --admin {admin} {flags}".split()
            processes.append(await stack.enter_async_context(running(fleet.directory / f"{name}.log", fleet.binary, *command)))
            nodes.append({"name": name, "role": role, "address": address, "admin": admin})

        for n in range(2):
            nics.append(nic := Wire(spare_address(), rng))
            await start("decode", f"far-decode-{n}", f"--pages 20000 --nic-listen {nic.address} --nic-advertise {await nic.listen()}")
        fleet.urls, fleet.admins = [spare_address(), spare_address()], [node["admin"] for node in nodes]
        for n, url in enumerate(fleet.urls):
            doors.append(door := Wire(spare_address(), rng))
            flags = f"--http {url} --members {fleet.directory}/far-{n}.json --advertise {(advertised := await door.listen())}"
            flags += " --ids " + ",".join([await via.listen() for via in to_table[n]])
            await start("gateway", f"far-gateway-{n}", flags, door.address)
            nodes[-1]["address"] = advertised
        for n, own in enumerate(wires):
            own += [Wire(node["address"], rng) for node in nodes]
            members = [{"name": it["name"], "role": it["role"], "address": await via.listen()} for it, via in zip(nodes, own)]
            (fleet.directory / f"far-{n}.json").write_text(json.dumps(members))
            own += to_table[n]
        await asyncio.sleep(4)
        everything = wires[0] + wires[1] + nics + doors

        async def strike():
            record.faults.append({"kind": "flip", "url": "links", "start": now(), "end": now() + 20})
            for it in everything:
                it.flips = 0.05 if it in nics else 0.005
            await asyncio.sleep(20)
            for it in everything:
                it.flips = 0
            for cut in wires[0] + doors, wires[1][2:3], nics[:1], nics, wires[0][:2], doors[:1], wires[0]:
                await asyncio.sleep(3)
                record.faults.append({"kind": "cut", "url": "links", "start": now(), "end": now() + 7})
                for it in cut:
                    it.whole.clear()
                await asyncio.sleep(7)
                for it in cut:
                    it.whole.set()

        await asyncio.gather(load.traffic(record, fleet, seed, 92, 15, words=(1, 600)), strike())
        v.figures["bits flipped"] = sum(it.flipped for it in everything)
        v.check("checker", all(it.flipped for it in nics), "no bit was flipped on the way to a NIC")
        v.check("up", all(process.returncode is None for process in processes), "a node died")
        await load.recovery(record, fleet, v)
