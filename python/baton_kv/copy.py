"""Copies between an engine's blocks, on any device, and a pool's pages in host memory.

    blocks ◀── gather, scatter ──▶ a buffer on the device ◀── one DMA for each page ──▶ the pinned pool

A page is one block across the layers of its group. What is inside a block is the engine's business.
Copies run on threads and streams of their own, and a copy's future ends only after its event.
On a CPU the same code runs, with streams and events that do nothing.
"""

import weakref
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from itertools import pairwise
from queue import SimpleQueue
from threading import Thread
from typing import Any

import torch

# The size of one copy, and so of each thread's buffer. It takes 0.6 ms on PCIe 5.
BATCH_BYTES = 32 << 20
# In each direction. One prepares its copy while the other's crosses the link.
THREADS = 2
# For blocks that have been set aside. With more, a step waits for their copies.
ASIDE_BYTES = 512 << 20
# A pool's pages have room up to a multiple of this.
PAGE_ALIGNMENT = 128

# What `reserve` has taken, until a `Copier` needs it.
_reserved: list[torch.Tensor] = []


def reserve(device: torch.device) -> None:
    """Takes a `Copier`'s memory before the engine measures what is left for its cache."""
    _reserved[:] = [_bytes(2 * THREADS * BATCH_BYTES + ASIDE_BYTES, device)]


class Blocks:
    """The KV cache of one group of layers. Its calls only queue work, on the caller's stream."""

    def __init__(self, layers: Iterable[torch.Tensor], count: int) -> None:
        """Each layer's first dimension has `count` blocks, or equal parts of them."""
        # Layers that share their cache are copied once.
        distinct = {layer.data_ptr(): layer for layer in layers}.values()
        raw = [layer.view(torch.uint8).unflatten(0, (count, -1)) for layer in distinct]
        self.block_bytes, self.device = sum(layer[0].numel() for layer in raw), raw[0].device
        # The widest words go first, so that each layer's part of a page is aligned.
        self._layers = sorted(map(_in_words, raw), key=lambda it: -it.itemsize)
        self._stacks = list(_stacked(self._layers))

    def describe(self) -> str:
        """The same for two caches whose pages have their parts in the same places."""
        return "+".join("x".join(map(str, (*it.shape[1:], it.itemsize))) for it in self._layers)

    def clear(self, blocks: Sequence[int]) -> None:
        ids = self._ids(blocks)
        for stack in self._stacks:
            stack.index_fill_(0, ids, 0)

    def gather(self, blocks: Sequence[int], rows: torch.Tensor) -> torch.Tensor:
        """Fills the first of those rows of bytes, one for each block, and returns them."""
        ids, rows = self._ids(blocks), rows[: len(blocks)]
        for stack, part in self._parts(rows):
            torch.index_select(stack, 0, ids, out=part)
        # The rest of a smaller group's page is sent too, and was another prompt's.
        if self.block_bytes < rows.shape[1]:
            rows[:, self.block_bytes :] = 0
        return rows

    def scatter(self, blocks: Sequence[int], rows: torch.Tensor) -> None:
        ids = self._ids(blocks)
        for stack, part in self._parts(rows[: len(blocks)]):
            stack.index_copy_(0, ids, part)

    def _ids(self, blocks: Sequence[int]) -> torch.Tensor:
        """From memory that is not pinned, this would wait for the stream."""
        ids = torch.tensor(blocks, device="cpu", pin_memory=self.device.type == "cuda")
        return ids.to(self.device, non_blocking=True)

    def _parts(self, rows: torch.Tensor) -> Iterator[tuple[torch.Tensor, torch.Tensor]]:
        end = 0
        for stack in self._stacks:
            start, end = end, end + stack.nbytes // len(stack)
            yield stack, rows[:, start:end].view(stack.dtype).unflatten(1, stack.shape[1:])


class Source:
    """Blocks that are to be saved. They are read in place, unless they have been set aside."""

    def __init__(self, group: Blocks, blocks: list[int], written: Any) -> None:
        self.group, self.blocks = group, blocks
        # The event to wait for, and the rows that they were set aside in.
        self.place: tuple[Any, torch.Tensor | None] = written, None


class Copier:
    """One rank's copies, each of at most `batch_pages`. The pool has a row of bytes for each page.

    It takes all its memory on the device at the start, so that no step can find that short.
    """

    def __init__(self, groups: list[Blocks]) -> None:
        self.groups, self._device = groups, groups[0].device
        self._runtime = torch.get_device_module(self._device)
        largest = max(it.block_bytes for it in groups)
        self.page_bytes = -(-largest // PAGE_ALIGNMENT) * PAGE_ALIGNMENT
        self.batch_pages = max(1, BATCH_BYTES // self.page_bytes)
        self.savers = ThreadPoolExecutor(THREADS, "baton-save")
        self._loaders = ThreadPoolExecutor(THREADS, "baton-load")
        self._lanes = SimpleQueue[tuple[Any, torch.Tensor]]()
        lanes_pages = 2 * THREADS * self.batch_pages
        rows = self.rows(lanes_pages + max(self.batch_pages, ASIDE_BYTES // self.page_bytes))
        for buffer in rows[:lanes_pages].split(self.batch_pages):
            # A gather is short, and need not wait for the model's next kernels.
            self._lanes.put((self._runtime.Stream(priority=-1), buffer))
        self.aside = rows[lanes_pages:]

    def rows(self, count: int) -> torch.Tensor:
        """New ones. The first call takes what was reserved, if that is enough."""
        size = count * self.page_bytes
        if _reserved and len(_reserved[0]) >= size:
            return _reserved.pop()[:size].view(count, -1)
        _reserved.clear()
        return _bytes(size, self._device).view(count, -1)

    def pin(self, pool: torch.Tensor) -> bool:
        """Lets the device reach it by DMA, for as long as it is kept. Returns False if that failed.

        Call it on a thread that launches no kernel, whose next launch would report that failure.
        """
        if self._device.type != "cuda":
            return True
        with torch.cuda.device(self._device):
            error = torch.cuda.cudart().cudaHostRegister(pool.data_ptr(), pool.nbytes, 0)
        if not int(error):
            # Unpinning is slow too, and the thread that drops the pool may be the model's.
            dropped = SimpleQueue[None]()
            weakref.finalize(pool, dropped.put, None).atexit = False
            arguments = dropped, pool.untyped_storage(), self._device
            Thread(target=_unpin, args=arguments, name="baton-unpin", daemon=True).start()
        return not int(error)

    def mark(self) -> Any:
        """An event that follows all that the caller's stream has been given."""
        # A thread that waits for it then sleeps, and does not spin.
        is_cuda = self._device.type == "cuda"
        event = torch.cuda.Event(blocking=True) if is_cuda else self._runtime.Event()
        event.record()
        return event

    def set_aside(self, source: Source, first_row: int) -> None:
        """Gathers its blocks into `aside`, on the caller's stream, which may then write them."""
        rows = source.group.gather(source.blocks, self.aside[first_row:])
        source.place = self.mark(), rows

    def save(
        self, source: Source, pool: torch.Tensor, pages: list[int | None], then: Callable[[], None]
    ) -> Future[None]:
        """Passes over each block that has no page."""
        wanted = sorted((page, place) for place, page in enumerate(pages) if page is not None)

        def copy() -> None:
            read_from = None
            # Blocks that were set aside meanwhile may have changed under the copy.
            while read_from is not source.place:
                written, aside = read_from = source.place
                with self._lane(written) as buffer:
                    if aside is None:
                        blocks = [source.blocks[place] for _, place in wanted]
                        rows = list(source.group.gather(blocks, buffer).unbind())
                    else:
                        rows = [aside[place] for _, place in wanted]
                    self._move(rows, self._pages(pool, [page for page, _ in wanted]))
            then()

        return self.savers.submit(copy)

    def load(
        self,
        group: Blocks,
        blocks_by_page: list[tuple[int, int]],
        pool: torch.Tensor,
        unused: Any,
        then: Callable[[], None],
    ) -> Future[None]:
        """`unused` is the event after which nothing else touches those blocks."""

        def copy() -> None:
            pages, blocks = zip(*sorted(blocks_by_page), strict=True)
            with self._lane(unused) as buffer:
                self._move(self._pages(pool, pages), list(buffer[: len(pages)].unbind()))
                group.scatter(blocks, buffer)
            then()

        return self._loaders.submit(copy)

    @contextmanager
    def _lane(self, after: Any) -> Iterator[torch.Tensor]:
        """Lends a stream and a buffer. What is queued there follows `after`, and ends with the block."""
        stream, buffer = lane = self._lanes.get()
        try:
            self._runtime.set_device(self._device)
            after.synchronize()
            with torch.inference_mode(), self._runtime.stream(stream):
                yield buffer
                self.mark().synchronize()
        finally:
            self._lanes.put(lane)

    def _pages(self, pool: torch.Tensor, pages: Sequence[int]) -> list[torch.Tensor]:
        """Views of those pages, which must rise. Each call to torch may have to wait for the GIL."""
        starts = [page * pool.shape[1] for page in pages]
        edges = [
            0,
            *(it for start in starts for it in (start, start + self.page_bytes)),
            pool.nbytes,
        ]
        return list(pool.view(-1).split([end - start for start, end in pairwise(edges)])[1::2])

    def _move(self, sources: list[torch.Tensor], targets: list[torch.Tensor]) -> None:
        torch._foreach_copy_(targets, sources, non_blocking=True)


def _bytes(count: int, device: torch.device) -> torch.Tensor:
    try:
        return torch.empty(count, dtype=torch.uint8, device=device)
    except torch.OutOfMemoryError:
        raise MemoryError(
            f"BatonConnector needs {count >> 20} MiB of {device} for its copies: lower"
            " --gpu-memory-utilization or --kv-cache-memory-bytes"
        ) from None


def _unpin(dropped: SimpleQueue[None], memory: torch.UntypedStorage, device: torch.device) -> None:
    dropped.get()
    with torch.cuda.device(device):
        torch.cuda.cudart().cudaHostUnregister(memory.data_ptr())


def _in_words(layer: torch.Tensor) -> torch.Tensor:
    """torch scatters one element at a time, which takes three times as long in bytes."""
    sizes = layer.shape[-1], layer.storage_offset(), *layer.stride()[:-1]
    words = (it for it in (torch.int64, torch.int32) if all(n % it.itemsize == 0 for n in sizes))
    return layer.view(next(words, torch.uint8))


def _stacked(layers: list[torch.Tensor]) -> Iterator[torch.Tensor]:
    """Joins like layers that lie at equal distances in one allocation, so that one kernel copies them."""

    def kind(layer: torch.Tensor) -> object:
        return layer.untyped_storage().data_ptr(), layer.dtype, layer.shape, layer.stride()

    while layers:
        first, count = layers[0], 1
        places = [it.storage_offset() - first.storage_offset() for it in layers]
        distance = max(1, *places[:2])
        while count < len(layers) and (
            kind(layers[count]) == kind(first) and places[count] == count * distance
        ):
            count += 1
        (blocks, *shape), (stride, *strides) = first.shape, first.stride()
        yield first.as_strided((blocks, count, *shape), (stride, distance, *strides))
        layers = layers[count:]
