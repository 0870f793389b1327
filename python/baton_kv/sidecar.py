"""The process that owns a rank's pool, and keeping one running.

It is `baton sidecar`, which does all the talking to other machines. The messages on its socket are
those of `crates/vllm/src/engine.rs`.
"""

import itertools
import json
import logging
import mmap
import os
import select
import shutil
import socket
import subprocess
import sysconfig
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, NamedTuple

import torch

from .secret import has_secret

# Under vLLM's logger, so that it shares that one's handler and format.
log = logging.getLogger("vllm.baton")

# A sidecar speaks twice a second. Silence is counted in waits, and not read from a clock, so that a
# pause of this process is not held against it.
WAIT_SECONDS = 0.5
SILENT_WAITS_MAX = 10
RESTART_SECONDS = 1.0


class Pages(NamedTuple):
    """An answer keeps its pool mapped, even if the sidecar has died since."""

    pool: torch.Tensor
    ids: list[int | None]


class TransferError(Exception):
    """Its text says what was wrong, and what to do."""


@dataclass(frozen=True)
class Settings:
    name: str
    # IP:PORT for calls, the admin port and the NIC. Port 0 is any free one.
    listen: str
    admin: str
    nic_listen: str
    pages: int
    block_bytes: int
    layout: str
    # If given, `pages` is only the most that it takes: so many ranks share this machine's memory.
    ranks: int | None = None
    faults: bool = False
    restarts: int = 0
    # More of the sidecar's flags, as `transport_flags` makes them.
    transport: tuple[str, ...] = ()

    def command(self) -> list[str]:
        flags = {**vars(self), "secret_file": os.environ.get("BATON_SECRET_FILE") or None}
        switches = ["--faults"] if flags.pop("faults") else []
        switches += flags.pop("transport")
        words = [f"--{key.replace('_', '-')}={it}" for key, it in flags.items() if it is not None]
        return [_program(), "sidecar", *words, *switches]


def transport_flags(setting: Callable[[str, Any], Any]) -> tuple[str, ...]:
    """From the connector's settings. There are none for TCP, and the sidecar checks the rest."""
    names = ["transport", "rdma_device", "rdma_gid_index", "rdma_reach"]
    values = {name.replace("_", "-"): setting(name, None) for name in names}
    flags = [f"--{name}={it}" for name, it in values.items() if it not in (None, "tcp")]
    if flags and setting("insecure_plaintext_pages", False) is True:
        flags.append("--insecure-plaintext-pages")
    return tuple(flags)


def check_secret() -> None:
    if not has_secret():
        raise ValueError(
            "BatonConnector has no secret: set BATON_SECRET, or BATON_SECRET_FILE, to the same "
            "long random text for every instance"
        )


def _program() -> str:
    """The one from this package's own wheel, if it can be found."""
    places = [
        str(Path(__file__).parents[1] / "bin"),
        sysconfig.get_path("scripts"),
        sysconfig.get_path("scripts", "posix_user"),
        os.environ.get("PATH", ""),
    ]
    program = shutil.which("baton", path=os.pathsep.join(places))
    if program is None:
        raise TransferError("the `baton` program is missing: install the baton-kv wheel again")
    return program


class Sidecar:
    """One life of a sidecar. Each has a pool of its own, and answers about no other."""

    def __init__(self, settings: Settings) -> None:
        """It dies with the calling thread, which must go on to `listen`."""
        self._socket, theirs = socket.socketpair()
        # vLLM preloads an allocator and OpenMP, for which the sidecar has no use.
        environment = {key: it for key, it in os.environ.items() if key != "LD_PRELOAD"}
        with theirs:
            self.process = subprocess.Popen(
                settings.command(), stdin=theirs.fileno(), env=environment
            )
        try:
            self._wait()
            line, [memory], _, _ = socket.recv_fds(self._socket, 4096, 1)
        except (OSError, ValueError) as error:
            self._end()
            raise TransferError("Baton's sidecar did not start: see its error above") from error
        hello = json.loads(line)
        self.address: str = hello["address"]
        self.admin: str = hello["admin"]
        self.pages: int = hello["pages"]
        with open(memory, "r+b") as file:
            pool = torch.frombuffer(mmap.mmap(file.fileno(), 0), dtype=torch.uint8)
        self.pool = pool.view(self.pages, hello["stride"])
        self.is_wanted = True
        self.is_followed = self._has_reported = False
        self._labels: dict[Future[Pages], list[str]] = {}
        self._ids = itertools.count()
        self._lock, self._sending = threading.Lock(), threading.Lock()
        # None once it has died.
        self._unanswered: dict[int, Future[Pages]] | None = {}

    def stage(self, names: list[str], is_optional: bool) -> tuple[int, Future[Pages]]:
        """Asks for a page to fill for each name that the pool lacks. Follow it with `filled`."""
        return self._ask(op="stage", names=names, is_optional=is_optional)

    def filled(self, id: int, part: list[int] | None = None) -> None:
        """With `part`, only those of its pages are sealed now, and the stage goes on."""
        if part is None:
            self._send(op="filled", id=id)
        else:
            self._send(op="part", id=id, part=next(self._ids), pages=part)

    def search(self, names: list[str], holder: object) -> tuple[int, Future[Pages]]:
        """As many of the first pages as can be found, checked. Follow it with `release`."""
        return self._ask(op="search", names=names, holder=holder)

    def probe(self, names: list[str]) -> tuple[int, Future[Pages]]:
        """Says which of them are in this pool. None is pinned, so none may be read."""
        return self._ask(op="probe", names=names)

    def copying(self) -> None:
        """Says that a slow copy has got further, so that Baton's worker waits for it."""
        self._send(op="copying")

    def spare(self, names: list[str]) -> None:
        """Those pages are evicted first."""
        self._send(op="spare", names=[it.partition(" ")[0] for it in names])

    def empty(self) -> None:
        self._send(op="empty")

    def promise(self, number: int, due_in_ms: int | None) -> None:
        """Asks that name it wait for their pages. Follow it with `end`."""
        self._send(op="promise", promise=number, due_in_ms=due_in_ms)

    def end(self, promise: int) -> None:
        self._send(op="end", promise=promise)

    def fetch(
        self, names: list[str], source: str, promise: int | None
    ) -> tuple[int, Future[Pages]]:
        """The pages come after their proof and their seals. Follow it with `release`."""
        return self._ask(op="fetch", names=names, source=source, promise=promise)

    def complete(
        self, names: list[str], source: str, promise: int | None
    ) -> tuple[int, Future[Pages]]:
        """A fetch that takes as many of its first pages as it can from this pool."""
        return self._ask(op="complete", names=names, source=source, promise=promise)

    def release(self, id: int) -> None:
        if future := self._take(id):
            self._labels.pop(future, None)
        self._send(op="release", id=id)

    def listen(self) -> str:
        """Hands out answers until the sidecar dies or falls silent. Then ends it, and says which."""
        rest = b""
        try:
            while True:
                self._wait()
                if not (received := self._socket.recv(1 << 16)):
                    return "has died"
                *lines, rest = (rest + received).split(b"\n")
                for answer in map(json.loads, filter(None, lines)):
                    if future := self._take(answer["id"]):
                        if "error" in answer:
                            future.set_exception(TransferError(answer["error"]))
                        else:
                            future.set_result(Pages(self.pool, answer["pages"]))
        except OSError as error:
            return "is silent" if isinstance(error, TimeoutError) else "has died"
        finally:
            self._end()
            # The next sidecar may need the memory.
            del self.pool
            with self._lock:
                unanswered, self._unanswered = self._unanswered or {}, None
            for future in unanswered.values():
                future.set_exception(_dead())

    def take_slots(self) -> tuple[bool, dict[int, int | None]] | None:
        """Whether this is the first call, and the label of each page that was answered since the last."""
        is_first = self.is_followed and not self._has_reported
        self._has_reported = self.is_followed
        slots: dict[int, int | None] = {}
        for answer in [it for it in [*self._labels] if it.done()]:
            ids = [] if answer.exception() else answer.result().ids
            pages = zip(ids, self._labels.pop(answer), strict=False)
            slots |= {id: int(it) if it else None for id, it in pages if id is not None}
        return (is_first, slots) if is_first or slots else None

    def _ask(self, names: list[str], **order: object) -> tuple[int, Future[Pages]]:
        id, future = next(self._ids), Future[Pages]()
        parts = [it.partition(" ") for it in names]
        order["names"] = [it[0] for it in parts]
        with self._lock:
            if self._unanswered is None:
                future.set_exception(_dead())
            else:
                self._unanswered[id] = future
        self._send(id=id, **order)
        if self.is_followed:
            self._labels[future] = [it[2] for it in parts]
        return id, future

    def _take(self, id: int) -> Future[Pages] | None:
        with self._lock:
            return (self._unanswered or {}).pop(id, None)

    def _send(self, **order: object) -> None:
        # If the sidecar has gone or is frozen, `listen` deals with it, and ends this wait.
        with self._sending, suppress(OSError):
            self._socket.sendall(json.dumps(order).encode() + b"\n")

    def _wait(self) -> None:
        poll = select.poll()
        poll.register(self._socket, select.POLLIN)
        if not any(poll.poll(WAIT_SECONDS * 1000) for _ in range(SILENT_WAITS_MAX)):
            raise TimeoutError

    def _end(self) -> None:
        self.process.kill()
        self._socket.shutdown(socket.SHUT_RDWR)
        self.process.wait()


def _dead() -> TransferError:
    return TransferError("this rank's sidecar has died, and is being replaced: try again")


class Supervisor:
    """Keeps a sidecar running, always at the same addresses. `sidecar` is the latest, dead or alive."""

    def __init__(self, settings: Settings, pin: Callable[[torch.Tensor], bool]) -> None:
        self._is_stopping, self._try_to_pin = False, pin
        self._layout = settings.layout
        # Held while a sidecar starts, so that none starts with a layout that has been replaced.
        self._starting = threading.Lock()
        first = Future[None]()
        thread = threading.Thread(target=self._run, args=(settings, first), name="baton")
        thread.daemon = True
        thread.start()
        first.result()

    def change_layout(self, layout: str) -> None:
        """Replaces the sidecar, and so empties the pool. No page moves under the old layout again."""
        with self._starting:
            self._layout, old = layout, self.sidecar
            old.is_wanted = False
            old.process.kill()
        old.process.wait()
        # If the next is slow to start, transfers fail until it has.
        deadline = time.monotonic() + WAIT_SECONDS * SILENT_WAITS_MAX
        while self.sidecar is old and time.monotonic() < deadline:
            time.sleep(0.05)

    def stop(self) -> None:
        self._is_stopping = True
        self.sidecar.process.kill()

    def _pin(self, pool: torch.Tensor) -> None:
        if not self._try_to_pin(pool):
            log.warning("Baton cannot pin its pool, so copies are slow: lower `pages`")

    def _run(self, settings: Settings, first: Future[None]) -> None:
        while not self._is_stopping:
            began = time.monotonic()
            try:
                with self._starting:
                    sidecar = Sidecar(replace(settings, layout=self._layout))
                    # That can take many seconds. Copies work meanwhile, only more slowly.
                    if first.done():
                        threading.Thread(target=self._pin, args=[sidecar.pool], daemon=True).start()
                    else:
                        self._pin(sidecar.pool)
                    self.sidecar = sidecar
            except Exception as error:  # noqa: BLE001 - the thread must not end unheard
                if not first.done():
                    return first.set_exception(error)
                log.error("%s. Transfers fail until one starts", error)
            else:
                log.info(
                    "Baton's sidecar for %s: pid %d, calls %s, admin %s, %d pages of %d bytes",
                    *(settings.name.replace("-", " "), sidecar.process.pid, sidecar.address),
                    *(sidecar.admin, sidecar.pages, settings.block_bytes),
                )
                if not first.done():
                    first.set_result(None)
                fate = sidecar.listen()
                if sidecar.is_wanted and not self._is_stopping:
                    log.error(
                        "Baton's sidecar (pid %d) %s. Its transfers fail, and another starts with an "
                        "empty pool. If this recurs, check the machine's memory and load",
                        *(sidecar.process.pid, fate),
                    )
                restarts = settings.restarts + 1
                settings = replace(
                    settings, listen=sidecar.address, admin=sidecar.admin, restarts=restarts
                )
                # The scheduler has been told this size.
                settings = replace(settings, pages=sidecar.pages, ranks=None)
            time.sleep(max(0.0, began + RESTART_SECONDS - time.monotonic()))
