"""One worker's saves and loads. It runs on the worker's own thread, around each forward pass."""

import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, wait
from dataclasses import dataclass, field, replace
from threading import Thread
from typing import NamedTuple, cast

from .copy import BLOCKS_AT_ONCE, Blocks
from .cuts import Block
from .params import Holder
from .sidecar import Pages, Sidecar, Supervisor, TransferError, log

# Under way at once. Without Baton's gateway, a client could ask for them.
SAMPLES_MAX = 64

# How long running streams may wait for the pages of a save that no request depends on.
OPTIONAL_SAVE_SECONDS = 0.25

# How long loads may keep running streams waiting in one step. The rest is copied in later steps.
LOAD_SECONDS = 0.1

# How often a copy that takes longer than this says that it has got further.
REPORT_SECONDS = 0.25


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


@dataclass
class _Fetch:
    # The one that was asked, even if another has taken its place.
    sidecar: Sidecar
    id: int
    pages: Future[Pages]
    # The places of those that have yet to be copied, and their blocks.
    copies: list[tuple[int, Block]] = field(default_factory=list)
    on_progress: Callable[[], None] | None = None


class Rank:
    def __init__(self, number: int, groups: list[Blocks], supervisor: Supervisor) -> None:
        self.number, self.supervisor, self._groups = number, supervisor, groups
        self._page_bytes = max(it.block_bytes for it in groups)
        self._loads: dict[str, list[_Fetch]] = {}
        self._searches: dict[int, _Fetch] = {}
        self._unreported_searches: set[int] = set()
        # The answer to the last optional save that was given up.
        self._overdue: Future[Pages] | None = None
        # By their sources.
        self._samples: dict[str, Thread] = {}

    def clear(self, blocks: list[Block]) -> None:
        for group, block in blocks:
            self._groups[group].clear(block)

    def save(self, blocks_by_name: dict[str, Block], is_optional: bool = False) -> None:
        """Copies out the blocks that the pool lacks. vLLM may reuse them as soon as this returns."""
        if not blocks_by_name or (is_optional and self._overdue and not self._overdue.done()):
            return
        sidecar = self.supervisor.sidecar
        id, answer = sidecar.stage(list(blocks_by_name), is_optional)
        if is_optional and (wait([answer], OPTIONAL_SAVE_SECONDS).not_done or answer.exception()):
            self._overdue = answer
            return sidecar.unstage(id)
        try:
            pool, pages = answer.result()
        except TransferError as error:
            return log.warning("Baton cannot hand a prompt on: %s", error)
        places = zip(blocks_by_name.values(), pages, strict=True)
        wanted, report = [(page, it) for it, page in places if page is not None], _reporter(sidecar)
        for group, blocks, its_pages in self._by_group(wanted):
            group.copy_out(blocks, pool, its_pages, report)
            # The rest of a smaller group's page is sent too, and was another prompt's.
            pool[its_pages, group.block_bytes : self._page_bytes] = 0
        sidecar.filled(id)

    def begin(self, load: Load) -> None:
        sidecar = self.supervisor.sidecar
        source = load.sources[self.number] if load.sources else ""
        fetch = sidecar.complete if load.reuses else sidecar.fetch
        copies = list(enumerate(load.blocks))
        self._loads[load.request] = [
            _Fetch(sidecar, *fetch(load.names, source, load.promise), copies)
        ]

    def search(self, search: Search) -> None:
        sidecar, it = self.supervisor.sidecar, search.holder
        holder = it and {"address": it.sources[self.number], "wait_ms": it.wait_ms}
        names = search.names
        asked = sidecar.probe(names) if search.is_probe else sidecar.search(names, holder)
        self._searches[search.number] = _Fetch(sidecar, *asked)
        self._unreported_searches.add(search.number)

    def report_searches(self) -> list[tuple[int, list[int]]]:
        """The searches that have ended since the last call, each with the places that it found."""
        answers = {number: self._searches[number].pages for number in self._unreported_searches}
        ended = {number: it for number, it in answers.items() if it.done()}
        self._unreported_searches -= ended.keys()
        found = {number: [] if it.exception() else it.result().ids for number, it in ended.items()}
        return [(n, [i for i, id in enumerate(ids) if id is not None]) for n, ids in found.items()]

    def load_prefix(self, load: PrefixLoad) -> None:
        """From here on it is a fetch that has arrived."""
        found = self._searches.pop(load.search)
        self._loads.setdefault(load.request, []).append(replace(found, copies=load.copies))

    def drop_search(self, number: int) -> None:
        self._unreported_searches.discard(number)
        if search := self._searches.pop(number, None):
            search.sidecar.release(search.id)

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
        """Copies in what has arrived, for a step's turn.

        Each load ends exactly once. No NIC can reach vLLM's blocks, and no copy is under way between
        two steps, so an abort waits for nothing.
        """
        ended, failed, loads = aborted & self._loads.keys(), set(), self._loads
        arrived = [id for id in loads.keys() - aborted if all(it.pages.done() for it in loads[id])]
        until, filled = time.monotonic() + LOAD_SECONDS, list[Block]()
        for request in sorted(arrived, key=lambda id: sum(len(it.copies) for it in loads[id])):
            if error := next(filter(None, (it.pages.exception() for it in loads[request])), None):
                log.warning("Baton did not load %s: %s", request, error)
                failed.add(request)
            if error or all(self._copy_in(it, until, filled) for it in loads[request]):
                ended.add(request)
        for fetch in (it for request in ended for it in loads.pop(request)):
            fetch.sidecar.release(fetch.id)
        return Progress(ended, failed, filled)

    def _copy_in(self, fetch: _Fetch, until: float, filled: list[Block]) -> bool:
        """Returns whether it is all there."""
        pool, pages = fetch.pages.result()
        fetch.on_progress = on_progress = fetch.on_progress or _reporter(fetch.sidecar)
        while fetch.copies and time.monotonic() < until:
            copies, fetch.copies = fetch.copies[:BLOCKS_AT_ONCE], fetch.copies[BLOCKS_AT_ONCE:]
            wanted = [(cast(int, pages[place]), block) for place, block in copies]
            for group, blocks, its_pages in self._by_group(wanted):
                group.copy_in(blocks, pool, its_pages, on_progress)
            filled += (block for _, block in copies)
        return not fetch.copies

    def _by_group(
        self, copies: list[tuple[int, Block]]
    ) -> Iterator[tuple[Blocks, list[int], list[int]]]:
        """Takes pages with their blocks. Gives each group that has any, its blocks and their pages."""
        for number, group in enumerate(self._groups):
            if its := [(block, page) for page, (it, block) in copies if it == number]:
                yield group, [block for block, _ in its], [page for _, page in its]


def _reporter(sidecar: Sidecar) -> Callable[[], None]:
    """Tells of one copy's progress, once it has proved slow."""
    told_at = time.monotonic()

    def report() -> None:
        nonlocal told_at
        if (now := time.monotonic()) >= told_at + REPORT_SECONDS:
            told_at = now
            sidecar.copying()

    return report
