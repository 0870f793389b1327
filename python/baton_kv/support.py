"""What the connector refuses to start with, since a page's name and layout would not cover it."""

from typing import Any

from vllm import envs
from vllm.config import VllmConfig
from vllm.model_executor.layers.attention import PrefillPrefixLMAttention
from vllm.transformers_utils.config import iter_rope_parameters
from vllm.v1.kv_cache_interface import AttentionSpec, KVCacheConfig, KVCacheSpec, KVQuantMode

from .cuts import KINDS

# The scales of plain FP8 are loaded with the weights, and are in the layout. The formats of sparse
# MLA and its indexer keep theirs inside the block.
CACHE_DTYPES = {"auto", "float16", "bfloat16", "fp8", "fp8_e4m3", "fp8_e5m2"}
CACHE_DTYPES |= {"fp8_ds_mla", "nvfp4_ds_mla", "mxfp4_mla"}
QUANTIZATIONS = KVQuantMode.NONE, KVQuantMode.FP8_PER_TENSOR, KVQuantMode.NVFP4_DS_MLA


class Unsupported(ValueError):
    def __init__(self, what: str) -> None:
        super().__init__(f"BatonConnector cannot serve with {what}: use another connector")


def check_support(config: VllmConfig, cache: KVCacheConfig | None) -> None:
    """A block must depend on nothing but the prompt up to its end. At first there is no `cache`."""
    groups = cache.kv_cache_groups if cache else []
    model, parallel = config.model_config, config.parallel_config
    specs = [it for group in groups for it in layer_specs(group)]
    attention = [it for it in specs if isinstance(it, AttentionSpec)]
    managers = {manager_name(it) for it in groups}
    layers = config.compilation_config.static_forward_context.values()
    ropes = {it.get("rope_type", "") for it in iter_rope_parameters(model.hf_text_config)}
    unsupported = {
        "pipeline parallelism": parallel.pipeline_parallel_size > 1,
        "context parallelism": (
            parallel.decode_context_parallel_size * parallel.prefill_context_parallel_size > 1
        ),
        "attention that is not causal": (
            config.attention_config.use_non_causal
            or model.is_diffusion
            or model.is_encoder_decoder
            or not getattr(model.hf_text_config, "is_causal", True)
            or any(getattr(it, "non_causal", False) for it in specs)
            # From 0.35 on, its spec does not say so. Only a worker has the layers.
            or any(isinstance(it, PrefillPrefixLMAttention) for it in layers)
        ),
        # Transformers picks them anew in each step, by the longest sequence in the batch.
        "rotary factors that change as it runs": (
            any(it == "longrope" or "dynamic" in it for it in ropes)
            and model.using_transformers_backend()
        ),
        f"a KV cache that is kept by {' and '.join(sorted(managers - KINDS.keys()))}": (
            not managers <= KINDS.keys()
        ),
        "a KV cache that is in host memory, or is not to be transferred": any(
            it.host_resident or not it.enable_kv_transfer for it in groups
        ),
        # A hand-off would then have no page, if it ended with a chunk.
        "a model that has no KV cache, or only chunked attention": (
            cache and managers <= {"ChunkedLocalAttentionManager"}
        ),
        # Its scales may lie outside the blocks, or be set after a load.
        "a KV cache that is quantized, other than to FP8 with fixed scales or for sparse MLA": (
            (cache and config.cache_config.cache_dtype not in CACHE_DTYPES)
            or any(it.kv_quant_mode not in QUANTIZATIONS for it in attention)
        ),
        # Its sampler reads the temperature from memory that nothing has written.
        "speculative decoding on CPU, which draws wrong tokens": (
            cache and config.speculative_config and config.device_config.device_type == "cpu"
        ),
        "weights that are sent to it while it runs": config.weight_transfer_config is not None,
        # It would find an image's embeddings under the name that a client has given.
        "an EC connector": config.ec_transfer_config is not None,
        "sleep mode, which can discard the weights": model.enable_sleep_mode,
        # A page is sealed as its step ends, and vLLM would go on after that step had failed.
        "`--enable-fault-tolerance`, which could leave a failed step's pages in its pool": (
            parallel.enable_fault_tolerance
        ),
        "an engine in its caller's process": not envs.VLLM_ENABLE_V1_MULTIPROCESSING,
        # Nothing would keep a client's `kv_transfer_params` from either of these API servers.
        "the Rust frontend": envs.VLLM_USE_RUST_FRONTEND,
        "a `VLLM_PLUGINS` without `baton`": "baton" not in (envs.VLLM_PLUGINS or ["baton"]),
        "`enable_kv_checksum`, as Baton checks each page itself": getattr(
            config.kv_transfer_config, "enable_kv_checksum", False
        ),
    }
    for what, is_used in unsupported.items():
        if is_used:
            raise Unsupported(what)


def manager_name(group: Any) -> str:
    """Until 0.34, a group's spec chooses its manager."""
    if hasattr(group, "manager_cls"):
        return str(group.manager_cls.__name__)
    from vllm.v1.kv_cache_spec_registry import KVCacheSpecRegistry

    manager = KVCacheSpecRegistry.get_manager_class(spec := layer_specs(group)[0], group.role)
    return manager.__name__ if manager else f"the manager of {type(spec).__name__}"


def layer_specs(group: Any) -> list[KVCacheSpec]:
    """Until 0.34, a group has one spec, which holds those of its layers if they differ."""
    holder = getattr(group, "kv_cache_spec", group)
    return list(holder.kv_cache_specs.values()) if hasattr(holder, "kv_cache_specs") else [holder]
