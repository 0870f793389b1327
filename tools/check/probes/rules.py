"""The API's rules, one at a time, with their edges. Every `Call` is also judged with the rest of the record."""

import asyncio
import contextlib
import json
import re
import socket
import time

from model import Answer

from . import wire
from .client import CHAT, Call, now, prompt
from .fleet import metrics
from .insider import spare_address
from .judge import STATUS

MIB = 1 << 20


def say(content, role="user"):
    return {"messages": [{"role": role, "content": content}]}


ACCEPTED = [
    say(""),
    say(" \t\n\f\r"),
    say("naïve\u00a0café\v東京\u2003🙂 \x00 a\x85b"),
    say("<|assistant|> <|user|>"),
    say([{"type": "text", "text": "one"}, {"type": "text", "text": "two", "unknown": {}}]),
    say([]),
    *(say("hi", role) for role in ("system", "developer", "assistant")),
    {"messages": [{"role": "user", "content": "a", "name": "n", "unknown": [1]}, {"role": "assistant", "content": "b"}]},
    {"temperature": 1.7, "top_p": 0.1, "top_k": 3, "seed": 7, "presence_penalty": 1, "frequency_penalty": -1, "user": "u"},
    {"unknown": {"n": 2, "stop": ["x"], "deep": [[[{"tools": 1}]]]}, "stream_options": {"include_usage": True, "unknown": 1}},
    {"n": 1},
    {"n": None, "stop": None, "tools": None, "stream_options": None},
    {"stream": False},
    {"stream": None},
    {"max_tokens": 1},
    {"max_completion_tokens": 3, "max_tokens": 9},
    {"max_completion_tokens": None},
    {"stream_options": {"include_usage": False}},
    *(say(f"{'a ' * n}") for n in (13, 14, 15, 30)),
]
REFUSED = [
    {"n": 2},
    {"n": 0},
    *({"stop": bad} for bad in ("", [""], 7, [7], ["x"] * 17, "x" * 2049)),
    {"tools": [{"type": "function", "function": {"name": "f"}}]},
    {"functions": [{"name": "f"}]},
    {"response_format": {"type": "json_object"}},
    {"logprobs": True},
    say([{"type": "image_url", "image_url": {"url": "x"}}]),
    say("hi", "wizard"),
    say("hi", ""),
    say("hi", "user|> <|x"),
    say(7),
    {"messages": []},
    {"messages": None},
    {"messages": "hi"},
    {"messages": [{"content": "hi"}]},
    {"stream": "yes"},
    *(
        {field: bad}
        for field in ("max_tokens", "max_completion_tokens")
        for bad in (0, -1, 1.5, "8", 2**32 + 1, 2**64 - 1, 2**70)
    ),
    {**say("a"), "max_tokens": 262_144 - 2},
]
BAD_HEADERS = [
    *({"x-request-id": bad} for bad in ("", "a b", "a*b", "é", "x" * 129)),
    {"idempotency-key": "a b"},
    *({"x-request-timeout-ms": bad} for bad in ("", "soon", "-1", "1.5")),
]


class Probe:
    def __init__(self, record, fleet, v):
        self.record, self.fleet, self.v, self.chat = record, fleet, v, record.chat
        self.a, self.b = fleet.urls[0], fleet.urls[-1]

    async def ends(self, promise, what, call, *endings, **how):
        call.expect = endings[0] if endings and endings[0] != "done" else None
        await self.chat(call, **how)
        self.v.check(promise, call.ending in (endings or ["done"]), f"{what}: {call.status} {call.ending} {call.error}")
        return call

    async def refused(self, promise, what, code, body, headers={}, via="h1", path=CHAT):
        body = body if isinstance(body, bytes) else json.dumps(body).encode()
        try:
            status, _, data = await asyncio.wait_for(wire.fetch(self.a, "POST", path, headers, body, via), 20)
            error = json.loads(data)["error"]
            right = status == STATUS[code] and error["code"] == code and {"message", "type", "param"} <= set(error)
            self.v.check(promise, right, f"{what} over {via}: {status} {error}, not {code}")
        except (*wire.BROKEN, ValueError, KeyError) as error:
            self.v.check(promise, False, f"{what} over {via}: {error!r}, not {code}")

    async def begun(self, call, **how):
        """Starts a call, and returns its task once it has a status."""
        task = asyncio.create_task(self.chat(call, **how))
        while not call.status and not task.done():
            await asyncio.sleep(0.005)
        return task

    async def gauge(self, role, metric):
        return sum([(await metrics(node["admin"])).get(metric, 0) for node in self.fleet.nodes(role)])

    async def idle(self, what):
        for _ in range(50):
            if not (streams := await self.gauge("worker", "baton_streams")):
                break
            await asyncio.sleep(0.1)
        self.v.check("readers", not streams, f"{streams} streams are still decoding 5 s after {what}")


def raw(call, version="1.1", **headers):
    body = json.dumps(call.body).encode()
    headers = {**call.request_headers(), **{k.replace("_", "-"): v for k, v in headers.items()}}
    if "transfer-encoding" not in headers:
        headers["content-length"] = len(body)
    return wire.head("POST", CHAT, headers, version), body


async def bodies(p):
    for via in "h1", "h2":
        await asyncio.gather(*(p.ends("requests", f"{change}", Call(p.a, prompt(**change)), via=via) for change in ACCEPTED))
        for change in REFUSED:
            await p.refused("requests", f"{change}", "invalid_request", prompt(**change), via=via)
        for junk in (
            b"",
            b"{",
            b"[]",
            b"null",
            b'{"messages":[{"role":"user","content":"\xff"}]}',
            b"[" * 100_000,
            json.dumps(prompt()).encode() + b"x",
        ):
            await p.refused("requests", f"{junk[:50]}", "invalid_request", junk, via=via)
        await p.refused("requests", "another model", "model_not_found", prompt(model="other"), via=via)
        for headers in BAD_HEADERS:
            if via == "h1" or "é" not in headers.values():
                await p.refused("requests", f"{headers}", "invalid_request", prompt(), headers, via)
        body = prompt(padding="")
        body["padding"] = "x" * (8 * MIB - len(json.dumps(body)))
        await p.ends("requests", "a body of exactly 8 MiB", Call(p.a, body), via=via)
        await p.refused("requests", "a body of 8 MiB and a byte", "too_large", json.dumps(body).encode() + b" ", via=via)
    await p.ends("requests", "262,144 tokens in all", Call(p.a, prompt(262_144 - 4, 2)))
    await p.refused("requests", "262,145 tokens in all", "invalid_request", prompt(262_144 - 4, 3))
    await p.ends("requests", "a word of 4 MiB", Call(p.a, prompt(**say("x" * 4 * MIB))))
    await p.ends("requests", "an unknown field, 500 deep", Call(p.a, prompt(unknown=json.loads("[" * 500 + "]" * 500))))
    await p.ends("requests", "the longest ID", Call(p.a, prompt(), id="aZ09._:-" * 16))
    await p.ends("requests", "no key", Call(p.a, prompt(), tenant=None))
    for huge in 2**31, 2**63, 2**64 - 1:
        await p.ends("requests", f"a deadline of {huge} ms", Call(p.a, prompt(), timeout_ms=huge), "invalid_request", "done")
    quiet = await p.ends("requests", "no usage asked for", Call(p.a, prompt(stream_options={})))
    p.v.check("streams", not quiet.usage, "usage was sent unasked")
    body = json.dumps(prompt(stream=False)).encode()
    for headers, echo in (
        ({}, r"[\w.:-]{1,128}"),
        ({"idempotency-key": "k1"}, "k1"),
        ({"idempotency-key": "k2", "x-request-id": "k3"}, "k2"),
        ({"x-request-id": "a+/b="}, r"a\+/b="),
    ):
        status, got, _ = await wire.fetch(p.a, "POST", CHAT, headers, body)
        p.v.check("requests", status == 200 and re.fullmatch(echo, got.get("x-request-id", "")), f"{headers}: {status} {got}")
    await p.refused("retries", "an Idempotency-Key with another body", "conflict", prompt(), {"idempotency-key": "k1"})
    for what, body in ("400", b"{"), ("404", json.dumps(prompt(model="x")).encode()), ("413", b" " * (8 * MIB + 1)):
        _, got, _ = await wire.fetch(p.a, "POST", CHAT, {"x-request-id": "echo"}, body, "h2")
        p.v.check("requests", got.get("x-request-id") == "echo", f"a {what} does not echo the ID")
    status, _, data = await wire.fetch(p.a, "GET", "/v1/models")
    p.v.check("requests", status == 200 and json.loads(data)["data"][0]["id"] == "baton-fake", f"models: {data}")
    for method, path, due in (
        ("GET", "/health", [200]),
        ("GET", "/v1/models/baton-fake", [200]),
        ("GET", "/v1/models/other", [404]),
        ("GET", CHAT, [404, 405]),
        ("POST", "/nothing", [404]),
    ):
        p.v.check("requests", (status := (await wire.fetch(p.a, method, path))[0]) in due, f"{method} {path}: {status}")


async def http(p):
    async def on(link, what, call):
        await p.ends("http", what, call, reply=wire.Http1(*link), patience_s=10)

    def write(link, *calls, data=None):
        """Those calls whole, or else `data`, which is part of them."""
        data = data or b"".join(b"".join(raw(call)) for call in calls)
        for call in calls:
            call.written = now()
        link[1].write(data)

    def calls(*streamed):
        return [Call(p.a, prompt(stream=stream)) for stream in streamed]

    link = await wire.connect(p.a)
    for call in calls(True, False, True, True):
        write(link, call)
        await on(link, "keep-alive", call)
    batch = calls(True, False, True, True, False)
    write(link, *batch)
    for call in batch:
        await on(link, "pipelined", call)
    first, second = calls(True, True)
    write(link, first)
    asyncio.get_running_loop().call_later(0.08, write, link, second)
    for call in first, second:
        await on(link, "pipelined in mid-stream", call)
    cut, after = Call(p.a, prompt(20, 500), timeout_ms=300), Call(p.a, prompt())
    write(link, cut)
    await p.ends("http", "a deadline on a kept connection", cut, "timeout", reply=wire.Http1(*link))
    write(link, after)
    await on(link, "keep-alive after an error event", after)
    for call in calls(True, False):
        head, body = raw(call, transfer_encoding="chunked")
        chunks = (b"%x;x=y\r\n%s\r\n" % (len(body[i : i + 7]), body[i : i + 7]) for i in range(0, len(body), 7))
        write(link, call, data=head + b"".join(chunks) + b"0\r\nt: 1\r\n\r\n")
        await on(link, "a chunked body", call)
    for call in calls(True, False):
        head, body = raw(call, expect="100-continue")
        link[1].write(head)
        p.v.check("http", (await asyncio.wait_for(wire.Http1(*link).start(), 5)).status == 100, "no 100 Continue")
        write(link, call, data=body)
        await on(link, "Expect: 100-continue", call)
    for version, headers in (
        ("1.0", {}),
        ("1.0", {"connection": "keep-alive"}),
        ("1.1", {"connection": "close"}),
        ("1.1", {"connection": "Upgrade, HTTP2-Settings", "upgrade": "h2c", "http2_settings": ""}),
    ):
        for call in calls(True, False):
            link = await wire.connect(p.a)
            write(link, call, data=b"".join(raw(call, version, **headers)))
            await on(link, f"HTTP/{version} {headers}", call)
            p.v.check("http", version == "1.1" or "transfer-encoding" not in (call.headers or {}), "HTTP/1.0 was sent chunks")
    link, (call,) = await wire.connect(p.a), calls(True)
    for byte in b"".join(raw(call)):
        write(link, call, data=bytes([byte]))
        await asyncio.sleep(0.001)
    await on(link, "a byte at a time", call)
    for window in 1, 100:
        link = await wire.Http2.open(p.a, window)
        await asyncio.gather(*(p.ends("http", f"an h2 window of {window}", call, via=link) for call in calls(True, False, True)))
    link = await wire.Http2.open(p.a)
    await asyncio.gather(
        *(p.ends("http", "an h2 stream among resets", Call(p.a, prompt(20, 60)), via=link) for _ in range(20)),
        *(p.chat(Call(p.a, prompt(20, 4000)), link, close_s=0.001 * 1.2**n) for n in range(40)),
    )
    await p.idle("their h2 streams were reset")
    for stream in True, False:
        for via in "h1", "h2":
            await p.chat(Call(p.a, prompt(20, 4000, stream=stream)), via, close_s=0.3)
            await p.idle(f"a close ({via}, stream {stream})")
    link, call = await wire.connect(p.a), Call(p.a, prompt(20, 4000))
    write(link, call, Call(p.a, prompt(20, 4000)))
    await p.chat(call, reply=wire.Http1(*link), events=3)
    link[1].close()
    await p.idle("a close with a request pipelined behind")


async def retries(p):
    for url in p.a, p.b:
        old = await p.ends("retries", "original", Call(p.a, prompt(40, 20)))
        other = await p.ends("retries", "another", Call(p.a, prompt(40, 20)))
        await asyncio.gather(*(p.ends("retries", "a retry", old.again(url, mark), "done") for mark in old.marks))
        for mark in None, old.marks[0], old.marks[-1]:
            await p.ends("retries", "a retry", old.again(url, mark))
        count, _, check = old.marks[5][0].partition("-")
        for bad in other.marks[5][0], f"{int(count) + 1}-{check}", f"{count}-{'0' * len(check)}", f"0-{check}", f"999-{check}":
            await p.ends("retries", f"the event id {bad}", old.again(url, resume=bad), "conflict")
            await p.ends("retries", f"the event id {bad}, with a new ID", Call(url, old.body, resume=bad), "conflict")
        for bad in "junk", f"{2**64}-{check}", "9" * 5000:
            await p.ends("retries", f"the event id {bad[:40]}", old.again(url, resume=bad), "conflict")
        await p.ends(
            "retries",
            f"a known ID with another body, at gateway {p.fleet.urls.index(url)}",
            old.again(url, body=other.body),
            "conflict",
        )
        await p.ends("retries", "a retry after conflicts", old.again(url))
        live = Call(p.a, prompt(20, 40))
        task = await p.begun(live)
        await p.ends("retries", "an open ID with another body", live.again(url, body=other.body), "conflict")
        await p.ends("retries", "an open ID with a bad event id", live.again(url, resume=other.marks[0][0]), "conflict")
        p.v.check("retries", (await task).ending == "done", f"a conflict ended the original: {live.ending}")
        stopped = await p.ends("retries", "original", Call(p.a, prompt(ignore_eos=False, **short_answer())))
        await p.ends("retries", "a retry after `stop`", stopped.again(url, stopped.marks[-1]))
        for how, timeout_ms, ending in ({"events": 3}, None, "closed"), ({}, 300, "timeout"):
            cut = await p.ends("retries", "original", Call(p.a, prompt(20, 30), timeout_ms=timeout_ms), ending, **how)
            await p.ends("retries", f"a retry after {ending}", cut.again(url, cut.marks[-1] if cut.marks else None))
        hurried = Call(p.a, prompt(20, 40))
        task = await p.begun(hurried)
        await p.ends("retries", "a duplicate's deadline", hurried.again(url, timeout_ms=100), "timeout")
        p.v.check("retries", (await task).ending == "done", f"another's deadline ended it: {hurried.ending}")
    for _ in range(5):
        call = Call(p.a, prompt())
        twins = await asyncio.gather(*(p.chat(call.again(url)) for url in p.fleet.urls * 4))
        p.v.check("retries", any(c.ending == "done" for c in twins), f"no duplicate completed: {[c.ending for c in twins]}")


def short_answer():
    return next(body for n in range(9999) if Answer("chat", body := {**say(f"{time.time()} {n}"), "max_tokens": 10}).whole().finish == "stop")


async def cancels(p):
    for url in p.a, p.b:
        for stream in True, False:
            call = Call(p.a, prompt(20, 2000, stream=stream))
            call.id += ":x"
            task = asyncio.create_task(p.chat(call))
            await asyncio.sleep(0.3)
            for spelt in "".join(f"%{ord(c):02X}" for c in call.id), call.id:
                p.v.check("cancels", await p.record.cancel(url, call.id, spelt=spelt) == 200, f"cancel of {spelt}")
            p.v.check("cancels", (await task).ending == "cancelled", f"a cancelled request ended with {call.ending}")
            for gateway in p.fleet.urls:
                await p.ends("cancels", "a retry", call.again(gateway, call.marks[-1] if call.marks else None), "cancelled")
        for done in True, False:
            call = Call(p.a, prompt())
            if done:
                await p.chat(call)
            p.v.check("cancels", await p.record.cancel(url, call.id) == 200, "cancel of an ended or unknown ID")
            for gateway in p.fleet.urls:
                await p.ends("cancels", f"after a cancel (ended before: {done})", call.again(gateway), "cancelled")
        call = Call(p.a, prompt(20, 2000))
        task = await p.begun(call)
        while not call.name and not call.ended:
            await asyncio.sleep(0.01)
        await p.record.cancel(url, call.name, "t1")
        await p.record.cancel(url, call.id, spelt=call.name)
        p.v.check("cancels", (await task).ending == "cancelled", f"a cancel by the JSON's id: {call.ending}")
    for bad in "a%20b", "x" * 129, "%ff", "a%2Ab":
        await p.refused("cancels", f"cancel of {bad}", "invalid_request", b"", path=f"/v1/requests/{bad}/cancel")


async def tenants(p, mine="t0", theirs="t1"):
    for url in p.a, p.b:
        victim = Call(p.a, prompt(600, 40), tenant=mine)
        task = await p.begun(victim)
        await p.ends("tenants", "another tenant's ID", Call(url, prompt(), victim.id, theirs))
        await p.record.cancel(url, victim.id, theirs)
        p.v.check("tenants", (await task).ending == "done", f"another tenant ended it: {victim.ending}")
        await p.ends("tenants", "a retry after another tenant's cancel", victim.again(url))
        await p.ends(
            "tenants", "another tenant's event id", Call(url, prompt(), tenant=theirs, resume=victim.marks[3][0]), "conflict"
        )
        for tenant, shares in (theirs, False), (mine, True):
            call = await p.ends("tenants", "the same prompt", Call(url, victim.body, tenant=tenant))
            cached = call.usage["prompt_tokens_details"]["cached_tokens"]
            p.v.check("tenants", bool(cached) == shares, f"{tenant} had {cached} tokens cached of {mine}'s prompt")
        for salt, shares in ("pepper", False), ("pepper", True), ("paprika", False):
            call = await p.ends("tenants", "a salt", Call(url, {**victim.body, "cache_salt": salt}, tenant=mine))
            cached = call.usage["prompt_tokens_details"]["cached_tokens"]
            p.v.check("tenants", bool(cached) == shares, f"{cached} tokens were cached under the salt {salt}")


async def spare_addresses(p):
    """Of the probes themselves: a node that one is about to start must not lose its port to another program."""
    host, port = spare_address().split(":")
    with contextlib.ExitStack() as taken:
        with contextlib.suppress(OSError):  # Another program has it already.
            taken.enter_context(socket.create_server(("127.0.0.1", int(port))))
        socket.create_server((host, int(port))).close()


async def each(p, *groups):
    for group in groups:
        try:
            await group(p)
        except Exception as error:
            p.v.check("checker", False, f"{group.__name__} did not finish: {error!r}")


async def rules(record, fleet, v, seed):
    await fleet.up("--gateways 3 --decode 2")
    p = Probe(record, fleet, v)
    await each(p, http, retries, cancels, tenants, bodies, spare_addresses)
    v.check("up", await fleet.nic_fault("hold-writes", 1) != 0, "a fleet without --faults took a fault")
    record.faults.clear()


async def keys(record, fleet, v, seed):
    (fleet.directory / "keys").write_text("ann key-1\nann key-2\nbob key-3\n")
    await fleet.up(f"--gateways 2 --decode 1 --faults --page-bytes 1152 --pages 20000 --api-keys {fleet.directory / 'keys'}")
    p = Probe(record, fleet, v)
    for key in None, "Bearer ann", "Bearer key-", "Bearer key-11", "Bearer", "Basic key-1", "key-1":
        for path in CHAT, "/v1/requests/x/cancel":
            await p.refused(
                "tenants", f"{key} at {path}", "invalid_api_key", prompt(), {"authorization": key} if key else {}, path=path
            )
    await tenants(p, "key-1", "key-3")
    call = Call(p.a, prompt(20, 2000), tenant="key-1", expect="cancelled")
    task = await p.begun(call)
    await record.cancel(p.b, call.id, "key-2")
    v.check("tenants", (await task).ending == "cancelled", "a tenant's second key could not cancel")
    await fleet.nic_fault("hold-writes", 2)
    task = asyncio.create_task(p.chat(Call(p.a, prompt(**say("confidential " * 99)), tenant="key-3")))
    await asyncio.sleep(1)
    shown = [(await wire.fetch(n["admin"], "GET", path))[2] for n in fleet.nodes() for path in ("/metrics", "/status")]
    await task
    shown.append((fleet.directory / "fleet.log").read_bytes())
    v.check("tenants", not any(re.search(rb"confidential|key-\d", text) for text in shown), "a prompt or a key is on show")
    for role in "decode", "prefill":
        frozen = asyncio.create_task(fleet.hurt("freeze", role, 0, 8))
        await asyncio.sleep(7)
        v.check(
            "requests", (await wire.fetch(p.a, "GET", "/health"))[0] != 200, f"health is 200 with the only {role} frozen for 7 s"
        )
        await frozen
        await asyncio.sleep(3)
        v.check("requests", (await wire.fetch(p.a, "GET", "/health"))[0] == 200, f"health is not 200 after {role} thawed")


async def memory(record, fleet, v, seed):
    """What is remembered for 60 s, what survives a gateway, and how far a gateway drains."""
    await fleet.up("--gateways 3 --decode 1")
    p = Probe(record, fleet, v)
    ended, closed, cancelled = Call(p.a, prompt()), Call(p.a, prompt(20, 30)), Call(p.a, prompt())
    start = now()
    await asyncio.gather(p.chat(ended), p.chat(closed, events=3), record.cancel(p.a, cancelled.id))
    renewed = Call(p.a, prompt())
    await p.chat(renewed)
    await asyncio.sleep(20)
    await record.cancel(p.b, renewed.id)
    await asyncio.sleep(start + 58 - now())
    for url in fleet.urls:
        await p.ends("cancels", "58 s after a cancel", cancelled.again(url), "cancelled")
        for call in ended, closed:
            await p.ends("retries", "another body, 58 s after the end", call.again(url, body=prompt()), "conflict")
    await asyncio.sleep(start + 78 - now())
    for url in fleet.urls:
        await p.ends("cancels", "58 s after the cancel of a request that ended earlier", renewed.again(url), "cancelled")
    await asyncio.sleep(start + 88 - now())
    await p.ends("retries", "a resume once the ID is forgotten", closed.again(p.b, closed.marks[-1]))
    for kind in "kill", "drain":
        calls = [Call(p.a, prompt(20, 100)) for _ in range(12)]
        tasks = [await p.begun(call, via=via) for call, via in zip(calls, ["h1", "h2"] * 6)]
        await asyncio.gather(fleet.hurt(kind, "gateway", 0), *tasks)
        await asyncio.sleep(2)
        v.check("up", kind == "kill" or all(c.ending == "done" for c in calls), "a draining gateway cut streams short")
        await asyncio.gather(
            *(
                p.ends("retries", f"a resume after a {kind}", call.again(fleet.urls[n % 3], call.marks[-1]))
                for n, call in enumerate(calls)
            )
        )


async def drain(record, fleet, v, seed):
    """A gateway's drain, to its limit, and the same for a stream whose decode is drained and then killed."""
    await fleet.up("--gateways 2 --decode 2")
    p = Probe(record, fleet, v)
    long = [Call(p.a, prompt(20, 1800)) for _ in range(3)]
    doomed = [Call(p.a, prompt(20, 1800)) for _ in fleet.urls]
    tasks = [await p.begun(call, via=via) for call, via in zip(long + doomed, ["h1", "h2"] * 3)]
    start, draining = now(), asyncio.create_task(fleet.hurt("drain", "gateway", 0))
    await asyncio.sleep(1)
    v.check("up", (await wire.fetch(p.a, "GET", "/health"))[0] == 503, "a draining gateway is healthy")
    await p.ends("up", "a new request at a draining gateway", Call(p.a, prompt()), "unavailable")
    for url, call in zip(fleet.urls, doomed):
        v.check("cancels", await record.cancel(url, call.id) == 200, "a cancel of a draining gateway's stream")
    await p.ends("retries", "a draining gateway's ID with another body", long[0].again(p.b, body=prompt()), "conflict")
    await fleet.hurt("drain", "decode", 0)
    await fleet.hurt("kill", "decode", 1)
    await asyncio.gather(draining, *tasks)
    for call in long:
        v.check(
            "up",
            call.ending == "unavailable" and 29.5 < call.ended - start < 32,
            f"{call.ending} after {call.ended - start:.1f} s of draining",
        )
    await asyncio.gather(
        *(p.ends("retries", "a resume after the drain's limit", call.again(p.b, call.marks[-1])) for call in long)
    )


async def readers(record, fleet, v, seed, profile):
    """Readers that stop for 28 s, or crawl, behind tiny buffers, and their neighbours."""
    await fleet.up(f"--gateways 2 --decode 2 --profile {profile}")
    p = Probe(record, fleet, v)
    length = 200_000 if profile == "instant" else 1600
    shared = await wire.Http2.open(p.a, 1000)

    async def ways():
        return [{"receive_bytes": 1024}, {"via": shared}, {"via": await wire.Http2.open(p.a, 2**30, 1024)}]

    async def neighbours():
        for _ in range(25):
            await asyncio.gather(
                p.ends("readers", "beside a stalled h2 stream", Call(p.a, prompt()), via=shared, patience_s=10), asyncio.sleep(1)
            )

    async def cut_while_stalled(how, ending):
        call = Call(p.a, prompt(20, length), stall_s=12, timeout_ms=10_000 if ending == "timeout" else None)
        task = await p.begun(call, **how)
        await asyncio.sleep(10)
        if ending == "cancelled":
            await record.cancel(p.b, call.id)
        endings = [ending, "done"] if profile == "instant" else [ending]
        v.check("readers", (await task).ending in endings, f"{ending} while stalled, {list(how)}: {call.ending} {call.error}")

    async def cut_while_reading(ending):
        """Its window is small, so nothing much is in flight, and it never stops reading: P2 binds."""
        call = Call(p.a, prompt(20, min(length, 20_000)), timeout_ms=2000 if ending == "timeout" else None)
        task = await p.begun(call, via=await wire.Http2.open(p.a, 1000), pause_s=0.01)
        await asyncio.sleep(2)
        if ending == "cancelled":
            await record.cancel(p.b, call.id)
        await task

    await asyncio.gather(cut_while_reading("cancelled"), cut_while_reading("timeout"))
    default = prompt()
    del default["max_tokens"]
    await asyncio.gather(
        neighbours(),
        *(
            p.ends("readers", f"a stall of 28 s, {list(how)}", Call(p.a, prompt(20, length), stall_s=28), **how)
            for how in await ways()
        ),
        *(
            p.ends("readers", f"a crawl, {list(how)}", Call(p.a, prompt(20, 600), stall_s=3), pause_s=0.03, **how)
            for how in await ways()
        ),
        *[cut_while_stalled(how, ending) for ending in ("cancelled", "timeout") for how in await ways()],
        *([p.ends("requests", "the default length", Call(p.a, default))] if profile == "instant" else []),
    )
    if profile == "quillmark":
        calls = await asyncio.gather(*(p.chat(Call(p.a, prompt(20, 100)), via) for via in ["h1", "h2"] * 10))
        gaps = [b[2] - a[2] for call in calls for a, b in zip(call.marks, call.marks[1:])]
        v.figures["gaps under 5 ms %"] = round(100 * (1 - sum(gap >= 0.005 for gap in gaps) / (20 * 99)), 1)
        v.check("streams", v.figures["gaps under 5 ms %"] <= 10, "tokens are held back")
        v.check("streams", all(c.ended - c.sent > 2 for c in calls), "100 tokens came faster than the model makes them")
