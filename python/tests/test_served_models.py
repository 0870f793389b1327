"""The caches of ten much-served open models are accepted, as vLLM 0.36 itself describes them.

None of them runs on a CPU. Each kind of layer is asked for its cache by its own method, with stand-ins
for its sizes. vLLM then groups the layers and lays them out, and a hand-off is copied between two such caches.
"""

import importlib
import math
import sys
from types import SimpleNamespace
from typing import Any
from unittest import mock

import pytest
import torch
from fleet import VERSION
from test_layout import changed
from vllm.v1.core.kv_cache_manager import KVCacheManager

from baton_kv.copy import Blocks
from baton_kv.cuts import Groups, Kind
from baton_kv.support import check_support

pytestmark = pytest.mark.skipif(VERSION != "0.36.0", reason="earlier versions lack some of them")

BLOCK, BLOCKS = 256, 8
BYTES = {"dtype": torch.uint8}
Layer = tuple[str, dict[str, Any]]


def attention(heads: int, window: int | None = None) -> Layer:
    from vllm.v1.attention.backends.triton_attn import TritonAttentionBackend

    sizes = {"num_kv_heads": heads, "head_size": 128, "head_size_v": 128, "sliding_window": window}
    rest = {"attn_type": "decoder", "attn_backend": TritonAttentionBackend, "is_draft_layer": False}
    return "model_executor.layers.attention.attention.Attention", sizes | rest


def state(*shapes: tuple[int, ...]) -> Layer:
    return "model_executor.layers.mamba.mamba_mixer2.MambaMixer2", {
        "get_state_shape": lambda: shapes,
        "get_state_dtype": lambda: (torch.bfloat16, torch.float32),
        "get_prefill_chunk_alignment": lambda: 1,
        "get_kv_cache_spec": None,
        "use_flashinfer_replayssm": False,
    }


def sparse_mla() -> Layer:
    impl = SimpleNamespace(get_fp8_ds_mla_row_bytes=lambda: 656)
    sizes = {"head_size": 576, "sliding_window": None, "topk_buffer_width": 2048}
    name = "model_executor.layers.attention.mla_attention.MLAAttention"
    return name, sizes | {"impl": impl, "indexer": True}


INDEXER = "model_executor.models.deepseek_v2.DeepseekV32IndexerCache", BYTES | {"head_dim": 132}
V4, V41, GLM, STEP = "models.deepseek_v4", "models.deepseek_v41", "models.glm5next", "models.step5"


def deepseek_window(bounded_replay: bool) -> Layer:
    sizes = {"block_size": 64, "head_dim": 512, "window_size": 128, "packed_bytes_per_token": 584}
    sizes |= {"packed_page_alignment": 576}
    rest = {"packed_block_stride_alignment": None, "bounded_replay": bounded_replay}
    return "v1.attention.backends.mla.sparse_swa.DeepseekV4SWACache", BYTES | sizes | rest


def deepseek_v4() -> list[Layer]:
    state = {"block_size": 4, "state_dim": 2048, "dtype": torch.float32, "sliding_window": 8}
    return [
        (f"{V4}.attention.DeepseekV4Attention", {"compress_ratio": 4, "head_dim": 512}),
        (f"{V4}.attention.DeepseekV4Attention", {"compress_ratio": 128, "head_dim": 512}),
        (f"{V4}.attention.DeepseekV4IndexerCache", INDEXER[1] | {"compress_ratio": 4}),
        (f"{V4}.compressor.CompressorStateCache", state),
        deepseek_window(bounded_replay=False),
    ]


def deepseek_v41() -> list[Layer]:
    compressed = {"compress_ratio": 2, "head_dim": 512, "is_kv_source": True}
    compressed |= {"kv_page_alignment": 576, "compressed_bytes_per_token": 288}
    indexer = INDEXER[1] | {"compress_ratio": 2, "sparse_logits": False}
    ring = {"block_size": 8, "state_dim": 1024, "dtype": torch.float32}
    return [
        (f"{V41}.attention.DeepseekV4Attention", compressed),
        (f"{V41}.attention.DeepseekV4IndexerCache", indexer),
        (f"{V41}.compressor.CompressorStateCache", ring),
        deepseek_window(bounded_replay=True),
    ]


def glm_flash() -> list[Layer]:
    ring = {"_index_kpool": 4, "head_dim": 128}
    return [
        state((3, 384), (2, 128, 128)),
        sparse_mla(),
        (f"{GLM}.common.attention.Glm5NextIndexerCache", INDEXER[1] | {"_index_kpool": 4}),
        (f"{GLM}.common.attention.Glm5NextTailCache", ring),
    ]


def step() -> list[Layer]:
    main = SimpleNamespace(get_kv_cache_config=lambda config: describe(attention(1), config))
    ring = {"_static_forward_context": {"main": main}, "main_layer_name": "main"}
    return [
        attention(1),
        attention(1, window=512),
        (f"{STEP}.common.sparse_summary_cache.Step5SparseSummaryCacheLayer", {}),
        (f"{STEP}.common.csa_tail_ring.Step5CSATailRing", ring | {"required_rows": 8}),
    ]


def kimi() -> list[Layer]:
    mla = "models.kimi_k3.nvidia.mla.MultiHeadLatentAttention", {"head_size": 576}
    return [state((3, 384), (2, 128, 128)), mla]


# Each has its `--kv-cache-dtype`, its kinds of layer, and the kinds of group that those make.
MODELS = {
    "DeepSeek-V4.1-Flash": ("nvfp4_ds_mla", deepseek_v41, "FULL RING WINDOW"),
    "GLM-5.3-Flash": ("auto", glm_flash, "FULL RING STATE"),
    "Step-5": ("auto", step, "FULL RING WINDOW"),
    "MiMo-V2.6-Flash": ("auto", lambda: [attention(4), attention(8, window=128)], "FULL WINDOW"),
    "DeepSeek-V4-Flash": ("fp8_ds_mla", deepseek_v4, "FULL WINDOW"),
    "Hy4": ("fp8", lambda: [sparse_mla(), INDEXER], "FULL"),
    "GLM-5.3": ("fp8_ds_mla", lambda: [sparse_mla(), INDEXER], "FULL"),
    "Nemotron 3 Ultra": ("fp8", lambda: [state((3, 512), (4, 64, 64)), attention(2)], "FULL STATE"),
    "Hy3": ("auto", lambda: [attention(8)], "FULL"),
    "Kimi K3": ("auto", kimi, "FULL STATE"),
}


def load(module: str) -> Any:
    """The kernels for GPUs that it imports are not installed."""
    try:
        return importlib.import_module(f"vllm.{module}")
    except ModuleNotFoundError as error:
        assert error.name and error.name.startswith("vllm.third_party.")
        sys.modules[error.name] = mock.MagicMock(__path__=[], __spec__=None)
        return load(module)


def describe(layer: Layer, config: Any) -> Any:
    module, _, name = layer[0].rpartition(".")
    kind, cache = getattr(load(module), name), config.cache_config
    with mock.patch.object(kind, "__abstractmethods__", frozenset(), create=True):
        it = object.__new__(kind)
    dtype = torch.bfloat16 if cache.cache_dtype == "auto" else torch.uint8
    vars(it).update(cache_config=cache, kv_cache_dtype=cache.cache_dtype, layer_name=name)
    vars(it).update(kv_cache_torch_dtype=dtype, **layer[1])
    if "get_kv_cache_spec" in layer[1]:
        base = load("model_executor.layers.mamba.abstract").MambaBase
        vars(it)["get_kv_cache_spec"] = lambda config: base.get_kv_cache_spec(it, config)
    return it.get_kv_cache_config(config)


@pytest.mark.parametrize("model", MODELS)
def test_its_cache_is_accepted_and_each_group_is_copied_alone(model: str) -> None:
    from vllm.v1.core import kv_cache_planning as planning
    from vllm.v1.kv_cache_layout import KVCacheLayout
    from vllm.v1.worker.utils import allocate_kv_cache

    dtype, layers, kinds = MODELS[model]
    settings = {"cache_dtype": dtype, "block_size": BLOCK, "mamba_block_size": BLOCK}
    settings |= {"kv_cache_layout": "BLHNC"}
    config = changed(**{f"cache_config.{key}": it for key, it in settings.items()})
    config.model_config.dtype = torch.bfloat16
    described = {f"layers.{n}": describe(it, config) for n, it in enumerate(2 * layers())}
    planned = planning.get_kv_cache_groups(config, described)
    cache = planning.get_kv_cache_config_from_groups(config, planned, BLOCKS)

    check_support(config, cache)
    sizes = [it.block_size for it in planned]
    manager = KVCacheManager(cache, 1024, math.lcm(*sizes), math.gcd(*sizes))
    groups = Groups(config, manager)
    assert {it.kind for it in groups.all} == {Kind[it] for it in kinds.split()}
    assert {it.group for it in groups.pages(0, groups.cut(1000))} == set(range(len(planned)))

    def noise(size: int) -> torch.Tensor:
        return torch.randint(-128, 128, (size,), dtype=torch.int8)

    source, target = (
        allocate_kv_cache(cache, torch.device("cpu"), KVCacheLayout.BLHNC, allocate=noise)
        for _ in range(2)
    )
    for group in planned:
        theirs, ours = (Blocks(map(it.get, group.layer_names), BLOCKS) for it in (source, target))
        pool = torch.zeros(1, -(-theirs.block_bytes // 128) * 128, dtype=torch.uint8)
        ours.scatter([5], theirs.gather([2], pool))
        for name in group.layer_names:
            assert torch.equal(*(it.view(torch.uint8) for it in (source[name][2], target[name][5])))
