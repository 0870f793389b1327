"""`cargo xtask measure-vllm`: NIXL and Baton by turns, on the same cores and the same prompts."""

import argparse
import os
import random
import time
from contextlib import suppress
from statistics import median, quantiles

from clients import Answer, Json, Judge, ask, at_once, chat, prefill_half, prose, salted
from fleet import TARGET, Fleet, Vllm, behind_a_router, running

LOGS = TARGET / "logs" / "measure"
CONNECTORS = {"NIXL": "NixlConnector", "Baton": "BatonConnector"}


def traffic(count: int, rng: random.Random) -> list[Json]:
    """Prompts of LN(150, 0.9) tokens up to 900, and answers of LN(24, 0.6) up to 64."""

    def draw(middle: int, sigma: float, most: int) -> int:
        return max(2, min(most, int(middle * rng.lognormvariate(0, sigma))))

    return [streamed(prose(draw(150, 0.9, 900), rng), draw(24, 0.6, 64)) for _ in range(count)]


def streamed(prompt: str, tokens: int) -> Json:
    return chat(prompt, max_tokens=tokens, ignore_eos=True, stream=True)


def measure(fleet: Fleet, rng: random.Random) -> tuple[dict[str, float], list[Answer]]:
    def through_the_router(requests: list[Json], clients: int) -> tuple[list[Answer], float]:
        began = time.monotonic()
        answers = at_once(lambda request: ask(fleet.router, salted(request)), requests, clients)
        return answers, sum(len(answer.tokens) for answer in answers) / (time.monotonic() - began)

    def first_token_ms(answers: list[Answer]) -> list[float]:
        return [1000 * answer.first_token_s for answer in answers]

    # NIXL's first transfer includes a handshake, and either side's first pages are untouched memory.
    through_the_router([streamed(prose(900, rng), 2) for _ in range(4)], 2)
    alone, rate_alone = through_the_router(traffic(16, rng), 1)
    crowd, rate_crowd = through_the_router(traffic(64, rng), 8)
    # On a CPU, prefill takes most of a first token's time. This leaves it out.
    long = [salted(streamed(prose(900, rng), 2)) for _ in range(7)]
    handed_on = [ask(fleet.decode, prefill_half(fleet.prefill, request)) for request in long]
    figures = {
        "1 client: first token, median ms": median(first_token_ms(alone)),
        "1 client: tokens/s": rate_alone,
        "8 clients: first token, median ms": median(first_token_ms(crowd)),
        "8 clients: first token, p90 ms": quantiles(first_token_ms(crowd), n=10)[-1],
        "8 clients: tokens/s": rate_crowd,
        "Decode's half of 930 tokens, median ms": median(first_token_ms(handed_on)),
    }
    return figures, alone + crowd + handed_on


def unpin(vllm: Vllm) -> None:
    """On a CPU, NIXL's connector confines its own threads and the model's to one core."""
    for process in vllm.family():
        for thread in process.threads():
            with suppress(ProcessLookupError):
                os.sched_setaffinity(thread.id, vllm.cores)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    options = parser.parse_args()
    allowed = sorted(os.sched_getaffinity(0))
    # The model has one thread. vLLM's scheduler spins on a second core, and NIXL on a third.
    assert len(allowed) >= 6, "this needs six cores"
    prefill_cores, decode_cores = allowed[-6:-3], allowed[-3:]
    print(f"Seed {options.seed}. Cores: prefill {prefill_cores}, decode {decode_cores}.")

    runs: dict[str, list[dict[str, float]]] = {name: [] for name in CONNECTORS}
    answers = []
    for run in range(options.runs):
        for name, connector in CONNECTORS.items():
            logs = LOGS / f"{name}-{run}"
            prefill, decode = (
                Vllm(role, logs, role, connector=connector, blocks=400, cores=cores)
                for role, cores in [("kv_producer", prefill_cores), ("kv_consumer", decode_cores)]
            )
            with behind_a_router(prefill, decode) as fleet:
                unpin(prefill)
                unpin(decode)
                figures, more = measure(fleet, random.Random(options.seed + run))
            print(name, *(f"{figure:.1f}" for figure in figures.values()), flush=True)
            runs[name].append(figures)
            answers += more

    print("\n| | NIXL | Baton | Baton / NIXL, median of the runs |\n|---|---|---|---|")
    for what in runs["NIXL"][0]:
        nixl, baton = ([figures[what] for figures in runs[name]] for name in CONNECTORS)
        cells = ("; ".join(f"{figure:.1f}" for figure in side) for side in (nixl, baton))
        ratio = median(ours / theirs for ours, theirs in zip(baton, nixl, strict=True))
        print(f"| {what} | {' | '.join(cells)} | {ratio:.2f} |")

    print("\nChecking every answer against one plain vLLM ...", flush=True)
    (record := LOGS / "record.jsonl").unlink(missing_ok=True)
    with running(plain := Vllm("plain", LOGS, blocks=400)):
        Judge(plain, record).expect(answers)


if __name__ == "__main__":
    main()
