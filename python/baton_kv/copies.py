"""The saves and loads that are under way in one rank. No step waits for them, or for the sidecar.

    save    stage ── answer ──▶ copy each batch ── its event ──▶ filled: the sidecar seals and sends it
    load    fetch ── answer ──▶ copy each batch ── every event ──▶ pages released, and vLLM is told

A late copy is a late write, so pages and blocks are given up only after its event.
Answers come on the thread that watches the sidecar, which must send nothing: that could block it.
"""

import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future
from dataclasses import dataclass, field
from functools import partial
from threading import Lock
from typing import NamedTuple, cast

from .copy import Copier, Source
from .cuts import Block
from .sidecar import Pages, Sidecar, log

# Optional saves are left out while so many stages have no answer, or they would fill the socket.
UNANSWERED_MAX = 64

# How often a copy that takes longer than this says that it has got further.
REPORT_SECONDS = 0.25


class Fetch(NamedTuple):
    # The one that was asked, even if another has taken its place.
    sidecar: Sidecar
    id: int
    pages: Future[Pages]


@dataclass
class _Batch:
    stage: Fetch
    # Each with its place in the stage.
    names: dict[str, int]
    source: Source
    # Ends when nothing reads its source any more.
    copied: Future[None] = field(default_factory=Future)
    # Where it is in the copier's `aside`, once it has been set aside.
    first_row: int | None = None

    def is_aside(self) -> bool:
        return self.first_row is not None

    def coming(self) -> Iterable[str]:
        """Leaves out the names for which the pool had no room."""
        answer = self.stage.pages
        if not answer.done() or answer.exception():
            return self.names
        return (it for it, place in self.names.items() if answer.result().ids[place] is not None)


class Saving:
    """Blocks are read after their step, while later steps run. So those must not write them."""

    def __init__(self, copier: Copier) -> None:
        self._copier = copier
        self._batches: list[_Batch] = []

    def begin(
        self, sidecar: Sidecar, blocks: dict[str, Block], changing: set[Block], is_optional: bool
    ) -> None:
        """Copies out those that the pool lacks, as they are after what the caller has queued."""
        if not blocks:
            return
        batches, copier = self.under_way(), self._copier
        unanswered = {it.stage for it in batches if not it.stage.pages.done()}
        if is_optional and (len(unanswered) >= UNANSWERED_MAX or self._find_room(1) is None):
            return
        coming = {name for it in batches if it.stage.sidecar is sidecar for name in it.coming()}
        if not (names := [it for it in blocks if it not in coming]):
            return
        stage, written = Fetch(sidecar, *sidecar.stage(names, is_optional)), copier.mark()
        new, kept = [], []
        for is_changing in (False, True):
            wanted = ((place, blocks[name]) for place, name in enumerate(names))
            wanted = (it for it in wanted if (it[1] in changing) == is_changing)
            for group, copies in in_batches(wanted, copier):
                source = Source(copier.groups[group], [block for _, block in copies], written)
                new.append(_Batch(stage, {names[place]: place for place, _ in copies}, source))
                kept += [new[-1]] * is_changing
        self._batches += new
        stage.pages.add_done_callback(lambda _: self._copy(stage, new, is_optional))
        self._set_aside(kept)

    def protect(self, reused: set[int]) -> None:
        """Call it before anything writes those blocks for their next owners."""
        batches = (it for it in self.under_way() if not it.is_aside())
        self._set_aside([it for it in batches if not reused.isdisjoint(it.source.blocks)])

    def under_way(self) -> list[_Batch]:
        """Raises the error of a copy that has failed, which ends the engine."""
        self._batches = [it for it in self._batches if not it.copied.done() or it.copied.result()]
        return self._batches

    def _set_aside(self, batches: list[_Batch]) -> None:
        for batch in batches:
            while (row := self._find_room(len(batch.names))) is None:
                next(it for it in self._batches if it.is_aside()).copied.result()
            if not batch.copied.done():
                batch.first_row = row
                self._copier.set_aside(batch.source, row)

    def _find_room(self, pages: int) -> int | None:
        """The first run of so many free rows in the copier's `aside`."""
        batches, row = self.under_way(), 0
        taken = [(it.first_row, len(it.names)) for it in batches if it.first_row is not None]
        for first, count in sorted(taken):
            if first - row >= pages:
                break
            row = first + count
        return row if row + pages <= len(self._copier.aside) else None

    def _copy(self, stage: Fetch, batches: list[_Batch], is_optional: bool) -> None:
        sidecar, id, answer = stage
        if (error := answer.exception()) and not is_optional:
            log.warning("Baton cannot hand a prompt on: %s", error)
        ids = [] if error else answer.result().ids
        unfilled, lock, report = {*ids} - {None}, Lock(), _reporter(sidecar)

        def fill(pages: list[int | None]) -> None:
            with lock:
                unfilled.difference_update(pages)
                sidecar.filled(id, [it for it in pages if it is not None] if unfilled else None)
                report()

        if not (error or unfilled):
            self._copier.savers.submit(sidecar.filled, id)
        for batch in batches:
            pages = [ids[place] for place in batch.names.values() if ids]
            if all(it is None for it in pages):
                batch.copied.set_result(None)
            else:
                pool = answer.result().pool
                copy = self._copier.save(batch.source, pool, pages, partial(fill, pages))
                copy.add_done_callback(partial(_pass_on, batch.copied))


class Loading:
    """Copies the pages of a fetch, each by its place there, into blocks that nothing else may touch."""

    def __init__(self, copier: Copier, fetch: Fetch, blocks: Iterable[tuple[int, Block]]) -> None:
        self._copier, self.fetch = copier, fetch
        self._batches, self._unused = list(in_batches(blocks, copier)), copier.mark()
        self._lock = Lock()
        # None until its pages have arrived, or it has been stopped.
        self._copies: dict[Future[None], list[Block]] | None = None
        fetch.pages.add_done_callback(self._copy)

    def error(self) -> BaseException | None:
        return self.fetch.pages.exception() if self.fetch.pages.done() else None

    def stop(self) -> None:
        """A copy that has begun goes on, and `end` waits for it."""
        with self._lock:
            self._copies = {it: of for it, of in (self._copies or {}).items() if not it.cancel()}

    def end(self, filled: list[Block]) -> bool:
        """Releases its pages, if no copy is left. Adds the blocks that have been filled since last time."""
        with self._lock:
            if self._copies is None:
                return False
            for copy in [it for it in self._copies if it.done()]:
                copy.result()
                filled += self._copies.pop(copy)
        if not self._copies:
            self.fetch.sidecar.release(self.fetch.id)
        return not self._copies

    def _copy(self, answer: Future[Pages]) -> None:
        with self._lock:
            if self._copies is not None or answer.exception():
                return
            (pool, ids), copier, copies = answer.result(), self._copier, {}
            report = _reporter(self.fetch.sidecar)
            for group, blocks in self._batches:
                by_page = [(cast(int, ids[place]), block) for place, block in blocks]
                copy = copier.load(copier.groups[group], by_page, pool, self._unused, report)
                copies[copy] = [(group, block) for _, block in blocks]
            self._copies = copies


def in_batches(
    blocks: Iterable[tuple[int, Block]], copier: Copier
) -> Iterator[tuple[int, list[tuple[int, int]]]]:
    """Takes blocks with their places. Each batch is of one group, in the order given."""
    by_group: dict[int, list[tuple[int, int]]] = {}
    for place, (group, block) in blocks:
        by_group.setdefault(group, []).append((place, block))
        if len(by_group[group]) == copier.batch_pages:
            yield group, by_group.pop(group)
    yield from by_group.items()


def _pass_on(target: Future[None], ended: Future[None]) -> None:
    target.set_exception(error) if (error := ended.exception()) else target.set_result(None)


def _reporter(sidecar: Sidecar) -> Callable[[], None]:
    """Tells of a save's or a load's progress, once it has proved slow."""
    told_at = time.monotonic()

    def report() -> None:
        nonlocal told_at
        if (now := time.monotonic()) >= told_at + REPORT_SECONDS:
            told_at = now
            sidecar.copying()

    return report
