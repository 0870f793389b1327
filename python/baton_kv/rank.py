"""What one worker asks of its sidecar, around each forward pass. `copies.py` does the rest."""

import itertools
from dataclasses import dataclass
from threading import Thread
from typing import NamedTuple

from .copies import Fetch, Loading, Saving
from .copy import Copier
from .cuts import Block
from .failures import guarded
from .params import Holder
from .sidecar import Supervisor, log

# Under way at once. Without Baton's gateway, a client could ask for them.
SAMPLES_MAX = 64

# A prompt is fetched in pieces, each under a ticket of its own. So one is checked and loaded while the
# next is sent, and only the last is left when prefill ends.
PIECE_BYTES_MIN = 64 << 20
PIECES_MAX = 16
# A source tells one prompt's pieces by their promise. From this one on, it waits for none.
MADE_UP_PROMISE = 1 << 63


@dataclass
class Load:
    request: str
    blocks: list[Block]
    names: list[str]
    # The source's sidecar for each rank. Empty if the request names none that will do.
    sources: list[str]
    promise: int | None = None
    # Whether to look in this rank's own pool first.
    reuses: bool = False


@dataclass
class Search:
    """Asks a rank to pin as many of these pages as it can find, from the first on."""

    number: int
    request: str
    names: list[str]
    holder: Holder | None
    # It then pins none, and asks only which of them are in the rank's own pool.
    is_probe: bool = False


@dataclass
class PrefixLoad:
    """Copies pages that a search has found, each by its place in that search, into blocks."""

    search: int
    request: str
    copies: list[tuple[int, Block]]


class Progress(NamedTuple):
    """The loads that have ended in one step, those of them that failed, and the blocks it filled."""

    ended: set[str]
    failed: set[str]
    filled: list[Block]


class Rank:
    def __init__(self, number: int, copier: Copier, supervisor: Supervisor) -> None:
        self.number, self.supervisor, self._copier = number, supervisor, copier
        self.saving = Saving(copier)
        self._loads: dict[str, list[Loading]] = {}
        self._failed: set[str] = set()
        self._promises = itertools.count(MADE_UP_PROMISE)
        self._searches: dict[int, Fetch] = {}
        self._unreported_searches: set[int] = set()
        # By their sources.
        self._samples: dict[str, Thread] = {}

    def clear(self, blocks: list[Block]) -> None:
        for number in {group for group, _ in blocks}:
            self._copier.groups[number].clear([block for it, block in blocks if it == number])

    def save(self, blocks: dict[str, Block], changing: set[Block], is_optional: bool) -> None:
        self.saving.begin(self.supervisor.sidecar, blocks, changing, is_optional)

    def _fail_load(self, load: Load | PrefixLoad) -> None:
        """vLLM keeps its blocks until it is told that their load has ended."""
        self._loads.setdefault(load.request, [])
        self._failed.add(load.request)

    @guarded(_fail_load)
    def begin(self, load: Load) -> None:
        sidecar, pages, promise = self.supervisor.sidecar, len(load.names), load.promise
        source = load.sources[self.number] if load.sources else ""
        ask = sidecar.complete if load.reuses else sidecar.fetch
        size = max(-(-pages // PIECES_MAX), -(-PIECE_BYTES_MIN // self._copier.page_bytes))
        if promise is None and size < pages:
            promise = next(self._promises)
        for first in range(0, pages, size):
            piece = slice(first, first + size)
            fetch = Fetch(sidecar, *ask(load.names[piece], source, promise))
            try:
                self._load(load.request, fetch, [*enumerate(load.blocks[piece])])
            except Exception:
                sidecar.release(fetch.id)
                raise

    @guarded()
    def search(self, search: Search) -> None:
        sidecar, it = self.supervisor.sidecar, search.holder
        holder = it and {"address": it.sources[self.number], "wait_ms": it.wait_ms}
        names = search.names
        asked = sidecar.probe(names) if search.is_probe else sidecar.search(names, holder)
        self._searches[search.number] = Fetch(sidecar, *asked)
        self._unreported_searches.add(search.number)

    def report_searches(self) -> list[tuple[int, list[int]]]:
        """The searches that have ended since the last call, each with the places that it found."""
        answers = {number: self._searches[number].pages for number in self._unreported_searches}
        ended = {number: it for number, it in answers.items() if it.done()}
        self._unreported_searches -= ended.keys()
        found = {number: [] if it.exception() else it.result().ids for number, it in ended.items()}
        return [(n, [i for i, id in enumerate(ids) if id is not None]) for n, ids in found.items()]

    @guarded(_fail_load)
    def load_prefix(self, load: PrefixLoad) -> None:
        """From here on it is a fetch that has arrived."""
        self._load(load.request, self._searches[load.search], load.copies)
        del self._searches[load.search]

    def drop_search(self, number: int) -> None:
        self._unreported_searches.discard(number)
        if search := self._searches.pop(number, None):
            search.sidecar.release(search.id)

    @guarded()
    def prove(self, sample: Load) -> None:
        """Fetches its page and drops it. That ends on a thread of its own, as no step may follow."""
        sidecar = self.supervisor.sidecar
        source = sample.sources[self.number] if sample.sources else ""

        def fetch() -> None:
            id, pages = sidecar.fetch(sample.names, source, None)
            if error := pages.exception():
                log.warning("Baton did not load a sample: %s", error)
            sidecar.release(id)

        self._samples = {key: it for key, it in self._samples.items() if it.is_alive()}
        if source not in self._samples and len(self._samples) < SAMPLES_MAX:
            self._samples[source] = Thread(target=fetch, name="baton-sample", daemon=True)
            self._samples[source].start()

    def finish(self, aborted: set[str]) -> Progress:
        """Each load ends exactly once, when no copy can write its blocks any more. vLLM keeps them
        until then, even after an abort.
        """
        # Blocks that were set aside give their memory back.
        self.saving.under_way()
        filled = list[Block]()
        for request, pieces in self._loads.items():
            error = next(filter(None, map(Loading.error, pieces)), None)
            if error and request not in aborted and request not in self._failed:
                log.warning("Baton did not load %s: %s", request, error)
                self._failed.add(request)
            elif request in aborted:
                self._failed.discard(request)
            for piece in pieces if error or request in aborted else ():
                piece.stop()
            pieces[:] = [it for it in pieces if not it.end(filled)]
        ended = {request for request, pieces in self._loads.items() if not pieces}
        failed, self._failed = self._failed & ended, self._failed - ended
        for request in ended:
            del self._loads[request]
        return Progress(ended, failed, filled)

    def _load(self, request: str, fetch: Fetch, blocks: list[tuple[int, Block]]) -> None:
        self._loads.setdefault(request, []).append(Loading(self._copier, fetch, blocks))
