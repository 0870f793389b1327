"""Compares two stages with one plain vLLM by every log-probability, under cancels, in caches that overflow."""

import asyncio
import random
import re
from contextlib import suppress

import aiohttp
from rig import IS_GPU, Answer, Json, Server, ask, body, prompt, running, say, write_model

FLAGS = "--max-model-len 4096 --max-num-batched-tokens 1024 --num-gpu-blocks-override 400"
FLAGS += " --kv-cache-memory-bytes 1G"
# A GPU's kernels are made to give the same bits in any batch. A gateway gives seven digits.
TOLERANCE, REQUESTS = (1e-5, 200) if IS_GPU else (1e-3, 30)


def difference(one: Answer, other: Answer) -> float:
    return max(abs(a - b) for a, b in zip(one.logprobs, other.logprobs, strict=True))


async def crowd(stages: list[Server], requests: list[Json], cancels: float = 0) -> list[Answer]:
    """That part of the requests are cancelled at some point, and asked again."""
    room = asyncio.Semaphore(24)

    async def one(request: Json) -> Answer:
        async with room:
            if random.random() < cancels:
                with suppress(TimeoutError):
                    await asyncio.wait_for(ask(stages, request), random.random() ** 2)
            return await ask(stages, request)

    return await asyncio.gather(*map(one, requests))


async def compare(
    name: str, stages: list[Server], requests: list[Json], wanted: list[Answer]
) -> bool:
    errors = list(map(difference, wanted, await crowd(stages, requests, 1 / 3)))
    right = sum(it <= TOLERANCE for it in errors)
    say(f"{name}: {right} of {len(errors)} answers are plain vLLM's. Worst error {max(errors):.2g}")
    return right == len(errors)


async def check() -> bool:
    model = await write_model("small" if IS_GPU else "tiny")
    kinds = {"plain": "plain", "up": "up", "prefill": "BatonConnector", "decode": "BatonConnector"}
    exact = {"VLLM_BATCH_INVARIANT": str(int(IS_GPU))}
    servers = [Server(f"answers-{name}", it, model, FLAGS, **exact) for name, it in kinds.items()]
    plain, up, *pair = servers
    stems = [prompt(random.randint(1, 1200)) for _ in range(12)] + [[]] * 6
    lengths = [1, 2, 15, 16, 17, 63, 64, 65, *range(100, 2800, 300)]
    prompts = (random.choice(stems) + prompt(random.choice(lengths)) for _ in range(REQUESTS))
    requests = [body(it, random.randint(1, 70), logprobs=0) for it in prompts]
    async with running(*servers):
        wanted = await crowd([plain], requests)
        # Would a wrong page show?
        changed = [it | {"prompt": [7, *it["prompt"][1:]]} for it in requests[:10]]
        least = min(map(difference, wanted, await crowd([plain], changed)))
        say(f"With one token of its prompt changed, an answer's error is at least {least:.2g}")
        verdicts = await asyncio.gather(
            compare("The connector alone", pair, requests, wanted),
            compare("Through the gateway", [up], requests, wanted),
        )
        if not all(verdicts):
            salted = [it | {"cache_salt": "again"} for it in requests]
            await compare("Plain vLLM against itself", [plain], salted, wanted)
        await asyncio.sleep(1)
        for server in pair:
            async with aiohttp.request("GET", f"{server.url}/metrics") as response:
                lines = re.findall(
                    r"^baton_(?:pages{|fetches|prompts_recomputed_total).*",
                    await response.text(),
                    re.MULTILINE,
                )
            counts = [re.sub(r'(engine|rank|model_name)="\w+",?', "", it) for it in lines]
            say(f"{server.name}: {', '.join(it for it in counts if not it.endswith(' 0.0'))}")
    return all(verdicts)
