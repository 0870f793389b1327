"""As `--worker-extension-cls`, watches the connector from inside vLLM's engine.

It changes nothing until one of these files is in the folder `PROBE`, and writes its notes there.

    bytes     a checksum of each block as it is saved, once it has been loaded, and 30 ms later.
              They are queued on the model's stream, and nothing waits for them
    control   a block that is being saved is no longer set aside, which must give wrong pages
"""

import json
import os
import time
from collections.abc import Callable
from functools import cache, partialmethod
from pathlib import Path
from queue import SimpleQueue
from threading import Thread
from typing import Any

import torch

from baton_kv.copies import Saving
from baton_kv.copy import Copier
from baton_kv.cuts import Block
from baton_kv.rank import Rank

FOLDER, now = Path(os.environ["PROBE"]), time.monotonic
BLOCKS_AT_ONCE, LATER_S = 128, 0.03
Named = list[tuple[str, Block]]


def wrap(owner: type, name: str) -> Callable[[Callable[..., Any]], None]:
    """The function takes the method's place, and gets the method after `self`."""
    return lambda it: setattr(owner, name, partialmethod(it, getattr(owner, name)))


@cache
def weights(count: int, device: torch.device) -> torch.Tensor:
    draws = torch.Generator().manual_seed(1)
    return (torch.randint(1 << 61, [count], device="cpu", generator=draws) * 2 + 1).to(device)


def watch_bytes() -> None:
    notes = SimpleQueue[Any]()
    loads: dict[str, Named] = {}
    searches: dict[int, list[str]] = {}
    aborted: set[str] = set()
    watched: list[tuple[float, Named]] = []

    def note(kind: str, copier: Copier, blocks: Named) -> None:
        for number, group in enumerate(copier.groups):
            own = [(name.partition(" ")[0], it[1]) for name, it in blocks if it[0] == number]
            for first in range(0, len(own), BLOCKS_AT_ONCE):
                names, ids = zip(*own[first : first + BLOCKS_AT_ONCE], strict=True)
                with torch.inference_mode():
                    words = group.gather(ids, copier.rows(len(ids))).view(torch.int64)
                    mixed = (words ^ (words >> 31)) * weights(words.shape[1], words.device)
                    sums = torch.empty(
                        len(ids), dtype=torch.int64, device="cpu", pin_memory=words.is_cuda
                    )
                    sums.copy_(mixed.sum(1), non_blocking=True)
                notes.put((kind, now(), names, sums, copier.mark()))

    def write() -> None:
        with (FOLDER / f"{os.getpid()}.sums").open("a") as file:
            while True:
                *head, sums, event = notes.get()
                event.synchronize()
                print(json.dumps([*head, sums.tolist()]), file=file, flush=True)

    @wrap(Saving, "begin")
    def _(self: Any, inner: Any, sidecar: Any, blocks: dict[str, Block], *rest: Any) -> None:
        note("saved", self._copier, [*blocks.items()])
        while watched and watched[0][0] < now():
            note("later", self._copier, watched.pop(0)[1])
        inner(self, sidecar, blocks, *rest)

    @wrap(Saving, "protect")
    def _(self: Any, inner: Any, reused: set[int]) -> None:
        for _, blocks in watched:
            blocks[:] = [it for it in blocks if it[1][1] not in reused]
        inner(self, reused)

    @wrap(Rank, "begin")
    def _(self: Any, inner: Any, load: Any) -> None:
        loads.setdefault(load.request, []).extend(zip(load.names, load.blocks, strict=True))
        inner(self, load)

    @wrap(Rank, "search")
    def _(self: Any, inner: Any, search: Any) -> None:
        searches[search.number] = search.names
        inner(self, search)

    @wrap(Rank, "load_prefix")
    def _(self: Any, inner: Any, load: Any) -> None:
        if names := searches.pop(load.search, None):
            loads.setdefault(load.request, []).extend((names[at], it) for at, it in load.copies)
        inner(self, load)

    @wrap(Rank, "finish")
    def _(self: Any, inner: Any, finished: set[str]) -> Any:
        aborted.update(finished & loads.keys())
        progress = inner(self, finished)
        for request in progress.ended:
            blocks = loads.pop(request, [])
            if request not in progress.failed and request not in aborted:
                note("loaded", self._copier, blocks)
                # A group's last block is still to be filled.
                lasts = {block[0]: block for _, block in blocks}.values()
                watched.append((now() + LATER_S, [it for it in blocks if it[1] not in lasts]))
        return progress

    Thread(target=write, daemon=True).start()


def spoil() -> None:
    wrap(Saving, "_set_aside")(lambda *_: None)


def follow() -> None:
    waiting = {"bytes": watch_bytes, "control": spoil}
    while waiting:
        for name in [it for it in waiting if (FOLDER / it).exists()]:
            waiting.pop(name)()
        time.sleep(0.25)


def start() -> None:
    Thread(target=follow, daemon=True).start()


class Probe:
    start()
    os.register_at_fork(after_in_child=start)
