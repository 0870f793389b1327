"""The only code that touches a device's memory. It needs torch and pytest, and no vLLM or wheel:

PYTHONPATH=python BATON_TEST_DEVICE=cuda pytest --noconftest python/tests/test_copy.py
"""

import os

import pytest
import torch

from baton_kv.copy import BLOCKS_AT_ONCE, Blocks

DEVICE = os.environ.get("BATON_TEST_DEVICE", "cpu")
LAYERS, BLOCKS, HEADS, TOKENS = 3, 2 * BLOCKS_AT_ONCE + 9, 2, 4
SEAL_BYTES = 16

# How layers, blocks, heads and tokens lie in memory, outermost first.
ORDERS = ["LBHN", "LBNH", "LHBN", "BLHN", "BLNH", "BHLN"]


def cache(order: str, dtype: torch.dtype, width: int, parts: int = 1) -> list[torch.Tensor]:
    """Views of one buffer of random bits, as vLLM makes them: [blocks, heads, tokens, width]."""
    sizes = {"L": LAYERS, "B": BLOCKS * parts, "H": HEADS, "N": TOKENS}
    shape = *(sizes[axis] for axis in order), width * dtype.itemsize
    buffer = torch.randint(256, shape, dtype=torch.uint8, device=DEVICE).view(dtype)
    return list(buffer.permute(*map(order.index, "LBHN"), 4))


def bits(layers: list[torch.Tensor]) -> torch.Tensor:
    """A copy, with one row for each block."""
    rows = [layer.view(torch.uint8).reshape(BLOCKS, -1) for layer in layers]
    return torch.cat(rows, dim=1).cpu()


def pool_for(blocks: Blocks) -> torch.Tensor:
    return torch.zeros(BLOCKS, -(-blocks.block_bytes // 128) * 128 + SEAL_BYTES, dtype=torch.uint8)


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize(
    ("dtype", "width", "parts"),
    [(torch.float32, 8, 1), (torch.bfloat16, 8, 2), (torch.float8_e4m3fn, 5, 1)],
)
def test_blocks_cross_bit_for_bit_and_no_other_is_touched(
    order: str, dtype: torch.dtype, width: int, parts: int
) -> None:
    prefill, decode = cache(order, dtype, width, parts), cache(order, dtype, width, parts)
    source, target = Blocks(prefill, BLOCKS), Blocks(decode, BLOCKS)
    theirs, pages, ours = (torch.randperm(BLOCKS)[:-5].tolist() for _ in range(3))
    pool, expected = pool_for(source), bits(decode)
    expected[ours] = bits(prefill)[theirs]

    source.copy_out(theirs, pool, pages)
    target.copy_in(ours, pool, pages)

    assert torch.equal(bits(decode), expected)
    assert not pool[:, source.block_bytes :].any(), "a seal was overwritten"
    assert not pool[sorted({*range(BLOCKS)} - {*pages})].any()


def test_a_cleared_block_keeps_nothing_of_its_last_owner() -> None:
    layers = cache("LBNH", torch.bfloat16, 8, parts=2)
    expected = bits(layers)
    expected[7] = 0
    Blocks(layers, BLOCKS).clear(7)
    assert torch.equal(bits(layers), expected)


def test_layers_that_share_a_cache_take_room_once() -> None:
    layers = cache("LBHN", torch.float32, 8)
    assert Blocks([*layers, layers[0]], BLOCKS).block_bytes == bits(layers).shape[1]
