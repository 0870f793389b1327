"""Ranks whose caches all hold the same bytes, as MLA's do under tensor parallelism.

Only the first has a pool, and it passes each block that it loads to the others. So pages are stored
and sent once, and to any other vLLM these ranks are one, whatever its own tensor parallelism.
"""

from collections.abc import Iterable

from vllm.distributed import get_tp_group

from .copies import in_batches
from .copy import Copier
from .rank import Progress, Rank


class Replicas:
    def __init__(self, copier: Copier) -> None:
        self._copier, self._rows = copier, copier.rows(copier.batch_pages)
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
        for number, copies in in_batches(enumerate(progress.filled), self._copier):
            group, blocks = self._copier.groups[number], [block for _, block in copies]
            ranks.broadcast(rows := group.gather(blocks, self._rows))
            group.scatter(blocks, rows)
        self._loading -= progress.ended
        return progress
