"""The engine link: a socket in vLLM's engine, over which Baton's worker gives orders and hears of each step.

No token passes through the API server. `crates/vllm/src/worker/wire.rs` describes the frames.
The connector alone does not load this.
"""

import json
import socket
import struct
from array import array
from collections import deque
from collections.abc import Callable
from contextlib import closing, suppress
from dataclasses import dataclass, field
from functools import partial
from queue import SimpleQueue
from threading import Thread
from typing import Any

from vllm.v1.engine import EngineCoreOutput, EngineCoreOutputs, EngineCoreRequestType
from vllm.v1.request import Request, RequestStatus

from .adapters import Adapters
from .cached import Cached, label_blocks_of
from .chunks import Chunks
from .failures import fault, guarded
from .hooks import ADAPTERS, LISTEN, find
from .jobs import Event, Inputs, Unprepared, events_of
from .lanes import Lanes
from .promises import Promises
from .sessions import Session, serve
from .sidecar import log

HEAD = struct.Struct("<II")
# So many ended jobs are remembered, until their worker has said which of their pages are spare.
ENDED_MAX = 32
# In the engine's queue of input, this marks a function that its thread is to call.
CALL = object()


@dataclass(eq=False)
class Link:
    """One worker's connection, and what it has yet to be sent."""

    frames: SimpleQueue[bytes | None] = field(default_factory=SimpleQueue)
    requests: dict[int, Request] = field(default_factory=dict)
    ended: deque[tuple[int, Request]] = field(default_factory=partial(deque, maxlen=ENDED_MAX))
    events: list[tuple[int, Event]] = field(default_factory=list)
    words: list[int] = field(default_factory=list)

    def send(self, head: object, words: list[int]) -> None:
        text = json.dumps(head).encode()
        self.frames.put(HEAD.pack(len(text), len(words)) + text + array("I", words).tobytes())

    def flush(self) -> None:
        if self.events or self.words:
            self.send({"Step": self.events}, self.words)
            self.events, self.words = [], []


class Links:
    """Each link's own thread reads orders and prepares requests. The engine's thread does the rest."""

    def __init__(
        self,
        core: Any,
        cached: Cached,
        chunks: Chunks,
        promises: Promises,
        hand_off: Callable[[Request], dict[str, Any] | None],
        set_spare: Callable[[Request, int], None],
        adapters: Adapters | None,
    ) -> None:
        self._core, self._chunks, self._promises, self._cut = core, chunks, promises, hand_off
        self._cached, self._set_spare, self._adapters = cached, set_spare, adapters
        self._inputs: Inputs | None = None
        self._ports: dict[str, int] = {}
        self._links: set[Link] = set()
        # By their requests' ids.
        self._jobs: dict[str, tuple[Link, int]] = {}
        handle, step = find(core, "_handle_client_request"), find(core, "_process_engine_step")
        put = core.output_queue.put_nowait

        def handle_client_request(kind: object, request: Any) -> None:
            request() if kind is CALL else handle(kind, request)

        def process_engine_step() -> Any:
            executed = step()
            self._report()
            return executed

        def put_output(item: Any) -> None:
            # The API server gets them too, for its metrics.
            put(item)
            if item == core.ENGINE_CORE_DEAD:
                for link in self._links:
                    link.frames.put(None)
            elif any(it.request_id in self._jobs for it in item[1].outputs):
                self._take(item[1])
                self._report()

        core._handle_client_request = handle_client_request
        core._process_engine_step = process_engine_step
        core.output_queue.put_nowait = put_output
        setattr(core, LISTEN, self.listen)
        setattr(core, ADAPTERS, adapters and adapters.announce)

    def listen(self, host: str) -> int:
        """Returns the port. The API server calls this, with its own address."""
        self._inputs = self._inputs or Inputs(self._core, self._adapters)
        if host not in self._ports:
            family = socket.AF_INET6 if ":" in host else socket.AF_INET
            listener = socket.create_server((host, 0), family=family)
            self._ports[host] = listener.getsockname()[1]
            _start(serve, listener, partial(_start, self._serve))
        return self._ports[host]

    def tell(self, request: Request, event: Event) -> None:
        """Reports it at once, if the request is a worker's."""
        if found := self._jobs.get(request.request_id):
            found[0].events.append((found[1], event))
            found[0].flush()

    def tell_staging(
        self, request: Request, promise: int, cached_tokens: int, handle: object
    ) -> None:
        staging = {"promise": promise, "cached_tokens": cached_tokens, "handle": json.dumps(handle)}
        self.tell(request, {"Staging": staging})

    def _serve(self, session: Session) -> None:
        link = Link()
        with closing(session), suppress(OSError):
            _start(_write, session, link.frames)
            self._call(self._links.add, link)
            lanes = Lanes()
            try:
                self._read_orders(link, session, lanes)
            finally:
                lanes.close()
                self._call(self._close, link)

    def _read_orders(self, link: Link, session: Session, lanes: Lanes) -> None:
        while True:
            text_bytes, words = HEAD.unpack(session.read(HEAD.size))
            order = json.loads(session.read(text_bytes))
            tokens = array("I", session.read(4 * words)).tolist()
            lanes.run(order, partial(self._obey, link, order, tokens))

    def _obey(self, link: Link, order: dict[str, Any], tokens: list[int]) -> None:
        assert self._inputs
        match order:
            case {"job": job, "start": body, "chunk": chunk}:
                try:
                    self._begin(link, job, self._inputs.prepare(body, tokens), chunk)
                except Unprepared as error:
                    link.send({"Step": [(job, *error.args)]}, [])
                except Exception as error:  # noqa: BLE001 - as in vLLM, it fails only its own request
                    log.exception("Baton could not prepare a request")
                    link.send({"Step": [(job, fault(error))]}, [])
            case {"job": job, "advance": count}:
                self._call_with_request(link, job, lambda it: self._chunks.allow(it, count))
            case {"lend": count}:
                self._call(self._chunks.lend, count)
            case {"hold": jobs}:
                self._call(self._hold, link, jobs)
            case {"job": job, "hand_off": True}:
                self._call_with_request(link, job, self._hand_off)
            case {"promise": number, "due_in_ms": due_in_ms}:
                self._call(self._promises.schedule, number, due_in_ms)
            case {"job": job, "spare_from": start}:
                self._call(self._spare, link, job, start)
            case {"job": job, "stop": True}:
                self._call_with_request(link, job, self._stop)
            case _:
                raise ValueError(f"an order with {[*order]}: use one version of Baton for both")

    def _call(self, function: Callable[..., object], *arguments: object) -> None:
        self._core.input_queue.put_nowait((CALL, partial(function, *arguments)))

    def _call_with_request(self, link: Link, job: int, act: Callable[[Request], None]) -> None:
        """The job may have ended meanwhile."""
        self._call(lambda: _guard(link.requests[job], act) if job in link.requests else None)

    def _begin(self, link: Link, job: int, request: Request, chunk: int | None) -> None:
        """The job is known before the engine's thread sees it, so that any failure there is reported."""
        label_blocks_of(request)
        link.requests[job], self._jobs[request.request_id] = request, (link, job)
        self._call_with_request(link, job, lambda it: self._add(it, chunk))

    def _add(self, request: Request, chunk: int | None) -> None:
        self.tell(request, "Taken")
        if chunk is not None:
            self._chunks.allow(request, chunk)
        # It belongs to no wave, so a data-parallel engine that is idle wakes the others.
        self._core._handle_client_request(EngineCoreRequestType.ADD, (request, -1))

    def _hold(self, link: Link, jobs: list[int]) -> None:
        self._chunks.hold({link.requests[it] for it in jobs if it in link.requests})

    def _hand_off(self, request: Request) -> None:
        handle = self._cut(request)
        cut = handle and {"tokens": handle["baton_cut"], "handle": json.dumps(handle)}
        self.tell(request, {"HandedOff": cut})

    def _spare(self, link: Link, job: int, start: int) -> None:
        if request := dict(link.ended).get(job):
            _guard(request, lambda it: self._set_spare(it, start))

    def _stop(self, request: Request) -> None:
        self._forget(request)
        finish = self._core.scheduler.finish_requests
        self._core._send_abort_outputs(finish(request.request_id, RequestStatus.FINISHED_ABORTED))

    def _forget(self, request: Request) -> None:
        self._chunks.remove(request)
        link, job = self._jobs.pop(request.request_id)
        link.ended.append((job, link.requests.pop(job)))

    def _close(self, link: Link) -> None:
        self._links.remove(link)
        link.frames.put(None)
        self._chunks.lend(None)
        for request in [*link.requests.values()]:
            _guard(request, self._stop)

    def _take(self, step: EngineCoreOutputs) -> None:
        # From 0.36 on, a step has all of its log-probabilities in one array.
        packed = getattr(step, "packed_logprobs", None)
        for place, output in enumerate(step.outputs):
            if (found := self._jobs.get(output.request_id)) is None:
                continue
            link, job = found
            params = link.requests[job].sampling_params
            assert params
            if output.finish_reason is None and params.logprobs is None:
                for token in output.new_token_ids:
                    link.words += job & 0xFFFFFFFF, job >> 32, token
                continue
            self._take_events(link.requests[job], output, packed, place)

    @guarded()
    def _take_events(
        self, request: Request, output: EngineCoreOutput, packed: Any, place: int
    ) -> None:
        link, job = self._jobs[request.request_id]
        rows = packed.slice_request(place) if packed else getattr(output, "new_logprobs", None)
        events = events_of(request, output, rows)
        if output.finish_reason is not None:
            self._forget(request)
        link.events += ((job, it) for it in events)

    @guarded()
    def _take_progress(self, request: Request) -> None:
        link, job = self._jobs[request.request_id]
        cached_tokens = request.prefill_stats.num_cached_tokens if request.prefill_stats else 0
        progress = {"tokens": request.num_computed_tokens, "cached_tokens": cached_tokens}
        link.events.append((job, {"Computed": progress}))

    def _report(self) -> None:
        for request in self._chunks.take_ended():
            self._take_progress(request)
        reports = self._cached.take_reports()
        for link in self._links:
            for report in reports:
                link.send(report, [])
            link.flush()


@guarded()
def _guard(request: Request, act: Callable[[Request], object]) -> None:
    act(request)


def _write(session: Session, frames: SimpleQueue[bytes | None]) -> None:
    """A worker that does not read holds up no step. What waits for it ends with its streams."""
    with suppress(OSError):
        while frame := frames.get():
            session.write(frame)
        session.socket.shutdown(socket.SHUT_RDWR)


def _start(function: Callable[..., None], *arguments: object) -> None:
    Thread(target=function, args=arguments, name="baton-link", daemon=True).start()
