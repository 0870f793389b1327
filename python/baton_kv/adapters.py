"""Names each LoRA adapter by a hash of its files.

vLLM knows an adapter by a name and a path, and reads the path again whenever it has evicted the
weights. So the engine gives every request an adapter of its own, `NAME@FILES.SETTINGS`. Pages and
vLLM's prefix cache go by that name, and no rank loads other files under it.
"""

import dataclasses
import functools
from contextlib import suppress
from pathlib import Path
from threading import Lock
from typing import Any

from blake3 import blake3
from msgspec.structs import replace
from vllm.lora.request import LoRARequest
from vllm.lora.utils import get_adapter_absolute_path

from .failures import ENGINE, fail, guarded
from .hooks import find
from .media import NAME
from .sidecar import log

# These settings change no page by more than rounding.
FREE_TO_DIFFER = """max_loras max_cpu_loras max_lora_rank max_expert_lora_rank default_mm_loras
    fully_sharded_loras specialize_active_lora split_k_reduction"""


def digest_of(adapter: LoRARequest) -> int:
    """An `AdapterDigest` of `crates/protocol/src/attachments.rs`."""
    return int.from_bytes(blake3(adapter.lora_name.encode()).digest(8), "little")


class Adapters:
    """The engine's. Every version that it has loaded stays, for the requests that began with it."""

    def __init__(self, settings: Any) -> None:
        names = {it.name for it in dataclasses.fields(settings)} - {*FREE_TO_DIFFER.split()}
        self._settings = [(it, getattr(settings, it)) for it in sorted(names)]
        # Each with the folder that its path stood for.
        self._versions: dict[int, tuple[LoRARequest, str]] = {}
        # By the name and path that vLLM's API server gives it.
        self._current: dict[tuple[str, str], LoRARequest] = {}
        # Those whose files changed before their weights were evicted.
        self._lost: set[LoRARequest] = set()
        # Requests are prepared on other threads than the engine's.
        self._lock = Lock()

    def by_digest(self, digest: int) -> LoRARequest | None:
        return self._versions[digest][0] if digest in self._versions else None

    def announce(self, served: list[tuple[str, str]]) -> dict[str, str]:
        """The names of those that it can serve, by their digests. Each is given with its path."""
        found = ((name, self._current.get((name, path))) for name, path in served)
        return {str(digest_of(it)): name for name, it in found if it and it not in self._lost}

    def stand_between(self, engine: Any) -> None:
        """`engine` is the class of vLLM's engine."""
        add, admit = find(engine, "add_lora"), find(engine, "add_request", "request")
        preprocess = find(engine, "preprocess_add_request", "request")

        def add_lora(core: Any, lora_request: LoRARequest) -> Any:
            is_added = add(core, own := self._read(lora_request))
            self._current[lora_request.name, lora_request.path] = own
            self._lost.discard(own)
            self._end_requests_of_lost_versions(core)
            return is_added

        def preprocess_add_request(core: Any, request: Any) -> Any:
            if given := request.lora_request:
                request.lora_request = own = self._own(given)
                for it in request.mm_features or ():
                    if (name := NAME.fullmatch(it.identifier)) and name["adapter"]:
                        it.identifier = f"{own.name}:{name['item']}"
            return preprocess(core, request)

        @guarded()
        @functools.wraps(admit)
        def add_request(core: Any, request: Any, *arguments: Any, **named: Any) -> None:
            admit(core, request, *arguments, **named)
            if request.lora_request:
                self._end_requests_of_lost_versions(core)

        engine.add_lora, engine.add_request = add_lora, add_request
        engine.preprocess_add_request = preprocess_add_request

    def _own(self, given: LoRARequest) -> LoRARequest:
        """One that is a modality's default was never added."""
        if digest_of(given) in self._versions:
            return given
        if (key := (given.name, given.path)) not in self._current:
            self._current[key] = self._read(given)
        return self._current[key]

    def _read(self, given: LoRARequest) -> LoRARequest:
        folder = get_adapter_absolute_path(given.path)
        settings = blake3(repr((self._settings, given.is_3d_lora_weight)).encode()).hexdigest(4)
        name = f"{given.name}@{_hash(_look_at(folder))}.{settings}"
        own = replace(given, lora_name=name, load_inplace=False)
        with self._lock:
            known = self._versions.get(digest := digest_of(own))
            own.lora_int_id = known[0].lora_int_id if known else len(self._versions) + 1
            self._versions[digest] = own, folder
        return own

    def _end_requests_of_lost_versions(self, core: Any) -> None:
        """A rank would refuse to load one of them, and that would end the engine."""
        requests = [it for it in core.scheduler.requests.values() if it.lora_request]
        used = {it.lora_request for it in requests}
        changed = {it for it in used if not _is_in(it, _look_at(self._versions[digest_of(it)][1]))}
        if not changed or {it.lora_int_id for it in used} <= core.list_loras():
            return
        for it in changed - self._lost:
            log.error("the files of the adapter %s have changed: load it again", it.name)
        self._lost |= changed
        for request in requests:
            if request.lora_request in changed:
                fail(request, ENGINE)


def load_only_what_is_named() -> None:
    """In each rank, which reads the files itself, and perhaps on another machine."""
    from vllm.lora.worker_manager import WorkerLoRAManager

    load = find(WorkerLoRAManager, "_load_adapter", "lora_request")

    def load_adapter(manager: Any, lora_request: LoRARequest) -> Any:
        files = _look_at(folder := get_adapter_absolute_path(lora_request.path))
        weights = load(manager, replace(lora_request, lora_path=folder))
        if not _is_in(lora_request, files) or files != _look_at(folder):
            raise ValueError(f"{folder} no longer has the adapter {lora_request.name}")
        return weights

    WorkerLoRAManager._load_adapter = load_adapter  # type: ignore[assignment, method-assign]


# Each with its inode, its size, and when it last changed.
Files = tuple[tuple[Path, int, int, int], ...]


def _look_at(folder: str) -> Files:
    """Those that vLLM may read. There are none if they are being deleted."""
    try:
        found = [(it, it.stat()) for it in sorted(Path(folder).glob("adapter_*")) if it.is_file()]
    except OSError:
        return ()
    return tuple((file, it.st_ino, it.st_size, it.st_ctime_ns) for file, it in found)


def _is_in(adapter: LoRARequest, files: Files) -> bool:
    return adapter.lora_name.rpartition("@")[2].startswith(_hash(files))


@functools.lru_cache(4096)
def _hash(files: Files) -> str:
    """They are not mapped, since one that was then cut short would end this process."""
    digest = blake3()
    for file, _, size, _ in files:
        digest.update(repr((file.name, size)).encode())
        with suppress(OSError), file.open("rb") as reader:
            while piece := reader.read(1 << 20):
                digest.update(piece)
    return digest.hexdigest(16)
