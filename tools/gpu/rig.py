"""vLLMs that share one device, Baton's nodes, and a client that does what a router for two stages would."""

import asyncio
import json
import math
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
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
BLOCK_TOKENS = 16 if IS_GPU else 32
FLAGS = "--max-num-seqs 64 --disable-uvicorn-access-log "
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
BRIEF = aiohttp.ClientTimeout(5)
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


class Process:
    """A process and its children. Nobody else takes a port on its address while it is starting."""

    command: list[str]

    def __init__(self, name: str, **environment: str) -> None:
        self.host = "127." + ".".join(str(random.randint(2, 250)) for _ in "bcd")
        self.name, self.log = name, FOLDER / f"{name}.log"
        self._ports: set[int] = set()
        self.port = self.free_port()
        # For requests, and for its health and metrics.
        self.url = self.admin = f"http://{self.host}:{self.port}"
        self.environment = os.environ | ENVIRONMENT | environment
        self.process: subprocess.Popen[bytes] | None = None
        self.log.write_text("")

    def free_port(self) -> int:
        while True:
            with socket.create_server((self.host, 0)) as listener:
                if (port := int(listener.getsockname()[1])) not in self._ports:
                    self._ports.add(port)
                    return port

    def launch(self) -> None:
        # It ends even if this script is killed.
        command = ["setpriv", "--pdeathsig", "TERM", *self.command]
        with self.log.open("a") as log:
            self.process = subprocess.Popen(
                command, env=self.environment, stdout=log, stderr=log, start_new_session=True
            )

    async def start(self) -> None:
        self.launch()
        await self.ready()

    async def ready(self) -> None:
        while self.is_alive():
            if await self.get("health") is not None:
                return
            await asyncio.sleep(0.25)
        raise RuntimeError(f"{self.name} did not start:\n{self.log.read_text()[-2000:]}")

    async def get(self, path: str) -> str | None:
        with suppress(aiohttp.ClientError, OSError):
            async with aiohttp.request("GET", f"{self.admin}/{path}", timeout=BRIEF) as response:
                return await response.text() if response.ok else None
        return None

    async def metrics(self, pattern: str) -> dict[str, int]:
        """Those that match and are not zero, with their names shortened, and rounded up."""
        lines = (await self.get("metrics") or "").splitlines()
        lines = [it for it in lines if re.match(pattern, it) and "_created" not in it]
        noise = r'^baton_|^vllm:|_total|(engine|rank|model_name|model)="[^"]*",?|\w+=|[",]'
        pairs = (re.sub(noise, "", it).replace("{}", "").rsplit(" ", 1) for it in lines)
        return {name: math.ceil(float(value)) for name, value in pairs if float(value)}

    def is_alive(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def family(self) -> list[psutil.Process]:
        with suppress(psutil.Error):
            if self.process and self.is_alive():
                root = psutil.Process(self.process.pid)
                return [root, *root.children(recursive=True)]
        return []

    def stop(self) -> None:
        send(signal.SIGKILL, self.family())


def send(number: signal.Signals, processes: list[psutil.Process]) -> None:
    for process in processes:
        with suppress(psutil.Error):
            process.send_signal(number)


class Vllm(Process):
    def __init__(
        self, name: str, model: Path, flags: str, transfer: Json | None = None, **environment: str
    ) -> None:
        super().__init__(name, **environment)
        self.environment["VLLM_NIXL_SIDE_CHANNEL_HOST"] = self.host
        self.environment["VLLM_NIXL_SIDE_CHANNEL_PORT"] = str(self.free_port())
        line = f"vllm serve {model} --served-model-name model --host {self.host} --port {self.port}"
        self.command = f"{line} {FLAGS} {flags}".split()
        self.command += ["--kv-transfer-config", json.dumps(transfer)] if transfer else []

    def sidecar(self) -> list[psutil.Process]:
        """None while it is being replaced."""
        return [it for it in self.family() if it.pid == int(self._last_sidecar()[0])]

    async def inject(self, fault: Json) -> None:
        """Into its sidecar, if that answers."""
        url = f"http://{self._last_sidecar()[1]}/fault"
        with suppress(aiohttp.ClientError, TimeoutError):
            async with aiohttp.request("POST", url, json=fault, timeout=BRIEF) as response:
                assert response.ok, await response.text()

    def _last_sidecar(self) -> Any:
        pattern = r"sidecar for rank 0: pid (\d+).*admin ([\d.:]+)"
        return re.findall(pattern, self.log.read_text(errors="replace"))[-1]


class Up(Process):
    """`baton up`."""

    def __init__(self, name: str, model: Path, flags: str, **environment: str) -> None:
        super().__init__(name, **environment)
        shutil.rmtree(FOLDER / name, ignore_errors=True)
        self.command = f"""baton up --engine vllm --model {model} --served-model-name model --port 0
            --prefill 1 --decode 1 --roles fixed --ttft-objective 5m --itl-objective 30s
            --state-dir {FOLDER / name} -- {FLAGS} {flags}""".split()

    async def get(self, path: str) -> str | None:
        with suppress(OSError, ValueError):
            nodes = json.loads((FOLDER / self.name / "fleet.json").read_text())["nodes"]
            self.url = self.admin = nodes[0]["url"]
        return await super().get(path)


class Node(Process):
    def __init__(self, fleet: str, name: str, flags: str) -> None:
        super().__init__(f"{fleet}-{name}")
        role, address = name.split("-")[0], f"{self.host}:{self.free_port()}"
        self.member = {"name": name, "role": role, "address": address}
        line = f"baton {role} --name {name} --listen {address} --admin {self.host}:{self.port}"
        self.command = f"{line} {flags}".split()
        if role == "gateway":
            self.command.append(f"--http={self.host}:{(port := self.free_port())}")
            self.url = f"http://{self.host}:{port}"


@asynccontextmanager
async def nodes_for(name: str, engines: list[Vllm]) -> AsyncIterator[list[Node]]:
    """Runs an ID table, a worker for each engine and a gateway, and gives all but the table."""
    names = ["prefill-0", *(f"decode-{it}" for it in range(len(engines) - 1))]
    itl, ttft = ("200ms", "3s") if IS_GPU else ("2s", "60s")
    flags = [f"--vllm={it.url} --itl-objective={itl}" for it in engines]
    nodes = [Node(name, *it) for it in zip(names, flags, strict=True)]
    with tempfile.TemporaryDirectory(dir=FOLDER) as state:
        table = Node(name, "ids-0", f"--ordinal=0 --memory=256MiB --data-dir={state}/data")
        table.command += [f"--run-dir={state}/run", ids := f"--ids={table.member['address']}"]
        urls, members = ",".join(it.url for it in engines), Path(state, "members.json")
        line = f"--vllm={urls} --members={members} {ids} --ttft-objective={ttft}"
        nodes.append(Node(name, "gateway-0", line))
        members.write_text(json.dumps([it.member for it in nodes]))
        try:
            table.launch()
            for words in ["init"], ["confirm", "--none-lost"]:
                await (await asyncio.create_subprocess_exec("baton", "ids", *words, ids)).wait()
                await table.ready()
            async with running(*nodes):
                yield nodes
        finally:
            table.stop()


@asynccontextmanager
async def running(*servers: Process) -> AsyncIterator[None]:
    try:
        await asyncio.gather(*(it.start() for it in servers))
        say(f"Ready: {', '.join(it.name for it in servers)}")
        yield
    finally:
        for server in servers:
            server.stop()


class Refused(RuntimeError):
    """A request has had an error, or its stream no ending."""


@dataclass
class Answer:
    tokens: list[int] = field(default_factory=list)
    logprobs: list[float] = field(default_factory=list)
    times: list[float] = field(default_factory=list)
    has_ended: bool = False


def prompt(length: int) -> list[int]:
    return random.choices(range(100, 49000), k=length)


def body(tokens: list[int], count: int, **more: object) -> Json:
    greedy = {"temperature": 0, "ignore_eos": True}
    return {"model": "model", "prompt": tokens, "max_tokens": count} | greedy | more


@asynccontextmanager
async def post(
    server: Process, request: Json, id: str = ""
) -> AsyncIterator[aiohttp.ClientResponse]:
    """Tries again while Baton's gateway is busy."""
    began = now()
    while True:
        async with aiohttp.request(
            "POST",
            f"{server.url}/v1/completions",
            json=request,
            headers={"X-Request-Id": id} if id else {},
        ) as response:
            if response.ok:
                yield response
                return
            if response.status != 429 or now() > began + 20:
                raise Refused(f"{server.name}: {response.status} {await response.text()}")
        await asyncio.sleep(0.1)


async def for_decode(stages: list[Process], request: Json) -> Json:
    """Has the first of two stages do its half."""
    if len(stages) == 1:
        return request
    half = {"max_tokens": 1, "kv_transfer_params": {"do_remote_decode": True}}
    async with post(stages[0], request | half) as response:
        return request | {"kv_transfer_params": (await response.json())["kv_transfer_params"]}


async def ask(
    stages: list[Process], request: Json, answer: Answer | None = None, id: str = ""
) -> Answer:
    answer = answer or Answer()
    async with post(
        stages[-1], await for_decode(stages, request) | {"stream": True}, id
    ) as response:
        async for line in response.content:
            event = json.loads(line[6:]) if line.startswith(b"data: {") else {"choices": []}
            if "error" in event:
                raise Refused(f"{stages[-1].name}: {event['error']}")
            for choice in event["choices"]:
                answer.times.append(now())
                answer.tokens += choice.get("token_ids") or []
                answer.has_ended |= bool(choice.get("finish_reason"))
                answer.logprobs += (choice.get("logprobs") or {}).get("token_logprobs", [])
    if not answer.has_ended:
        raise Refused(f"{stages[-1].name}: the stream has no ending")
    return answer
