"""The functions that the connector wraps, where vLLM tells a connector nothing.

All but one run in the scheduler's process. If one is missing, vLLM does not start.
"""

import inspect
import time
from collections.abc import Callable
from typing import Any

import xgrammar
from vllm.v1.core.kv_cache_manager import KVCacheManager
from vllm.v1.core.sched.scheduler import Scheduler
from vllm.v1.engine.core import EngineCoreProc
from vllm.v1.request import Request, RequestStatus
from vllm.v1.structured_output import StructuredOutputManager
from vllm.v1.structured_output.backend_types import StructuredOutputOptions
from vllm.v1.structured_output.backend_xgrammar import XgrammarBackend, XgrammarGrammar

from .grammars import mask_without, named_ids, names_a_special_token, narrowed, special_ids
from .support import Unsupported

# Any other call to the workers may change the weights.
HARMLESS_CALLS = """check_health compute_weight_checksums get_kv_connector_handshake_metadata
    get_model_inspection get_supported_tasks list_loras save_sharded_state synchronize_device"""


def cache_no_grammars() -> None:
    """That cache knows no `cache_salt`, and a hit can be timed. At a size of 0 it still keeps one."""
    init = _find(xgrammar.GrammarCompiler, "__init__", "cache_enabled")

    def uncached(*arguments: Any, **named: Any) -> None:
        init(*arguments, **named | {"cache_enabled": False})

    xgrammar.GrammarCompiler.__init__ = uncached  # type: ignore[method-assign]


def narrow_grammars() -> None:
    def converting(kind: str) -> None:
        _find(xgrammar.GrammarCompiler, f"compile_{kind}")
        convert = _find(xgrammar.Grammar, f"from_{kind}")

        def compile(compiler: Any, *arguments: Any, **named: Any) -> Any:
            return compiler.compile_grammar(narrowed(convert(*arguments, **named)))

        setattr(xgrammar.GrammarCompiler, f"compile_{kind}", compile)

    converting("json_schema")
    converting("structural_tag")


def mask_special_tokens() -> None:
    """xgrammar would count one as its name, such as `<|im_start|>`, but an answer leaves it out."""
    compile = _find(XgrammarBackend, "compile_grammar", "stop_token_ids")

    def compile_grammar(backend: Any, kind: Any, text: str, stop_token_ids: Any = None) -> Any:
        grammar = compile(backend, kind, text, stop_token_ids)
        # The format of a tool call may name one, for its parser. A client's own tag may not.
        is_tag = kind == StructuredOutputOptions.STRUCTURAL_TAG
        if not (is_tag and names_a_special_token(text, backend.tokenizer)):
            matcher = grammar.matcher
            banned = special_ids(backend.tokenizer) - set(matcher.stop_token_ids)
            if is_tag or kind == StructuredOutputOptions.GRAMMAR:
                banned -= named_ids(grammar.ctx.grammar)
            allowed = mask_without(banned, backend.vocab_size)

            def fill_bitmask(masks: Any, index: int) -> None:
                matcher.fill_next_token_bitmask(masks, index)
                masks[index] &= allowed

            grammar.fill_bitmask = fill_bitmask
        return grammar

    XgrammarBackend.compile_grammar = compile_grammar  # type: ignore[assignment, method-assign]


def end_only_where_grammars_do() -> None:
    """A grammar waits for the end of the reasoning, and vLLM would let the turn end before that."""
    fill = _find(StructuredOutputManager, "_fill_bitmasks", "batch")

    def fill_bitmasks(manager: Any, batch: Any) -> None:
        for grammar, index, has_begun in batch:
            is_waiting = not has_begun and isinstance(grammar, XgrammarGrammar)
            fill(manager, [(grammar, index, has_begun or is_waiting)])
            if is_waiting:
                ends = set(grammar.matcher.stop_token_ids)
                manager._grammar_bitmask[index] |= mask_without(ends, grammar.vocab_size)

    StructuredOutputManager._fill_bitmasks = fill_bitmasks  # type: ignore[assignment, method-assign]


def on_reset(manager: KVCacheManager, notify: Callable[[], object]) -> None:
    """vLLM tells a connector only of `reset_external`, but the pool is a prefix cache too."""
    reset = _find(manager, "reset_prefix_cache")

    def reset_prefix_cache() -> Any:
        notify()
        return reset()

    manager.reset_prefix_cache = reset_prefix_cache  # type: ignore[method-assign]


def on_new_weights(notify: Callable[[Any, float | None], None]) -> None:
    """Nothing that the old weights made outlasts them: no request, and no cached block.

    `notify` gets the executor, and the time at which vLLM began to read files, if that is all it did.
    """
    call = _find(EngineCoreProc, "collective_rpc", "method", "args", "kwargs")
    _find(EngineCoreProc, "_send_error_outputs_to_client")
    _find(KVCacheManager, "evict_blocks")

    def collective_rpc(
        core: Any, method: Any, timeout: Any = None, args: Any = (), kwargs: Any = None
    ) -> Any:
        if method in HARMLESS_CALLS.split():
            return call(core, method, timeout, args, kwargs)
        _fail(core, None)
        manager = core.scheduler.kv_cache_manager
        manager.evict_blocks(set(range(manager.kv_cache_config.num_blocks)))
        began, read_since = time.time(), None
        try:
            results = call(core, method, timeout, args, kwargs)
            if method == "reload_weights" and not args and set(kwargs or ()) <= {"weights_path"}:
                read_since = began
            return results
        finally:
            notify(core.model_executor, read_since)

    EngineCoreProc.collective_rpc = collective_rpc


def fail_requests(is_refused: Callable[[Request], bool]) -> None:
    """Fails them as they arrive, before any is scheduled."""
    add = _find(EngineCoreProc, "add_request", "request")

    def add_request(core: Any, request: Request, *arguments: Any, **named: Any) -> None:
        add(core, request, *arguments, **named)
        if is_refused(request):
            _fail(core, request.request_id)

    EngineCoreProc.add_request = add_request


def abort_requests(is_done: Callable[[Request], bool]) -> None:
    """As `fail_requests`, but with no error. A step follows, in which the workers hear of them."""
    add = _find(EngineCoreProc, "add_request", "request")
    _find(EngineCoreProc, "_send_abort_outputs")

    def add_request(core: Any, request: Request, *arguments: Any, **named: Any) -> None:
        add(core, request, *arguments, **named)
        if is_done(request):
            status = RequestStatus.FINISHED_ABORTED
            core._send_abort_outputs(core.scheduler.finish_requests(request.request_id, status))

    EngineCoreProc.add_request = add_request


def preempt_requests(is_paused: Callable[[Request], bool]) -> None:
    """Looks for them before each step, and does as vLLM does when it runs out of blocks."""
    plan = _find(Scheduler, "schedule")
    _find(Scheduler, "_preempt_request", "request", "timestamp")

    def schedule(scheduler: Any, *arguments: Any, **named: Any) -> Any:
        for request in [it for it in reversed(scheduler.running) if is_paused(it)]:
            scheduler.running.remove(request)
            # A token that is on its way is kept, since its seed has been drawn on.
            scheduler._preempt_request(request, time.monotonic())
            scheduler.prev_step_scheduled_req_ids.discard(request.request_id)
        return plan(scheduler, *arguments, **named)

    Scheduler.schedule = schedule  # type: ignore[assignment, method-assign]


def spare_seeds() -> None:
    """In a worker. vLLM draws after each part of a sequence that it computes in several steps, and
    then winds the seed back. On a CPU that cannot be done, and ends the engine."""
    from vllm.v1.worker.cpu_model_runner import CPUModelRunner

    sample = _find(CPUModelRunner, "sample_tokens")

    def sample_tokens(runner: Any, *arguments: Any, **named: Any) -> Any:
        generators, is_unfinished = runner.input_batch.generators, runner.discard_request_mask.np
        spared = {row: generators.pop(row) for row in list(generators) if is_unfinished[row]}
        try:
            return sample(runner, *arguments, **named)
        finally:
            generators.update(spared)

    CPUModelRunner.sample_tokens = sample_tokens  # type: ignore[assignment, method-assign]


def _fail(core: Any, id: str | None) -> None:
    """That request, or all of them."""
    for request in core.scheduler.finish_requests(id, RequestStatus.FINISHED_ERROR):
        core._send_error_outputs_to_client([request.request_id], request.client_index)


def _find(owner: object, name: str, *parameters: str) -> Callable[..., Any]:
    function: Callable[..., Any] | None = getattr(owner, name, None)
    if function is None or not set(parameters) <= inspect.signature(function).parameters.keys():
        raise Unsupported(f"a version of vLLM that has no `{name}({', '.join(parameters)})`")
    return function
