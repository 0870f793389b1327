"""Counts a worker's jobs in vLLM's own metrics. The API server gets their outputs, but never saw them begin."""

from typing import Any

from vllm.v1.engine import FinishReason
from vllm.v1.metrics.stats import PrefillStats, RequestStateStats

from .hooks import find
from .params import JOB_PREFIX

# With more steps than this in its queue, the API server times no gap between tokens. That is nearly all
# of a token's cost here, so it then reads steps faster than an engine makes them.
STEPS_WAITING_MAX = 100
# More than any engine has. A client's request that looks like a job may never be seen to end.
JOBS_MAX = 1 << 16


def count_jobs(client: Any) -> None:
    """`client` is the API server's `AsyncLLM`."""
    processor, waiting = client.output_processor, client.engine_core.outputs_queue
    process = find(processor, "process_outputs", "iteration_stats")
    jobs: dict[str, tuple[RequestStateStats, PrefillStats]] = {}

    def count(output: Any, at: float, step: Any, is_behind: bool) -> None:
        id = output.request_id
        if is_behind and id in jobs and output.finish_reason is None:
            stats = jobs[id][0]
            stats.num_generation_tokens += len(output.new_token_ids)
            step.num_generation_tokens += len(output.new_token_ids)
            stats.last_token_ts = at
            return
        if output.finish_reason == FinishReason.ABORT:
            jobs.pop(id, None)
            return
        if is_first := id not in jobs:
            if len(jobs) >= JOBS_MAX:
                jobs.clear()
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
        is_behind = waiting.qsize() > STEPS_WAITING_MAX
        for output in outputs if step else ():
            id = output.request_id
            if id.startswith(JOB_PREFIX) and id not in processor.request_states:
                count(output, at, step, is_behind)
        return process(outputs, at, step, **named)

    processor.process_outputs = process_outputs
