"""An error in work for one request fails that request, where vLLM would end its engine.

Every hook that runs for a request is `guarded`. After an error it returns a harmless result, and its
request ends before it is scheduled again, or another of its tokens is reported. A copy is for no one
request, and has no guard: after a failed one no block can be trusted, so that ends the engine.

This module also says what failed: the request itself, its transfer or the engine.
"""

import functools
import inspect
import logging
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from typing import Any, ParamSpec, TypeVar
from weakref import WeakKeyDictionary, WeakSet

from vllm.v1.core.sched.scheduler import Scheduler
from vllm.v1.engine import EngineCoreOutput, EngineCoreOutputs, FinishReason
from vllm.v1.request import Request, RequestStatus

from .hooks import find

P = ParamSpec("P")
T = TypeVar("T")

# An `Event` of `crates/vllm/src/worker/link.rs` that ends a job, as serde writes it.
Failure = dict[str, object]

TRANSFER: Failure = {"Failed": "Transfer"}
ENGINE: Failure = {"Failed": "Engine"}
LOST_ADAPTER: Failure = {"Failed": "Adapter"}
# Of a reason, which may quote a request.
REASON_CHARACTERS_MAX = 1000

_failures: WeakKeyDictionary[Request, Failure] = WeakKeyDictionary()
_failed: WeakSet[Request] = WeakSet()
# Those of them whose errors have yet to be reported. A grammar's threads add to it too.
_unreported: deque[Request] = deque()
# A rank's, which knows a request only by its ID.
_of_rank: deque[tuple[str, Failure]] = deque()


def rejection(why: object) -> Failure:
    """The request is invalid. Its client is told why, with status 400 unless its answer has begun."""
    return {"Rejected": _reason(str(why))}


def fault(error: Exception) -> Failure:
    """Work for one request has raised that error."""
    return {"Failed": {"Request": _reason(repr(error))}}


def bad_grammar(why: object) -> Failure:
    return rejection(f"this request's grammar cannot be followed: {why}")


def guarded(
    otherwise: object = None, failure: Callable[[Exception], Failure] = fault
) -> Callable[[Callable[P, T]], Callable[P, T]]:
    """Makes an error in a function fail its request. The function then returns `otherwise`, or if that
    is callable, what it returns for the same arguments.

    The request is its first argument that is a `Request`, an ID, or has either as its `request`.
    """

    def guard(work: Callable[P, T]) -> Callable[P, T]:
        @functools.wraps(work)
        def guarded_work(*arguments: P.args, **named: P.kwargs) -> Any:
            try:
                return work(*arguments, **named)
            except Exception as error:
                logging.getLogger("vllm.baton").exception("Baton has failed one request")
                given = inspect.signature(work).bind(*arguments, **named).arguments
                if request := _request_among(given.values()):
                    fail(request, failure(error))
                return otherwise(*arguments, **named) if callable(otherwise) else otherwise

        return guarded_work

    return guard


def fail(request: Request | str, failure: Failure) -> None:
    """Has it end with that error. A rank gives its ID, and tells the scheduler after its step."""
    if isinstance(request, str):
        _of_rank.append((request, failure))
    elif request not in _failed:
        explain(request, failure)
        _failed.add(request)
        _unreported.append(request)


def is_failing(request: Request) -> bool:
    """Whether it has failed since the last step's outputs, and so may still be in a step."""
    return request in _unreported


def are_unreported() -> bool:
    return bool(_unreported)


def take_those_of_rank() -> list[tuple[str, Failure]]:
    return [*_drain(_of_rank)]


def explain(request: Request, failure: Failure) -> None:
    """Says why vLLM ends that request with an error. The first explanation stands."""
    _failures.setdefault(request, failure)


def failure_of(request: Request) -> Failure:
    """With no explanation, vLLM has found fault with the request itself."""
    if failure := _failures.get(request):
        return failure
    if (outputs := request.structured_output_request) is None:
        return rejection("vLLM cannot compute this prompt: see its log")
    is_uncompiled = isinstance(outputs.grammar, Exception)
    return bad_grammar(outputs.grammar if is_uncompiled else "it allows no next token")


@functools.cache
def end_failed_requests() -> None:
    """Has vLLM's scheduler end them where it takes aborts: before a step, and before its outputs."""
    plan, update = find(Scheduler, "schedule"), find(Scheduler, "update_from_output")

    def finish(scheduler: Any, requests: Iterable[Request]) -> None:
        # An ended request's ID may be another's by now.
        if ids := [it.request_id for it in requests if scheduler.requests.get(it.request_id) is it]:
            scheduler.finish_requests(ids, RequestStatus.FINISHED_ERROR)

    @functools.wraps(plan)
    def schedule(scheduler: Any, *arguments: Any, **named: Any) -> Any:
        finish(scheduler, [*_unreported])
        return plan(scheduler, *arguments, **named)

    @functools.wraps(update)
    def update_from_output(scheduler: Any, *arguments: Any, **named: Any) -> Any:
        finish(scheduler, [*_unreported])
        by_client = update(scheduler, *arguments, **named)
        # One may have failed during the update, even as it ended well.
        for request in _drain(_unreported):
            finish(scheduler, [request])
            _put_error(request, by_client.setdefault(request.client_index, EngineCoreOutputs()))
        return by_client

    Scheduler.schedule = schedule  # type: ignore[method-assign, assignment]
    Scheduler.update_from_output = update_from_output  # type: ignore[method-assign, assignment]


def _put_error(request: Request, step: EngineCoreOutputs) -> None:
    """No other output may move: from 0.36 on, each one's log-probabilities are found by its place."""
    error = EngineCoreOutput(request.request_id, [], finish_reason=FinishReason.ERROR)
    ids = [it.request_id for it in step.outputs]
    if error.request_id in ids:
        step.outputs[ids.index(error.request_id)] = error
        return
    step.outputs.append(error)
    if packed := getattr(step, "packed_logprobs", None):
        packed.cu_num_generated_tokens.append(len(packed.logprobs))


def _request_among(arguments: Iterable[object]) -> Request | str | None:
    found = (getattr(it, "request", it) for it in arguments)
    return next((it for it in found if isinstance(it, (Request, str))), None)


def _drain(queue: deque[T]) -> Iterator[T]:
    while queue:
        yield queue.popleft()


def _reason(text: str) -> str:
    """A worker reads only UTF-8."""
    return text[:REASON_CHARACTERS_MAX].encode(errors="replace").decode()
