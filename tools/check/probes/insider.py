"""A fleet on etcd, and somebody inside it. Only the handshake and the layout of a packet come from Baton's source."""

import asyncio
import base64
import collections
import contextlib
import json
import os
import random
import shutil
import socket
import struct

import blake3
from noise.connection import NoiseConnection

from . import load, wire
from .client import now
from .fleet import metrics

Header = collections.namedtuple("Header", "key incarnation epoch generation page position length")
LAYOUT = struct.Struct("<16sQQQIII")
GREETING_BYTES, TAG_BYTES, PAGE_BYTES = 55, 16, 256


async def read_terms(reader):
    length = await reader.readexactly(1)
    return length + await reader.readexactly(length[0] + TAG_BYTES)


def spare_address():
    """On a loopback address of its own, since a free port of 127.0.0.1 may be taken before its process has started."""
    host = "127.{}.{}.{}".format(*(1 + byte % 254 for byte in os.urandom(3)))
    with socket.create_server((host, 0)) as spare:
        return f"{host}:{spare.getsockname()[1]}"


@contextlib.asynccontextmanager
async def running(log, *command, **options):
    with open(log, "a") as file:
        process = await asyncio.create_subprocess_exec(*command, stderr=file, **options)
    try:
        yield process
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()


def empty_etcd(fleet, url):
    shutil.rmtree(data := fleet.directory / "etcd", ignore_errors=True)
    urls = f"--listen-client-urls {url} --advertise-client-urls {url} --listen-peer-urls http://{spare_address()}"
    return running(fleet.directory / "etcd.log", "etcd", "--data-dir", data, "--unsafe-no-fsync", *urls.split())


async def start_table(fleet):
    """Three replicas of a new ID table, which has been told that no gateway is missing. Returns their --ids."""
    addresses, log = [spare_address() for _ in range(3)], fleet.directory / "ids.log"
    ids = f"--ids={','.join(addresses)}"
    for ordinal in range(3):
        command = fleet.binary, "ids", ids, f"--ordinal={ordinal}", f"--admin={spare_address()}", f"--data-dir={fleet.directory}/ids-{ordinal}", f"--run-dir={fleet.directory}"
        await fleet.others.enter_async_context(running(log, *command))
    for order in (["init"], ["confirm", "--none-lost"]):
        async with running(log, fleet.binary, "ids", *order, ids, stdout=asyncio.subprocess.DEVNULL) as command:
            assert await command.wait() == 0, log.read_text()
    return ids


async def forged_members(record, fleet, v, seed):
    """Nodes are hurt while etcd is lied to, dies, and comes back empty."""
    os.environ["BATON_SECRET"], url = os.urandom(16).hex(), f"http://{spare_address()}"
    dialled = []
    trap = await asyncio.start_server(lambda _, writer: (dialled.append(now()), writer.close()), "127.0.0.1", 0)

    async def ask(route, **fields):
        body = json.dumps({k: base64.b64encode(value).decode() for k, value in fields.items()}).encode()
        return json.loads((await wire.fetch(url, "POST", f"/v3/kv/{route}", body=body))[2])

    async def members():
        found = (await ask("range", key=b"baton/members/", range_end=b"baton/members0")).get("kvs", [])
        return {base64.b64decode(it["key"]): base64.b64decode(it["value"]) for it in found}

    ids = await start_table(fleet)
    async with asyncio.TaskGroup() as group:
        async with empty_etcd(fleet, url):
            await fleet.up(f"--faults --etcd {url} {ids} --gateways 3 --prefill 2 --decode 3 --pages 4000")
            group.create_task(load.traffic(record, fleet, seed, 90, 40))
            await asyncio.sleep(3)
            listed, bait = await members(), f"127.0.0.1:{trap.sockets[0].getsockname()[1]}".encode()
            for node in fleet.nodes():
                key, value = next(it for it in listed.items() if node["address"].encode() in it[1])
                await ask("put", key=key, value=value.replace(node["address"].encode(), bait))
                await ask("put", key=key + b"-junk", value=os.urandom(50))
            await asyncio.sleep(5)
        # The loss of etcd is not written down as a fault, so it excuses nothing.
        await asyncio.sleep(5)
        await load.hurt_processes(fleet, seed, 25, ("prefill", "decode", "nic"))
        async with empty_etcd(fleet, url):
            await load.hurt_processes(fleet, seed, 35, ("gateway",))
            await asyncio.sleep(15)
            v.check("up", (again := set(await members())) == set(listed), f"an empty etcd came to list only {again}")
    v.check("attacks", not dialled, f"an address in a forged record was dialled {len(dialled)} times")


class Forger:
    """Knows the secret, and sees each unencrypted write on its way to a NIC. It sends its own first, full of junk."""

    def __init__(self, address, secret, rng):
        self.address, self.rng, self.sent, self.seen, self.does = address, rng, collections.Counter(), [], "forge"
        self.secret = blake3.blake3(secret.encode(), derive_key_context="baton cluster secret").digest()

    async def dial(self):
        reader, writer = await wire.connect(self.address)
        greeting = await reader.readexactly(GREETING_BYTES)
        noise = NoiseConnection.from_name(b"Noise_NNpsk2_25519_AESGCM_SHA256")
        noise.set_as_responder()
        noise.set_prologue(greeting[:7] + b"\1")
        noise.set_psks(blake3.blake3(self.secret, derive_key_context="baton handshake").digest())
        noise.start_handshake()
        noise.read_message(greeting[7:])
        writer.write(greeting[:7] + noise.write_message())
        assert len(noise.decrypt(await reader.readexactly(8 + TAG_BYTES))) == 8, "the handshake has changed"
        terms = await read_terms(reader)
        writer.write(terms[:1] + noise.encrypt(noise.decrypt(terms[1:])))  # Whatever the NIC proposes.
        return writer

    def send(self, kind, header):
        self.sent[kind] += 1
        self.link.write(LAYOUT.pack(*header) + self.rng.randbytes(header.length))

    def forge(self, real):
        for field in "incarnation", "generation", "page", "position":
            value, top = getattr(real, field), 2**32 - 1
            self.send("forged", real._replace(**{field: self.rng.choice([value + 1, value ^ 1, top])}))
        self.send("forged", real._replace(key=bytes([real.key[0] ^ 1]) + real.key[1:]))
        self.send("ends", real._replace(key=self.rng.randbytes(16), length=0))
        # A replay aims at a page that has been used again, as it was and with the generation that it has now.
        for old in [it for it in self.seen if it.page == real.page and it.key != real.key][-1:]:
            self.send("replayed", old)
            self.send("replayed", old._replace(generation=real.generation, position=real.position))
        self.seen = [*self.seen[-500:], real]

    async def tap(self, reader, writer):
        async def answer():
            with contextlib.suppress(OSError):
                while data := await far_reader.read(65536):
                    writer.write(data)
            writer.transport.abort()

        far_reader, far_writer = await wire.connect(self.address)
        answering, last = asyncio.create_task(answer()), None
        with contextlib.suppress(*wire.BROKEN, asyncio.CancelledError):
            far_writer.write(await reader.readexactly(GREETING_BYTES))
            far_writer.write(await read_terms(reader))
            while True:
                real = Header(*LAYOUT.unpack(head := await reader.readexactly(LAYOUT.size)))
                page = await reader.readexactly(real.length)
                if real.length and self.does == "steal" and self.rng.random() < 0.02:
                    self.sent["stolen"] += 1
                    far_writer.write(head + self.rng.randbytes(real.length))
                    if self.rng.random() < 0.5:
                        continue
                elif real.length and self.does == "forge":
                    self.forge(real)
                    # So that forgeries find the ticket open, and also land after the first true page.
                    await asyncio.sleep(0.005 * (real.key != last))
                    last = real.key
                far_writer.write(head + page)
        answering.cancel()
        far_writer.transport.abort()

    async def malformed(self):
        rng = self.rng
        while True:
            head = LAYOUT.pack(*Header(*LAYOUT.unpack(rng.randbytes(LAYOUT.size)))[:-1], rng.choice([1, 255, 257, 2**32 - 1]))
            writer = await self.dial()
            cut = LAYOUT.pack(*self.seen[-1]) + bytes(rng.randrange(PAGE_BYTES)) if self.seen else b""
            writer.write(rng.choice([head + rng.randbytes(999), head[: rng.randrange(52)], cut, rng.randbytes(99_999), bytes(99_999)]))
            await asyncio.sleep(0.05)
            writer.transport.abort()
            self.sent["malformed"] += 1


async def forger(record, fleet, v, seed, fence):
    os.environ["BATON_SECRET"] = secret = os.urandom(16).hex()
    url, nic, admin = f"http://{spare_address()}", spare_address(), spare_address()
    it, shared = Forger(nic, secret, random.Random(seed)), f"--etcd {url} --fence {fence} --pages 1000 --insecure-plaintext-pages"
    tap = (await asyncio.start_server(it.tap, "127.0.0.1", 0)).sockets[0].getsockname()[1]
    flags = f"{shared} --listen 127.0.0.1:0 --admin {admin} --nic-listen {nic} --nic-advertise 127.0.0.1:{tap}"
    async with empty_etcd(fleet, url), running(fleet.directory / "decode.log", fleet.binary, "decode", *flags.split()) as decode:
        await fleet.up(f"{shared} {await start_table(fleet)} --gateways 2 --prefill 2 --decode 0")
        fleet.admins, it.link, start = [admin], await it.dial(), now()
        malformed = asyncio.create_task(it.malformed())
        await load.traffic(record, fleet, seed, 30, 20, words=(1, 400), answer=(1, 40))
        await asyncio.sleep(1)
        seen, forged = await metrics(admin), it.sent["forged"] + it.sent["replayed"]
        refused, failed = seen["baton_stale_writes_refused_total"], seen["baton_seal_failures_total"]
        v.figures |= {"refused of the forged": f"{refused:.0f} of {forged}", "seals failed by them": int(failed)}
        v.check("checker", it.sent["replayed"] and not malformed.done(), f"only {it.sent} were sent")
        if fence == "revoke":  # Drain trusts its senders, so there only the seals stand in the way.
            v.check("tickets", refused >= forged and not failed, f"{refused} of {forged} were refused, and {failed} seals failed")
            v.check("tickets", not any(c.ending in ("integrity", "busy") for c in record.calls), "forgeries failed a request")
            start = now()
        it.does = "steal"  # A true ticket, with the wrong bytes.
        await load.traffic(record, fleet, f"{seed} again", 15, 20, words=(1, 400), answer=(1, 40))
        malformed.cancel()
        it.does = None  # The fault ends here, so what follows must find the fleet healed.
        record.faults.append({"kind": "tamper", "start": start, "end": now()})
        for call in record.calls:
            call.expect = "integrity" if call.ending == "integrity" and call.ended > start else None
        v.figures["sent"], seen = dict(it.sent), await metrics(admin)
        v.check("tickets", seen["baton_seal_failures_total"] > failed, "no seal failed for a true ticket with the wrong bytes")
        v.check("tickets", decode.returncode is None and not it.link.is_closing(), "decode or its NIC died")
        await load.recovery(record, fleet, v)
