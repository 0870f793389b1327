"""The only code that touches a device's memory. It needs torch and pytest, and no vLLM or wheel:

PYTHONPATH=python BATON_TEST_DEVICE=cuda pytest --noconftest python/tests/test_copy.py
"""

import mmap
import os
from collections.abc import Callable, Iterator
from unittest import mock

import late_streams
import pytest
import torch

from baton_kv import copy
from baton_kv.copy import Blocks, Copier, Source

DEVICE = os.environ.get("BATON_TEST_DEVICE", "cpu")
LAYERS, BLOCKS, HEADS, TOKENS = 3, 137, 2, 4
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


def pool_for(copier: Copier) -> torch.Tensor:
    """Shared memory, as a sidecar's is."""
    memory = mmap.mmap(-1, BLOCKS * (copier.page_bytes + SEAL_BYTES))
    pool = torch.frombuffer(memory, dtype=torch.uint8).view(BLOCKS, -1)
    assert copier.pin(pool)
    return pool


def save(copier: Copier, source: Source, pool: torch.Tensor, pages: list[int | None]) -> None:
    copier.save(source, pool, pages, lambda: None).result()


@pytest.fixture
def late() -> Iterator[Callable[[Callable[[], object]], None]]:
    """Queues work on the model's stream, which is then far behind."""
    if DEVICE == "cuda":
        yield lambda work: (torch.cuda._sleep(1_000_000_000), work())
    else:
        with late_streams.late_streams(), late_streams.on(stream := late_streams.Stream()):
            yield stream.queue.append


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
    copier = Copier([source, target])
    theirs, pages, ours = (torch.randperm(BLOCKS)[:-5].tolist() for _ in range(3))
    pool, expected = pool_for(copier), bits(decode)
    expected[ours] = bits(prefill)[theirs]

    save(copier, Source(source, [*theirs, 0], copier.mark()), pool, [*pages, None])
    copier.load(
        target, [*zip(pages, ours, strict=True)], pool, copier.mark(), lambda: None
    ).result()

    assert torch.equal(bits(decode), expected)
    assert not pool[:, source.block_bytes :].any(), "a seal was overwritten"
    assert not pool[sorted({*range(BLOCKS)} - {*pages})].any()


def test_a_page_has_its_layers_in_order_wherever_they_lie_and_nothing_after_them() -> None:
    first, second = cache("LBHN", torch.float32, 8), cache("BLHN", torch.float32, 8)
    layers = [first[2], first[0], first[1], *second, cache("LBHN", torch.uint8, 5)[1]]
    group = Blocks(layers, BLOCKS)
    rows = group.gather([9, 4], Copier([group]).rows(3).fill_(1)).cpu()
    assert torch.equal(rows[:, : group.block_bytes], bits(layers)[[9, 4]])
    assert not rows[:, group.block_bytes :].any()


@pytest.mark.parametrize("waits", [True, False])
def test_a_save_follows_the_step_that_writes_its_blocks(late, waits: bool) -> None:
    layers = cache("LBHN", torch.uint8, 16)
    copier = Copier([group := Blocks(layers, BLOCKS)])
    pool = pool_for(copier)
    # A kernel's first launch may wait for the whole device.
    layers[0][3].fill_(6)
    save(copier, Source(group, [3], copier.mark()), pool, [0])
    late(lambda: layers[0][3].fill_(7))
    written = copier.mark() if waits else mock.Mock()
    save(copier, Source(group, [3], written), pool, [0])
    assert pool[0, 0] == (7 if waits else 6)


def test_a_load_follows_the_last_step_of_its_blocks_last_owner(late) -> None:
    layers = cache("LBHN", torch.uint8, 16)
    copier = Copier([group := Blocks(layers, BLOCKS)])
    pool = pool_for(copier).fill_(9)
    late(lambda: layers[0][3].fill_(7))
    copier.load(group, [(0, 3)], pool, unused := copier.mark(), lambda: None).result()
    unused.synchronize()
    assert (bits(layers)[3] == 9).all()


def test_blocks_that_are_set_aside_in_mid_copy_are_saved_as_they_were() -> None:
    layers = cache("LBHN", torch.float32, 8)
    copier = Copier([group := Blocks(layers, BLOCKS)])
    pool, expected = pool_for(copier), bits(layers)[[3, 5]]

    def reuse() -> None:
        copier.set_aside(source, 0)
        group.clear([3, 4, 5])
        copier.mark().synchronize()

    source = Source(group, [3, 4, 5], mock.Mock(synchronize=reuse))
    save(copier, source, pool, [1, None, 0])
    assert torch.equal(pool[[1, 0], : group.block_bytes], expected)


def test_a_cleared_block_keeps_nothing_of_its_last_owner() -> None:
    layers = cache("LBNH", torch.bfloat16, 8, parts=2)
    expected = bits(layers)
    expected[7] = 0
    Blocks(layers, BLOCKS).clear([7])
    assert torch.equal(bits(layers), expected)


def test_layers_that_share_a_cache_take_room_once() -> None:
    layers = cache("LBHN", torch.float32, 8)
    assert Blocks([*layers, layers[0]], BLOCKS).block_bytes == bits(layers).shape[1]


def test_a_copier_takes_what_was_reserved_and_no_memory_after_its_start() -> None:
    group = Blocks(cache("LBHN", torch.float32, 8), BLOCKS)
    copy.reserve(group.device)
    with mock.patch.object(torch, "empty", side_effect=AssertionError):
        copier = Copier([group])
        copier.set_aside(Source(group, [3, 4], copier.mark()), 0)


def test_a_shortage_of_memory_says_what_to_do() -> None:
    shortage = mock.patch.object(torch, "empty", side_effect=torch.OutOfMemoryError)
    with shortage, pytest.raises(MemoryError, match=r"needs 640 MiB.*--gpu-memory-utilization"):
        copy.reserve(torch.device("cpu"))
