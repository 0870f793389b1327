"""Tells Baton's worker what is cached, in vLLM's blocks and in the sidecar's pool.

Both are arrays of *slots*, and whatever takes a slot evicts what was in it. So a report gives each
slot that has changed, with its *label*: the gateway's name for the prefix that ends in that block.
"""

from array import array
from collections.abc import Iterable
from typing import Any
from weakref import WeakKeyDictionary

from blake3 import blake3
from vllm.v1.request import Request

from .cuts import Groups, Kind
from .failures import guarded
from .hooks import find, on_new_blocks

# Of the gateway's blocks. `crates/protocol/src/blocks.rs` names them.
NAMED_TOKENS = 16

Slots = dict[int, int | None]
_chains: WeakKeyDictionary[Request, list[bytes]] = WeakKeyDictionary()


def mark_of(image: str) -> int:
    """In the gateway's names, this stands for the first token of the image with that name."""
    return int(image[-8:], 16)


def label_blocks_of(job: Request) -> None:
    """A job's `cache_salt` is the name of its first block, and each next name follows from the last."""
    _chains[job] = [bytes.fromhex(job.cache_salt or "")]


def is_job(request: Request) -> bool:
    """Whether it has come over the engine link."""
    return request in _chains


def label(request: Request, end: int, group: int) -> int | None:
    """Only a worker's jobs have labels."""
    if (chain := _chains.get(request)) is None or end % NAMED_TOKENS:
        return None
    for start in range(len(chain) * NAMED_TOKENS, end, NAMED_TOKENS):
        ids = array("I", request.all_token_ids[start : start + NAMED_TOKENS])
        for it in request.mm_features:
            if 0 <= (place := it.mm_position.offset - start) < NAMED_TOKENS:
                ids[place] = mark_of(it.identifier)
        chain.append(blake3(ids.tobytes(), key=chain[-1] + bytes(16)).digest(16))
    return int.from_bytes(chain[end // NAMED_TOKENS - 1][:8], "little") ^ group


class Cached:
    def __init__(self, blocks: Any, groups: Groups) -> None:
        """`blocks` is vLLM's `BlockPool`."""
        self._groups = [
            {"number": it.number, "tokens": it.block_tokens, "needs_all": it.kind is Kind.FULL}
            for it in groups.all
            if it.is_cached
        ]
        # By whether they are of the pool.
        self._changed: dict[bool, Slots] = {False: {}, True: {}}
        self._emptied: set[bool] = set()
        names = "request", "blocks", "num_cached_blocks", "num_full_blocks", "kv_cache_group_id"
        cache = find(blocks, "cache_full_blocks", *names)

        def cache_full_blocks(**named: Any) -> None:
            cache(**named)
            request, table, first, last, group = map(named.__getitem__, names)
            self._label(request, table, first, last, group, named["block_size"])

        blocks.cache_full_blocks = cache_full_blocks
        on_new_blocks(blocks, lambda ids: self._changed[False].update(dict.fromkeys(ids)))

    def empty(self, stores: Iterable[bool] = (False, True)) -> None:
        for is_pool in stores:
            self._changed[is_pool] = {}
            self._emptied.add(is_pool)

    def follow_pool(self, is_new: bool, slots: Slots) -> None:
        self.empty([True] * is_new)
        self._changed[True] |= slots

    def take_reports(self) -> list[dict[str, object]]:
        """Each is a `Report` of `crates/vllm/src/worker/link.rs`."""
        reports: list[dict[str, object]] = []
        for is_pool, slots in self._changed.items():
            if slots or is_pool in self._emptied:
                store = {"is_pool": is_pool, "is_emptied": is_pool in self._emptied}
                changes = store | {"groups": self._groups, "slots": [*slots.items()]}
                reports.append({"Cached": changes})
                slots.clear()
        self._emptied.clear()
        return reports

    @guarded()
    def _label(
        self, request: Request, table: Any, first: int, last: int, group: int, block_tokens: int
    ) -> None:
        for place in range(first, last):
            if table[place].block_hash is not None:
                end = (place + 1) * block_tokens
                self._changed[False][table[place].block_id] = label(request, end, group)
