"""The functions that the connector alone wraps, where vLLM tells a connector nothing.

If one is missing, vLLM does not start.
"""

import functools
import inspect
import sys
import time
from collections.abc import Callable, Iterable
from typing import Any

from .params import WORKERS_KEYS, keep_only

# Any other call to the workers may change the weights.
HARMLESS_CALLS = """check_health compute_weight_checksums flush_aux_output
    get_kv_connector_handshake_metadata get_model_inspection get_supported_tasks
    has_incomplete_weight_update list_loras save_sharded_state synchronize_device"""

RUNNERS = {
    "vllm.v1.worker.gpu.model_runner": "GPUModelRunner",
    "vllm.v1.worker.cpu.standalone_model_runner": "StandaloneCPUModelRunner",
}

# The call by which `routes` tells the connector that this vLLM serves Baton's own worker.
ATTACH = "baton_attach"
# The call by which it has the engine open the link.
LISTEN = "baton_listen"
# The call by which it asks which adapters the engine can serve.
ADAPTERS = "baton_adapters"


def render_every_prompt() -> None:
    """In the API server, which would take a prompt from `kv_transfer_params` if they had one."""
    from vllm.renderers import online_renderer

    reuse = find(online_renderer, "_reused_prompt_token_ids", "request", "renderer")

    def reused_prompt_token_ids(request: Any, renderer: Any, *arguments: Any, **named: Any) -> Any:
        if has_connector(renderer.config):
            keep_only(WORKERS_KEYS, getattr(request, "kv_transfer_params", None))
        return reuse(request, renderer, *arguments, **named)

    online_renderer._reused_prompt_token_ids = reused_prompt_token_ids


def refuse_fatal_prompts() -> None:
    """Those that would end the engine inside a step, where no guard can help. Both vLLM's API server
    and the engine link check a request here.
    """
    from vllm.exceptions import VLLMValidationError
    from vllm.v1.engine.input_processor import InputProcessor

    process = find(InputProcessor, "process_inputs")

    @functools.wraps(process)
    def process_inputs(processor: Any, *arguments: Any, **named: Any) -> Any:
        request, config = process(processor, *arguments, **named), processor.vllm_config
        if has_connector(config) and (why := _why_fatal(request, config)):
            raise VLLMValidationError(why)
        return request

    InputProcessor.process_inputs = process_inputs  # type: ignore[method-assign, assignment]


def _why_fatal(request: Any, config: Any) -> str | None:
    is_gated_delta = hasattr(config.model_config.hf_text_config, "linear_conv_kernel_dim")
    is_short = len(request.prompt_token_ids or ()) == 1
    is_cpu = config.device_config.device_type == "cpu"
    if is_short and is_gated_delta and is_cpu:
        return "on a CPU, this model needs a prompt of at least two tokens"
    # The only check that `AsyncLLM.add_request` makes itself. That one overlooks a count of 0.
    is_scored = getattr(request.sampling_params, "prompt_logprobs", None) is not None
    if is_scored and config.cache_config.kv_sharing_fast_prefill:
        return "with --kv-sharing-fast-prefill, a prompt's log-probabilities would be wrong"
    # `adapters_on_cpu.py` mends the older model runner, and from 0.35 on vLLM has a check of its own.
    is_unchecked = config.lora_config and not hasattr(
        config.lora_config, "validate_prompt_logprobs"
    )
    if is_scored and is_cpu and is_unchecked and getattr(config, "use_v2_model_runner", True):
        return "on a CPU, this vLLM cannot give a prompt's log-probabilities with --enable-lora"
    return None


def after_device(reserve: Callable[[Any], None]) -> None:
    """Gives each rank's device, before vLLM sizes its cache by what is free. The connector may come later."""
    from vllm.v1.worker.worker_base import WorkerWrapperBase

    init = find(WorkerWrapperBase, "init_device")

    def init_device(wrapper: Any) -> None:
        init(wrapper)
        if has_connector(wrapper.vllm_config):
            reserve(wrapper.worker.device)

    WorkerWrapperBase.init_device = init_device  # type: ignore[method-assign]


def cache_no_grammars() -> None:
    """That cache knows no `cache_salt`, and a hit can be timed. At a size of 0 it still keeps one."""
    from xgrammar import GrammarCompiler

    init = find(GrammarCompiler, "__init__", "cache_enabled")

    @functools.wraps(init)
    def uncached(*arguments: Any, **named: Any) -> None:
        init(*arguments, **named | {"cache_enabled": False})

    GrammarCompiler.__init__ = uncached  # type: ignore[method-assign]


def send_every_image(config: Any) -> None:
    """vLLM leaves out the tensors of those that are cached, as all of a decode's are. Until 0.33 there is
    an older model runner, which gets a request only once, and needs them after a preemption.
    """
    from vllm.v1.core.sched import output

    if config.model_config.is_multimodal_model and not getattr(config, "use_v2_model_runner", True):
        find(output, "strip_covered_mm_data", "mm_features")
        output.strip_covered_mm_data = lambda its, *_, **__: its  # type: ignore[attr-defined]


def on_reset(manager: Any, notify: Callable[[], object]) -> None:
    """vLLM tells a connector only of `reset_external`, but the pool is a prefix cache too."""
    reset = find(manager, "reset_prefix_cache")

    def reset_prefix_cache() -> Any:
        notify()
        return reset()

    manager.reset_prefix_cache = reset_prefix_cache


def on_new_blocks(pool: Any, notify: Callable[[Iterable[int]], object]) -> None:
    """`pool` is vLLM's `BlockPool`. Every block gets its next owner there."""
    take = find(pool, "get_new_blocks")

    def get_new_blocks(*arguments: Any, **named: Any) -> Any:
        taken = take(*arguments, **named)
        notify(it.block_id for it in taken)
        return taken

    pool.get_new_blocks = get_new_blocks


def before_zeroing(notify: Callable[[Any], object]) -> None:
    """Gives each step's metadata. These runners may call `handle_preemptions` only after they have
    zeroed new blocks, and copied into them.
    """

    def wrap(runner: Any) -> None:
        update = find(runner, "update_requests", "scheduler_output")

        def update_requests(self: Any, scheduler_output: Any) -> Any:
            if metadata := scheduler_output.kv_connector_metadata:
                notify(metadata)
            return update(self, scheduler_output)

        runner.update_requests = update_requests

    for path, name in RUNNERS.items():
        if module := sys.modules.get(path):
            wrap(find(module, name))


def on_calls(
    follow_weights: Callable[[Any, float | None], None], attach: Callable[[Any], object]
) -> None:
    """Watches the calls to the workers. No request or cached block outlasts the weights that made it.

    `follow_weights` gets the executor, and the time at which vLLM began to read files, if that is
    all it did. `attach` gets the engine, and its result is the call's.
    """
    from vllm.v1.core.kv_cache_manager import KVCacheManager
    from vllm.v1.engine.core import EngineCoreProc

    call = find(EngineCoreProc, "collective_rpc", "method", "args", "kwargs")
    find(EngineCoreProc, "_send_error_outputs_to_client")
    find(EngineCoreProc, "reset_encoder_cache")
    find(KVCacheManager, "evict_blocks")

    def collective_rpc(
        core: Any, method: Any, timeout: Any = None, args: Any = (), kwargs: Any = None
    ) -> Any:
        if method == ATTACH:
            return [attach(core)]
        if method in HARMLESS_CALLS.split():
            return call(core, method, timeout, args, kwargs)
        _fail_every_request(core)
        manager = core.scheduler.kv_cache_manager
        manager.evict_blocks(set(range(manager.kv_cache_config.num_blocks)))
        # The ranks drop their images' embeddings with their weights, and the scheduler would not know.
        core.reset_encoder_cache()
        began, read_since = time.time(), None
        try:
            results = call(core, method, timeout, args, kwargs)
            if method == "reload_weights" and not args and set(kwargs or ()) <= {"weights_path"}:
                read_since = began
            return results
        finally:
            follow_weights(core.model_executor, read_since)

    EngineCoreProc.collective_rpc = collective_rpc


def has_connector(config: Any) -> bool:
    return getattr(config.kv_transfer_config, "kv_connector", None) == "BatonConnector"


def _fail_every_request(core: Any) -> None:
    from vllm.v1.request import RequestStatus

    from .failures import ENGINE, explain

    for request in core.scheduler.finish_requests(None, RequestStatus.FINISHED_ERROR):
        explain(request, ENGINE)
        core._send_error_outputs_to_client([request.request_id], request.client_index)


def clip_chunks(scheduler: Any, own: Callable[[Any, int, int], Any]) -> Callable[..., Any]:
    """Replaces the scheduler's last word on how many of a request's tokens a step has, and returns that."""
    # It has this name from 0.36 on.
    name = "_clip_prefill_chunk_end"
    name = name if hasattr(scheduler, name) else "_reserve_prefill_lookahead"
    find(type(scheduler), name, "request", "num_computed_tokens", "num_new_tokens")
    clip = find(scheduler, name)
    setattr(scheduler, name, own)
    return clip


def find(owner: object, name: str, *parameters: str) -> Callable[..., Any]:
    """Returns a function of vLLM's. A vendor's build may lack it, whatever its version."""
    function: Callable[..., Any] | None = getattr(owner, name, None)
    if function is None or not set(parameters) <= inspect.signature(function).parameters.keys():
        raise ValueError(f"Baton cannot use a vLLM that has no `{name}({', '.join(parameters)})`")
    return function
