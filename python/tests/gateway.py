"""Baton's own nodes in front of real vLLMs, their clients, and the judge of what those record."""

import json
import math
import socket
import subprocess
import tempfile
import threading
import time
import uuid
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

import httpx
from clients import CLOSE, Answer, Json, ask_plain
from fleet import (
    HTTP,
    PATIENCE_S,
    PROGRAMS,
    SECRET,
    WHEEL,
    Metrics,
    Server,
    Vllm,
    free_port,
    running,
    wait_until,
)

BATON = str(WHEEL / "bin" / "baton")
CITY = {
    "type": "object",
    "properties": {"city": {"enum": ["London", "Paris", "Rome"]}},
    "required": ["city"],
    "additionalProperties": False,
}


def engine(name: str, logs: Path, role: str, **options: Any) -> Vllm:
    """A vLLM as an operator would start it, for a worker to be attached to."""
    flags = "--enable-scale-out --enable-prompt-tokens-details --middleware baton_kv.routes.Routes"
    return Vllm(name, logs, role, flags=flags.split(), **options)


class Node(Server):
    """`baton gateway`, `baton prefill`, `baton decode` or `baton ids`. Its `url` is its admin port."""

    def __init__(self, name: str, logs: Path, *flags: str, cores: Sequence[int] = ()) -> None:
        super().__init__(name, logs, cores)
        self.role = name.split("-")[0]
        ports = {self.port}
        while len(ports) < 3:
            ports.add(free_port(self.host))
        self.address, http = (f"{self.host}:{port}" for port in ports - {self.port})
        self.api = f"http://{http}"
        self.command = [BATON, self.role, "--name", name, "--listen", self.address, *flags]
        self.command += ["--admin", f"{self.host}:{self.port}"]
        self.command += ["--http", http, "--threads", "1"] if self.role == "gateway" else []
        self.environment["BATON_SECRET"] = SECRET

    def metric(self, name: str, **labels: str) -> float:
        return Metrics(HTTP.get(f"{self.url}/metrics").text).sum(name, **labels)


class Table(Node):
    """An ID table of one replica. Once it is ready, it has been founded and confirmed."""

    def __init__(self, logs: Path, cores: Sequence[int] = ()) -> None:
        logs.mkdir(parents=True, exist_ok=True)
        folders = (f"--{it}-dir={tempfile.mkdtemp(dir=logs)}" for it in ("data", "run"))
        super().__init__("ids-0", logs, "--ordinal=0", *folders, cores=cores)
        self.flag = f"--ids={self.address}"
        self.command.append(self.flag)

    def wait_until_ready(self) -> None:
        subprocess.run([BATON, "ids", "init", self.flag], env=self.environment, check=True)
        super().wait_until_ready()
        confirm = [BATON, "ids", "confirm", "--none-lost", self.flag]
        subprocess.run(confirm, env=self.environment, check=True)


class Up(Vllm):
    """`baton up`, in a vLLM's environment. Its objectives are lax, since nothing is timed with it."""

    def __init__(self, logs: Path, flags: str, *vllm_flags: str) -> None:
        super().__init__("up", logs, secret=None)
        self.file = logs / "state" / "fleet.json"
        self.command = (
            f"""
            {BATON} up --engine vllm {flags} --port 0
            --state-dir {self.file.parent} --ttft-objective 5m --itl-objective 30s --
        """.split()
            + list(vllm_flags)
        )
        self.environment["PATH"] += f":{PROGRAMS}"

    def wait_until_ready(self) -> None:
        wait_until(lambda: self.process.poll() is not None or self.file.exists(), "it was up")
        assert self.file.exists(), self.log()[-6000:]
        self.fleet = json.loads(self.file.read_text())
        self.nodes = self.fleet["nodes"]
        self.url = self.api = self.nodes[0]["url"]


@dataclass
class Fleet:
    """The engines and workers for prefill come first."""

    engines: list[Vllm]
    workers: list[Node]
    gateways: list[Node]
    table: Table


def fleet_of(
    engines: list[Vllm], count: int, *flags: str, cores: Sequence[int] = (), roles: str = "fixed"
) -> Fleet:
    """With `count` gateways. Nothing is started. Most tests must know which vLLM does what."""
    logs = engines[0].log_file.parent
    prefills = sum(vllm.role == "kv_producer" for vllm in engines)
    names = [f"prefill-{index}" for index in range(prefills)]
    names += [f"decode-{index}" for index in range(len(engines) - prefills)]
    workers = [
        Node(name, logs, "--vllm", vllm.url, "--roles", roles, cores=cores)
        for name, vllm in zip(names, engines, strict=True)
    ]
    urls, members = ",".join(vllm.url for vllm in engines), logs / "members.json"
    table = Table(logs, cores)
    flags = (f"--vllm={urls}", f"--members={members}", table.flag, *flags)
    gateways = [Node(f"gateway-{i}", logs, *flags, cores=cores) for i in range(count)]
    nodes = workers + gateways
    listed = [{"name": it.name, "role": it.role, "address": it.address} for it in nodes]
    members.write_text(json.dumps(listed))
    return Fleet(engines, workers, gateways, table)


@contextmanager
def behind_gateways(
    engines: list[Vllm], count: int, *flags: str, cores: Sequence[int] = ()
) -> Iterator[Fleet]:
    fleet = fleet_of(engines, count, *flags, cores=cores)
    with running(*engines, fleet.table), running(*fleet.workers, *fleet.gateways):
        yield fleet


def answered(url: str, body: Json) -> httpx.Response:
    """Posts again after `busy`, as clients should. A slow machine may have no room for several choices."""

    def answer() -> httpx.Response | None:
        response = HTTP.post(url, json=body)
        return None if response.status_code == 429 else response

    return wait_until(answer, "it was not busy")


def admitted(url: str, body: Json) -> httpx.Response:
    return answered(url, body).raise_for_status()


def plainly(body: Json) -> Json:
    """With no logprobs, so that its tokens take the path of a plain answer."""
    return {key: it for key, it in body.items() if key not in ("logprobs", "top_logprobs")}


@dataclass
class Stream:
    """One request ID, over one connection or several. Times are since the epoch."""

    request: Json
    tenant: str = "tenant"
    id: str = field(default_factory=lambda: uuid.uuid4().hex)
    sent_at: float = math.nan
    first_token_at: float = math.nan
    resumed_at: float = math.inf  # When a resume had its 200, which is all that P5 asks of it.
    # When its cancel was sent, or its deadline came.
    stopped_at: float = math.inf
    ended_at: float = math.nan
    connections: int = 0
    status: int = 0
    # The error's code, or `closed` if the client hung up, or `broken` if the connection did.
    error: str = ""
    text: str = ""
    reasoning: str = ""
    tool_calls: list[Json] = field(default_factory=list)
    event_ids: list[str] = field(default_factory=list)
    finish_reason: str | None = None
    usage: Json = field(default_factory=dict)
    verdict: str = ""

    def read(
        self, api: str, end_by: str = "", after_s: float = 0, events_max: float = math.inf
    ) -> "Stream":
        """Asks, or resumes. `end_by` is `close`, `cancel` or `deadline`."""
        headers = {"Authorization": f"Bearer {self.tenant}", "X-Request-Id": self.id}
        headers |= {"Last-Event-ID": self.event_ids[-1]} if self.event_ids else {}
        body = self.request | {"stream": True, "stream_options": {"include_usage": True}}
        self.sent_at, self.first_token_at, self.error = time.time(), math.nan, ""
        self.connections += 1
        canceller = threading.Timer(after_s, self._cancel, [api])
        if end_by == "cancel":
            canceller.start()
        elif end_by == "deadline":
            headers["X-Request-Timeout-Ms"] = str(int(after_s * 1000))
            self.stopped_at = self.sent_at + after_s
        timeout = httpx.Timeout(PATIENCE_S, read=after_s if end_by == "close" else PATIENCE_S)
        url = f"{api}/v1/chat/completions"
        try:
            with HTTP.stream("POST", url, json=body, headers=headers, timeout=timeout) as response:
                self.status = response.status_code
                self.resumed_at = time.time() if self.event_ids else math.inf
                for line in response.iter_lines():
                    if (data := line.removeprefix("data: ")).startswith("{"):
                        self._take(json.loads(data))
                    if len(self.event_ids) >= events_max:
                        self.error = "closed"
                        break
        except httpx.TransportError as error:
            self.error = "closed" if isinstance(error, httpx.ReadTimeout) else "broken"
        self.ended_at = time.time()
        canceller.cancel()
        return self

    def insist(self, apis: Sequence[str]) -> "Stream":
        """Goes on at each gateway in turn, until the answer is complete."""
        for attempt in range(100):
            if self.finish_reason and not self.error:
                break
            time.sleep(0.2 * min(attempt, 5))
            self.read(apis[attempt % len(apis)])
        return self

    def _cancel(self, api: str) -> None:
        self.stopped_at = time.time()
        headers = {"Authorization": f"Bearer {self.tenant}"}
        HTTP.post(f"{api}/v1/requests/{self.id}/cancel", headers=headers)

    def _take(self, event: Json) -> None:
        self.error = event.get("error", {}).get("code", "")
        self.usage = event.get("usage", self.usage)
        self.event_ids += [event["event_id"]] if "event_id" in event else []
        for choice in event.get("choices", []):
            if math.isnan(self.first_token_at):
                self.first_token_at = time.time()
            self.text += choice["delta"].get("content") or ""
            self.reasoning += choice["delta"].get("reasoning") or ""
            for call in choice["delta"].get("tool_calls", []):
                if call["index"] == len(self.tool_calls):
                    self.tool_calls.append({"name": call["function"]["name"], "arguments": ""})
                else:
                    assert call.keys() == {"index", "function"}, "a call began twice"
                self.tool_calls[call["index"]]["arguments"] += call["function"]["arguments"]
            self.finish_reason = choice["finish_reason"]

    def positions(self) -> list[tuple[int, int]]:
        """Each event's token, and which of that token's events it is."""
        return [(int(id.split("-")[0]), int(id.partition(".")[2] or 1)) for id in self.event_ids]


class Control:
    """Times an echo from this process. Around a slow one, the machine is to blame for what is late."""

    def __init__(self) -> None:
        self.void: set[int] = set()

    @contextmanager
    def running(self) -> Iterator["Control"]:
        command = [BATON, "bench", "control", "--listen", "127.0.0.1:0"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
            assert server.stdout
            host, port = server.stdout.readline().split(":")
            link = socket.create_connection((host, int(port)))
            threading.Thread(target=self._probe, args=[link], daemon=True).start()
            try:
                yield self
            finally:
                server.kill()

    def is_void(self, began: float, ended: float) -> bool:
        return any(second in self.void for second in range(int(began), int(ended) + 1))

    def void_share(self, began: float, ended: float) -> float:
        seconds = range(int(began), int(ended) + 1)
        return sum(second in self.void for second in seconds) / len(seconds)

    def _probe(self, link: socket.socket) -> None:
        while True:
            due = time.time() + 0.02
            time.sleep(0.02)
            try:
                if not (link.send(b".") and link.recv(1)):
                    return
            except OSError:
                return
            if (now := time.time()) - due > 0.05:
                self.void.update(range(int(due), int(now) + 1))


class Judge:
    """Checks streams against the promises and one plain vLLM, and appends each to a file."""

    def __init__(self, plain: Server, record: Path, control: Control | None = None) -> None:
        self.plain, self.record, self.control = plain, record, control
        self.known: dict[str, Answer] = {}

    def expect(self, streams: Iterable[Stream], *also: str) -> Counter[str]:
        """Every answer is right, or is right as far as it went and has one of these errors."""
        streams = list(streams)
        questions = {question(it) for it in streams if it.text or it.finish_reason}
        questions = {it for it in questions - self.known.keys() if is_greedy(it)}
        self.known |= ask_plain(self.plain, questions)
        with self.record.open("a") as record:
            for stream in streams:
                truth = self.known.get(question(stream))
                stream.verdict = verdict(stream, truth)
                print(json.dumps(asdict(stream) | {"plain": truth and truth.text}), file=record)
        verdicts = Counter(stream.verdict for stream in streams)
        print(dict(verdicts))
        for stream in streams:
            assert stream.verdict in ("right", "near tie", *also), (stream, verdicts, self.record)
        self._check_times(streams)
        return verdicts

    def _check_times(self, streams: list[Stream]) -> None:
        if not self.control:
            return
        stopped = [it for it in streams if it.stopped_at < it.ended_at]
        refused = [it for it in streams if it.error == "busy"]
        begun = [it for it in streams if not math.isnan(it.first_token_at)]
        answered = [(it.sent_at, min(it.resumed_at, it.first_token_at)) for it in begun]
        failed = [it for it in streams if it.status >= 500]
        for what, limit_s, spans in [
            ("P2, cancel or deadline", 0.2, [(it.stopped_at, it.ended_at) for it in stopped]),
            ("P5, busy", 2, [(it.sent_at, it.ended_at) for it in refused]),
            ("P5, first token", 5, answered),
            ("P5, error in its place", 5, [(it.sent_at, it.ended_at) for it in failed]),
        ]:
            times = [end - start for start, end in spans if not self.control.is_void(start, end)]
            slowest = max(times, default=0)
            if spans:
                print(f"{what}: {slowest:.3f} s at most, of {len(times)}", end="; ")
                print(f"{len(spans) - len(times)} more are void")
            assert slowest <= limit_s, (what, self.record)


def question(stream: Stream) -> str:
    body = {key: it for key, it in stream.request.items() if key != "cache_salt"}
    return json.dumps(body | {"logprobs": True, "top_logprobs": 3})


def is_greedy(question: str) -> bool:
    return bool(json.loads(question)["temperature"] == 0)


def verdict(stream: Stream, truth: Answer | None) -> str:
    positions = stream.positions()
    if positions != sorted(set(positions)):
        return "out of order"
    if truth and not truth.text.startswith(stream.text):
        return "near tie" if parts_at_a_tie(stream.text, truth) else "wrong text"
    if stream.error or not stream.finish_reason:
        return stream.error or "no ending"
    if not truth:
        return "sampled"
    calls, true_calls = (list(map(respaced, it.tool_calls)) for it in (stream, truth))
    got = stream.text, calls, stream.finish_reason, stream.usage["completion_tokens"]
    if got == (truth.text, true_calls, truth.finish_reason, len(truth.tokens)):
        return "right" if stream.usage["prompt_tokens"] == truth.prompt_tokens else "wrong prompt"
    return "near tie" if parts_at_a_tie(stream.text, truth) else "wrong text"


def respaced(call: Json) -> tuple[str, str]:
    """Plain vLLM writes a call's JSON anew, where Baton passes on the model's own spacing."""
    return call["name"], json.dumps(json.loads(call["arguments"]))


def parts_at_a_tie(text: str, truth: Answer) -> bool:
    """Where the two may first differ, plain vLLM found the token in `text` all but as likely."""
    rest = text.encode()
    for token in truth.tokens:
        for rival in token["top_logprobs"]:
            is_close = (
                rival["bytes"] != token["bytes"] and token["logprob"] - rival["logprob"] < CLOSE
            )
            if is_close and rest.startswith(bytes(rival["bytes"])):
                return True
        if not rest.startswith(bytes(token["bytes"])):
            break
        rest = rest[len(token["bytes"]) :]
    return False
