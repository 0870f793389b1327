"""`cargo xtask measure-classes`: an interactive first token with vLLM, alone and beside batch work.

One prefill and one decode share six cores. Every answer is compared with plain vLLM's.
"""

import argparse
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from statistics import median

from clients import chat, prose
from fleet import TARGET
from gateway import Judge, Stream, behind_gateways, engine, plainly
from measure_gateway import CORES, DECODE, PREFILL

LOGS = TARGET / "logs" / "measure-classes"
BATCH_CLIENTS = 24
# The tokens of each batch prompt, and of its answer.
LOADS = {"no batch work": None, "long prompts": (600, 8), "long answers": (40, 120)}
PROMPT_TOKENS = [50, 150]


def ask(prompt_tokens: int, max_tokens: int, dice: random.Random, **fields: str) -> Stream:
    request = chat(prose(prompt_tokens, dice), max_tokens=max_tokens, ignore_eos=True)
    return Stream(plainly(request) | fields)


def work(api: str, load: tuple[int, int], seed: float, done: threading.Event) -> list[Stream]:
    """One batch client. Returns the requests that were admitted."""
    dice, admitted = random.Random(seed), []
    while not done.is_set():
        stream = ask(*load, dice, service_tier="flex").read(api)
        if stream.error == "busy":
            done.wait(dice.uniform(0.5, 1.5))
        else:
            admitted.append(stream)
    return admitted


def measure(api: str, name: str, count: int, dice: random.Random) -> list[Stream]:
    load, done, began = LOADS[name], threading.Event(), time.time()
    timed: dict[int, list[Stream]] = {tokens: [] for tokens in PROMPT_TOKENS}
    with ThreadPoolExecutor(BATCH_CLIENTS) as pool:
        seeds = [dice.random() for _ in range(BATCH_CLIENTS)]
        clients = [pool.submit(work, api, load, seed, done) for seed in seeds if load]
        time.sleep(5 if load else 0)
        for tokens in PROMPT_TOKENS * count:
            time.sleep(dice.uniform(0.5, 1.0))
            timed[tokens].append(ask(tokens, 4, dice).read(api))
        done.set()
    batch = [stream for client in clients for stream in client.result()]
    print(f"{name}: {len(batch) / (time.time() - began):.2f} batch requests a second")
    for tokens, streams in timed.items():
        waits = [1000 * (it.first_token_at - it.sent_at) for it in streams]
        print(
            f"  {tokens} tokens: median {median(waits):.0f} ms, at most {max(waits):.0f}",
            flush=True,
        )
    return batch + [stream for streams in timed.values() for stream in streams]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--requests", type=int, default=8, help="of each length, in each run")
    parser.add_argument("--seed", type=int, default=int(time.time()) % 100_000)
    options = parser.parse_args()
    print(f"Seed {options.seed}. Cores {CORES}.", flush=True)
    dice, streams = random.Random(options.seed), []
    vllms = [
        engine(f"vllm-{i}", LOGS, role, blocks=400, cores=cores)
        for i, (role, cores) in enumerate([PREFILL, DECODE])
    ]
    objective = "--ttft-objective=3s", "--ttft-objective-per-1k=3s"
    with behind_gateways(vllms, 1, *objective, cores=CORES) as fleet:
        for name in list(LOADS) * options.runs:
            streams += measure(fleet.gateways[0].api, name, options.requests, dice)
        print("errors:", [it.error for it in streams if it.error], flush=True)
        print(Judge(fleet.engines[0], LOGS / "record.jsonl").expect(streams))


if __name__ == "__main__":
    main()
