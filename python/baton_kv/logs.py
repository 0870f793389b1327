"""Lets an answer go on from its log, with the state that those tokens give.

Baton's worker sends the log as the end of the prompt, and says how long it is. Here it becomes the
request's output again, as if vLLM had drawn it and then preempted the request. So penalties,
`min_tokens` and bad words count it. The grammar takes it in, and with that the budget for thinking.

The connector alone does not load this.
"""

from concurrent.futures import Future
from typing import Any

from vllm.v1.engine import EngineCoreRequest

from .failures import guarded
from .hooks import find
from .params import LOGGED

# In a request's `extra_args`, which every worker gets.
LOG = "baton_log"


def go_on_from_logs(core: Any) -> None:
    preprocess = find(core, "preprocess_add_request", "request")

    def preprocess_add_request(given: EngineCoreRequest) -> Any:
        log = _take_log(given)
        request, wave = preprocess(given)
        if log:
            request.append_output_token_ids(log)
            # vLLM asserts there that no more than the prompt is cached.
            request.prefill_stats = None
            if state := request.structured_output_request:
                # The grammar was submitted first, so this waits for no thread.
                submit = core.structured_output_manager.executor.submit
                state.grammar = submit(_advance, state._grammar, request.request_id, log)
        return request, wave

    core.preprocess_add_request = preprocess_add_request
    core.model_executor.collective_rpc(_tell_the_sampler)


def _take_log(request: EngineCoreRequest) -> list[int]:
    """Cuts the log from the prompt. The request's limits then count from the answer's start."""
    params, tokens = request.sampling_params, request.prompt_token_ids
    if not (params and params.extra_args and params.max_tokens) or tokens is None:
        return []
    transfer = params.extra_args.get("kv_transfer_params")
    count = transfer.get(LOGGED) if isinstance(transfer, dict) else None
    if type(count) is not int or not 0 < count < len(tokens):
        return []
    # From 0.36 on, they are an array of numpy's.
    request.prompt_token_ids, log = tokens[:-count], [*map(int, tokens[-count:])]
    # From 0.34 on, the API server may have hashed the longer prompt.
    if hasattr(request, "block_hashes"):
        request.block_hashes = None
    params.extra_args[LOG] = log
    params.max_tokens += count
    params.min_tokens += count if params.min_tokens else 0
    return log


def _advance(grammar: Any, request: str, log: list[int]) -> Any:
    grammar = grammar.result() if isinstance(grammar, Future) else grammar
    if not grammar.accept_tokens(request, log):
        raise ValueError("an answer's log does not keep to its grammar")
    return grammar


def _tell_the_sampler(worker: Any) -> None:
    """Each worker runs this. Until 0.33 there is an older model runner, which takes a new request
    to have no output.
    """
    if (batch := getattr(worker.model_runner, "input_batch", None)) is None:
        return
    add = find(batch, "add_request", "request")

    @guarded()
    def restore_output(id: str, state: Any) -> None:
        if state.sampling_params and not state.output_token_ids:
            state.output_token_ids += (state.sampling_params.extra_args or {}).get(LOG, [])

    def add_request(request: Any) -> Any:
        restore_output(request.req_id, request)
        return add(request)

    batch.add_request = add_request
