"""Copies between an engine's blocks, on any device, and a pool's pages in host memory.

A page is one block across the layers of its group. What is inside a block is the engine's business.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence

import torch

# Bounds the memory that a copy takes on the device: this many blocks of one layer.
BLOCKS_AT_ONCE = 64


class Blocks:
    """The KV cache of one group of layers. Every copy has ended when its call returns."""

    def __init__(self, layers: Iterable[torch.Tensor], count: int) -> None:
        """Each layer's first dimension has `count` blocks, or equal parts of them."""
        # Layers that share their cache are copied once.
        distinct = {layer.data_ptr(): layer for layer in layers}.values()
        raw = [layer.view(torch.uint8).unflatten(0, (count, -1)) for layer in distinct]
        self.block_bytes = sum(layer[0].numel() for layer in raw)
        # The widest words go first, so that each layer's part of a page is aligned.
        self._layers = sorted(map(_in_words, raw), key=lambda it: -it.itemsize)

    def describe(self) -> str:
        """The same for two caches whose pages have their parts in the same places."""
        return "+".join("x".join(map(str, (*it.shape[1:], it.itemsize))) for it in self._layers)

    def clear(self, block: int) -> None:
        for layer in self._layers:
            layer[block].zero_()

    def copy_out(
        self,
        blocks: Sequence[int],
        pool: torch.Tensor,
        pages: Sequence[int],
        on_progress: Callable[[], None] = lambda: None,
    ) -> None:
        """`pool` has a row of bytes for each page."""
        for layer, part, these_blocks, these_pages in self._pieces(blocks, pool, pages):
            part.index_copy_(0, these_pages, layer.index_select(0, these_blocks).cpu())
            on_progress()

    def copy_in(
        self,
        blocks: Sequence[int],
        pool: torch.Tensor,
        pages: Sequence[int],
        on_progress: Callable[[], None] = lambda: None,
    ) -> None:
        for layer, part, these_blocks, these_pages in self._pieces(blocks, pool, pages):
            layer.index_copy_(0, these_blocks, part.index_select(0, these_pages).to(layer.device))
            on_progress()

    def share(self, blocks: Sequence[int], broadcast: Callable[[torch.Tensor], object]) -> None:
        """Every rank calls this with the same blocks, and all then have the first rank's bytes."""
        for first in range(0, len(blocks), BLOCKS_AT_ONCE):
            these = blocks[first : first + BLOCKS_AT_ONCE]
            ids = torch.tensor(these, device=self._layers[0].device)
            for layer in self._layers:
                broadcast(part := layer.index_select(0, ids).contiguous())
                layer.index_copy_(0, ids, part)

    def _pieces(
        self, blocks: Sequence[int], pool: torch.Tensor, pages: Sequence[int]
    ) -> Iterator[tuple[torch.Tensor, torch.Tensor, torch.Tensor, torch.Tensor]]:
        assert len(blocks) == len(pages)
        for first in range(0, len(blocks), BLOCKS_AT_ONCE):
            these = slice(first, first + BLOCKS_AT_ONCE)
            these_blocks = torch.tensor(blocks[these], device=self._layers[0].device)
            these_pages, offset = torch.tensor(pages[these], device="cpu"), 0
            for layer in self._layers:
                end = offset + layer[0].nbytes
                part = pool[:, offset:end].view(layer.dtype).unflatten(1, layer.shape[1:])
                yield layer, part, these_blocks, these_pages
                offset = end


def _in_words(layer: torch.Tensor) -> torch.Tensor:
    """torch scatters one element at a time, which takes three times as long in bytes."""
    sizes = layer.shape[-1], layer.storage_offset(), *layer.stride()[:-1]
    words = (it for it in (torch.int64, torch.int32) if all(n % it.itemsize == 0 for n in sizes))
    return layer.view(next(words, torch.uint8))
