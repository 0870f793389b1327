"""Requests that bring no ID, on all three routes and with `stop`, while their streams move and their gateways fail."""

import asyncio
import collections
import json
import random

import load
import model
import wire
from client import CHAT, now
from dialects import COMPLETIONS, RESPONSES, request, stopped
from judge import faults, is_out_of_touch, may_refuse, running_since

SECONDS, RATE = 60, 25


class Answer:
    """What one client has had, over all its connections."""

    def __init__(self, route, body):
        self.route, self.body, self.text, self.headers = route, json.dumps(body).encode(), "", {"authorization": "Bearer t0"}
        self.name = self.has_stopped = self.recap = None
        self.urls = set()

    async def read(self, url, via):
        """Returns how the connection ended."""
        reply, rest = None, b""
        self.urls.add(url)
        try:
            async with asyncio.timeout(60):
                reply = await wire.send(url, "POST", self.route, self.headers, self.body, via)
                await reply.start()
                if reply.status != 200:
                    return json.loads(await wire.whole(reply))["error"]["code"]
                self.headers["x-request-id"] = reply.headers["x-request-id"]
                while data := await reply.read():
                    *lines, rest = (rest + data).split(b"\n")
                    for line in lines:
                        if line.startswith(b"data: ") and (ending := self.take(line[6:])):
                            return ending
                return "cut short"
        except TimeoutError:
            return "hung"
        except wire.BROKEN:
            return "broken"
        finally:
            if reply:
                reply.close()

    def take(self, data):
        if data == b"[DONE]":
            return "done"
        event = json.loads(data)
        if event.get("error"):
            return event["error"]["code"]
        if "event_id" in event:
            self.headers["last-event-id"] = event["event_id"]
        if self.route != RESPONSES:
            self.name, choice = event["id"], event["choices"][0]
            self.text += (choice["text"] if self.route == COMPLETIONS else choice["delta"].get("content")) or ""
            self.has_stopped = choice["finish_reason"] == "stop"
        elif event["type"] == "response.output_text.delta":
            self.text += event["delta"]
        elif response := event.get("response"):
            self.name, self.has_stopped = response["id"], response["status"] == "completed"
            if response["status"] != "in_progress":
                self.recap = "".join(part["text"] for item in response["output"] for part in item["content"])
                return "done"


async def unnamed(record, fleet, v, seed):
    await fleet.up("--faults --gateways 3 --prefill 2 --decode 4 --pages 8000")
    endings, rng = collections.Counter(), random.Random(seed)

    async def cancel(answer, reading, url, rng):
        """Returns whether it got 200."""
        await asyncio.wait([reading], timeout=rng.uniform(0.2, 3))
        if reading.done() or not answer.name:
            return False
        start, id, asked = now(), answer.headers["x-request-id"], rng.choice(fleet.urls)
        if await record.cancel(asked, id, spelt=rng.choice([id, answer.name]), holders=answer.urls) != 200:
            return False
        heard = min(running_since(record, start, now(), asked), now())
        await reading
        v.timed("P2", running_since(record, heard, now(), url), now(), 0.2, f"{id} at {url}, after its cancel ({reading.result()})")
        sent, url, text = now(), rng.choice(fleet.urls), answer.text
        ending = await answer.read(url, "h1")
        reasons = {
            "cancelled": True,
            "broken": faults(record, sent, now(), url, ("kill", "drain"), 0.1),
            **dict.fromkeys(("busy", "unavailable"), is_out_of_touch(record, sent, now(), url)),
        }
        is_barred = reasons.get(ending) and answer.text == text
        v.check("cancels", is_barred, f"{id} was cancelled, and its retry got {ending}")
        return True

    async def client(rng):
        route, via, cancels = rng.choice([CHAT, COMPLETIONS, RESPONSES]), rng.choice(["h1", "h2"]), rng.random() < 0.4
        body, states = request(route, rng)
        body["max_output_tokens" if route == RESPONSES else "max_tokens"] = tokens = rng.randint(20, 300)
        words, _ = model.continuation(states, tokens, ignore_eos=True)
        full = "".join(f"{word} " for word in words)
        # One that begins to match is held back, so a move or a resume often meets held tokens.
        starts = [rng.randrange(len(full)) for _ in range(rng.randrange(6))]
        stops = [full[at : at + rng.choice([8, 30, 200])] + rng.choice(["", "!", "!"]) for at in starts]
        due, has_match = stopped(words, stops)
        answer = Answer(route, body | {"stream": True, "ignore_eos": True, "stop": stops})
        for _ in range(8):
            url, start, text = rng.choice(fleet.urls), now(), answer.text
            reading = asyncio.create_task(answer.read(url, via))
            was_cancelled = cancels and await cancel(answer, reading, url, rng)
            endings[ending := await reading] += 1
            what = f"{route} {answer.headers} at {url} ({ending})"
            if ending == "broken":
                has_cause = faults(record, start, now(), url, ("kill", "drain"), 0.1)
            else:
                has_cause = ending in ("busy", "unavailable") and answer.text == text and may_refuse(record, start, now(), url)
            v.check("errors", ending == "done" or ending == "cancelled" and cancels or has_cause, f"{what} had no cause")
            v.check("P4", due.startswith(answer.text), f"{what}: {answer.text!r} does not begin {due!r}")
            if ending == "done":
                is_whole = (answer.text, answer.has_stopped) == (due, has_match) and answer.recap in (None, due)
                v.check("P1", is_whole, f"{what}: {answer.text!r} {answer.has_stopped}, not {due!r}")
            if was_cancelled or not has_cause:
                return
            await asyncio.sleep(rng.choice([0, 0.05, 1]))

    async def drain_decodes(end):
        while now() < end:
            await asyncio.sleep(0.5)
            await fleet.hurt("drain", "decode", rng.randrange(4))

    async with asyncio.TaskGroup() as group:
        end = now() + SECONDS
        group.create_task(drain_decodes(end))
        group.create_task(load.hurt_processes(fleet, seed, SECONDS, ("gateway",)))
        group.create_task(load.hurt_nics(fleet, seed, SECONDS))
        while now() < end:
            group.create_task(client(random.Random(rng.random())))
            await asyncio.sleep(rng.expovariate(RATE))
    v.figures["with no ID"] = dict(endings)
    v.check("checker", endings["done"] and endings["cancelled"] and endings["broken"], "no stream was cancelled, or none broke")
