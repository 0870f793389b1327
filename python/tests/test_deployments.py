"""How the largest models are deployed: MLA with data-parallel attention, and a drafter."""

import json
import random
from pathlib import Path

import psutil
from clients import Judge, ask, at_once, chat, prose, salted
from fleet import BLOCK_TOKENS, HTTP, Metrics, Router, Vllm, running, started, wait_until
from gateway import Node, Up, behind_gateways, engine
from scenarios import last_tokens_only
from tiny_models import tiny_model

GPU_KERNELS = "--worker-extension-cls=gpu_kernels.GpuKernels"
# On a CPU, vLLM's own rotary kernel is wrong for MLA, with or without Baton.
NATIVE_KERNELS = '--compilation-config={"custom_ops":["none"]}'


def prompts(count: int) -> list[dict]:
    """Each is one token longer than the last, so some end around a block's end. The last is long."""
    rng = random.Random(0)
    return [chat(prose(it, rng), ignore_eos=True) for it in [*range(1, count), 700]]


def with_gpu_kernels(vllm: Vllm) -> Vllm:
    vllm.command.append(GPU_KERNELS)
    vllm.environment["PYTHONPATH"] += f":{Path(__file__).parent}"
    return vllm


def test_each_data_parallel_rank_of_an_mla_model_is_a_worker(logs: Path) -> None:
    model, logs = tiny_model("mla"), logs / "ranks"
    plain = Vllm("plain", logs, model=model, flags=[NATIVE_KERNELS])
    flags = "-dp 2 --api-server-count 1 --max-model-len 1024 --kv-cache-memory-bytes 100M"
    up = Up(logs, f"--model {model} --served-model-name model --roles fixed", *flags.split())
    up.command.append(NATIVE_KERNELS)
    with running(plain, with_gpu_kernels(up)):
        answers = at_once(lambda it: ask(up, salted(it)), prompts(24))
        Judge(plain, logs / "record.jsonl").expect(answers)

        def work(role: str, name: str, **labels: str) -> list[float]:
            admins = [it["admin"] for it in up.nodes if it["role"] == role]
            return [Metrics(HTTP.get(f"{it}/metrics").text).sum(name, **labels) for it in admins]

        def pulls() -> list[float]:
            return work("decode", "baton_fetches_total", outcome="arrived")

        wait_until(lambda: sum(pulls()) >= len(answers), "every prompt's pages were counted", 30)
        for done in (work("prefill", "baton_prompt_tokens_total"), pulls()):
            assert len(done) == 2 and min(done) > 2, done

        flags = psutil.Process(up.nodes[1]["pid"]).cmdline()
        lone = Node("decode-9", logs, "--vllm", flags[flags.index("--vllm") + 1])
        lone.environment["BATON_SECRET"] = (logs / "state/secret").read_text().strip()
        with started(lone):
            assert lone.process.wait(60) != 0 and "--data-parallel-rank" in lone.log()


def test_a_drafters_cache_is_handed_off_too(logs: Path) -> None:
    """The drafter is the model itself, so with the right cache it guesses every token."""
    model, logs = tiny_model("dense"), logs / "drafter"
    drafter = {"method": "draft_model", "model": str(model), "num_speculative_tokens": 3}
    plain, roles = Vllm("plain", logs, model=model), ("kv_producer", "kv_consumer")
    prefill, decode = (with_gpu_kernels(engine(it, logs, it, model=model)) for it in roles)
    for vllm in (prefill, decode):
        vllm.command.append(f"--speculative-config={json.dumps(drafter)}")
    router, requests = Router(logs, prefill, decode), prompts(BLOCK_TOKENS + 2)

    def accepted() -> float:
        return decode.metrics().sum("vllm:spec_decode_num_accepted_tokens_total")

    with started(plain), behind_gateways([prefill, decode], 1, "--ttft-objective=5m") as fleet:
        plain.wait_until_ready()
        gateway = fleet.gateways[0]
        gateway.url = gateway.api
        with running(router):
            for front in (router, gateway):
                before = accepted()
                with last_tokens_only(decode) as answers:
                    answers += at_once(lambda it, to=front: ask(to, salted(it)), requests, 4)
                Judge(plain, logs / "record.jsonl").expect(answers)
                # Of 12 tokens, the first has no draft, and the next eight take two steps.
                wait_until(
                    lambda at=before: accepted() - at >= 8 * len(requests), "drafts held", 30
                )
