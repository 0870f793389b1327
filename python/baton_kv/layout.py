"""What two ranks must agree on before one uses the other's pages.

Every setting of vLLM's counts, unless it is listed here as one that cannot change a page by more
than rounding. So one that we do not know makes an error, and never a wrong answer.
"""

import dataclasses
import enum
import hashlib
import json
import os
import re
from collections.abc import Iterator
from fnmatch import fnmatchcase
from importlib.metadata import entry_points
from typing import Any

import torch
import transformers
import vllm
from pydantic.fields import FieldInfo
from vllm import envs, plugins
from vllm.config import VllmConfig
from vllm.distributed.kv_transfer.kv_connector.utils import get_current_attn_backends
from vllm.platforms import current_platform

# Patterns, for a setting's section and name, or for a variable of the environment.
FREE_TO_DIFFER = [
    # Where things are. `weights` covers what is in the model's folder.
    "model.model model.model_weights model.revision model.hf_config_path model.hf_token",
    "model.served_model_name load.download_dir device.device instance_id",
    "CUDA_HOME VLLM_*_SO_PATH VLLM_GPU_NIC_PCIE_MAPPING VLLM_NIC_SELECTION_VARS *MOONCAKE_*",
    "model_share AZURE_STORAGE_*",
    # These are applied to settings that count, or made from them.
    "model.hf_overrides model.config_format quant cache.user_specified_block_size",
    "cache._block_size_resolved VLLM_KV_CACHE_LAYOUT",
    # What happens before there are tokens, or after there are logits.
    "model.*tokenizer* model.renderer_num_workers model.io_processor_plugin model.seed",
    "model.*generation_config model.*logprobs* model.logits_processors model.use_fp64_gumbel",
    "model.return_sampling_mask model.enable_trace_replay structured_outputs reasoning watermark",
    "VLLM_USE_FASTOKENS VLLM_*_SAMPLER* VLLM_XGRAMMAR_* VLLM_*TOOL* VLLM_MAX_N_SEQUENCES",
    "VLLM_MAX_*BAD_WORDS* VLLM_MAX_STOP_STRINGS VLLM_MAX_COMPLETION_PROMPTS VLLM_ENABLE_*_API*",
    "model.masked_token_ids VLLM_MAX_STOP_TOKEN_IDS VLLM_MAX_TOKENIZE_TOKENS VLLM_HTTP_MAX_*",
    "VLLM_CHAT_TEMPLATE_FUEL",
    # An adapter's settings are in its name, and a prompt of embeddings has no pages.
    "lora model.allowed_*media* model.enable_prompt_embeds ec_transfer",
    "ec_manager ec_events VLLM_*LORA* VLLM_MAX_MEDIA_*",
    # Which images are taken, where they are kept, and how their encoder is spread.
    "*.language_model_only *.limit_per_prompt *.enable_mm_embeds *.skip_mm_profiling *.mm_*ipc*",
    "*.allow_missing_mm_embeddings",
    "*.mm_*cache* *.mm_hasher_algorithm *.mm_encoder_tp_mode *.mm_encoder_attn_backend",
    # The model checks each token of a draft. The draft's own layers are in a page's shape.
    "speculative",
    # How much memory there is, and what is kept in it.
    "cache.gpu_memory_utilization cache.num_*_blocks* cache.kv_cache_memory_bytes offload",
    "cache.kv_cache_size_tokens cache.kv_cache_max_concurrency cache.*prefix_cach*",
    "cache.hash_block_size cache.cache_hit_alignment_tokens VLLM_MEMORY_PROFILER_*",
    "cache.*extensible_kv_cache* load.release_weight_page_cache",
    # How work is batched, compiled and spread. `rank` covers how a page is split.
    "scheduler compilation parallel optimization_level performance_mode model.enforce_eager",
    "model.disable_cascade_attn kernel.ir_op_priority kernel.enable_*_warmup kernel.*_autotune",
    "load.safetensors_* load.use_tqdm_on_load VLLM_*_COMPILE* VLLM_*CUDAGRAPH* VLLM_*RAY_*",
    "VLLM_CPU_OMP_* VLLM_CPU_NUM_OF_RESERVED_CPU VLLM_DP_* VLLM_DEEPEP_* VLLM_*NCCL*",
    "kernel.moe_backend kernel.deepep_* attention.*max_*splits* attention.*_min_split_kv",
    "attention.sparse_mla_prefill_workspace_factor",
    "RAY_* NVCC_THREADS VLLM_DEEP_GEMM_WARMUP load.shuffle_safetensors_files",
    # What is reported, and to whom.
    "observability logging profiler aux_output kv_events kv_transfer shutdown_timeout",
    "VLLM_*_HOST VLLM_*_PORT VLLM_*_IP VLLM_*TIMEOUT* VLLM_LOG* VLLM_*_LOGGING VLLM_*_LOGO",
    "VLLM_DEBUG_* VLLM_USAGE_* VLLM_BUILD_* VLLM_IMAGE_TAG VLLM_ALLOW_INSECURE_SERIALIZATION",
    "VLLM_PROCESS_NAME_PREFIX VLLM_*_FOR_PROFILING VLLM_GC_DEBUG VLLM_KV_EVENTS_* VERBOSE",
    "watchdog VLLM_*_LOG_LEVEL",
]

# A layer's attributes. Some kernels read the tensors, and others the numbers.
SCALES = "_k_scale", "_v_scale", "_k_scale_float", "_v_scale_float"

# A value that is not like this is given as a digest.
READABLE = re.compile(r"[\w./+-]{0,32}", re.ASCII)


def layout(config: VllmConfig, rank: str, shape: str) -> str:
    """All but the prompt and the weights that decides a page's bytes, as words of `key=value`."""
    parallel, speculation = config.parallel_config, config.speculative_config
    layers = config.compilation_config.static_forward_context.values()
    fields: dict[str, object] = {
        "vllm": vllm.__version__,
        "transformers": transformers.__version__,
        # `fp8` is not the same format on every device.
        "platform": f"{current_platform.device_name}/{current_platform.fp8_dtype()}",
        "worker": [parallel.worker_cls, parallel.worker_extension_cls],
        "plugins": _plugins(),
        "rank": rank,
        "shape": shape,
        "attention": "+".join(it.get_name() for it in get_current_attn_backends(config)),
        # On a CPU, the inside of a block is arranged for the instruction set.
        "isa": "+".join(sorted({str(it.isa) for it in layers if hasattr(it, "isa")})),
        "speculation": speculation and speculation.method,
        # LongRoPE picks its factors by `max_model_len`, before that is cut down to fit memory.
        "fitted": config.model_config.original_max_model_len == -1,
    }
    fields |= dict(_settings(config))
    variables = envs.compile_factors().keys() & os.environ.keys()
    fields |= {name: os.environ[name] for name in sorted(variables) if _counts(name)}
    return " ".join(f"{key}={_word(value)}" for key, value in fields.items())


def kv_scales(config: VllmConfig) -> list[str]:
    """A word for the scales of an FP8 cache, as the layers now have them, unless all are 1."""
    layers = config.compilation_config.static_forward_context
    scales = {
        f"{name}.{scale}": torch.as_tensor(getattr(layer, scale, 1.0)).flatten().tolist()
        for name, layer in layers.items()
        for scale in SCALES
    }
    others = {name: it for name, it in scales.items() if set(it) != {1}}
    return [f"kv_scales={_word(others)}"] if others else []


def _plugins() -> list[str]:
    """vLLM loads every one that is installed, and any may replace a model or a layer."""
    groups = plugins.DEFAULT_PLUGINS_GROUP, plugins.PLATFORM_PLUGINS_GROUP
    found = (it for group in groups for it in entry_points(group=group))
    others = (it for it in found if it.module != __package__)
    return sorted({f"{it.value}@{it.dist and it.dist.version}" for it in others})


def _counts(name: str) -> bool:
    return not any(fnmatchcase(name, it) for line in FREE_TO_DIFFER for it in line.split())


def _settings(section: Any, prefix: str = "") -> Iterator[tuple[str, object]]:
    """Those that count, and are not at their defaults, which one version of vLLM shares."""
    for field in dataclasses.fields(section):
        path = prefix + field.name if prefix else field.name.removesuffix("_config")
        if not _counts(path):
            continue
        value = getattr(section, field.name, None)
        if dataclasses.is_dataclass(value) and (not prefix or field.name == "multimodal_config"):
            yield from _settings(value, f"{path}.")
        elif _plain(value) != _plain(_default(field)):
            yield path, value


def _default(field: dataclasses.Field[Any]) -> object:
    if isinstance(field.default, FieldInfo):
        return field.default.get_default(call_default_factory=True)
    return (
        field.default if field.default_factory is dataclasses.MISSING else field.default_factory()
    )


def _plain(value: Any) -> Any:
    """As JSON, and the same on every machine."""
    if isinstance(value, transformers.PreTrainedConfig):
        value = value.to_dict()
    elif dataclasses.is_dataclass(value):
        value = {it.name: getattr(value, it.name, None) for it in dataclasses.fields(value)}
    match value:
        case None | bool() | int() | float() | str():
            return value
        case dict():
            return {str(key): _plain(it) for key, it in value.items() if key != "_name_or_path"}
        case list() | tuple():
            return [_plain(it) for it in value]
        case set() | frozenset():
            return sorted(map(repr, value))
        case enum.Enum() | torch.dtype():
            return str(value)
    return repr(value)


def _word(value: object) -> str:
    plain = _plain(value)
    text = plain if isinstance(plain, str) else json.dumps(plain, sort_keys=True)
    return text if READABLE.fullmatch(text) else hashlib.sha256(text.encode()).hexdigest()[:16]
