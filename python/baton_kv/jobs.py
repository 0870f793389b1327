"""A worker's jobs in vLLM's terms: a request for each order, and events for each output.

The connector alone does not load this.
"""

import copy
import json
import secrets
from collections.abc import Iterable
from typing import Any

import msgspec
import numpy
from vllm.entrypoints.scale_out.token_in_token_out.protocol import GenerateRequest
from vllm.exceptions import VLLMClientError
from vllm.inputs import tokens_input
from vllm.v1.engine import EngineCoreOutput, FinishReason
from vllm.v1.engine.input_processor import InputProcessor
from vllm.v1.request import Request

from .adapters import Adapters
from .failures import ENGINE, LOST_ADAPTER, failure_of, rejection
from .images import Images
from .params import JOB_PREFIX
from .renders import leave_grammars_to_trials
from .trials import Unfit

# An `Event` of `crates/vllm/src/worker/link.rs`, as serde writes it.
Event = dict[str, object] | str

# What `crates/vllm/src/worker/params.rs` adds to a request.
ADAPTER, IMAGES = "baton_adapter", "baton_images"

FINISHES = {None: None, FinishReason.STOP: "stop", FinishReason.LENGTH: "length"}
# As in vLLM's own answers, this stands for minus infinity and for NaN.
LOGPROB_MIN = -9999.0


class Unprepared(Exception):
    """Its argument is the event that ends the job."""


class Inputs:
    """Checks and prepares requests with the code of vLLM's API server."""

    def __init__(self, core: Any, adapters: Adapters | None) -> None:
        config = copy.copy(core.vllm_config)
        config.model_config = model = copy.copy(config.model_config)
        if model.multimodal_config:
            # That cache mirrors the engine's, and so can have only one owner.
            model.multimodal_config = copy.copy(model.multimodal_config)
            model.multimodal_config.mm_processor_cache_gb = 0
        leave_grammars_to_trials(config)
        self._core, self._tasks = core, core.get_supported_tasks()
        self._processor = InputProcessor(config)
        self._adapters, self._images = adapters, Images(core, self._processor.renderer)

    def prepare(self, body: dict[str, Any], tokens: list[int]) -> Request:
        digest, images, adapter = body.pop(ADAPTER, None), body.pop(IMAGES, None), None
        if digest is not None:
            adapter = self._adapters.by_digest(digest) if self._adapters else None
            if adapter is None:
                raise Unprepared(LOST_ADAPTER)
        try:
            # The processor checks the real tokens, and is quicker.
            given = GenerateRequest.model_validate(body | {"token_ids": [0]})
            params = given.sampling_params
            params.extra_args = (params.extra_args or {}) | {
                "kv_transfer_params": given.kv_transfer_params
            }
            # It refuses numbers that are too large for the engine.
            msgspec.msgpack.encode(params)
            id = JOB_PREFIX + secrets.token_hex(8)
            prompt = tokens_input(tokens, cache_salt=given.cache_salt)
            if images:
                prompt = self._images.prompt(tokens, images, given.cache_salt)
            request = self._processor.process_inputs(
                id, prompt, params, self._tasks, lora_request=adapter
            )
            # So `Images` can tell them from the API server's.
            for it in request.mm_features or ():
                it.mm_hash = None
            request.external_req_id, request.reasoning_ended = id, given.reasoning_ended
            if given.reasoning_parser_kwargs:
                request.reasoning_parser_kwargs = given.reasoning_parser_kwargs.model_dump()
            # From 0.35 on, this checks the request too.
            prepared: Request = self._core.preprocess_add_request(request)[0]
        except (ValueError, TypeError, OverflowError, VLLMClientError, Unfit) as error:
            raise Unprepared(rejection(error)) from error
        return prepared


def events_of(request: Request, output: EngineCoreOutput, logprobs: Any) -> list[Event]:
    # From 0.33 on, a paused vLLM turns requests away with an error that says so.
    is_retryable = getattr(getattr(output, "error", None), "retryable", False)
    if output.finish_reason == FinishReason.ERROR and not is_retryable:
        return [failure_of(request)]
    if output.finish_reason not in FINISHES:
        return [ENGINE]
    params = request.sampling_params
    assert params
    events: list[Event] = []
    if (scores := output.new_prompt_logprobs_tensors) is not None:
        ids = scores.logprob_token_ids.numpy().copy()
        ids[:, 0] = scores.selected_token_ranks.numpy()
        events.append({"Scored": _listed(zip(ids.flat, _clamped(scores).flat, strict=True))})
    if handle := output.kv_transfer_params:
        cached_tokens = output.prefill_stats.num_cached_tokens if output.prefill_stats else 0
        # It has gained keys for routers. Decode would take it for another handle than it began with.
        handle = {key: it for key, it in handle.items() if key.startswith(("baton_", "do_remote_"))}
        return [*events, {"Staged": {"cached_tokens": cached_tokens, "handle": json.dumps(handle)}}]
    if params.logprobs and logprobs is not None:
        # A row begins with the token that was drawn, which may be among the likeliest too.
        rows = map(dict, map(zip, logprobs.logprob_token_ids.tolist(), _clamped(logprobs).tolist()))
        pairs = (pair for row in rows for pair in [*row.items()][: params.logprobs])
        events.append({"Logprobs": _listed(pairs)})
    return [*events, {"Tokens": (output.new_token_ids, FINISHES[output.finish_reason])}]


def _clamped(rows: Any) -> Any:
    return numpy.fmax(numpy.asarray(rows.logprobs), LOGPROB_MIN)


def _listed(pairs: Iterable[tuple[Any, Any]]) -> list[dict[str, float]]:
    return [{"token": int(id), "value": float(value)} for id, value in pairs]
