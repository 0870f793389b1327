"""What vLLM's engine does for Baton's own worker: it refuses, ends and pauses requests.

The connector alone does not load this.
"""

import time
from collections.abc import Callable
from typing import Any

from vllm.platforms import current_platform
from vllm.v1.request import Request, RequestStatus

from .failures import ENGINE, fail, guarded
from .hooks import find


def end_on_arrival(
    core: Any, is_refused: Callable[[Request], bool], is_done: Callable[[Request], bool]
) -> None:
    """Ends requests before they are scheduled: with an error if refused, and with none if done.

    A step follows, in which the workers hear of them.
    """
    add, send = find(core, "add_request", "request"), find(core, "_send_abort_outputs")

    @guarded()
    def add_request(request: Request, *arguments: Any, **named: Any) -> None:
        add(request, *arguments, **named)
        if is_refused(request):
            fail(request, ENGINE)
        elif is_done(request):
            send(core.scheduler.finish_requests(request.request_id, RequestStatus.FINISHED_ABORTED))

    core.add_request = add_request


def preempt_requests(
    scheduler: Any, is_paused: Callable[[Request], bool], sort: Callable[[list[Request]], None]
) -> None:
    """Looks for them before each step, and does as vLLM does when it runs out of blocks.

    vLLM itself then preempts the last of its running requests, so `sort` chooses which.
    """
    plan = find(scheduler, "schedule")
    preempt = find(scheduler, "_preempt_request", "request", "timestamp")
    is_paused = guarded(False)(is_paused)

    def schedule(*arguments: Any, **named: Any) -> Any:
        for request in [it for it in reversed(scheduler.running) if is_paused(it)]:
            scheduler.running.remove(request)
            # A token that is on its way is kept, since its seed has been drawn on.
            preempt(request, time.monotonic())
            # vLLM keeps this set until 0.33.
            getattr(scheduler, "prev_step_scheduled_req_ids", set()).discard(request.request_id)
        sort(scheduler.running)
        return plan(*arguments, **named)

    scheduler.schedule = schedule


def spare_seeds(worker: Any) -> None:
    """Each worker runs this. Until 0.33, vLLM draws after each part of a sequence that it computes
    in several steps, and then winds the seed back. On a CPU that cannot be done, and ends the engine.
    """
    runner = worker.model_runner
    if not (current_platform.is_cpu() and hasattr(runner, "discard_request_mask")):
        return
    sample = find(runner, "sample_tokens")

    def sample_tokens(*arguments: Any, **named: Any) -> Any:
        generators, is_unfinished = runner.input_batch.generators, runner.discard_request_mask.np
        spared = {row: generators.pop(row) for row in list(generators) if is_unfinished[row]}
        try:
            return sample(*arguments, **named)
        finally:
            generators.update(spared)

    runner.sample_tokens = sample_tokens
