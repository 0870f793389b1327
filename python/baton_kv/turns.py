"""Whose render runs next. A render keeps its turn until it has ended, even if its gateway has hung up,
since vLLM's threads go on with it. One that is only waiting is dropped then.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AsyncExitStack, asynccontextmanager
from weakref import WeakValueDictionary

# vLLM holds all of a render's images at once, unpacked, and processes every render's on one thread.
# Up to four screens of 1920 x 1080 are few, and wait for no render with more.
FEW_PIXELS_MAX = 1 << 23


class Abandoned(Exception):
    """Nobody is waiting for that render any longer."""


class Lane:
    """Each tenant has only so many in the common queue, so tenants take turns."""

    def __init__(self, in_all: int, for_a_tenant: int) -> None:
        self._turns, self._for_a_tenant = asyncio.Semaphore(in_all), for_a_tenant
        self._tenants_turns = WeakValueDictionary[str, asyncio.Semaphore]()

    @asynccontextmanager
    async def turn(
        self, tenant: str, hang_up: Callable[[], Awaitable[object]]
    ) -> AsyncIterator[None]:
        """`hang_up` returns when the caller has gone."""
        own = self._tenants_turns.setdefault(tenant, asyncio.Semaphore(self._for_a_tenant))
        async with AsyncExitStack() as held:
            for turns in own, self._turns:
                if turns.locked():
                    await _unless(hang_up(), held.enter_async_context(turns))
                else:
                    await held.enter_async_context(turns)
            yield


class Turns:
    def __init__(self) -> None:
        self._texts = Lane(in_all=64, for_a_tenant=8)
        self._few_pixels = Lane(in_all=8, for_a_tenant=2)
        self._many_pixels = Lane(in_all=2, for_a_tenant=1)

    def lane(self, pixels: int) -> Lane:
        if pixels == 0:
            return self._texts
        return self._few_pixels if pixels <= FEW_PIXELS_MAX else self._many_pixels


async def _unless(hang_up: Awaitable[object], wait: Awaitable[object]) -> None:
    tasks = [asyncio.ensure_future(it) for it in (hang_up, wait)]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for it in tasks:
            it.cancel()
    if tasks[0] in done:
        raise Abandoned
