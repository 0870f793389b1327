"""The three routes that generate text, with and without `stop`, whole and streamed, and resumed after every event."""

import asyncio
import json
import random

from model import Answer, token_id

from . import wire
from .client import CHAT, prompt
from .rules import Probe

COMPLETIONS, RESPONSES = "/v1/completions", "/v1/responses"


def request(route, rng):
    text, tokens = prompt(rng.randint(1, 40))["messages"][0]["content"], rng.randint(1, 40)
    messages = [{"role": "user", "content": text}]
    if route == COMPLETIONS:
        return {"prompt": rng.choice([text, [token_id(word) for word in text.split()]]), "max_tokens": tokens}
    if route == RESPONSES:
        return {"instructions": "be brief", "input": rng.choice([text, messages]), "max_output_tokens": tokens}
    return {"messages": messages, "max_tokens": tokens}


def answer(route, body):
    return Answer(route.split("/")[2], body).whole()


def read(route, data, is_stream):
    """The pieces of text with their event ids, whether the answer ended before its limit, and any recap of its text."""
    lines = [line[6:] for line in data.decode().split("\n") if line.startswith("data: ")] if is_stream else [data]
    objects = [json.loads(line) for line in lines if line != "[DONE]"]
    if route == RESPONSES:
        last = objects[-1].get("response", objects[-1])
        whole = "".join(part["text"] for item in last["output"] for part in item["content"])
        deltas = [(it["delta"], it["event_id"]) for it in objects if it.get("type") == "response.output_text.delta"]
        return deltas if is_stream else [(whole, None)], last["status"] == "completed", whole
    assert not is_stream or lines[-1] == "[DONE]", "no [DONE]"
    choices = [(it["choices"][0], it.get("event_id")) for it in objects]
    pieces = [(it["text"] if route == COMPLETIONS else (it.get("delta") or it.get("message") or {}).get("content"), id) for it, id in choices]
    return [piece for piece in pieces if piece[0]], choices[-1][0]["finish_reason"] == "stop", None


async def dialects(record, fleet, v, seed, profile):
    await fleet.up(f"--gateways 2 --decode 2 --profile {profile}")
    p, rng = Probe(record, fleet, v), random.Random(seed)

    async def trial(n):
        route = rng.choice([CHAT, COMPLETIONS, RESPONSES])
        body = request(route, rng) | {"ignore_eos": True}
        full = answer(route, body).text
        starts = [rng.randrange(len(full)) for _ in range(rng.randrange(4))]
        # Some match, and some only begin to.
        stops = [full[at : at + rng.choice([1, 2, 7, 8, 30])] + rng.choice(["", "!"]) for at in starts]
        body |= {"stream": rng.random() < 0.8, "stop": stops}
        stopped = answer(route, body)
        due, has_match = stopped.text, stopped.finish == "stop"

        async def ask(before="", **headers):
            headers, url = {"x-request-id": f"dialect-{n}", **headers}, rng.choice(fleet.urls)
            status, _, data = await wire.fetch(url, "POST", route, headers, json.dumps(body).encode(), rng.choice(["h1", "h2"]))
            if not v.check("requests", status == 200, f"{route} {body}: {status} {data}"):
                return []
            pieces, has_stopped, recap = read(route, data, body["stream"])
            text = before + "".join(piece for piece, _ in pieces)
            is_right = (text, has_stopped) == (due, has_match) and recap in (None, due)
            v.check("P4" if before else "P1", is_right, f"{route} {stops} after {before!r}: {text!r} {has_stopped}, not {due!r}")
            return pieces

        before = ""
        for piece, id in await ask():
            before += piece
            if id:
                await ask(before, **{"last-event-id": id})

    for batch in range(20):
        await asyncio.gather(*(trial(20 * batch + n) for n in range(20)))

    both = json.dumps({**prompt(stream=False), "prompt": "another prompt", "input": "a third"}).encode()
    await wire.fetch(p.a, "POST", CHAT, {"x-request-id": "both"}, both)
    for route in COMPLETIONS, RESPONSES:
        await p.refused("retries", f"a known ID and body at {route}", "conflict", both, {"x-request-id": "both"}, path=route)
    for bad in "", " ", [], [[]], ["a", ""], ["a"] * 129, [-1], [2**32], [1.5], None, [0] * 262_144:
        await p.refused("requests", f"the prompt {str(bad)[:20]}", "invalid_request", {"prompt": bad}, path=COMPLETIONS)
    for bad in {"previous_response_id": "x"}, {"background": True}, {"tools": [{"type": "function"}]}, {"input": []}:
        await p.refused("requests", f"{bad}", "invalid_request", {"input": "a", **bad}, path=RESPONSES)
