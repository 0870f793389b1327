"""Streams for a CPU that are as late as a GPU's may be. What is queued runs only when it is waited for."""

import random
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from types import SimpleNamespace
from typing import Any
from unittest import mock

import torch

from baton_kv.copy import Blocks, Copier

DELAY_SECONDS_MAX = 0.01
current = threading.local()
# While this is clear, no stream runs.
flowing = threading.Event()
flowing.set()


class Stream:
    def __init__(self, priority: int = 0) -> None:
        self.queue: deque[Callable[[], object]] = deque()


class Event:
    def record(self) -> None:
        self.stream = getattr(current, "stream", None)

    def synchronize(self) -> None:
        while self.stream and self.stream.queue:
            flowing.wait()
            time.sleep(DELAY_SECONDS_MAX * random.SystemRandom().random() ** 4)
            self.stream.queue.popleft()()


@contextmanager
def on(stream: Stream) -> Iterator[None]:
    current.stream = stream
    try:
        yield
    finally:
        current.stream = None


def queued(function: Callable[..., Any]) -> Callable[..., Any]:
    """Without a stream it runs at once. A gather returns the rows that it will fill."""

    def call(owner: Any, first: Any, second: Any) -> Any:
        if not getattr(current, "stream", None):
            return function(owner, first, second)
        current.stream.queue.append(lambda: function(owner, first, second))
        return second[: len(first)]

    return call


@contextmanager
def late_streams() -> Iterator[None]:
    """For each `Copier` that is made and used within it."""
    runtime = SimpleNamespace(Stream=Stream, Event=Event, stream=on, set_device=lambda _: None)
    with (
        mock.patch.object(torch, "get_device_module", lambda _: runtime),
        mock.patch.object(Copier, "_move", queued(Copier._move)),
        mock.patch.multiple(Blocks, gather=queued(Blocks.gather), scatter=queued(Blocks.scatter)),
    ):
        yield


@contextmanager
def held() -> Iterator[None]:
    flowing.clear()
    try:
        yield
    finally:
        flowing.set()
