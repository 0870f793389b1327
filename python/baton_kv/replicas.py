"""Ranks whose caches all hold the same bytes, as MLA's do under tensor parallelism.

Only the first has a pool, and it passes each block that it loads to the others. So pages are stored
and sent once, and to any other vLLM these ranks are one, whatever its own tensor parallelism.
"""

from collections.abc import Iterable

from vllm.distributed import get_tp_group

from .copy import Blocks
from .rank import Progress, Rank


class Replicas:
    def __init__(self, groups: list[Blocks]) -> None:
        self._groups = groups
        # The same on every rank, so that all take part in the same broadcasts.
        self._loading: set[str] = set()

    def begin(self, requests: Iterable[str]) -> None:
        self._loading.update(requests)

    def finish(self, first: Rank | None, aborted: set[str]) -> Progress:
        """Every rank calls this in every step. Only the first has a `Rank`."""
        if not self._loading:
            return Progress(set(), set(), [])
        ranks = get_tp_group()
        progress: Progress = ranks.broadcast_object(first and first.finish(aborted))
        for number, group in enumerate(self._groups):
            group.share([block for it, block in progress.filled if it == number], ranks.broadcast)
        self._loading -= progress.ended
        return progress
