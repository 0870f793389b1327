"""Times Baton and NIXL over TCP by turns, three times each. All figures are in milliseconds."""

import asyncio
import math
import os
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack, suppress
from functools import partial
from itertools import chain, pairwise
from statistics import mean, median

import aiohttp
import psutil
from rig import (
    FOLDER,
    IS_GPU,
    Answer,
    Process,
    Up,
    Vllm,
    ask,
    body,
    for_decode,
    now,
    prompt,
    running,
    say,
    write_model,
)

TOKEN_BYTES, STREAMS, STREAM_TOKENS, RUNS = 128 << 10, 4, 2400, 3
PATIENCE_S = 20 if IS_GPU else 300
Fleets = dict[str, list[Process]]
Run = Callable[[list[Process]], Awaitable[dict[str, float]]]


async def warm_up(length: int, stages: list[Process]) -> dict[str, float]:
    await ask(stages, body(prompt(length), 2))
    return {}


async def after_prefill(length: int, stages: list[Process]) -> dict[str, float]:
    began = now()
    first = (await ask(stages, body(prompt(length), 2))).times[0]
    prefilled = float((FOLDER / "stamps").read_text())
    return {"from the end of prefill to the first token": first - prefilled, "TTFT": first - began}


async def beside_streams(length: int, stages: list[Process]) -> dict[str, float]:
    """Where it can, it prefills before the streams start, since that would take their device."""
    # It ends one token into a block, so that decode computes as much whether it loads it or has it.
    request = await for_decode(stages, body(prompt(length - length % 64 + 1), 2))
    others = [Answer() for _ in range(STREAMS)]
    streams = [
        asyncio.create_task(ask(stages, body(prompt(64), STREAM_TOKENS), it)) for it in others
    ]
    while min(len(it.times) for it in others) < 10 and not any(it.done() for it in streams):
        await asyncio.sleep(0.01)
    gaps = {}
    for name in "the others' longest gap", "and with the prompt cached":
        began = now()
        await ask(stages[-1:], request)
        await asyncio.sleep(0.1)
        since = [b - a for it in others for a, b in pairwise(it.times) if b > began]
        gaps[name] = max(since, default=math.nan)
        request.pop("kv_transfer_params", None)
    for stream in streams:
        if not stream.cancel():
            say(f"A stream ended too soon, with {len(stream.result().times)} tokens")
    return gaps


async def itl(count: int, stages: list[Process]) -> dict[str, float]:
    """Their blocks fill in different steps. It is timed from when all have begun until one ends."""
    requests = [body(prompt(64 + it), 250) for it in range(count)]
    answers = await asyncio.gather(*(ask(stages, it) for it in requests))
    start, end = max(it.times[0] for it in answers), min(it.times[-1] for it in answers)
    gaps = [b - a for it in answers for a, b in pairwise(it.times) if start <= a and b <= end]
    return {"ITL": mean(gaps or [math.nan])}


async def attempt(name: str, fleets: Fleets, run: Run) -> list[dict[str, float]]:
    """A fleet that fails or hangs is left out from then on."""
    try:
        return [await asyncio.wait_for(run(fleets[name]), PATIENCE_S)] if name in fleets else []
    except (RuntimeError, TimeoutError, aiohttp.ClientError) as error:
        say(f"{name} FAILED: {error!r}")
        del fleets[name]
        return []


async def by_turns(title: str, fleets: Fleets, run: Run) -> None:
    runs: dict[str, list[dict[str, float]]] = {name: [] for name in [*fleets, "NIXL"]}
    for name in [*fleets] * RUNS:
        runs[name] += await attempt(name, fleets, run)
    for name, its in runs.items():
        for key in its[0] if its else ():
            ours, nixl = ([1000 * it[key] for it in runs[of]] for of in (name, "NIXL"))
            figures, ratio = (
                "; ".join(f"{it:.1f}" for it in ours),
                median(ours) / median(nixl or [math.nan]),
            )
            say(f"{title}, {name}, {key}: {figures} ({ratio:.2f} of NIXL's)")


def give_each_stage_half_of_the_cores(server: Process) -> None:
    """On a CPU, NIXL's connector would also confine itself and the model to one core."""
    cores = sorted(os.sched_getaffinity(0))
    for process in server.family():
        with suppress(psutil.Error, ProcessLookupError):
            words = [word for it in [process, *process.parents()] for word in it.cmdline()[1:2]]
            is_prefill = server.name.endswith("prefill") or "prefill" in words
            for thread in process.threads():
                os.sched_setaffinity(thread.id, cores[is_prefill::2])


async def measure(lengths: list[int], quiet: Awaitable[object]) -> bool:
    model = await write_model("8b" if IS_GPU else "wide")
    context = max(*lengths, STREAM_TOKENS) + 128
    room = (context + (STREAMS + 1) * STREAM_TOKENS) * TOKEN_BYTES
    flags = f"--max-model-len {context} --kv-cache-memory-bytes {room}"
    flags += " --worker-extension-cls stamps.Stamps"
    stamps = str(FOLDER / "stamps")
    fleets: Fleets = {"Baton's gateway": [Up("speed-up", model, flags, STAMPS=stamps)]}
    for name, kind in {"Baton's connector": "Baton", "NIXL": "Nixl"}.items():
        for stage, role in ("prefill", "kv_producer"), ("decode", "kv_consumer"):
            transfer = {"kv_connector": f"{kind}Connector", "kv_role": role}
            vllm = Vllm(f"speed-{kind}-{stage}", model, flags, transfer, STAMPS=stamps)
            fleets.setdefault(name, []).append(vllm)
    async with AsyncExitStack() as stack:
        starts = (stack.enter_async_context(running(*it)) for it in fleets.values())
        errors = await asyncio.gather(*starts, return_exceptions=True)
        for name, error in zip([*fleets], errors, strict=True):
            if error:
                say(f"{name} FAILED: {error}")
                del fleets[name]
        await quiet
        for server in [] if IS_GPU else chain(*fleets.values()):
            give_each_stage_half_of_the_cores(server)
        # NIXL's first transfer has a handshake. On a CPU, a pool's memory is untouched until it is full.
        for length in lengths[:1] if IS_GPU else [500] * (2 * room // TOKEN_BYTES // 500):
            run = partial(warm_up, length)
            await asyncio.gather(*(attempt(it, fleets, run) for it in [*fleets]))
        for length in lengths:
            title, run = f"{length} tokens", partial(after_prefill, length)
            await by_turns(title, fleets, run)
            await by_turns(title, fleets, partial(beside_streams, length))
            if length == lengths[0] and IS_GPU:
                await by_turns("60 streams", fleets, partial(itl, 60))
    return len(fleets) == len(errors)
