"""One worker's saves and loads. It runs on the worker's own thread, around each forward pass."""

from concurrent.futures import Future
from dataclasses import dataclass
from threading import Thread
from typing import cast

from .agent import Agent, Pages, Supervisor, TransferError, log
from .copy import Blocks

# Under way at once. Without Baton's gateway, a client could ask for them.
SAMPLES_MAX = 64


@dataclass
class Load:
    request: str
    blocks: list[int]
    names: list[str]
    # The source's agent for each rank. Empty if the request names none that will do.
    sources: list[str]


@dataclass
class _Fetch:
    load: Load
    # The one that was asked, even if another has taken its place.
    agent: Agent
    id: int
    pages: Future[Pages]


class Rank:
    def __init__(self, number: int, blocks: Blocks, supervisor: Supervisor) -> None:
        self.number, self.blocks, self.supervisor = number, blocks, supervisor
        self._fetches: dict[str, _Fetch] = {}
        # By their sources.
        self._samples: dict[str, Thread] = {}

    def save(self, blocks_by_name: dict[str, int]) -> None:
        """Copies out the blocks that the pool lacks. vLLM may reuse them as soon as this returns."""
        agent = self.supervisor.agent
        id, answer = agent.stage(list(blocks_by_name))
        try:
            pool, pages = answer.result()
        except TransferError as error:
            return log.warning("Baton cannot hand a prompt on: %s", error)
        places = zip(blocks_by_name.values(), pages, strict=True)
        wanted = {page: block for block, page in places if page is not None}
        self.blocks.copy_out(list(wanted.values()), pool, list(wanted))
        agent.filled(id)

    def begin(self, load: Load) -> None:
        agent = self.supervisor.agent
        source = load.sources[self.number] if load.sources else ""
        self._fetches[load.request] = _Fetch(load, agent, *agent.fetch(load.names, source))

    def prove(self, sample: Load) -> None:
        """Fetches its page and drops it. That ends on a thread of its own, as no step may follow."""
        agent = self.supervisor.agent
        source = sample.sources[self.number] if sample.sources else ""

        def fetch() -> None:
            id, pages = agent.fetch(sample.names, source)
            if error := pages.exception():
                log.warning("Baton did not load a sample: %s", error)
            agent.release(id)

        self._samples = {key: it for key, it in self._samples.items() if it.is_alive()}
        if source not in self._samples and len(self._samples) < SAMPLES_MAX:
            self._samples[source] = Thread(target=fetch, name="baton-sample", daemon=True)
            self._samples[source].start()

    def finish(self, aborted: set[str]) -> tuple[set[str], set[str]]:
        """Copies in what has arrived. Returns the loads that have ended, and those that failed.

        Each load ends exactly once. No NIC can reach vLLM's blocks, so an abort waits for nothing.
        """
        ended = {it for it, fetch in self._fetches.items() if it in aborted or fetch.pages.done()}
        failed = set()
        for request in ended:
            fetch = self._fetches.pop(request)
            if request not in aborted:
                try:
                    pool, pages = fetch.pages.result()
                    self.blocks.copy_in(fetch.load.blocks, pool, cast(list[int], pages))
                except TransferError as error:
                    log.warning("Baton did not load %s: %s", request, error)
                    failed.add(request)
            fetch.agent.release(fetch.id)
        return ended, failed
