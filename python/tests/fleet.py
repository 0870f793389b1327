"""Real vLLM and vllm-router processes, each on a loopback address of its own."""

import json
import os
import random
import re
import secrets
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, TypeVar
from unittest import mock

import httpx
import psutil
from prometheus_client.parser import text_string_to_metric_families

T = TypeVar("T")
PROGRAMS = Path(sys.prefix) / "bin"
MODEL = Path(sys.prefix).parent / "model"
TARGET = Path(__file__).resolve().parents[2] / "target" / "vllm"
WHEEL = TARGET / os.environ.get("BATON_TEST_WHEEL", "wheel")
SABOTAGED_WHEEL = TARGET / "sabotaged-wheel"
# The only version with a build for CPU, and the one under test. See `later_vllms.py`.
BUILT_VERSION = "0.32.0"
VERSION, VERSIONS_FOLDER = os.environ.get("BATON_VLLM_VERSION", BUILT_VERSION), TARGET / "versions"
LOGS = TARGET / ("logs" if VERSION == BUILT_VERSION else f"logs-{VERSION}")
SECRET = secrets.token_hex(32)
BLOCK_TOKENS = 32
# How long anything may take that has no limit of its own. Only a hang should reach it.
PATIENCE_S = 600
HTTP = httpx.Client(
    timeout=PATIENCE_S, trust_env=False, limits=httpx.Limits(max_keepalive_connections=0)
)


def wait_until(look: Callable[[], T | None], what: str, within_s: float = PATIENCE_S) -> T:
    deadline = time.monotonic() + within_s
    while not (found := look()):
        assert time.monotonic() < deadline, f"waited {within_s} s until {what}"
        time.sleep(0.2)
    return found


def with_secret(secret: str = SECRET) -> AbstractContextManager[object]:
    return mock.patch.dict(os.environ, BATON_SECRET=secret, BATON_SECRET_FILE="")


def signed(key: str, sources: object) -> dict[str, Any]:
    """Part of `kv_transfer_params`, as a vLLM of the fleet would give it."""
    # The programs in this folder run with no wheel on their path.
    from baton_kv.params import signature_of

    return {key: sources, "baton_signature": signature_of(sources)}


def python_path(wheel: Path, version: str = VERSION) -> str:
    return f"{wheel}:{VERSIONS_FOLDER / version}"


def free_port(host: str) -> int:
    with socket.create_server((host, 0)) as listener:
        return int(listener.getsockname()[1])


class Server:
    """A process and its children, with one log."""

    def __init__(self, name: str, logs: Path, cores: Sequence[int] = ()) -> None:
        # Nobody else takes a port on this address while the server is starting.
        self.host = "127." + ".".join(str(random.SystemRandom().randint(2, 250)) for _ in "bcd")
        self.port = free_port(self.host)
        self.url = f"http://{self.host}:{self.port}"
        self.name, self.cores, self.log_file = name, cores, logs / f"{name}.log"
        self.command: list[str] = []
        self.environment = {k: v for k, v in os.environ.items() if not k.startswith("BATON_")}
        logs.mkdir(parents=True, exist_ok=True)
        self.log_file.write_text("")

    def start(self) -> None:
        pinned = ["taskset", "-c", ",".join(map(str, self.cores))] if self.cores else []
        with self.log_file.open("a") as log:
            self.process = subprocess.Popen(
                # It ends even if the tests are killed.
                ["setpriv", "--pdeathsig", "TERM", *pinned, *self.command],
                env=self.environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def wait_until_ready(self) -> None:
        def is_ready() -> bool:
            assert self.process.poll() is None, f"{self.name} ended:\n{self.log()[-6000:]}"
            with suppress(httpx.TransportError):
                return HTTP.get(f"{self.url}/health").is_success
            return False

        wait_until(is_ready, f"{self.name} was ready")

    def family(self) -> list[psutil.Process]:
        """Every process that it started, orphans too."""
        members = []
        # With its cache, psutil would leave out for one round a process whose id has been reused.
        psutil.process_iter.cache_clear()
        for process in psutil.process_iter():
            with suppress(ProcessLookupError, psutil.Error):
                if os.getsid(process.pid) == self.process.pid and process.status() != "zombie":
                    members.append(process)
        return members

    def signal(self, number: signal.Signals) -> None:
        for process in self.family():
            with suppress(psutil.NoSuchProcess):
                process.send_signal(number)

    @contextmanager
    def frozen(self) -> Iterator[None]:
        self.signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self.signal(signal.SIGCONT)

    def kill(self, sparing: str = "") -> None:
        """Python's resource tracker is always spared. It removes shared memory, and then ends."""

        def have_all_ended() -> bool:
            for process in (family := self.family()):
                with suppress(psutil.NoSuchProcess):
                    if process.name() != sparing and "resource_tracker" not in str(
                        process.cmdline()
                    ):
                        process.kill()
            return not family

        wait_until(have_all_ended, f"every process of {self.name} had ended")
        self.process.wait()

    def log(self) -> str:
        return self.log_file.read_text(errors="replace")


class Vllm(Server):
    """One `vllm serve`. With no `role`, it has no connector."""

    # Whether it schedules asynchronously, as on a GPU. The tests turn this on, and timings do not.
    is_like_gpu = False

    def __init__(
        self,
        name: str,
        logs: Path,
        role: str | None = None,
        *,
        connector: str = "BatonConnector",
        on_failure: str = "fail",
        settings: dict[str, Any] | None = None,
        secret: str | None = SECRET,
        wheel: Path = WHEEL,
        model: Path = MODEL,
        blocks: int = 100,
        ranks: int = 1,
        cores: Sequence[int] = (),
        flags: Sequence[str] = (),
        sabotage: str = "",
    ) -> None:
        super().__init__(name, logs, cores)
        self.role = role
        self.sidecars = ranks if role and connector == "BatonConnector" else 0
        self.command = (
            f"""
            {PROGRAMS}/vllm serve {model} --served-model-name model
            --host {self.host} --port {self.port} --dtype float32 --enforce-eager
            --max-model-len 1024 --block-size {BLOCK_TOKENS} --tensor-parallel-size {ranks}
            --kv-cache-memory-bytes {blocks * BLOCK_TOKENS * 46080 // ranks}
            --enable-auto-tool-choice --tool-call-parser hermes --disable-uvicorn-access-log
        """.split()
            + list(flags)
        )
        self.environment |= {
            "HF_HUB_OFFLINE": "1",
            "VLLM_NO_USAGE_STATS": "1",
            # Or the router now and then reuses a connection just as vLLM closes it.
            "VLLM_HTTP_TIMEOUT_KEEP_ALIVE": "3600",
            "VLLM_HOST_IP": "127.0.0.1",
            "GLOO_SOCKET_IFNAME": "lo",
            "VLLM_CPU_OMP_THREADS_BIND": "nobind",
            "OMP_NUM_THREADS": "1",
            # Even an eager vLLM compiles its logprobs, which takes 20 s and a C++ compiler.
            "TORCH_COMPILE_DISABLE": "1",
            "VLLM_NIXL_SIDE_CHANNEL_HOST": self.host,
            "VLLM_NIXL_SIDE_CHANNEL_PORT": str(free_port(self.host)),
            "UCX_TLS": "tcp",
            "UCX_NET_DEVICES": "lo",
            "PYTHONPATH": python_path(wheel),
            "PATH": f"{wheel}/bin:{os.environ['PATH']}",
        }
        if self.is_like_gpu:
            self.environment["PYTHONPATH"] += f":{Path(__file__).parent / 'like_gpu'}"
        if role:
            config = {
                "kv_connector": connector,
                "kv_role": role,
                "kv_load_failure_policy": on_failure,
                "kv_connector_extra_config": settings or {},
            }
            self.command += ["--kv-transfer-config", json.dumps(config)]
        if secret:
            self.environment["BATON_SECRET"] = secret
        if sabotage:
            self.environment["BATON_SABOTAGE"] = sabotage

    def metrics(self) -> "Metrics":
        """A scrape leaves out a sidecar that is slow to answer, so this waits for a whole one."""

        def scrape() -> Metrics | None:
            metrics = Metrics(HTTP.get(f"{self.url}/metrics").raise_for_status().text)
            up = [sample.value for sample in metrics.samples if sample.name == "baton_agent_up"]
            return metrics if sum(up) == self.sidecars else None

        return wait_until(scrape, f"every sidecar of {self.name} answered a scrape")

    def pages_in_use(self) -> float:
        metrics, states = self.metrics(), ("receiving", "live", "quarantined")
        return sum(metrics.sum("baton_pages", state=state) for state in states)

    def fetches(self, outcome: str) -> float:
        return self.metrics().sum("baton_fetches_total", outcome=outcome)

    def admin(self) -> str:
        """The first rank's sidecar, as an operator would find it."""
        return "http://" + re.findall(r"sidecar for rank 0: .*admin ([\d.:]+)", self.log())[-1]

    def sidecar(self) -> dict[str, Any]:
        return dict(HTTP.get(f"{self.admin()}/status").raise_for_status().json())

    @contextmanager
    def fault(self, kind: str, up_to_ms: int | None = None) -> Iterator[None]:
        """Makes its NIC misbehave until the block ends."""
        fault = {"kind": kind, "for_ms": PATIENCE_S * 1000, "up_to_ms": up_to_ms}
        HTTP.post(f"{self.admin()}/fault", json=fault).raise_for_status()
        try:
            yield
        finally:
            # A sidecar that has died took its fault with it.
            with suppress(httpx.TransportError):
                HTTP.post(f"{self.admin()}/fault", json=fault | {"for_ms": 0})


class Metrics:
    def __init__(self, text: str) -> None:
        families = text_string_to_metric_families(text)
        self.samples = [sample for family in families for sample in family.samples]

    def sum(self, name: str, **labels: str) -> float:
        found = [s for s in self.samples if s.name == name and labels.items() <= s.labels.items()]
        assert found, f"no metric {name} {labels}"
        return sum(sample.value for sample in found)


class Router(Server):
    """The stock router from PyPI. It retries nothing, so that no failure is hidden."""

    def __init__(self, logs: Path, prefill: Vllm, decode: Vllm) -> None:
        super().__init__("router", logs)
        self.command = f"""
            {PROGRAMS}/vllm-router --host {self.host} --port {self.port}
            --prometheus-host {self.host} --prometheus-port {free_port(self.host)}
            --vllm-pd-disaggregation --policy round_robin
            --worker-startup-check-interval 1 --worker-startup-timeout-secs {PATIENCE_S}
            --disable-retries --disable-circuit-breaker
            --prefill {prefill.url} --decode {decode.url}
        """.split()


@contextmanager
def started(*servers: Server) -> Iterator[None]:
    with ExitStack() as stack:
        for server in servers:
            server.environment["TMPDIR"] = stack.enter_context(TemporaryDirectory())
            server.start()
            stack.callback(server.kill)
        yield


@contextmanager
def running(*servers: Server) -> Iterator[None]:
    with started(*servers):
        for server in servers:
            server.wait_until_ready()
        yield


@dataclass
class Fleet:
    prefill: Vllm
    decode: Vllm
    router: Router


@contextmanager
def behind_a_router(prefill: Vllm, decode: Vllm) -> Iterator[Fleet]:
    router = Router(prefill.log_file.parent, prefill, decode)
    with running(prefill, decode), running(router):
        yield Fleet(prefill, decode, router)
