"""An engine that samples, in vLLM's place. It renders for a gateway, or generates for a worker, on the same machine.

The fake model makes a lost answer again, and nobody can tell. This one cannot: part of each token is random. Another part is a check of the
prompt and of every token before it, so that a splice shows. The rest names the machine that made it.
"""
import asyncio
import base64
import contextlib
import functools
import json
import os
import random
import socket
import struct
import sys
import threading
from pathlib import Path
from typing import Any

from model import MASK, SYLLABLES, mix, prompt_ids

# It proves the secret with the connector's own code, which needs no vLLM.
sys.path.append(str(Path(__file__).parents[2] / "python"))
from baton_kv import envelopes, sessions

PORT, LINK_PORT = 9000, 9001
CHECKS, DRAWS, MAKERS = 256, 32, 32  # Together, all 18 bits of a word of three syllables.
STEP = 0.04  # seconds


def word(token: int) -> str:
    return SYLLABLES[token & 63] + SYLLABLES[token >> 6 & 63] + SYLLABLES[token >> 12] + " "


def token_of(text: str) -> int | None:
    with contextlib.suppress(ValueError):
        token = sum(SYLLABLES.index(text[2 * n:2 * n + 2]) << 6 * n for n in range(3))
        return token if word(token) == text else None
    return None


def advance(state: int, token: int) -> int:
    return mix(state + 0x9E3779B97F4A7C15 + token & MASK)


def render(route: str, body: dict[str, Any]) -> list[int]:
    return [id % (CHECKS * DRAWS * MAKERS) for id in prompt_ids(route, body)]


@functools.cache
def description(path: str) -> bytes:
    """What Baton asks of the connector and of its sidecar."""
    facts: dict[str, Any] = dict(identity="sampler", context_tokens=65536)
    if path == "/baton/model":
        tokens = [base64.b64encode(word(token).encode()).decode() for token in range(CHECKS * DRAWS * MAKERS)]
        facts.update(name="baton-fake", prefix="/baton/as/sampler", template=dict(variables=[]), parsers={}, tokens=tokens)
    elif path == "/baton/engine":
        facts.update(pid=os.getpid(), link_port=LINK_PORT, agents=[f"127.0.0.1:{PORT}"], pool_tokens=4_000_000, block_tokens=16, streams_max=512, grammar_backend="xgrammar")
    elif path == "/status":
        facts.update(layout="sampler", page_bytes=128, has_moved_pages=True)
    return json.dumps(facts).encode() if path != "/metrics" else b""


async def link(machine: int, session: sessions.Session) -> None:
    """The engine link, for any worker. It computes each prompt as one chunk."""
    def report(job: int, event: object) -> None:
        text = json.dumps({"Step": [[job, event]]}).encode()
        with contextlib.suppress(OSError):
            session.write(struct.pack("<II", len(text), 0) + text)

    async def run(job: int, body: dict[str, Any], tokens: list[int]) -> None:
        if (body["kv_transfer_params"] or {}).get("do_remote_decode"):
            await asyncio.sleep(0.002 + len(tokens) / 160_000)
            return report(job, {"Staged": {"cached_tokens": 0, "handle": '{"handle":1}'}})
        state = functools.reduce(advance, tokens, 0)
        for left in reversed(range(body["sampling_params"]["max_tokens"])):
            # All streams step together, as a batch does.
            await asyncio.sleep(1.5 * STEP - (asyncio.get_running_loop().time() + STEP / 2) % STEP)
            token = (machine * DRAWS + random.randrange(DRAWS)) * CHECKS + state % CHECKS
            state = advance(state, token)
            report(job, {"Tokens": [[token], None if left else "length"]})

    jobs: dict[int, asyncio.Task[None]] = {}
    read = functools.partial(asyncio.to_thread, session.read)
    with contextlib.closing(session), contextlib.suppress(OSError):
        while True:
            text_bytes, words = struct.unpack("<II", await read(8))
            order = json.loads(await read(text_bytes))
            tokens = [*struct.unpack(f"<{words}I", await read(4 * words))]
            if "start" in order:
                jobs[order["job"]] = asyncio.create_task(run(order["job"], order["start"], tokens))
            elif "stop" in order and (task := jobs.pop(order["job"], None)):
                task.cancel()
    for task in jobs.values():
        task.cancel()


async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
        headers: dict[str, str] = {}
        while headers.get("connection", "").lower() != "close":
            line, *fields = (await reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")
            headers, path = {name.lower(): value for name, _, value in (it.partition(": ") for it in fields)}, line.split()[1]
            envelope = envelopes.Envelope(headers[envelopes.HEADER]) if envelopes.HEADER in headers else None
            data = await reader.readexactly(int(headers.get("content-length", 0)))
            body = json.loads(envelope.open(data)) if envelope and data else {}
            if path.endswith("/render"):
                params = dict(max_tokens=body.get("max_completion_tokens") or body.get("max_tokens"))
                rendered = dict(token_ids=render("chat" if "messages" in body else "completions", body), sampling_params=params)
                reply = json.dumps(rendered if "messages" in body else [rendered]).encode()
            else:
                reply = description(path)
            proof, reply = envelope.answer(200, reply) if envelope else ("", reply)
            writer.write(f"HTTP/1.1 200 OK\r\n{envelopes.HEADER}: {proof}\r\ncontent-length: {len(reply)}\r\n\r\n".encode() + reply)


async def main(machine: int) -> None:
    assert machine < MAKERS, "a token cannot name so many machines"
    loop, listener = asyncio.get_running_loop(), socket.create_server(("127.0.0.1", LINK_PORT))
    threading.Thread(target=sessions.serve, args=[listener, lambda it: asyncio.run_coroutine_threadsafe(link(machine, it), loop)], daemon=True).start()
    server = await asyncio.start_server(serve, "0.0.0.0", PORT, backlog=2000)
    await server.serve_forever()


if __name__ == "__main__":
    asyncio.run(main(int(sys.argv[1])))
