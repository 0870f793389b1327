"""One round of each kind of fault, for a fleet under load."""

import asyncio
import random
import signal
from collections import Counter
from itertools import cycle
from pathlib import Path

import psutil
from rig import IS_GPU, Node, Vllm, send

PATIENCE_S = 60 if IS_GPU else 200
LATE_WRITES = ["delay-writes", "hold-writes", "tear-writes", "duplicate-writes", "reorder-writes"]
LATE_WRITES += ["stall-copies", "delay-fences"]


async def nap(least_s: float, most_s: float) -> None:
    await asyncio.sleep(random.uniform(least_s, most_s) * (1 if IS_GPU else 2))


async def pause(processes: list[psutil.Process], most_s: float) -> None:
    send(signal.SIGSTOP, processes)
    await nap(0.02, most_s)
    send(signal.SIGCONT, processes)


class Faults:
    def __init__(self, engines: list[Vllm], workers: list[Node], probe: Path) -> None:
        """The first engine is prefill's. With the connector alone there are no workers."""
        self._engines, self._workers, self._probe = engines, workers, probe
        self._next_engine, self._next_worker = cycle(engines), cycle(workers)
        self.totals = Counter[str]()

    async def churn(self) -> None:
        await nap(0.5, 0.5)

    async def long_answers(self) -> None:
        """They fill the caches, and are preempted."""
        await self.churn()

    async def late_writes(self) -> None:
        kind = random.choice(LATE_WRITES)
        fault = {"kind": kind, "for_ms": 1000, "up_to_ms": None if kind == "hold-writes" else 400}
        await asyncio.gather(*(it.inject(fault) for it in self._engines))
        await asyncio.sleep(1.2)

    async def paused_sidecars(self) -> None:
        """Steps go on, and reuse blocks whose saves have yet to begin."""
        engines = random.sample(self._engines, 2) if self._workers else self._engines[:1]
        await pause([it for vllm in engines for it in vllm.sidecar()], 0.6 if IS_GPU else 2)
        await nap(0.03, 0.2)

    async def paused_prefill(self) -> None:
        await self._pause(self._engines[0])

    async def paused_decode(self) -> None:
        await self._pause(random.choice(self._engines[1:]))

    async def killed_sidecars(self) -> None:
        await self.count(vllm := next(self._next_engine))
        send(signal.SIGKILL, vllm.sidecar())
        await nap(2, 3)

    async def drains(self) -> None:
        await self._restart(signal.SIGTERM)

    async def killed_workers(self) -> None:
        await self._restart(signal.SIGKILL)

    async def killed_prefill(self) -> None:
        await nap(0.5, 1)
        await self.count(self._engines[0])
        self._engines[0].stop()

    async def control(self) -> None:
        (self._probe / "control").touch()
        await self.paused_sidecars()

    async def count(self, vllm: Vllm) -> None:
        """A sidecar's counters end with it."""
        self.totals.update(await vllm.metrics("baton_(fetches|seal_f|stale_w|prefix_pages)"))

    async def _pause(self, vllm: Vllm) -> None:
        """Either all of it, or only its engine."""
        engine = [parent for it in vllm.sidecar() if (parent := it.parent())]
        await pause(random.choice([engine, vllm.family()]), random.choice([0.2, 0.2, 3]))
        await nap(0.3, 1)

    async def _restart(self, number: signal.Signals) -> None:
        await nap(0.5, 1)
        worker = next(self._next_worker)
        send(number, worker.family()[:1])
        async with asyncio.timeout(2 * PATIENCE_S):
            while worker.is_alive():
                await asyncio.sleep(0.02)
            await worker.start()
        self.totals["workers restarted"] += 1
