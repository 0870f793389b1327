"""Where a link's orders wait for images, which take long to process. Each tenant's wait apart."""

from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any

from .jobs import IMAGES


@dataclass
class _Job:
    lane: str | None
    # The first is its start.
    orders: list[Future[None]] = field(default_factory=list)


class Lanes:
    def __init__(self) -> None:
        self._jobs: dict[int | None, _Job] = {}
        self._threads: dict[str | None, ThreadPoolExecutor] = {}

    def run(self, order: dict[str, Any], obey: Callable[[], None]) -> None:
        """Only a job with images, and its later orders, leave the caller's thread."""
        self._forget_what_is_done()
        if images := order.get("start", {}).get(IMAGES):
            self._jobs[order["job"]] = job = _Job(images[0].get("lane"))
            self._threads.setdefault(job.lane, ThreadPoolExecutor(1, "baton-lane"))
        if order.get("job") not in self._jobs:
            obey()
            return
        job = self._jobs[order["job"]]
        # Its worker no longer counts a job that it has stopped, so one that is waiting is dropped.
        if order.get("stop") and job.orders[0].cancel():
            for it in job.orders:
                it.cancel()
        else:
            job.orders.append(self._threads[job.lane].submit(obey))

    def close(self) -> None:
        """Returns when no order is under way."""
        for thread in self._threads.values():
            thread.shutdown(cancel_futures=True)

    def _forget_what_is_done(self) -> None:
        self._jobs = {id: it for id, it in self._jobs.items() if not it.orders[-1].done()}
        for lane in self._threads.keys() - {it.lane for it in self._jobs.values()}:
            self._threads.pop(lane).shutdown(wait=False)
