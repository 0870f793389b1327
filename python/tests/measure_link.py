"""`cargo xtask measure-link`: the tokens that vLLM's HTTP server and the engine link carry, if the model costs nothing."""

import argparse
import asyncio
import json
import time
from collections import Counter
from pathlib import Path

import psutil
from fleet import TARGET, Vllm, running
from gateway import Fleet, engine, fleet_of

LOGS = TARGET / "logs" / "measure-link"
PROMPT = [1] * 8
CONTEXT_TOKENS = 8192
WARM_UP_S = 10


def free_engine(role: str, streams: int) -> Vllm:
    settings = {"second_tier": False, "pages": 2 * streams, "weights": "none"}
    vllm = engine(role, LOGS, role, settings=settings)
    # One small layer, so that every stream has its blocks.
    sizes = {"num_hidden_layers": 1, "num_attention_heads": 1, "num_key_value_heads": 1}
    sizes |= {"hidden_size": 32, "head_dim": 32, "intermediate_size": 32}
    vllm.command += ["--load-format=dummy", "--hf-overrides", json.dumps(sizes)]
    vllm.command += [f"--max-model-len={CONTEXT_TOKENS}", f"--max-num-seqs={2 * streams}"]
    vllm.command += [f"--kv-cache-memory-bytes={300 * CONTEXT_TOKENS * streams}"]
    vllm.command += [
        "--max-num-batched-tokens=16384",
        "--worker-extension-cls=free_model.FreeModel",
    ]
    vllm.environment["PYTHONPATH"] += f":{Path(__file__).parent}"
    return vllm


async def stream(url: str, path: str, body: dict, seen: Counter) -> None:
    """Counts its events, and asks again whenever it ends."""
    host, port = url.removeprefix("http://").split(":")
    text = json.dumps(body | {"stream": True})
    head = f"POST {path} HTTP/1.1\r\nhost: a\r\nconnection: close\r\ncontent-type: application/json"
    while True:
        reader, writer = await asyncio.open_connection(host, int(port))
        try:
            writer.write(f"{head}\r\ncontent-length: {len(text)}\r\n\r\n{text}".encode())
            while data := await reader.read(1 << 20):
                seen["events"] += data.count(b"data: ")
                # Or this process would be the busiest.
                await asyncio.sleep(0.25)
        finally:
            writer.close()


def counters(fleet: Fleet, seen: Counter) -> Counter:
    vllm, worker = fleet.engines[1], fleet.workers[1]
    processes = {"API server": vllm.process.pid, "worker": worker.process.pid}
    processes["engine"] = next(it.pid for it in vllm.family() if "EngineCore" in it.name())
    made = vllm.metrics().sum("vllm:generation_tokens_total")
    cpu = {name: sum(psutil.Process(pid).cpu_times()[:2]) for name, pid in processes.items()}
    return Counter(cpu | seen | {"seconds": time.monotonic(), "tokens": made})


async def measure(fleet: Fleet, way: str, streams: int, seconds: float) -> None:
    params = {"max_tokens": CONTEXT_TOKENS - 100, "ignore_eos": True, "temperature": 0}
    if way == "HTTP":
        body = {"token_ids": PROMPT, "sampling_params": params | {"detokenize": False}}
        target = fleet.engines[1].url, "/inference/v1/generate", body
    else:
        target = (
            fleet.gateways[0].api,
            "/v1/completions",
            {"model": "model", "prompt": "a"} | params,
        )
    seen: Counter = Counter()
    tasks = [asyncio.create_task(stream(*target, seen)) for _ in range(streams)]
    await asyncio.sleep(WARM_UP_S)
    before = await asyncio.to_thread(counters, fleet, seen)
    await asyncio.sleep(seconds)
    spent = await asyncio.to_thread(counters, fleet, seen) - before
    count = fleet.engines[1].metrics().sum("vllm:num_requests_running")
    for task in tasks:
        task.cancel()
    tokens, each = spent.pop("tokens"), spent.pop("seconds")
    events = spent.pop("events", 0)
    print(
        f"{way}: {count:.0f} streams, {tokens / each:.0f} tokens/s in {events / each:.0f} events/s"
    )
    print("  µs of CPU a token:", {name: round(1e6 * it / tokens, 2) for name, it in spent.items()})
    await asyncio.sleep(5)


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("--streams", type=int, default=1024)
    parser.add_argument("--seconds", type=float, default=15)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    Vllm.is_like_gpu = True
    engines = [free_engine(role, options.streams) for role in ("kv_producer", "kv_consumer")]
    fleet = fleet_of(engines, 1, "--ttft-objective=1m")
    fleet.workers[1].command.append("--itl-objective=10s")
    with running(*engines, fleet.table), running(*fleet.workers, *fleet.gateways):
        for way in ["HTTP", "Baton"] * options.rounds:
            asyncio.run(measure(fleet, way, options.streams, options.seconds))
