"""vLLMs that share one device, and a client that does what a router for two stages would."""

import asyncio
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import aiohttp
import psutil

Json = dict[str, Any]
HERE = Path(__file__).resolve().parent
FOLDER = Path(os.environ.get("BATON_GPU_FOLDER", HERE.parents[1] / "target/gpu"))
IS_GPU = Path("/dev/nvidiactl").exists()
FLAGS = "--max-num-seqs 64 --disable-uvicorn-access-log --worker-extension-cls stamps.Stamps "
ENVIRONMENT = {"VLLM_HOST_IP": "127.0.0.1", "GLOO_SOCKET_IFNAME": "lo", "UCX_NET_DEVICES": "lo"}
PATHS = [HERE, os.environ.get("PYTHONPATH", HERE)]
if IS_GPU:
    FLAGS += "--max-cudagraph-capture-size 64 --gpu-memory-utilization 0.02"
    # CUDA graphs, without the minute that torch.compile takes. NIXL may not use CUDA IPC.
    ENVIRONMENT |= {"VLLM_USE_BREAKABLE_CUDAGRAPH": "1", "UCX_TLS": "cuda_copy,tcp"}
else:
    FLAGS += "--enforce-eager --dtype float32 --block-size 32 --max-num-batched-tokens 2048"
    ENVIRONMENT |= {"VLLM_CPU_OMP_THREADS_BIND": "nobind", "OMP_NUM_THREADS": "1"}
    ENVIRONMENT |= {"TORCH_COMPILE_DISABLE": "1", "UCX_TLS": "tcp"}
    PATHS.append(HERE.parents[1] / "python/tests/like_gpu")
ENVIRONMENT["PYTHONPATH"] = os.pathsep.join(map(str, PATHS))
now, BEGAN = time.monotonic, time.monotonic()


def say(text: str) -> None:
    print(f"[{now() - BEGAN:3.0f} s] {text}", flush=True)


async def python(*arguments: object) -> bool:
    process = await asyncio.create_subprocess_exec(sys.executable, *map(str, arguments))
    return await process.wait() == 0


async def write_model(name: str) -> Path:
    if not (FOLDER / name / "config.json").exists():
        assert await python(HERE / "models.py", FOLDER / name)
    return FOLDER / name


def free_port(host: str) -> int:
    with socket.create_server((host, 0)) as listener:
        return int(listener.getsockname()[1])


class Server:
    """`baton up`, or one vLLM. `kind` is `up`, `plain` or a connector's name."""

    def __init__(self, name: str, kind: str, model: Path, flags: str, **environment: str) -> None:
        # Nobody else takes a port on this address while the server is starting.
        host = "127." + ".".join(str(random.randint(2, 250)) for _ in "bcd")
        self.name, self.log, self.state = name, FOLDER / f"{name}.log", FOLDER / name / "fleet.json"
        self.url = "" if kind == "up" else f"http://{host}:{(port := free_port(host))}"
        if kind == "up":
            shutil.rmtree(self.state.parent, ignore_errors=True)
            line = f"""baton up --engine vllm --model {model} --served-model-name model --port 0
                --prefill 1 --decode 1 --roles fixed --ttft-objective 5m --itl-objective 30s
                --state-dir {self.state.parent} --"""
        else:
            line = f"vllm serve {model} --served-model-name model --host {host} --port {port}"
        self.command = f"{line} {FLAGS} {flags}".split()
        if kind.endswith("Connector"):
            role = "kv_producer" if name.endswith("prefill") else "kv_consumer"
            config = json.dumps({"kv_connector": kind, "kv_role": role})
            self.command += ["--kv-transfer-config", config]
        self.environment = os.environ | ENVIRONMENT | environment
        self.environment["VLLM_NIXL_SIDE_CHANNEL_PORT"] = str(free_port(host))
        self.environment |= {"VLLM_NIXL_SIDE_CHANNEL_HOST": host} if self.url else {}
        self.environment["STAMPS"] = str(FOLDER / "stamps")

    async def start(self) -> None:
        # It ends even if this script is killed.
        command = ["setpriv", "--pdeathsig", "TERM", *self.command]
        with self.log.open("w") as log:
            self.process = subprocess.Popen(  # noqa: ASYNC220
                command, env=self.environment, stdout=log, stderr=log, start_new_session=True
            )
        while self.process.poll() is None:
            with suppress(aiohttp.ClientError, OSError, ValueError):
                self.url = self.url or json.loads(self.state.read_text())["nodes"][0]["url"]
                async with aiohttp.request("GET", f"{self.url}/health") as response:
                    if response.ok:
                        return
            await asyncio.sleep(0.25)
        raise RuntimeError(f"{self.name} did not start:\n{self.log.read_text()[-2000:]}")

    def family(self) -> list[psutil.Process]:
        root = psutil.Process(self.process.pid)
        return [root, *root.children(recursive=True)]

    def stop(self) -> None:
        with suppress(psutil.NoSuchProcess, AttributeError):
            for process in self.family():
                with suppress(psutil.NoSuchProcess):
                    process.send_signal(signal.SIGKILL)


@asynccontextmanager
async def running(*servers: Server) -> AsyncIterator[None]:
    try:
        await asyncio.gather(*(it.start() for it in servers))
        say(f"Ready: {', '.join(it.name for it in servers)}")
        yield
    finally:
        for server in servers:
            server.stop()


@dataclass
class Answer:
    logprobs: list[float] = field(default_factory=list)
    times: list[float] = field(default_factory=list)


def prompt(length: int) -> list[int]:
    return random.choices(range(100, 49000), k=length)


def body(tokens: list[int], count: int, **more: object) -> Json:
    greedy = {"temperature": 0, "ignore_eos": True}
    return {"model": "model", "prompt": tokens, "max_tokens": count} | greedy | more


@asynccontextmanager
async def post(server: Server, request: Json) -> AsyncIterator[aiohttp.ClientResponse]:
    """Tries again while Baton's gateway is busy."""
    began = now()
    while True:
        async with aiohttp.request(
            "POST", f"{server.url}/v1/completions", json=request
        ) as response:
            if response.ok:
                yield response
                return
            if response.status != 429 or now() > began + 20:
                raise RuntimeError(f"{server.name}: {response.status} {await response.text()}")
        await asyncio.sleep(0.1)


async def for_decode(stages: list[Server], request: Json) -> Json:
    """Has the first of two stages do its half."""
    if len(stages) == 1:
        return request
    half = {"max_tokens": 1, "kv_transfer_params": {"do_remote_decode": True}}
    async with post(stages[0], request | half) as response:
        return request | {"kv_transfer_params": (await response.json())["kv_transfer_params"]}


async def ask(stages: list[Server], request: Json, answer: Answer | None = None) -> Answer:
    answer = answer or Answer()
    async with post(stages[-1], await for_decode(stages, request) | {"stream": True}) as response:
        async for line in response.content:
            event = json.loads(line[6:]) if line.startswith(b"data: {") else {"choices": []}
            if "error" in event:
                raise RuntimeError(f"{stages[-1].name}: {event['error']}")
            for choice in event["choices"]:
                answer.times.append(now())
                answer.logprobs += (choice.get("logprobs") or {}).get("token_logprobs", [])
    return answer
