"""Times the connector's copies, of scattered blocks and pages, beside one contiguous pinned copy."""

import mmap
import os
import time
from collections.abc import Callable

import torch

from baton_kv.copy import Blocks, Copier, Source

DEVICE = os.environ["BATON_TEST_DEVICE"]
POOL_BYTES, SEAL_BYTES = 1 << 30, 16
# Layers, and a block of 16 tokens in one of them.
MODELS = {"8B": (32, 8, 16, 256), "70B, one of 8 ranks": (80, 1, 16, 256), "MLA": (61, 1, 64, 576)}


def rates(copy: Callable[[], object]) -> list[float]:
    """In GB/s, for three runs after a first."""
    times = []
    for _ in range(4):
        began = time.perf_counter()
        copy()
        torch.get_device_module(DEVICE).synchronize()
        times.append(time.perf_counter() - began)
    return [round(POOL_BYTES / it / 1e9, 1) for it in times[1:]]


def measure(name: str, layers: int, *block: int) -> None:
    count = POOL_BYTES // (2 * layers * torch.Size(block).numel())
    cache = torch.randint(1 << 15, (layers, count, *block), dtype=torch.int16, device=DEVICE)
    copier, expected = Copier([group := Blocks(cache, count)]), cache.clone()
    memory = mmap.mmap(-1, count * (copier.page_bytes + SEAL_BYTES))
    pool, began = torch.frombuffer(memory, dtype=torch.uint8).view(count, -1), time.perf_counter()
    assert copier.pin(pool)
    pinned_in = time.perf_counter() - began
    pages, blocks = (torch.randperm(count).split(copier.batch_pages) for _ in range(2))
    batches = [(one.tolist(), other.tolist()) for one, other in zip(pages, blocks, strict=True)]

    def save() -> None:
        mark = copier.mark()
        copies = [copier.save(Source(group, its, mark), pool, at, int) for at, its in batches]
        assert not any(it.result() for it in copies)

    def load() -> None:
        mark = copier.mark()
        copies = [copier.load(group, [*zip(*it, strict=True)], pool, mark, int) for it in batches]
        assert not any(it.result() for it in copies)

    saves, _, loads = rates(save), cache.zero_(), rates(load)
    assert torch.equal(cache, expected), "the blocks came back changed"
    print(f"{name}: save {saves}, load {loads} GB/s. Pinning took {pinned_in:.1f} s", flush=True)


# As vLLM does before it serves.
torch.set_num_threads(1)
there = torch.ones(POOL_BYTES, dtype=torch.uint8, device=DEVICE)
here = torch.ones(POOL_BYTES, dtype=torch.uint8, pin_memory=DEVICE == "cuda")
out, back = rates(lambda: here.copy_(there)), rates(lambda: there.copy_(here))
print(f"One contiguous copy: out {out}, in {back} GB/s", flush=True)
for model, shape in MODELS.items():
    measure(model, *shape)
