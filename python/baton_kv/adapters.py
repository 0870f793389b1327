"""Names each LoRA adapter by a hash of its files.

vLLM knows an adapter by a name and a path, and reads the path again whenever it has evicted the
weights. So the engine gives every request an adapter of its own, `NAME@FILES.SETTINGS`. Pages and
vLLM's prefix cache go by that name, and no rank loads other files under it.

A load that failed inside a step would end the engine. So each is made before its step: see `Loaded`.
"""

import dataclasses
import functools
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from threading import Lock
from typing import Any

from blake3 import blake3
from msgspec.structs import replace
from vllm.lora.request import LoRARequest
from vllm.lora.utils import get_adapter_absolute_path
from vllm.v1.request import Request

from .failures import LOST_ADAPTER, fail, guarded
from .hooks import clip_chunks, find
from .media import NAME
from .sidecar import log

# These settings change no page by more than rounding.
FREE_TO_DIFFER = """max_loras max_cpu_loras max_lora_rank max_expert_lora_rank default_mm_loras
    fully_sharded_loras specialize_active_lora split_k_reduction"""

# After these calls of the engine's, a rank may have other adapters. A dummy batch removes them all.
EVICTING_CALLS = "add_lora", "remove_lora", "collective_rpc", "execute_dummy_batch"


def digest_of(adapter: LoRARequest) -> int:
    """An `AdapterDigest` of `crates/protocol/src/attachments.rs`."""
    return int.from_bytes(blake3(adapter.lora_name.encode()).digest(8), "little")


class Adapters:
    """The engine's. Every version that it has loaded stays, for the requests that began with it."""

    def __init__(self, settings: Any) -> None:
        names = {it.name for it in dataclasses.fields(settings)} - {*FREE_TO_DIFFER.split()}
        self._settings = [(it, getattr(settings, it)) for it in sorted(names)]
        self._versions: dict[int, LoRARequest] = {}
        # By the name and path that vLLM's API server gives it.
        self._current: dict[tuple[str, str], LoRARequest] = {}
        # None until the engine has had a request.
        self._loaded: Loaded | None = None
        # Requests are prepared on other threads than the engine's.
        self._lock = Lock()

    def by_digest(self, digest: int) -> LoRARequest | None:
        return self._versions.get(digest)

    def announce(self, served: list[tuple[str, str]]) -> dict[str, str]:
        """The names of those that it can serve, by their digests. Each is given with its path."""
        found = ((name, self._current.get((name, path))) for name, path in served)
        lost = self._loaded.lost if self._loaded else set()
        return {str(digest_of(it)): name for name, it in found if it and it not in lost}

    def stand_between(self, engine: Any) -> None:
        """`engine` is the class of vLLM's engine."""
        add, admit = find(engine, "add_lora"), find(engine, "add_request", "request")
        preprocess = find(engine, "preprocess_add_request", "request")

        def add_lora(core: Any, lora_request: LoRARequest) -> Any:
            is_added = add(core, own := self._read(lora_request))
            self._current[lora_request.name, lora_request.path] = own
            if self._loaded:
                self._loaded.lost.discard(own)
            return is_added

        def preprocess_add_request(core: Any, request: Any) -> Any:
            if given := request.lora_request:
                request.lora_request = own = self._own(given)
                for it in request.mm_features or ():
                    if (name := NAME.fullmatch(it.identifier)) and name["adapter"]:
                        it.identifier = f"{own.name}:{name['item']}"
            return preprocess(core, request)

        @functools.wraps(admit)
        def add_request(core: Any, *arguments: Any, **named: Any) -> None:
            self._loaded = self._loaded or Loaded(core.scheduler, core.model_executor)
            admit(core, *arguments, **named)

        def doubting(call: Callable[..., Any]) -> Callable[..., Any]:
            @functools.wraps(call)
            def doubt_and_call(*arguments: Any, **named: Any) -> Any:
                if self._loaded:
                    self._loaded.doubt()
                return call(*arguments, **named)

            return doubt_and_call

        engine.add_lora, engine.add_request = add_lora, add_request
        engine.preprocess_add_request = preprocess_add_request
        for name in EVICTING_CALLS:
            setattr(engine, name, doubting(find(engine, name)))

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
            own.lora_int_id = known.lora_int_id if known else len(self._versions) + 1
            self._versions[digest] = own
        return own


class Loaded:
    """Which adapters every rank has in memory. A step gets a request only once they have its adapter."""

    def __init__(self, scheduler: Any, executor: Any) -> None:
        self._scheduler, self._executor = scheduler, executor
        self._ids: set[int] = set()
        # Those whose last load has failed.
        self.lost: set[LoRARequest] = set()
        # The step that is being planned, and its adapters so far.
        self._step, self._in_step = -1, set[LoRARequest]()

        @guarded(0)
        def clip_chunk(request: Request, computed: int, wanted: int) -> Any:
            tokens = clip(request, computed, wanted)
            return 0 if tokens and request.lora_request and not self._load(request) else tokens

        clip = clip_chunks(scheduler, clip_chunk)

    def doubt(self) -> None:
        """The ranks may have evicted any of them."""
        self._ids = set()

    def _load(self, request: Request) -> bool:
        adapter, scheduler = request.lora_request, self._scheduler
        assert adapter
        if self._step != scheduler.current_step:
            self._step, self._in_step = scheduler.current_step, set()
        if adapter.lora_int_id not in self._ids:
            if len(self._in_step) >= scheduler.lora_config.max_cpu_loras:
                return False
            self.doubt()
            replies = self._executor.collective_rpc(_load_last, args=([*self._in_step, adapter],))
            self._ids = set.intersection(*(ids for ids, _ in replies))
            if error := next((error for _, error in replies if error), None):
                log.error(
                    "Baton cannot serve the adapter %s, so load it again: %s", adapter.name, error
                )
                self.lost.add(adapter)
                fail(request, LOST_ADAPTER)
                return False
            self.lost.discard(adapter)
        self._in_step.add(adapter)
        return True


def _load_last(worker: Any, adapters: list[LoRARequest]) -> tuple[set[int], str | None]:
    """Each rank runs this. It has the others, which are touched so that the last evicts none of them.

    Returns the IDs that it then has, and any error. To raise that would leave other ranks' replies unread.
    """
    try:
        for it in adapters:
            worker.add_lora(it)
    except Exception as error:  # noqa: BLE001 - the files may hold anything
        worker.remove_lora(adapters[-1].lora_int_id)
        return worker.list_loras(), repr(error)
    return worker.list_loras(), None


def load_only_what_is_named() -> None:
    """In each rank, which reads the files itself, and perhaps on another machine."""
    from vllm.lora.worker_manager import WorkerLoRAManager

    load = find(WorkerLoRAManager, "_load_adapter", "lora_request")

    def load_adapter(manager: Any, lora_request: LoRARequest) -> Any:
        files = _look_at(folder := get_adapter_absolute_path(lora_request.path))
        if _is_in(lora_request, files):
            weights = load(manager, replace(lora_request, lora_path=folder))
            if files == _look_at(folder):
                return weights
        raise ValueError(f"the files in {folder} have changed")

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
