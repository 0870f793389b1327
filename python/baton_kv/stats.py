"""Counts a worker's jobs in vLLM's own metrics. The API server gets their outputs, but never saw them begin."""

from typing import Any

from vllm.v1.engine import FinishReason
from vllm.v1.metrics.stats import PrefillStats, RequestStateStats

from .hooks import find
from .params import JOB_PREFIX


def count_jobs(processor: Any) -> None:
    """`processor` is the API server's `OutputProcessor`."""
    process = find(processor, "process_outputs", "iteration_stats")
    jobs: dict[str, tuple[RequestStateStats, PrefillStats]] = {}

    def count(output: Any, at: float, step: Any) -> None:
        id = output.request_id
        if output.finish_reason == FinishReason.ABORT:
            jobs.pop(id, None)
            return
        if is_first := id not in jobs:
            waited = at - output.events[0].timestamp if output.events else 0
            stats = RequestStateStats(arrival_time=step.iteration_timestamp - waited)
            jobs[id] = stats, output.prefill_stats or PrefillStats()
        stats, prompt = jobs[id]
        step.update_from_output(output, at, is_first, stats, processor.lora_states, None)
        if (reason := output.finish_reason) is not None:
            tokens, cached_tokens = prompt.num_prompt_tokens, prompt.num_cached_tokens
            step.update_from_finished_request(reason, id, tokens, None, stats, cached_tokens)
            del jobs[id]

    def process_outputs(outputs: list[Any], at: float, step: Any, **named: Any) -> Any:
        for output in outputs if step else ():
            id = output.request_id
            if id.startswith(JOB_PREFIX) and id not in processor.request_states:
                count(output, at, step)
        return process(outputs, at, step, **named)

    processor.process_outputs = process_outputs
