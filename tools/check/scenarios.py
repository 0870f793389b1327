"""What is done to a fleet. `python3 scenarios.py NAME SEED BATON DIRECTORY STRETCH [WORKER FLAG…]` records one, in a new network namespace."""
import asyncio
import gc
import json
import os
import random
import resource
import subprocess
import sys
from pathlib import Path

import wire
from clients import ENDLESS, MARK, PATHS, Request, World
from fleet import HTTP, Fleet, History, Node, key_of
from judge import HELD
from model import Answer

SCENARIOS = {}
CORES = sorted(os.sched_getaffinity(0))
WRITES = ["hold-writes", "delay-writes", "reorder-writes", "duplicate-writes", "tear-writes", "stall-copies", "delay-fences", "break-on-refusal"]


def scenario(rate=40, traffic=None, alone=False, **fleet):
    """A list stands for a choice that the seed makes. A scenario that is `alone` gets all the cores."""
    def register(function):
        function.rate, function.traffic, function.alone, function.fleet = rate, traffic or {}, alone, fleet
        SCENARIOS[function.__name__.replace("_", "-")] = function
    return register


class Nemesis:
    """Each method does one fault, to nodes of its choice, and heals it."""

    def __init__(self, world, stretch):
        self.world, self.fleet, self.random, self.stretch = world, world.fleet, random.Random(world.random.random()), stretch

    async def run(self, seconds, *lanes):
        """A lane is `(longest rest, fault, …)`. Its faults come one at a time, and those of different lanes overlap."""
        end = self.world.history.now() + seconds * self.stretch

        async def lane(rest, *faults):
            await asyncio.sleep(self.random.uniform(1, 4))
            while self.world.history.now() < end:
                await self.random.choice(faults)()
                await asyncio.sleep(min(self.random.uniform(0, rest), end - self.world.history.now()))

        await asyncio.gather(*(lane(*it) for it in lanes))

    def length(self, most=12):
        return self.random.choice([self.random.uniform(0.05, 1), self.random.uniform(1, 4), self.random.uniform(most / 3, most)])

    def some(self, nodes, most=None):
        return self.random.sample(nodes, self.random.randint(1, min(most or len(nodes), len(nodes))))

    async def process(self, nodes):
        free = [node for node in nodes if not node.is_taken]
        if not free:
            return await asyncio.sleep(0.1)
        node, f, down = self.random.choice(free), self.fleet, self.random.choice([0, 0.05, self.length()])
        faults = [lambda: f.kill(node, down)] * 2 + [lambda: f.freeze(node, self.length(), self.random.random() < 0.5)] * 2
        faults += [lambda: f.drain(node, down), lambda: f.lose_power(node, down), lambda: f.freeze(node, self.length(), then_kill=down / 4)]
        if node in f.workers and not f.stand_in:
            faults += [lambda: f.break_nic(node, self.random.choice(["kill", "freeze"]))]
        node.is_taken = True
        await self.random.choice(faults)()
        node.is_taken = False

    async def worker(self):
        await self.process(self.fleet.workers)

    async def gateway(self):
        await self.process(self.fleet.gateways)

    async def replica(self):
        await self.process(self.random.choice([[await self.fleet.leader()], self.fleet.replicas]))

    async def part_the_table(self, one_way=0.5):
        """A cut that leaves a majority whole. It is of the leader, as often as not."""
        f, leader = self.fleet, await self.fleet.leader()
        these = self.random.choice([[leader], self.some(f.replicas, len(f.replicas) // 2)])
        others = [node for node in f.replicas if node not in these]
        those = self.random.choice([others, self.some(others), self.some(f.gateways), f.all_but(*these)])
        await f.cut(*self.random.sample([these, those], 2), self.length(6), self.random.choice(["drop", "drop", "reset"]), self.random.random() < one_way)

    async def writes(self):
        how = self.random.choice(WRITES)
        await self.fleet.spoil_writes(self.some(self.fleet.workers), how, self.length(), self.random.choice([0.02, 0.2, 1]))

    async def isolate(self, nodes=None):
        node = self.random.choice(nodes or self.fleet.members)
        await self.fleet.cut([node], self.fleet.all_but(node), self.length())

    async def isolate_gateway(self):
        await self.isolate(self.fleet.gateways)

    async def part_gateways(self):
        these = self.some(self.fleet.gateways, len(self.fleet.gateways) - 1)
        those = self.some([node for node in self.fleet.gateways if node not in these])
        await self.fleet.cut(these, those, self.length(), self.random.choice(["drop", "drop", "unreachable"]), self.random.random() < 0.4)

    async def partition(self):
        these = self.some(self.fleet.members, len(self.fleet.members) // 2)
        those = self.random.choice([self.fleet.all_but(*these), self.some(self.fleet.all_but(*these))])
        these, those = self.random.sample([these, those], 2)
        how = self.random.choice(["drop", "drop", "drop", "new", "pages", "unreachable", "lossy"])
        await self.fleet.cut(these, those, self.length(), how, self.random.random() < 0.4)

    async def membership(self):
        f = self.fleet
        if not f.etcd:
            return await f.unlist(self.some(f.members), self.random.choice([f.gateways, self.some(f.gateways)]), self.length(20))
        if f.etcd.is_taken:
            return await asyncio.sleep(0.1)
        f.etcd.is_taken = True
        await self.random.choice([
            lambda: f.restart_etcd(self.length(), "kept"), lambda: f.restart_etcd(self.length(), "empty"),
            lambda: f.restart_etcd(self.length(), "old"), lambda: f.freeze(f.etcd, self.length(25)),
            lambda: f.cut([f.etcd], self.some(f.members), self.random.choice([5, 25]))])()
        f.etcd.is_taken = False


@scenario(rate=100, gateways=[1, 2, 3, 5], etcd=[False, True])
async def calm(w, f, nemesis):
    """No fault: nothing may fail. Also the API's refusals, and readers that stop for 30 s."""
    def chat(**fields):
        return json.dumps({"messages": [{"role": "user", "content": "a"}], "max_tokens": 1, **fields}).encode()

    key = {"authorization": "Bearer " + key_of("ada")}
    for rule, wanted, body, headers in [
            ("A6", 400, chat(n=2), key), ("A6", 400, chat(max_tokens=0), key), ("A6", 400, chat(max_tokens=262144), key),
            ("A6", 400, chat(tools=[{"type": "function", "function": {"name": "f"}}]), key), ("A6", 400, b"{", key),
            ("A6", 400, chat(messages=[{"role": "king", "content": "a"}]), key), ("A6", 400, chat(), {**key, "x-request-id": "a b"}),
            ("A6", 400, chat(), {**key, "x-request-id": "a" * 129}), ("A6", 400, chat(), {**key, "x-request-timeout-ms": "soon"}),
            ("A6", 413, chat(padding="a" * 2**23), key), ("A6", 404, chat(model="other"), key), ("A6", 200, chat(new={"n": [5]}), key),
            ("T6", 401, chat(), {}), ("T6", 401, chat(), {"authorization": "Bearer wrong"})]:
        for http2 in (False, True):
            reply = await wire.fetch((f.gateways[0].ip, HTTP), "POST", PATHS["chat"], headers, body, 5, http2)
            w.history.add("rule", rule=rule, wanted=wanted, status=reply.status, request=f"{body[:99]} {list(headers)}", at=w.history.now())
    for http2 in (False, True):
        w.send(w.request(stream=True, tokens=1500), pause=29.8, http2=http2)
    keys = (f.directory / "keys").read_text()
    for wanted, text in ((200, keys + "new new-key\n"), (200, "nonsense\n"), (401, keys)):
        f.replace("keys", text)
        await asyncio.sleep(1.3)
        reply = await wire.fetch((f.gateways[0].ip, HTTP), "POST", PATHS["chat"], {"authorization": "Bearer new-key"}, chat(), 5)
        w.history.add("rule", rule="D5", wanted=wanted, status=reply.status, request=f"a new key, with a file of {len(text)} bytes", at=w.history.now())
    await asyncio.sleep(26)


@scenario(gateways=[1, 3], etcd=[False, True], page_bytes=[256, 256, 8192])
async def workers(w, f, nemesis):
    """Workers and NICs are killed, frozen, drained and lose power: first singly, then together."""
    await nemesis.run(25, (3, nemesis.worker))
    await nemesis.run(30, (2, nemesis.worker), (2, nemesis.worker), (5, nemesis.worker, nemesis.writes))


@scenario(rate=45, traffic=dict(prompt=900, answer=60, longest=3000, endless=300), pages=[500, 900], gateways=[1, 3], full=True)
async def full_pools(w, f, nemesis):
    """The brief's four failures: cancels that race late writes in full pools, a pause of 10 s, and a prefill that dies in mid-transfer."""
    async def racer():
        request = w.request(id=w.new_id(), tokens=20)
        c = w.send(request, timeout=w.random.choice([None, w.between(0.005, 0.2)]))
        await asyncio.sleep(w.between(0.005, 0.2))
        await w.cancel(request) if c.record["timeout"] is None else None

    async def crash_in_transfer():
        stall = asyncio.create_task(f.spoil_writes(f.workers, w.random.choice(["tear-writes", "stall-copies", "delay-writes"]), 2, 0.3))
        await asyncio.sleep(1)
        node = w.random.choice(f.prefill)
        await w.random.choice([f.kill, f.lose_power])(node, 1)
        await stall

    racers = w.spawn(w.load(60, mix={racer: 1}))
    await f.spoil_writes(f.workers, "delay-writes", 8, 0.1)
    await f.spoil_writes(f.workers, "hold-writes", 10, None)
    await nemesis.run(30, (1, nemesis.writes), (2, crash_in_transfer, nemesis.writes))
    racers.cancel()


@scenario(gateways=[3, 4, 5], sampled=[False, True])
async def gateways(w, f, nemesis):
    """Gateways are killed, frozen, drained and cut off: first singly, then together."""
    await nemesis.run(25, (3, nemesis.gateway, nemesis.gateway, nemesis.isolate_gateway))
    await nemesis.run(35, (2, nemesis.gateway), (3, nemesis.gateway), (4, nemesis.part_gateways, nemesis.isolate_gateway))


@scenario(gateways=2, etcd=[False, True])
async def pair(w, f, nemesis):
    """The same with two gateways."""
    await nemesis.run(55, (4, nemesis.gateway), (8, nemesis.part_gateways, nemesis.membership, nemesis.worker))


@scenario(gateways=[3, 4], etcd=[False, True])
async def partitions(w, f, nemesis):
    """Cuts of every shape, two-way and one-way, and nothing dies."""
    await nemesis.run(25, (3, nemesis.partition, nemesis.isolate))
    await nemesis.run(35, (2, nemesis.partition), (2, nemesis.partition, nemesis.isolate), (4, nemesis.part_gateways))


@scenario(gateways=[2, 3, 4], etcd=True)
async def etcd(w, f, nemesis):
    """etcd freezes, is cut off, and comes back with its own, an old or an empty disk: first alone, then while nodes restart."""
    await f.restart_etcd(5, "empty")
    await nemesis.run(15, (3, nemesis.membership))
    await nemesis.run(35, (2, nemesis.membership), (4, nemesis.gateway), (4, nemesis.worker))


@scenario(gateways=[2, 3, 4], etcd=[False, True])
async def addresses(w, f, nemesis):
    """Nodes come back under their own names at each other's addresses, and the lists are slow to follow."""
    async def relocate(nodes):
        await f.relocate(w.random.choice(nodes), w.random.choice([0, 0.5, 3]), w.random.choice([0, 1, 6]))

    async def pause_etcd():
        await (f.freeze(f.etcd, nemesis.length()) if f.etcd else asyncio.sleep(1))

    await nemesis.run(50, (3, lambda: relocate(f.gateways)), (3, lambda: relocate(f.workers)), (8, pause_etcd))


@scenario(gateways=[1, 2, 3, 5], etcd=[False, True], sampled=[False, True])
async def blackout(w, f, nemesis):
    """For 10 s the whole network stops, or every process does. Then every node is killed at once."""
    everyone = f.all_but()
    for fault in w.random.sample([lambda: [f.cut(everyone, everyone, 10 * nemesis.stretch)], lambda: [f.freeze(node, 10 * nemesis.stretch) for node in everyone]], 2):
        await asyncio.sleep(12)
        await asyncio.gather(*fault())
    await asyncio.sleep(12)
    await asyncio.gather(*(f.kill(node, w.random.uniform(0.1, 1)) for node in f.running))


@scenario(gateways=[2, 3, 4])
async def lists(w, f, nemesis):
    """Files of members shrink or go stale, while nodes restart and are cut off."""
    await nemesis.run(55, (1, nemesis.membership), (3, nemesis.gateway), (3, nemesis.worker), (8, nemesis.partition))


@scenario(gateways=[3, 5], etcd=[False, True], pages=[1500, 20000], page_bytes=[256, 256, 8192], full=True)
async def everything(w, f, nemesis):
    """All of those at once."""
    await nemesis.run(60, (3, nemesis.gateway), (6, nemesis.gateway), (2, nemesis.worker), (4, nemesis.worker, nemesis.writes),
                      (4, nemesis.partition, nemesis.part_gateways), (6, nemesis.membership))


@scenario(gateways=[2, 3, 4], etcd=[False, True], pages=[1000, 20000], page_bytes=[256, 8192], full=True)
async def flapping(w, f, nemesis):
    """The same, but several a second, each about as long as a timeout of Baton's."""
    nemesis.length = lambda most=None: w.between(0.03, 2.5)
    await nemesis.run(45, (0.5, nemesis.gateway), (0.3, nemesis.worker), (0.5, nemesis.worker), (0.5, nemesis.writes),
                      (0.5, nemesis.partition, nemesis.part_gateways, nemesis.isolate))


@scenario(rate=40, traffic=dict(prompt=30, answer=40, longest=400, endless=200, mix=dict(hopper=5, duplicator=4, closer=3, hurried=2, copier=3, canceller=2, talker=2)),
          gateways=[2, 3], prefill=[1, 2], decode=[2, 3], pages=[150, 400], page_bytes=[128, 16384], full=True)
async def retries(w, f, nemesis):
    """Clients hop, duplicate and share prefixes in tiny pools, so that streams are preempted, moved and adopted while nodes flap."""
    nemesis.length = lambda most=None: w.between(0.03, 2.5)
    await nemesis.run(45, (3, nemesis.gateway), (1, nemesis.worker), (0.5, nemesis.writes), (2, nemesis.partition))


@scenario(rate=5, gateways=3, pages=8000, usage_log=None)
async def stops(w, f, nemesis):
    """Answers with no ID hold back many tokens for a `stop` string, while decodes drain, gateways fail and writes are spoiled."""
    async def stopper():
        plain = w.request(id=None, stream=True, tokens=w.random.randint(20, 300), prompt=w.random.randint(1, 40))
        text = Answer(plain.route, plain.body).whole().text
        starts = [w.random.randrange(len(text)) for _ in range(w.random.randrange(6))]
        # One that ends with "!" only begins to match.
        stop = [text[at:at + w.random.choice([8, 30, 200])] + w.random.choice(["", "!", "!"]) for at in starts]
        request = Request(w, plain.tenant, plain.route, {**plain.body, "stop": stop}, None)
        c = w.send(request)
        firsts.append(c)
        if w.random.random() < 0.4 and await w.later(w.random.uniform(0.2, 3)) and request.id:
            if await w.cancel(request, name=w.random.choice([None, c.answer_id])) == 200:
                await w.send(request, after=c.last_id)
        else:
            await w.finish(request, c)

    firsts, load = [], w.spawn(w.load(25, mix={stopper: 1}))
    await nemesis.run(60, (1, lambda: f.drain(w.random.choice(f.decode))), (4, nemesis.gateway), (2, nemesis.writes))
    await f.kill(f.gateways[0])
    load.cancel()
    endings = {c.code or ("done" if c.is_done else c.how) for c in firsts}
    assert endings >= {"done", "cancelled", "broken"}, f"the run proves nothing, since its streams ended only as {endings}"


@scenario(rate=5, traffic=dict(prompt=50, answer=30, longest=400, endless=200, histories=(300, 1200)),
          gateways=[1, 3], prefill=[1, 2], decode=2, pages=400, host_pages=[5000, 20000], page_bytes=[256, 4096], full=True)
async def host_memory(w, f, nemesis):
    """Conversations outgrow tiny pools, and come back from host memory: first with no fault, then beside kills, pauses and late writes."""
    async def ask(tenant, conversations):
        return [await w.send(w.turn(tenant, messages, tokens=1)) for messages in conversations]

    await asyncio.sleep(2)
    conversations = [w.conversation(1200) for _ in range(45)]
    await ask("dee", conversations)
    await ask("eve", conversations[:5])
    w.history.add("recall", conns=[c.record["conn"] for c in await ask("dee", conversations)], at=w.history.now())
    agents = []

    async def agent():
        agents.append(w.spawn(w.agent()))

    load = w.spawn(w.load(10, mix={agent: 1}))
    nemesis.length = lambda most=None: w.between(0.03, 2.5)
    await nemesis.run(32, (4, nemesis.worker), (2, nemesis.writes), (10, nemesis.gateway, nemesis.partition))
    for task in (load, *agents):
        task.cancel()


@scenario(rate=5, traffic=dict(longest=1000, endless=300, histories=(5000, 14000)), gateways=[1, 2], prefill=3, decode=3, pages=[8000, 20000], context=40000)
async def histories(w, f, nemesis):
    """Histories of 40 to 110 KB are continued, edited, cut short and copied by strangers: first with no fault, then while nodes forget them."""
    async def spared(senders):
        """How many tokens the gateway took from earlier prompts, for these."""
        before = await gateway.sample()
        for tenant, salt in senders:
            await w.send(w.turn(tenant, messages, salt, tokens=1), gateway)
        return (await gateway.sample())["remembered_prefix_tokens_total"] - before["remembered_prefix_tokens_total"]

    gateway, messages = f.gateways[0], w.conversation(12000)
    await asyncio.sleep(2)
    own = await spared([("dee", None), ("dee", "a")] * 3)
    w.history.add("spared", own=own, others=await spared([("eve", None), ("eve", "a"), ("dee", "b"), ("dee", "aa")]), at=w.history.now())
    for wanted, tokens in ((200, 2), (400, 3)):
        body = json.dumps({"prompt": "a " * 39998, "max_tokens": tokens}).encode()
        reply = await wire.fetch((gateway.ip, HTTP), "POST", PATHS["completions"], {"authorization": "Bearer " + key_of("dee")}, body, 8)
        w.history.add("rule", rule="H5", wanted=wanted, status=reply.status, request=f"a context of {39998 + tokens} tokens", at=w.history.now())
    load = w.spawn(w.load(2, mix={w.agent: 1}))
    await asyncio.sleep(16)
    nemesis.length = lambda most=None: w.between(0.03, 2.5)
    await nemesis.run(20, (2, nemesis.worker), (4, lambda: nemesis.process(f.prefill), nemesis.writes), (8, nemesis.gateway))
    load.cancel()


@scenario(rate=60, gateways=5, prefill=10, decode=100, pages=4000, etcd=[False, True], alone=True)
async def grid(w, f, nemesis):
    """The same in a fleet so large that no gateway calls every worker."""
    await nemesis.run(15, (2, nemesis.gateway))
    await nemesis.run(30, (3, nemesis.gateway), *[(1, nemesis.worker)] * 6, (4, nemesis.partition, nemesis.part_gateways), (6, nemesis.membership))


@scenario(rate=25, traffic=dict(answer=400, endless=6000), profile="instant", gateways=[1, 3], pages=[2000, 20000], full=True)
async def instant(w, f, nemesis):
    """The same with no model time, so that answers outrun their readers."""
    nemesis.length = lambda most=None: w.between(0.03, 5)
    await nemesis.run(35, (2, nemesis.gateway), (0.5, nemesis.worker), (1, nemesis.writes), (2, nemesis.partition))


@scenario(rate=20, traffic=dict(longest=3000, endless=1000), page_bytes=65536, pages=2000, gateways=[1, 3], full=True)
async def large_pages(w, f, nemesis):
    """Pages of 64 KiB on slow links, so that faults come in mid-page."""
    async def throttle():
        free = [node for node in f.workers if not node.is_taken]
        node = w.random.choice(free)
        node.is_taken = True
        await f.throttle(node, w.random.choice(["2mbit", "20mbit", "100mbit"]), nemesis.length())
        node.is_taken = False

    await nemesis.run(45, (1, throttle), (2, throttle), (2, nemesis.worker), (3, nemesis.writes, nemesis.partition))


@scenario(rate=20, gateways=[1, 3], etcd=[False, True])
async def lost_stage(w, f, nemesis):
    """Every worker of one stage is lost at once. With elastic roles the others must take it over."""
    for stage in w.random.sample([f.prefill, f.decode] * 2, 4):
        await asyncio.sleep(4)
        fault = w.random.choice([f.kill, f.freeze, f.lose_power])
        await asyncio.gather(*(fault(node, 11) for node in stage))


@scenario(rate=10, gateways=[2, 3, 5], etcd=[False, True])
async def adoption(w, f, nemesis):
    """Long streams lose their gateway, and are resumed up to 28 s later. Some had been moved before, and some lose the next gateway too."""
    async def resume(c, wait, gateway):
        await asyncio.sleep(wait)
        c.close()
        return w.send(c.request, gateway, after=c.last_id)

    gateway, *others = w.random.sample(f.gateways, len(f.gateways))
    held = await hold(w, gateway, 60)
    await asyncio.sleep(2)
    await w.random.choice([f.kill, f.drain])(w.random.choice(f.decode), 0)
    for down in (29, 9):
        await asyncio.sleep(5)
        fault = w.random.choice([f.kill, f.freeze, f.lose_power, lambda node, seconds: f.cut([node], f.all_but(node), seconds)])
        _, *held = await asyncio.gather(fault(gateway, down), *(resume(c, w.random.choice([0.05, w.random.uniform(0, down - 1)]), others[0]) for c in held))
        gateway, others = others[0], [gateway]
    for c in held:
        c.close()


@scenario(traffic=dict(answer=40), gateways=[2, 3, 5], etcd=[False, True])
async def rolling(w, f, nemesis):
    """Every node is drained and restarted in turn, and then the secret is changed. Neither may cost a request."""
    await asyncio.sleep(10)
    for node in w.random.sample(f.running, len(f.running)):
        await f.drain(node)
        await node.until_ready(10)
        await asyncio.sleep(1)
    await asyncio.sleep(10)
    old, new = f.secret, f"{w.random.getrandbits(192):x}"
    for secrets in (f"{old}\n{new}", f"{new}\n{old}", new):
        with f.fault("secret", []):
            f.replace("secret", f"salt {old}\n{secrets}\n")
            await asyncio.sleep(2)


@scenario(rate=30, pages=3000, gateways=[1, 3])
async def bits(w, f, nemesis):
    """Bits change in pools and on links."""
    async def pool():
        await f.flip_bits(w.random.choice(f.workers), 4, 600)

    async def link():
        node = w.random.choice(f.running)
        await f.cut([node], f.all_but(node), 4, "garble")

    await nemesis.run(30, (1, pool), (1, link))


@scenario(rate=6, traffic=dict(longest=1500, endless=300), prefill=1, decode=2, gateways=[1, 3], pages=[8000, 50000], full=True, hogs=True)
async def overload(w, f, nemesis):
    """A tenant asks for many times what the workers can do, in steps and then in passes, and then two do. The others ask for little."""
    async def steps():
        await w.send(w.request("hog", stream=w.random.random() < 0.2, tokens=150, prompt=50))

    async def passes():
        await w.send(w.request("hog", stream=True, tokens=2, prompt=8000))

    async def long_answers():
        await w.close_after(w.send(w.request(w.random.choice(["hog", "hog2"]), stream=False, tokens=1000, prompt=20)), end - w.history.now())

    await asyncio.sleep(3)
    for kind, rate, tail in ((steps, 250, 8), (passes, 80, 1), (long_answers, 200, 0)):
        with f.fault("overload", [], how=kind.__name__):
            end = w.history.now() + 12
            await w.load(rate, 12, {kind: 1})
            await asyncio.sleep(tail + 0.5)


@scenario(rate=80, traffic=dict(endless=300), prefill=2, decode=3, itl="24ms", gateways=[1, 3], pages=[2500, 20000], full=True)
async def crowded(w, f, nemesis):
    """Workers fail in a fleet that has no room to spare, so their streams have nowhere to go. None may fail."""
    await asyncio.sleep(5)
    await nemesis.run(45, (2, nemesis.worker), (6, nemesis.worker, nemesis.writes, nemesis.gateway))


@scenario(rate=2, traffic=dict(mix={"plain": 1}), gateways=1, prefill=1, decode=4)
async def afterwards(w, f, nemesis):
    """A burst of small requests that a fresh fleet serves. It must do so again, 11 s after held writes and after an overload."""
    async def burst():
        await asyncio.sleep(11)
        requests = [w.request(stream=False, tokens=5, prompt=20) for _ in range(300)]
        await asyncio.gather(*[w.send(request, http2=True) for request in requests])

    async def passes():
        await w.send(w.request("hog", stream=True, tokens=2, prompt=8000))

    await burst()
    with f.fault("overload", []):
        await w.load(150, 4, {passes: 1})
        await asyncio.sleep(2)
    await burst()
    await asyncio.gather(f.spoil_writes(f.workers, "hold-writes", 3, None), w.load(20, 3))
    await burst()


@scenario(rate=40, traffic=dict(answer=20, endless=100), gateways=6, etcd=[False, True])
async def scale_in(w, f, nemesis):
    """Half of the gateways drain at once, and later come back at once."""
    for _ in range(2):
        await asyncio.sleep(8)
        await asyncio.gather(*(f.drain(node, 10) for node in w.random.sample(f.gateways, 3)))


@scenario(rate=20, gateways=[1, 3], etcd=[False, True])
async def gray(w, f, nemesis):
    """One link or one worker is bad for 9 s, while others could do its work."""
    p, d, g = w.random.choice(f.prefill), w.random.choice(f.decode), w.random.choice(f.gateways)
    others = [node for node in f.workers if node is not d]
    for cut in w.random.sample([(others, [d], 9, "pages"), ([p], f.decode, 9), ([g], f.prefill, 9), ([g], [p, *f.decode[:3]], 9),
                                ([d], f.all_but(d), 9, "lossy"), ([d], f.gateways, 9, "drop", True), ([p], f.all_but(p), 9, "new")], 6):
        await asyncio.sleep(2)
        await f.cut(*cut)


async def long_absence(w, f, fault):
    async def holder(wait):
        request = w.request(id=w.random.choice([None, w.new_id()]), stream=True, tokens=ENDLESS)
        c = w.send(request, node)
        await asyncio.sleep(wait)
        await w.cancel(request, w.random.choice(others)) if request.id else None
        await w.close_after(c, 100 - wait)

    node, *others = f.gateways
    await asyncio.sleep(1)
    held = [w.spawn(holder(56 + i)) for i in range(40)]
    await asyncio.sleep(1)
    await asyncio.gather(fault(node, others), *[f.unlist([node], f.gateways, 95)] * (not f.etcd), *held)


@scenario(rate=20, gateways=[2, 3, 4], etcd=[False, True])
async def long_cut(w, f, nemesis):
    """A gateway is cut off from the other gateways, the table and the list for 95 s, but keeps its workers and its clients."""
    await long_absence(w, f, lambda node, others: f.cut([node], others + f.replicas + [f.etcd] * bool(f.etcd), 95))


@scenario(rate=20, gateways=[3, 5], prefill=2, decode=4, etcd=True)
async def long_split(w, f, nemesis):
    """The fleet is split for 95 s, with etcd on the smaller side. That side's nodes restart after a while, or do not."""
    async def restart(nodes):
        await asyncio.sleep(w.random.uniform(25, 50))
        await asyncio.gather(*(f.kill(node) for node in nodes if will_restart))

    near, will_restart = [*f.gateways[len(f.gateways) // 2 + 1:], f.prefill[0], *f.decode[:2]], w.random.random() < 0.5
    await long_absence(w, f, lambda node, others: asyncio.gather(f.cut([*near, f.etcd], f.all_but(*near, f.etcd), 95), restart(near)))


@scenario(rate=20, gateways=[2, 3, 4], etcd=True)
async def long_freeze(w, f, nemesis):
    """A gateway and a worker are frozen for 95 s, so that their leases run out."""
    await long_absence(w, f, lambda node, others: asyncio.gather(f.freeze(node, 95), f.freeze(w.random.choice(f.workers), 95)))


async def hold(w, gateway, count=20):
    """Streams that run until they are cancelled."""
    held = [w.send(w.request(id=w.new_id(), stream=True, tokens=ENDLESS, prompt=20), gateway) for _ in range(count)]
    await asyncio.gather(*(c.started.wait() for c in held))
    return held


async def cancel_in_turn(w, held, gateway, every=0.025, patience=2):
    async def one(c, wait):
        await asyncio.sleep(wait)
        await w.cancel(c.request, gateway, http2=False)
        await w.close_after(c, patience)

    await asyncio.gather(*(one(c, i * every) for i, c in enumerate(held)))


@scenario(rate=10, gateways=[3, 4])
async def rejecting_firewall(w, f, nemesis):
    """A gateway is cut off by a firewall that rejects packets, where others drop them. Its streams are cancelled elsewhere."""
    for how in ("unreachable", "reject", "reset"):
        node, *others = w.random.sample(f.gateways, len(f.gateways))
        held = await hold(w, node)
        await f.cut([node], others + f.replicas, cancel_in_turn(w, held, others[0], 0.25), how)
        await asyncio.sleep(3)


@scenario(rate=5, gateways=2, prefill=1, decode=2)
async def newcomer(w, f, nemesis):
    """Cancels at a gateway that has just restarted, while the holder is unlisted, frozen or cut off."""
    holder, other = f.gateways
    prefill = f.prefill[0]

    async def trial(frozen_for, trouble):
        await asyncio.sleep(0.5)
        restarts = [asyncio.create_task(f.freeze(node, frozen_for, then_kill=0.05) if frozen_for else f.kill(node, 0.05)) for node in (other, prefill)]
        await asyncio.sleep(frozen_for)
        cancels = cancel_in_turn(w, held, other)
        await asyncio.gather(*restarts, cancels, *trouble)

    for frozen_for, trouble in [(0, None), (0, "frozen"), (0, "cut"), (25, None), (25, None), (25, None)]:
        held = await hold(w, holder, 30)
        troubles = {None: list, "frozen": lambda: [f.freeze(holder, 1.5)], "cut": lambda: [f.cut([holder], [other, prefill, *f.replicas], 2.5)]}[trouble]()
        await f.unlist([holder, *f.decode], f.gateways, trial(frozen_for, troubles))
        await asyncio.sleep(2)


@scenario(rate=10, gateways=[3, 4])
async def amnesia(w, f, nemesis):
    """IDs are cancelled, or served, while one gateway is away. Then one that knew restarts, another freezes, and the IDs come again."""
    for _ in range(3):
        asked, restarted, absent, *_ = w.random.sample(f.gateways, len(f.gateways))
        cancelled, served = ([w.request(id=w.new_id(), stream=True, tokens=5) for _ in range(30)] for _ in range(2))
        gate = asyncio.Event()
        away = asyncio.create_task(f.cut([absent], [node for node in f.gateways if node is not absent] + f.replicas, gate.wait()))
        await asyncio.sleep(3)
        await asyncio.gather(*(w.cancel(request, asked) for request in cancelled), *(w.send(request, asked) for request in served))
        frozen = asyncio.create_task(f.freeze(asked, 8))
        await f.kill(restarted)
        gate.set()
        await asyncio.sleep(4)
        again = cancelled + [w.request(request.tenant, request.id, tokens=5) for request in served]
        await asyncio.gather(*(w.send(request, w.random.choice([restarted, absent])) for request in again), frozen, away)
        await asyncio.sleep(3)


@scenario(rate=5, traffic=dict(mix={"plain": 1}), gateways=2, prefill=2, decode=10, pages=250000, profile="instant", threads=1, full=True, alone=True,
          usage_log=None)
async def stampede(w, f, nemesis):
    """A gateway restarts, and 1,500 clients come back to it at once. Meanwhile it is sent a cancel every 25 ms."""
    async def cancel(wait):
        await asyncio.sleep(wait)
        await w.cancel(w.request(id=w.new_id()), node, http2=False)

    node = f.gateways[0]
    with f.fault("overload", []):
        command = [sys.executable, Path(__file__).with_name("crowd.py"), node.ip, key_of("hog"), "500", "36"]
        crowd = [subprocess.Popen(["taskset", "-c", ",".join(map(str, CORES[4:] or CORES)), *command]) for _ in range(3)]
        for _ in range(8):
            await asyncio.sleep(2.5)
            await asyncio.gather(f.kill(node, 0.3), *(cancel(0.3 + i * 0.025) for i in range(60)))
        for process in crowd:
            process.kill()


async def rest_until_ready(nodes, seconds=1):
    await asyncio.gather(*(node.until_ready(15) for node in nodes))
    await asyncio.sleep(seconds)


@scenario(rate=50, gateways=3)
async def leaders(w, f, nemesis):
    """The table's leader is killed, frozen, cut off or loses power, 20 times."""
    faults = [f.kill, f.freeze] * 7 + [f.lose_power, lambda node, seconds: f.cut([node], f.all_but(node), seconds)] * 3
    await asyncio.sleep(3)
    for fault in w.random.sample(faults, len(faults)):
        await fault(await f.leader(), w.random.choice([0.1, 1, 3]))
        await rest_until_ready(f.replicas, 1.5)


@scenario(rate=50, gateways=[2, 3])
async def one_way(w, f, nemesis):
    """A minority of the replicas cannot hear, or cannot be heard by, other replicas or gateways."""
    async def cut():
        await nemesis.part_the_table(one_way=0.9)
        await asyncio.sleep(1)

    await nemesis.run(60, (2, cut))


@scenario(rate=50, gateways=[1, 3], etcd=[False, True])
async def rolling_replicas(w, f, nemesis):
    """Each replica is drained, or killed, as soon as the one before it passes `/health`."""
    for fault in (f.drain, f.kill, f.drain, f.kill):
        await asyncio.sleep(6)
        for node in w.random.sample(f.replicas, len(f.replicas)):
            await fault(node)
            await rest_until_ready([node], 0)


@scenario(gateways=[2, 3], etcd=[False, True], sampled=[False, True])
async def replicas(w, f, nemesis):
    """Replicas fail in every way, several at once, so that majorities are lost. Then gateways and workers do too."""
    async def isolate():
        await nemesis.isolate(f.replicas + f.gateways)

    await nemesis.run(25, (2, nemesis.replica), (3, nemesis.replica, nemesis.part_the_table), (3, nemesis.part_the_table))
    await nemesis.run(30, (1, nemesis.replica), (2, nemesis.replica, nemesis.part_the_table), (3, nemesis.gateway, isolate), (4, nemesis.worker))


async def remember(w, gateway):
    """Returns requests that must not be served for a minute: some were cancelled, and some have the ID of another body."""
    cancelled, served = ([w.request(id=w.new_id(), stream=True, tokens=5) for _ in range(20)] for _ in range(2))
    await asyncio.gather(*(w.cancel(request, gateway) for request in cancelled), *(w.send(request, gateway) for request in served))
    return cancelled + [w.request(request.tenant, request.id, tokens=5) for request in served]


@scenario(rate=10, gateways=4)
async def long_reused_ids(w: World, f: Fleet, nemesis: Nemesis) -> None:
    """Cancels wait for over a minute in a frozen gateway, one that is cut off and a replica that lags. They come back as their IDs are used again."""
    async def use_twice(request: Request, lost: Node) -> None:
        await w.cancel(request, lost)
        await w.cancel(request, asked)
        for seconds in (58, standstill):
            await asyncio.sleep(seconds)
            await w.send(request, holder, quit_at=5)
        await asyncio.sleep(reused_at - w.history.now())
        await w.send(w.request(request.tenant, request.id, stream=True, tokens=500), holder)

    frozen, cut, holder, asked = w.random.sample(f.gateways, 4)
    await asyncio.sleep(3)
    leader = await f.leader()
    lagging, *others = w.random.sample([node for node in f.replicas if node is not leader], len(f.replicas) - 1)
    held, company, remembered = await hold(w, holder, 30), await hold(w, frozen, 8), await remember(w, asked)
    standstill = 30  # No ID's minute counts the time in which the table has no majority.
    reused_at, away = w.history.now() + 69 + standstill, 71 + standstill
    faults = asyncio.gather(f.freeze(frozen, away), f.cut([cut], f.replicas, away), f.cut([lagging], [leader, *others], away))
    await asyncio.sleep(0.3)
    uses = asyncio.gather(*(use_twice(c.request, w.random.choice([frozen, cut])) for c in held))
    await asyncio.sleep(10)
    await asyncio.gather(*(f.freeze(node, standstill) for node in others))
    await asyncio.sleep(reused_at - w.history.now())
    await asyncio.gather(faults, uses, *(w.send(request, holder) for request in remembered))
    for c in company:
        c.close()


async def lose_majority(w, f):
    lost = w.random.sample(f.replicas, w.random.randint(len(f.replicas) // 2 + 1, len(f.replicas)))
    fault = w.random.choice([f.kill, f.kill, f.lose_power])
    await asyncio.gather(*(fault(node, w.random.choice([0.2, 1, 4])) for node in lost))
    await rest_until_ready(f.replicas, 0)


@scenario(rate=25, gateways=[2, 3], lease=[20, 40])
async def long_lost_majority(w, f, nemesis):
    """A majority is lost, with a gateway that confirmed cancels. Another is cut off and streams on. Nobody runs a command."""
    holder, asked = w.random.sample(f.gateways, 2)
    await asyncio.sleep(5)
    held, barred = await hold(w, holder, 40), await remember(w, asked)
    cut = asyncio.create_task(f.cut([holder], f.replicas, 14))
    await asyncio.sleep(1)
    await asyncio.gather(lose_majority(w, f), f.kill(asked, 1))
    await asyncio.gather(cut, cancel_in_turn(w, held, asked, 0.5), *(w.reuse(request) for request in barred), asyncio.sleep(62))


@scenario(rate=40, gateways=[1, 3], etcd=[False, True])
async def lost_majority(w, f, nemesis):
    """A majority is killed or loses power four times. The table must come back with all that it knew."""
    for _ in range(4):
        await asyncio.sleep(7)
        held, barred = await hold(w, w.random.choice(f.gateways)), await remember(w, w.random.choice(f.gateways))
        await lose_majority(w, f)
        await asyncio.sleep(w.random.choice([0, 2]))
        await asyncio.gather(cancel_in_turn(w, held, w.random.choice(f.gateways)), *(w.send(request) for request in barred))


@scenario(rate=20, gateways=[2, 3], lease=[5, 8])
async def short_leases(w, f, nemesis):
    """A gateway is paused or cut off for about its lease, or well past it. Its streams are cancelled elsewhere all the while."""
    def cut(node, seconds):
        return f.cut([node], f.replicas, seconds)

    def mute(node, seconds):
        return f.cut(*w.random.sample([[node], f.replicas], 2), seconds, one_way=True)

    for fault, leases in w.random.sample([(f.freeze, 1.6), (cut, 1.8), (mute, 1.6), (f.freeze, None), (cut, None), (f.freeze, None)], 6):
        node, other = w.random.sample(f.gateways, 2)
        await rest_until_ready(f.gateways, 4)
        held, seconds = await hold(w, node, 40), f.lease * (leases or w.random.uniform(0.6, 1.15))
        await asyncio.gather(fault(node, seconds), cancel_in_turn(w, held[:30], other, seconds / 29, patience=seconds + 1))
        for c in held[30:]:
            c.close()


@scenario(rate=30, gateways=3, reserves=5, etcd=[False, True], lease=[10, 600])
async def replaced(w, f, nemesis):
    """Gateways are lost for good, at last all at once, and others start under new names. One is retired, and the rest are not."""
    code = await f.retire(f.gateways[0])
    w.history.add("rule", rule="I6", wanted=True, status=code != 0, request="a refusal to retire a gateway that runs", at=w.history.now())
    for count, will_retire in ((1, True), (1, False), (3, False)):
        await asyncio.sleep(8)
        lost = w.random.sample(f.gateways, count)
        held, barred = await hold(w, lost[0], 30), await remember(w, lost[0])
        await asyncio.sleep(3)
        await asyncio.gather(*(f.lose_for_good(node, w.random.choice(["kill", "power"])) for node in lost), *(f.add_gateway() for _ in lost))
        resumed = [w.send(c.request, f.gateways[-1], after=c.last_id, quit_at=20) for c in held[:10]]
        await asyncio.gather(*resumed, *(w.send(request) for request in barred), asyncio.sleep(4))
        if will_retire:
            code = await f.retire(lost[0])
            w.history.add("rule", rule="I6", wanted=0, status=code, request="retiring a gateway that is gone", at=w.history.now())
        await cancel_in_turn(w, held[10:], f.gateways[-1], 0.45)


@scenario(rate=30, gateways=3, replicas=5, prefill=3, decode=6, etcd=[False, True])
async def lost_zone(w, f, nemesis):
    """A third of the fleet, with two replicas and the leader among them, loses power or is cut off."""
    for index, is_cut in enumerate(w.random.sample([True, False], 2)):
        await asyncio.sleep(12)
        leader = await f.leader()
        zone = [leader, w.random.choice([node for node in f.replicas if node is not leader]), f.gateways[index], *f.workers[index::3]]
        await (f.cut(zone, f.all_but(*zone), 15) if is_cut else asyncio.gather(*(f.lose_power(node, 15) for node in zone)))


@scenario(rate=40, gateways=2, replicas=5, lease=10)
async def detours(w, f, nemesis):
    """A gateway loses its link to the leader, and so does each follower in turn. Three replicas can always reach them both."""
    gateway = f.gateways[0]
    for turn in range(4):
        await rest_until_ready(f.running, 2)
        leader = await f.leader()
        follower = [node for node in f.replicas if node is not leader][turn]
        await f.cut([leader], [gateway], 2)
        await asyncio.sleep(2)
        await asyncio.gather(f.cut([leader], [gateway], 6), f.cut([follower], [leader], 6, one_way=True))


@scenario(rate=40, gateways=2)
async def lossy_leader(w, f, nemesis):
    """The leader's links lose packets: those to the gateways, those to the other replicas, or all."""
    for those in (f.gateways, f.replicas, f.running):
        await rest_until_ready(f.running, 4)
        leader = await f.leader()
        await f.cut([leader], [node for node in those if node is not leader], 8, "lossy")


@scenario(rate=25, gateways=2)
async def rejoining(w, f, nemesis):
    """A majority is killed again and again: while its replicas rejoin, and while the gateways send their commands again."""
    for _ in range(3):
        await asyncio.sleep(4)
        held, barred = await hold(w, f.gateways[0]), await remember(w, f.gateways[0])
        for _ in range(6):
            lost = w.random.sample(f.replicas, len(f.replicas) // 2 + 1)
            with f.fault("kill", lost):
                await asyncio.gather(*(node.kill() for node in lost))
                for node in lost:
                    node.start()
            await asyncio.sleep(w.between(0.1, 1.2))
        await rest_until_ready(f.replicas)
        await asyncio.gather(cancel_in_turn(w, held, f.gateways[1]), *(w.send(request, f.gateways[1]) for request in barred))


@scenario(rate=25, gateways=2)
async def old_minority(w, f, nemesis):
    """The leader and a gateway are paused or cut off while the others restart. Then they come back with what they knew."""
    async def restart(lost):
        await asyncio.sleep(0.3)
        await asyncio.gather(*(f.kill(node, 0.1) for node in lost))
        await rest_until_ready(lost, 2)

    for is_cut in (True, False, True, False):
        await asyncio.sleep(4)
        (near, far), leader = w.random.sample(f.gateways, 2), await f.leader()
        lost = w.random.sample([node for node in f.replicas if node is not leader], len(f.replicas) // 2 + 1)
        old = [near, *(node for node in f.replicas if node not in lost)]
        held, barred = await hold(w, near), await remember(w, near)
        await (f.cut(old, lost, restart(lost)) if is_cut else asyncio.gather(restart(lost), *(f.freeze(node, 4) for node in old)))
        await rest_until_ready(f.replicas, 0)
        await asyncio.gather(cancel_in_turn(w, held, far), *(w.send(request, far) for request in barred))


INSISTING = dict(rate=25, traffic=dict(mix=dict(World.MIX, insister=40, duplicator=12)), sampled=True)


@scenario(**INSISTING, gateways=[1, 3], etcd=[False, True])
async def power_cut(w: World, f: Fleet, nemesis: Nemesis) -> None:
    """The model samples. Every node loses power at once, is killed at once, and is cut off from every other for a moment."""
    for fault in w.random.sample([f.lose_power, f.kill], 2):
        await asyncio.sleep(12)
        held, barred = await hold(w, f.gateways[0]), await remember(w, f.gateways[0])
        await asyncio.gather(*(fault(node, w.random.uniform(2, 10)) for node in f.running))
        back = w.history.now()
        await rest_until_ready(f.running, 0)
        w.history.add("rule", rule="I4", wanted=True, status=w.history.now() < back + 5, request="a fleet that is ready within 5 s of its return", at=back)
        await asyncio.gather(*(w.send(c.request, after=c.last_id, quit_at=20) for c in held), *(w.send(request) for request in barred))
    for seconds in (0.9, 1.5):
        await asyncio.sleep(6)
        await f.cut(f.running, f.running, seconds)


@scenario(**INSISTING, gateways=[2, 3])
async def old_disks(w: World, f: Fleet, nemesis: Nemesis) -> None:
    """The model samples. A minority of the replicas come back with old, empty or damaged disks, often the leader among them, while gateways fail."""
    async def change() -> None:
        leader = await f.leader()
        lost = {w.random.choice([leader, *f.replicas]), *w.random.sample(f.replicas, len(f.replicas) // 2 - 1)}
        await asyncio.gather(*(f.change_disk(node, w.random.choice(["old", "old", "empty", "damaged"]), w.random.choice([0, 1])) for node in lost))
        await rest_until_ready(f.replicas, 0)

    await nemesis.run(50, (2, change), (4, nemesis.gateway), (6, nemesis.part_the_table))


@scenario(**INSISTING, gateways=[2, 3])
async def long_no_table(w: World, f: Fleet, nemesis: Nemesis) -> None:
    """The model samples. A majority is away for 20 s, which every stream must outlast, and then for 75 s, which every answer must."""
    for seconds in (20, 75):
        await asyncio.sleep(10)
        fault = w.random.choice([f.kill, f.freeze])
        await asyncio.gather(*(fault(node, seconds) for node in w.random.sample(f.replicas, len(f.replicas) // 2 + 1)))


@scenario(rate=20, gateways=2, lease=20, sampled=True)
async def lost_disks(w: World, f: Fleet, nemesis: Nemesis) -> None:
    """The model samples. A majority lose their disks, so the table stops. An operator then founds a new one, and confirms it."""
    await asyncio.sleep(8)
    held, barred = await hold(w, f.gateways[0]), await remember(w, f.gateways[0])
    lost = w.random.sample(f.replicas, len(f.replicas) // 2 + 1)
    with f.fault("kill", f.replicas, how="no table"):
        await asyncio.gather(*(f.change_disk(node, "empty", 1) for node in lost))
        await asyncio.sleep(8)
        await f.found()
        c = await w.send(w.request(id=w.new_id(), stream=True, tokens=1))
        w.history.add("rule", rule="I4", wanted=503, status=c.status, request="an ID, with a majority of the disks lost,", at=w.history.now())
        await f.found(discard=True)
    await asyncio.gather(cancel_in_turn(w, held, f.gateways[1], 0.2), *(w.reuse(request) for request in barred), asyncio.sleep(10))
    await f.confirm(none_lost=False)


MODELS = {"large": (3, 6), "small": (3, 3), "tiny": (1, 2)}
COMPANY = dict(mix=dict(World.MIX, comparer=8, reader=8, duplicator=12), batch=0.3)


async def limited(w):
    """One tenant asks for four times its limit of tokens, and another for a fifth of its own."""
    def asker(tenant):
        async def ask():
            request = w.request(tenant, tokens=w.random.randint(20, 180), prompt=w.random.randint(10, 110))
            await w.finish(request, w.send(request, quit_at=w.random.choice([None, None, 10])))
        return ask

    await w.load(11, mix={asker("capped"): 10, asker("modest"): 1})


async def lose_zones(w, f, hows, seconds, rest):
    """The first holds the table's leader. Each time, streams of its gateways are resumed and cancelled in other zones."""
    async def resume(c, gateway):
        await asyncio.sleep(w.random.uniform(0.3, seconds - 4))
        c.close()
        await w.close_after(w.send(c.request, gateway, after=c.last_id, quit_at=50), 8)

    def stopping(request):
        """Its answer stops by itself, at about the time of the loss."""
        return Request(w, request.tenant, request.route, {**request.body, "ignore_eos": False}, request.id, request.has_batch_key)

    async def cancel(held, gateway):
        await asyncio.sleep(w.random.uniform(0, 0.1))
        await cancel_in_turn(w, held, gateway, 0.2)

    for index, how in enumerate(hows):
        zone = w.random.choice(f.zones) if index else (await f.leader()).zone
        inside, outside = ([node for node in f.gateways if (node.zone == zone) == wanted] for wanted in (True, False))
        await asyncio.sleep(rest - 3)
        held, barred = await hold(w, inside[0], 40), await remember(w, inside[0])
        held += [w.send(stopping(w.request(id=w.new_id(), stream=True, tokens=1000, prompt=20)), inside[0]) for _ in range(40)]
        await asyncio.sleep(3)
        nodes = [node for node in f.running if node.zone == zone]
        for node in nodes:
            while node.is_taken:
                await asyncio.sleep(0.01)
            node.is_taken = True
        for request in barred:
            w.spawn(w.reuse(request))
        await asyncio.gather(f.lose_zone(zone, how, seconds), cancel(held[:20], outside[0]), *(resume(c, w.random.choice(outside)) for c in held[20:]))
        for node in nodes:
            node.is_taken = False


@scenario(rate=30, traffic=dict(mix=dict(World.MIX, reader=8)), zones=3, gateways=[3, 6], replicas=5, prefill=3, decode=9, etcd=[False, True], usage_log="own")
async def zones(w, f, nemesis):
    """In a fleet that knows its three zones, one is killed or loses power, one is cut off, and one is frozen or cannot be heard."""
    await lose_zones(w, f, w.random.sample([w.random.choice(["kill", "power"]), "cut", w.random.choice(["freeze", "one-way"])], 3), 16, 14)


@scenario(rate=30, traffic=dict(COMPANY, batch=0, endless=1000), models=MODELS, gateways=[1, 3], etcd=[False, True])
async def models(w, f, nemesis):
    """Of three models, one is flooded and then loses all its workers. The others must not notice. Then any node fails."""
    async def flood():
        await w.send(w.request(w.random.choice(["ada", "hog"]), stream=True, tokens=2, prompt=8000, model=victim))

    victim = w.random.choice(["small", "tiny"])
    await asyncio.sleep(4)
    with f.fault("overload", [], how=victim):
        await w.load(80, 10, {flood: 1})
    fault = w.random.choice([f.kill, f.freeze, f.lose_power])
    await asyncio.gather(*(fault(node, 10) for node in f.workers if node.model == victim))
    await nemesis.run(25, (2, nemesis.worker), (2, nemesis.worker, nemesis.writes), (4, nemesis.gateway), (4, nemesis.partition))


@scenario(rate=30, traffic=dict(COMPANY, endless=1000), models={"large": (2, 3), "small": (2, 3)}, gateways=[2, 3], etcd=[False, True])
async def swapped_models(w, f, nemesis):
    """Workers of two models come back at each other's addresses, and the lists are slow to follow."""
    async def relocate():
        await f.relocate(w.random.choice(f.workers), w.random.choice([0, 0.5]), w.random.choice([0, 1, 4]))

    await nemesis.run(40, (1, relocate), (2, nemesis.writes), (6, lambda: f.kill(w.random.choice(f.gateways))))


@scenario(rate=25, traffic=dict(COMPANY, endless=1000), models={"large": (4, 6), "small": (1, 2)}, gateways=[2, 3], etcd=[False, True])
async def versions(w, f, nemesis):
    """Half of a model's workers come back with new weights under the old name. Then workers of both versions fail, and gateways do."""
    await asyncio.sleep(6)
    for node in w.random.sample(f.prefill[:2] + f.decode[:3], 5):
        await f.renew(node, 77, w.random.choice([f.kill, f.drain]))
        await asyncio.sleep(1)
    await nemesis.run(35, (2, nemesis.worker), (3, nemesis.worker, nemesis.writes), (3, nemesis.gateway))


@scenario(rate=10, traffic=dict(longest=1500, endless=300), prefill=1, decode=2, gateways=[1, 3], pages=[4000, 50000], full=True)
async def batch(w, f, nemesis):
    """Batch work asks for many times the steps, passes and pages that there are: first with no fault, and then while nodes fail."""
    async def steps():
        await w.close_after(w.send(w.request(w.random.choice(["ada", "hog"]), stream=w.random.random() < 0.2, tokens=300, prompt=50, is_batch=True)), 25)

    async def passes():
        await w.close_after(w.send(w.request("hog2", stream=True, tokens=20, prompt=6000, is_batch=True)), 25)

    await asyncio.sleep(3)
    with f.fault("overload", [], how="batch"):
        flood = w.spawn(w.load(150, mix={steps: 4, passes: 1}))
        await asyncio.sleep(25)
        await nemesis.run(15, (2, nemesis.worker), (6, nemesis.writes, nemesis.gateway))
        flood.cancel()
        await asyncio.sleep(15)


@scenario(rate=1, traffic=dict(mix={"plain": 1}), prefill=1, decode=2, itl="26ms", gateways=[1, 3], full=True)
async def weights(w, f, nemesis):
    """Two tenants, with weights of 3 and 1, each ask for more steps than there are."""
    async def steps():
        await w.send(w.request(w.random.choice(["hog", "hog3"]), stream=False, tokens=100, prompt=20))

    with f.fault("overload", [], how="weights"):
        await w.load(250, 45, {steps: 1})


@scenario(rate=10, gateways=[3, 8], replicas=5, etcd=[False, True])
async def long_limits(w, f, nemesis):
    """A tenant asks for four times its limit of tokens for two minutes, while gateways and a minority of the replicas fail."""
    w.spawn(limited(w))
    await nemesis.run(105, (6, nemesis.gateway), (6, nemesis.replica), (10, nemesis.worker))


@scenario(rate=40, traffic=dict(mix=dict(World.MIX, reader=8)), gateways=[2, 3], usage_log=["shared", "own"], usage_buffer=300)
async def full_disk(w, f, nemesis):
    """The usage log is rotated, and its disk fills up: for moments, until its buffer is full too, and while a gateway drains."""
    async def until_refused():
        gateway = f.gateways[0]
        await asyncio.sleep(3)
        for _ in range(10):
            await asyncio.gather(*(w.send(w.request(tokens=1, prompt=5), gateway) for _ in range(20)), asyncio.sleep(0.5))
        c = await w.send(w.request(tokens=1), gateway)
        health = await wire.fetch((gateway.ip, HTTP), "GET", "/health", patience=5)
        for status, request in ((c.status, "a request"), (health.status, "/health")):
            w.history.add("rule", rule="U6", wanted=503, status=status, request=f"{request}, with a full buffer,", at=w.history.now())
        await asyncio.sleep(5)

    for _ in range(8):
        await asyncio.sleep(w.random.uniform(0.5, 2))
        await f.fill_disk(asyncio.sleep(w.between(0.2, 2)))
        if w.random.random() < 0.5:
            f.rotate_usage()
    await f.fill_disk(until_refused())
    await asyncio.sleep(3)
    await asyncio.gather(f.fill_disk(asyncio.sleep(8)), f.drain(f.gateways[0]))


@scenario(rate=30, traffic=dict(COMPANY, endless=2000), zones=3, models=MODELS, gateways=[3, 6], replicas=5, etcd=[False, True], pages=[1500, 20000],
          page_bytes=[256, 8192], usage_log=["shared", "own"], full=True)
async def long_company(w, f, nemesis):
    """Zones, models, two versions, batch work, limits and a rotating usage log, all at once. Zones are lost while other nodes fail."""
    async def rotate():
        f.rotate_usage()

    w.spawn(limited(w))
    for node in (f.prefill[0], *f.decode[:2]):
        await f.renew(node, 77, f.kill)
    nemesis.length = lambda most=None: w.between(0.05, 5)
    await asyncio.gather(lose_zones(w, f, w.random.sample(["kill", "power", "cut", "freeze", "one-way"], 4), 10, 7),
                         nemesis.run(70, (4, nemesis.worker), (8, nemesis.gateway), (5, nemesis.writes, nemesis.partition), (9, rotate)))


@scenario(rate=10, traffic=dict(longest=1000, endless=300), gateways=1, prefill=1, decode=2, threads=1, full=True, hogs=True, alone=True, usage_log=None)
async def crowd(w, f, nemesis):
    """One tenant's 4,500 clients keep asking one thread of a gateway over HTTP/1.1. The others ask for little."""
    await asyncio.sleep(3)
    with f.fault("overload", []):
        command = [sys.executable, Path(__file__).with_name("crowd.py"), f.gateways[0].ip, key_of("hog"), "1500", "20"]
        await asyncio.gather(*(asyncio.to_thread(subprocess.run, command) for _ in range(3)))


SAMPLING = dict(rate=12, traffic=dict(answer=40, longest=1000, mix=dict(World.MIX, insister=60)), stand_in=True, zones=3, replicas=5, prefill=3, decode=6)


@scenario(**SAMPLING, gateways=[3, 6])
async def sampled(w: World, f: Fleet, nemesis: Nemesis) -> None:
    """The engine samples. Gateways and workers are killed, frozen, drained and cut off, one at a time."""
    async def rest_after_one() -> None:
        await w.random.choice([nemesis.gateway, nemesis.gateway, nemesis.worker, nemesis.isolate])()
        await asyncio.sleep(3)

    await asyncio.sleep(8)
    await f.kill(f.gateways[0], 3)
    await nemesis.run(50, (2, rest_after_one))


@scenario(**SAMPLING, gateways=[3, 6])
async def long_sampled_zones(w: World, f: Fleet, nemesis: Nemesis) -> None:
    """The engine samples. One zone is killed or loses power, and another is cut off or frozen. Clients keep trying for over a minute."""
    for hows in (("kill", "power"), ("cut", "freeze", "one-way")):
        await asyncio.sleep(16)
        await f.lose_zone(w.random.choice(f.zones), w.random.choice(hows), 16)


@scenario(**SAMPLING, gateways=[3, 6])
async def sampled_zones(w: World, f: Fleet, nemesis: Nemesis) -> None:
    """The engine samples. One zone is back within a second, one stays away, and one is cut off."""
    for how, seconds in (("kill", 0.3), (w.random.choice(["kill", "power"]), 12), (w.random.choice(["cut", "freeze"]), 12)):
        await asyncio.sleep(16)
        await f.lose_zone(w.random.choice(f.zones), how, seconds)


@scenario(**SAMPLING, gateways=[3, 6])
async def long_sampled_cut(w: World, f: Fleet, nemesis: Nemesis) -> None:
    """The engine samples. One zone is cut off or frozen for longer than an ID is known."""
    await asyncio.sleep(16)
    await f.lose_zone(w.random.choice(f.zones), w.random.choice(["cut", "freeze"]), 75)


@scenario(**SAMPLING, gateways=[3, 6])
async def sampled_rolling(w: World, f: Fleet, nemesis: Nemesis) -> None:
    """The engine samples. The gateways of two zones are restarted in turn, and at once the third zone is killed."""
    await asyncio.sleep(10)
    lost = w.random.choice(f.zones)
    for gateway in [gateway for gateway in f.gateways if gateway.zone != lost]:
        await f.drain(gateway)
        await gateway.until_ready(10)
    await f.lose_zone(lost, "kill", 12)


async def record(name, seed, baton, directory, stretch, *worker_flags):
    play, dice, directory = SCENARIOS[name], random.Random(f"{name} {seed}"), Path(directory)
    options = {key: dice.choice(value) if isinstance(value, list) else value for key, value in play.fleet.items()}
    flags = ["--roles", dice.choice(["elastic", "fixed"]), "--fence", dice.choice(["revoke", "revoke", "drain"]), *worker_flags]
    options.setdefault("replicas", dice.choice([3, 5]))
    history = History(directory / "history.jsonl")
    if name == "stampede":  # The crowd has the other cores.
        options["cores"] = CORES[:4]
    fleet = Fleet(history, directory, baton, dice, worker_flags=flags, scenario=name, seed=seed, **options)
    await fleet.up()
    world = World(history, fleet, dice, **play.traffic)
    load = world.spawn(world.load(play.rate))
    await play(world, fleet, Nemesis(world, float(stretch)))
    history.add("healed", at=history.now())
    if options.get("full"):
        load.cancel()
        world.prompt, world.answer, world.longest, world.endless = 50, 30, 200, 300
        world.spawn(world.load(10))
    watchers = [asyncio.create_task(node.until_ready(20)) for node in fleet.running]
    await asyncio.sleep(20)
    await world.stop()
    history.add("idle", at=history.now())
    for _ in range(31):
        await asyncio.sleep(2)
        samples = await asyncio.gather(*(node.sample() for node in fleet.running))
        if all(s and not any(s.get(name) or s["pages"].get(name) for name in (*HELD, "live", "receiving", "quarantined")) for s in samples):
            break
    await asyncio.gather(*watchers)
    await fleet.down([MARK])
    history.add("end", at=history.now())
    history.file.close()


if __name__ == "__main__":
    gc.disable()
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    asyncio.run(record(*sys.argv[1:]))
