"""Copies between an engine's blocks, on any device, and a pool's pages in host memory.

A page is one block across all layers. What is inside a block is the engine's business.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence

import torch

# Bounds the memory that a copy takes on the device: this many blocks of one layer.
BLOCKS_AT_ONCE = 64


class Blocks:
    """An engine's KV cache. Every copy has ended when its call returns."""

    def __init__(self, layers: Iterable[torch.Tensor], count: int) -> None:
        """Each layer's first dimension has `count` blocks, or equal parts of them."""
        # Layers that share their cache are copied once.
        distinct = {layer.data_ptr(): layer for layer in layers}.values()
        raw = [layer.view(torch.uint8).unflatten(0, (count, -1)) for layer in distinct]
        self.block_bytes = sum(layer[0].numel() for layer in raw)
        # torch scatters one element at a time, which takes three times as long in bytes.
        self._word = torch.int64 if all(it.shape[-1] % 8 == 0 for it in raw) else torch.uint8
        self._layers = [layer.view(self._word) for layer in raw]

    def describe(self) -> str:
        """The same for two caches whose pages have their parts in the same places."""
        shapes = sorted({"x".join(map(str, layer.shape[1:])) for layer in self._layers})
        return f"{len(self._layers)}*{'+'.join(shapes)}*{self._word.itemsize}"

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

    def _pieces(
        self, blocks: Sequence[int], pool: torch.Tensor, pages: Sequence[int]
    ) -> Iterator[tuple[torch.Tensor, torch.Tensor, torch.Tensor, torch.Tensor]]:
        assert len(blocks) == len(pages)
        pool = pool.view(self._word)
        for first in range(0, len(blocks), BLOCKS_AT_ONCE):
            these = slice(first, first + BLOCKS_AT_ONCE)
            these_blocks = torch.tensor(blocks[these], device=self._layers[0].device)
            these_pages, offset = torch.tensor(pages[these], device="cpu"), 0
            for layer in self._layers:
                end = offset + layer[0].numel()
                part = pool[:, offset:end].unflatten(1, layer.shape[1:])
                yield layer, part, these_blocks, these_pages
                offset = end
