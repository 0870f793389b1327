"""A tiny DeepSeek-V4: caches compressed by 4 and by 128, an indexer, windows, and `fp8_ds_mla`.

Without AMX it has no prefix cache, so prefill is a plain vLLM when it is given no `kv_transfer_params`.
"""

import random
from collections.abc import Iterator
from pathlib import Path

import pytest
import torch
from exactly import hand_off, text
from fleet import BUILT_VERSION, MODEL, VERSION, Vllm, running
from wrong_cuts import is_wrong_with, with_wrong_cuts

FOLDER = Path(__file__).parent / "deepseek_v4"
GROUPS = 5

pytestmark = pytest.mark.skipif(
    VERSION != BUILT_VERSION or not torch.cpu._is_avx512_bf16_supported(),
    reason="its kernels for CPU need AVX-512 with bf16",
)


@pytest.fixture(scope="module")
def engines(logs: Path) -> Iterator[list[Vllm]]:
    flags = f"""--tokenizer={MODEL} --tokenizer-mode=hf --load-format=dummy --dtype=bfloat16
        --kv-cache-dtype=fp8 --block-size=256 --max-num-seqs=4 --no-enable-prefix-caching""".split()
    options = {"model": FOLDER, "flags": flags, "settings": {"weights": "seeded"}}
    engines = [Vllm(role, logs, role, **options) for role in ("kv_producer", "kv_consumer")]
    for vllm in engines:
        vllm.environment["PYTHONPATH"] = f"{FOLDER}:{vllm.environment['PYTHONPATH']}"
        with_wrong_cuts(vllm)
    with running(*engines):
        yield engines


def error(engines: list[Vllm], length: int, rng: random.Random) -> float:
    prefill, decode = engines
    return hand_off(prefill, prefill, decode, text(length, rng), "salt")[0]


def test_every_length_around_the_end_of_a_compressed_group(engines: list[Vllm]) -> None:
    rng, lengths = random.Random(0), [2, 3, 4, 5, 127, 128, 129, 255, 256, 257]
    assert {it: error(engines, it, rng) for it in lengths} == dict.fromkeys(lengths, 0)
    assert engines[1].fetches("arrived") == len(lengths)
    assert "fp8_ds_mla" in engines[1].log()


@pytest.mark.parametrize("group", range(GROUPS))
def test_a_group_that_is_left_out_is_seen(engines: list[Vllm], group: int) -> None:
    """The next token ends a group of 128, so every compressor's state is read."""
    assert is_wrong_with(engines[1], str(group), lambda: error(engines, 127, random.Random(group)))
