"""Which of a request's blocks are handed off. This is the one rule for every kind of cache.

vLLM has a table of blocks for each *group* of layers. A hand-off has a *cut*: the number of tokens
that decode will not compute. Its pages are the blocks that each group's manager still needs there.

    tokens           0 ................................ cut
    full attention   [trunk][trunk][trunk][trunk][tail.]
    a window                       [tail.][tail.][tail.]
    a state or ring                              [tail.]

The *trunk* is of use at any later cut too. The *tail* is all the rest.
"""

import enum
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any, NamedTuple

from vllm.config import VllmConfig
from vllm.v1.core.kv_cache_manager import KVCacheManager
from vllm.v1.request import Request


class Kind(enum.Enum):
    FULL = enum.auto()
    WINDOW = enum.auto()
    # Of a recurrent layer.
    STATE = enum.auto()
    # The tokens that have yet to be compressed.
    RING = enum.auto()


# By the exact class of a group's manager, since a subclass may keep other blocks.
KINDS = {
    "FullAttentionManager": Kind.FULL,
    "SlidingWindowManager": Kind.WINDOW,
    "DFlashSlidingWindowManager": Kind.WINDOW,
    "ChunkedLocalAttentionManager": Kind.WINDOW,
    "MambaManager": Kind.STATE,
    "CircularBufferManager": Kind.RING,
}

# A group's number, and the ID of one of vLLM's blocks. Groups overlay one another in memory.
Block = tuple[int, int]
Tables = tuple[list[int], ...]
# It stands in a table for each block that the manager does not need.
NULL_BLOCK = 0


class Page(NamedTuple):
    """Its bytes depend on the tokens before `end`. Pages sort in the order in which they fill."""

    end: int
    group: int
    # The first token of its block, or 0 for a state or a ring.
    start: int
    # In its group's table.
    place: int


@dataclass(frozen=True)
class Group:
    number: int
    kind: Kind
    block_tokens: int
    # Whether vLLM's prefix cache keeps its blocks. If not, they depend on where the cut is.
    is_cached: bool
    skipped_tokens: Callable[[int], int]
    # The most that a stream holds, unless it is of full attention.
    blocks_max: int

    def pages(self, start: int, cut: int) -> Iterator[Page]:
        """Those that are needed at `cut`, by a request that has its first `start` tokens."""
        size = self.block_tokens
        if self.kind in (Kind.STATE, Kind.RING):
            yield Page(cut, self.number, 0, (cut - 1) // size if self.kind is Kind.STATE else 0)
            return
        first = max(self.skipped_tokens(cut), start if self.is_cached else 0) // size
        for place in range(first, -(-cut // size)):
            end = min(cut, (place + 1) * size) if self.is_cached else cut
            yield Page(end, self.number, place * size, place)


class Groups:
    """A vLLM's groups, as its scheduler has them."""

    def __init__(self, config: VllmConfig, manager: KVCacheManager) -> None:
        managers: list[Any] = list(manager.coordinator.single_type_managers)
        cache = manager.kv_cache_config
        cached = cache.prefix_cacheable_group_ids
        self.all = [_group(config, it, it.kv_cache_group_id in cached) for it in managers]
        # A drafter's cache depends on so many tokens after each position.
        self.lookahead: int = config.num_prefill_lookahead_tokens
        # vLLM resumes from a cached prefix only at a multiple of this.
        self.alignment: int = managers[0].scheduler_block_size
        # After such a hit it computes so many tokens again, to rebuild the groups that it lacks.
        specs: list[Any] = [getattr(it, "kv_cache_spec", it) for it in cache.kv_cache_groups]
        self.replay_tokens: int = max(it.prefix_replay_tokens for it in specs)
        # What holds the tokens so far cannot be wound back, so prefill must stop at the cut.
        self.must_stop = any(it.kind is Kind.STATE or not it.is_cached for it in self.all)

    def cut(self, tokens: int) -> int:
        """Decode computes the last token, or all that a drafter looks ahead.

        vLLM must end a step with a state's block, and cannot end one within the lookahead. It would
        wait for ever if decode began before such an end.
        """
        sizes = [it.block_tokens for it in self.all if it.kind is Kind.STATE]
        # On a CPU, vLLM's Gated DeltaNet ends the engine if a prompt has only one token.
        if sizes and tokens - max(1, self.lookahead) < 2:
            return 0
        ends = (tokens - 1 - (tokens - 1) % size for size in sizes)
        return min(tokens - 1, max(1, tokens - self.lookahead, *ends))

    def footprint(self) -> dict[str, int]:
        """What a stream holds, as `crates/vllm/src/worker/footprint.rs` has it."""
        full, windows, others = (
            [it for it in self.all if it.kind in kinds]
            for kinds in ([Kind.FULL], [Kind.WINDOW], [Kind.STATE, Kind.RING])
        )
        size = max(it.block_tokens for it in full + windows or others)
        return {
            "block_tokens": size,
            "full": sum(-(-size // it.block_tokens) for it in full),
            "windows": sum(-(-size // it.block_tokens) for it in windows),
            "windows_max": sum(it.blocks_max for it in windows),
            "fixed": sum(it.blocks_max for it in others),
        }

    def aligned(self, tokens: int) -> int:
        return tokens - tokens % self.alignment

    def pages(self, start: int, cut: int) -> list[Page]:
        """Those of a hand-off, for a request that has its first `start` tokens."""
        return self.trunk(start, cut) + self.tail(start, cut)

    def trunk(self, start: int, end: int) -> list[Page]:
        """The whole blocks of full attention that end after `start`, and by `end`."""
        full = (it for it in self.all if it.kind is Kind.FULL)
        return sorted(page for it in full for page in it.pages(start, end - end % it.block_tokens))

    def tail(self, start: int, cut: int) -> list[Page]:
        pages: list[Page] = []
        for it in self.all if start < cut else ():
            pages += it.pages(max(start, cut) if it.kind is Kind.FULL else start, cut)
        return sorted(pages)

    def checkpoint(self, start: int, cut: int) -> list[Page]:
        """The part of the tail at an aligned cut that a prefix hit needs. vLLM rebuilds the rest."""
        return [it for it in self.tail(start, cut) if self.all[it.group].is_cached]


def _group(config: VllmConfig, manager: Any, is_cached: bool) -> Group:
    kind, size = KINDS[type(manager).__name__], manager.block_size
    skipped, context = manager.get_num_skipped_tokens, config.model_config.max_model_len
    # Chunked attention reaches furthest just before it skips a chunk.
    reach = max(it - skipped(it) for it in (context, max(0, skipped(context) - 1)))
    # A state that is prefix-cached moves to a new block at each block's end.
    states = 1 + config.cache_config.enable_prefix_caching
    blocks_max = {
        Kind.STATE: states + getattr(manager, "num_speculative_blocks", 0),
        Kind.RING: 1,
    }.get(kind, -(-(reach + 1) // size) + 1)
    return Group(manager.kv_cache_group_id, kind, size, is_cached, skipped, blocks_max)


def blocks_of(pages: list[Page], tables: Tables) -> dict[Page, Block]:
    """Leaves out each page whose block the manager has given up."""
    ids = {page: tables[page.group][page.place] for page in pages}
    return {page: (page.group, id) for page, id in ids.items() if id != NULL_BLOCK}


def reads_no_cache(request: Request) -> bool:
    """vLLM loads nothing for a request that wants its prompt's logprobs."""
    return bool(getattr(request, "skip_reading_prefix_cache", None)) or (
        getattr(request, "prefix_cache_hit_limit", None) is not None
    )
