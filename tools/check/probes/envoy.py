"""Two gateways behind Envoy, with deploy/envoy.yaml."""

import asyncio
import pathlib

from . import load
from .client import Call, now, prompt
from .insider import running, spare_address
from .rules import Probe, each

CONFIGURATION = pathlib.Path(__file__).resolve().parents[3] / "deploy/envoy.yaml"


async def long_answers(p):
    """By default, Envoy ends an answer after 15 s, and allows 1,024 at once."""
    calls = [Call(p.a, prompt(5, 800, stream=n % 100 == 0)) for n in range(1200)]
    async with asyncio.TaskGroup() as group:
        for call in calls:
            group.create_task(p.ends("http", "a long answer among many", call))
            await asyncio.sleep(0.005)
    p.v.check("checker", min(call.ended for call in calls) > calls[-1].sent, "they were not all open at once")


async def no_id(p):
    call = await p.ends("requests", "no ID", Call(p.a, prompt(), id=None))
    call.id = call.headers["x-request-id"]
    p.v.check("requests", call.id.startswith("req-"), f"Envoy gave a request the ID {call.id}")


async def parting_cancels(p: Probe) -> None:
    """Their senders close at once. They stay out of the record, which has only cancels that wait for a reply."""
    host, port = p.fleet.urls[0].removeprefix("http://").split(":")
    body = '{"messages": [{"role": "user", "content": "Hi"}], "max_tokens": 1}'
    for number in range(20):
        _, writer = await asyncio.open_connection(host, port)
        writer.write(f"POST /v1/requests/parting-{number}/cancel HTTP/1.1\r\nHost: baton\r\n\r\n".encode())
        writer.close()
        await asyncio.sleep(0.2)
        reader, writer = await asyncio.open_connection(host, port)
        headers = f"Host: baton\r\nX-Request-Id: parting-{number}\r\nContent-Length: {len(body)}"
        writer.write(f"POST /v1/chat/completions HTTP/1.1\r\n{headers}\r\n\r\n{body}".encode())
        status = await reader.readline()
        writer.close()
        p.v.check("requests", b" 499" in status, f"a cancel whose sender had gone was lost: {status!r}")


async def lost_gateways(p):
    for kind in "drain", "kill", "freeze":
        calls = [Call(p.a, prompt(20, 400), expect=None if kind == "drain" else "broken") for _ in range(40)]
        tasks = await asyncio.gather(*(p.begun(call, via=["h1", "h2"][n % 2]) for n, call in enumerate(calls)))
        start, fault = now(), asyncio.create_task(p.fleet.hurt(kind, "gateway", 0, 8))
        async with asyncio.TaskGroup() as cancels:
            for _ in range(100):
                cancels.create_task(p.record.cancel(p.a, Call(p.a, {}).id))
                await asyncio.sleep(0.03)
        await asyncio.gather(*(p.ends("survival", f"a new request, 3 s after a {kind}", Call(p.a, prompt())) for _ in range(20)))
        await asyncio.gather(fault, *tasks)
        broken = [call for call in calls if call.ending != "done"]
        p.v.check("survival", bool(broken) == (kind != "drain"), f"a {kind} broke {len(broken)} streams")
        for call in broken:
            p.v.timed("survival", start, call.ended, 5, f"the end of a stream after a {kind}")
        p.v.figures[f"after a {kind}"] = f"{len(broken)} broke within {max((call.ended - start for call in broken), default=0):.1f} s"
        await asyncio.gather(*(p.ends("survival", f"a resume after a {kind}", call.again(p.a, call.marks[-1])) for call in broken))
        await asyncio.sleep(2)


async def no_gateway(p):
    frozen = asyncio.gather(*(p.fleet.hurt("freeze", "gateway", index, 5) for index in (0, 1)))
    await asyncio.sleep(4)
    await p.ends("errors", "with no gateway", Call(p.a, prompt()), "unavailable")
    await frozen


async def envoy(record, fleet, v, seed):
    await fleet.up("--gateways 2 --decode 8 --faults", drain={"BATON_DRAIN_DELAY": "2s"})
    text, url = CONFIGURATION.read_text(), f"http://{spare_address()}"
    for shipped, ours in zip(("0.0.0.0:8080", "127.0.0.1:8000", "127.0.0.1:8001"), (url, *fleet.urls)):
        shipped, ours = (it.removeprefix("http://").replace(":", ", port_value: ") for it in (shipped, ours))
        assert shipped in text, shipped
        text = text.replace(shipped, ours)
    (path := fleet.directory / "envoy.yaml").write_text(text)
    await fleet.others.enter_async_context(running(fleet.directory / "envoy.log", "envoy", "-c", path, "--concurrency", "2", "--disable-hot-restart"))
    await asyncio.sleep(3)
    fleet.urls = [url]
    await each(Probe(record, fleet, v), no_id, parting_cancels, long_answers)
    await asyncio.gather(load.traffic(record, fleet, seed, 25, 40), load.hurt_processes(fleet, seed, 20, ("decode", "nic")))
    await asyncio.sleep(3)
    await each(Probe(record, fleet, v), lost_gateways, no_gateway)
