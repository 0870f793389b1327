"""One worker's saves and loads. It runs on the worker's own thread, around each forward pass."""

import time
from collections.abc import Callable
from concurrent.futures import Future, wait
from dataclasses import dataclass, field, replace
from threading import Thread
from typing import cast

from .copy import BLOCKS_AT_ONCE, Blocks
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
    blocks: list[int]
    names: list[str]
    # The source's sidecar for each rank. Empty if the request names none that will do.
    sources: list[str]
    # Whether to look in this rank's own pool first.
    reuses: bool = False


@dataclass
class Search:
    """Asks a rank to pin as many of these pages as it can find, from the first on."""

    number: int
    names: list[str]
    holder: Holder | None


@dataclass
class PrefixLoad:
    """Copies what a search has found into `blocks`, but for its first `skipped` pages."""

    search: int
    request: str
    skipped: int
    blocks: list[int]


@dataclass
class _Fetch:
    # The one that was asked, even if another has taken its place.
    sidecar: Sidecar
    id: int
    pages: Future[Pages]
    # Those that have yet to be filled, from the pages after the first `skipped`.
    blocks: list[int] = field(default_factory=list)
    skipped: int = 0
    on_progress: Callable[[], None] | None = None


class Rank:
    def __init__(self, number: int, blocks: Blocks, supervisor: Supervisor) -> None:
        self.number, self.blocks, self.supervisor = number, blocks, supervisor
        self._fetches: dict[str, _Fetch] = {}
        self._searches: dict[int, _Fetch] = {}
        self._unreported_searches: set[int] = set()
        # The answer to the last optional save that was given up.
        self._overdue: Future[Pages] | None = None
        # By their sources.
        self._samples: dict[str, Thread] = {}

    def save(self, blocks_by_name: dict[str, int], is_optional: bool = False) -> None:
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
        wanted = {page: block for block, page in places if page is not None}
        self.blocks.copy_out(list(wanted.values()), pool, list(wanted), _reporter(sidecar))
        sidecar.filled(id)

    def begin(self, load: Load) -> None:
        sidecar = self.supervisor.sidecar
        source = load.sources[self.number] if load.sources else ""
        fetch = sidecar.complete if load.reuses else sidecar.fetch
        self._fetches[load.request] = _Fetch(sidecar, *fetch(load.names, source), load.blocks)

    def search(self, search: Search) -> None:
        sidecar, it = self.supervisor.sidecar, search.holder
        holder = it and {"address": it.sources[self.number], "wait_ms": it.wait_ms}
        self._searches[search.number] = _Fetch(sidecar, *sidecar.search(search.names, holder))
        self._unreported_searches.add(search.number)

    def report_searches(self) -> list[tuple[int, int]]:
        """The searches that have ended since the last call, each with how many pages it holds."""
        answers = {number: self._searches[number].pages for number in self._unreported_searches}
        ended = {number: it for number, it in answers.items() if it.done()}
        self._unreported_searches -= ended.keys()
        return [(key, 0 if it.exception() else len(it.result().ids)) for key, it in ended.items()]

    def load_prefix(self, load: PrefixLoad) -> None:
        """From here on it is a fetch that has arrived."""
        found = self._searches.pop(load.search)
        self._fetches[load.request] = replace(found, blocks=load.blocks, skipped=load.skipped)

    def drop_search(self, number: int) -> None:
        self._unreported_searches.discard(number)
        if search := self._searches.pop(number, None):
            search.sidecar.release(search.id)

    def prove(self, sample: Load) -> None:
        """Fetches its page and drops it. That ends on a thread of its own, as no step may follow."""
        sidecar = self.supervisor.sidecar
        source = sample.sources[self.number] if sample.sources else ""

        def fetch() -> None:
            id, pages = sidecar.fetch(sample.names, source)
            if error := pages.exception():
                log.warning("Baton did not load a sample: %s", error)
            sidecar.release(id)

        self._samples = {key: it for key, it in self._samples.items() if it.is_alive()}
        if source not in self._samples and len(self._samples) < SAMPLES_MAX:
            self._samples[source] = Thread(target=fetch, name="baton-sample", daemon=True)
            self._samples[source].start()

    def finish(self, aborted: set[str]) -> tuple[set[str], set[str]]:
        """Copies in what has arrived, for a step's turn. Returns the loads that have ended, and
        those that failed.

        Each load ends exactly once. No NIC can reach vLLM's blocks, and no copy is under way between
        two steps, so an abort waits for nothing.
        """
        ended, failed = aborted & self._fetches.keys(), set()
        arrived = [id for id, it in self._fetches.items() if it.pages.done() and id not in aborted]
        until = time.monotonic() + LOAD_SECONDS
        for request in sorted(arrived, key=lambda it: len(self._fetches[it].blocks)):
            fetch = self._fetches[request]
            if error := fetch.pages.exception():
                log.warning("Baton did not load %s: %s", request, error)
                failed.add(request)
            if error or self._copy_in(fetch, until):
                ended.add(request)
        for fetch in map(self._fetches.pop, ended):
            fetch.sidecar.release(fetch.id)
        return ended, failed

    def _copy_in(self, fetch: _Fetch, until: float) -> bool:
        """Returns whether it is all there."""
        pool, pages = fetch.pages.result()
        fetch.on_progress = on_progress = fetch.on_progress or _reporter(fetch.sidecar)
        while fetch.blocks and time.monotonic() < until:
            blocks, fetch.blocks = fetch.blocks[:BLOCKS_AT_ONCE], fetch.blocks[BLOCKS_AT_ONCE:]
            wanted = pages[fetch.skipped : fetch.skipped + len(blocks)]
            self.blocks.copy_in(blocks, pool, cast(list[int], wanted), on_progress)
            fetch.skipped += len(blocks)
        return not fetch.blocks


def _reporter(sidecar: Sidecar) -> Callable[[], None]:
    """Tells of one copy's progress, once it has proved slow."""
    told_at = time.monotonic()

    def report() -> None:
        nonlocal told_at
        if (now := time.monotonic()) >= told_at + REPORT_SECONDS:
            told_at = now
            sidecar.copying()

    return report
