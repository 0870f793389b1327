"""Says what failed when a request ends with an error: the request itself, its transfer or the engine."""

from weakref import WeakKeyDictionary

from vllm.v1.request import Request

# An `Event` of `crates/vllm/src/worker/link.rs` that ends a job, as serde writes it.
Failure = dict[str, object]

TRANSFER: Failure = {"Failed": "Transfer"}
ENGINE: Failure = {"Failed": "Engine"}
# Of a reason, which may quote a request.
REASON_CHARACTERS_MAX = 1000

_failures: WeakKeyDictionary[Request, Failure] = WeakKeyDictionary()


def rejection(why: object) -> Failure:
    """The request is invalid. Its client is told why, with status 400 unless its answer has begun."""
    return {"Rejected": str(why)[:REASON_CHARACTERS_MAX]}


def fault(error: Exception) -> Failure:
    """Work for one request has raised that error."""
    return {"Failed": {"Request": repr(error)[:REASON_CHARACTERS_MAX]}}


def explain(request: Request, failure: Failure) -> None:
    """Says why vLLM ends that request with an error. The first explanation stands."""
    _failures.setdefault(request, failure)


def failure_of(request: Request) -> Failure:
    """With no explanation, vLLM has found fault with the request itself."""
    if failure := _failures.get(request):
        return failure
    if (outputs := request.structured_output_request) is None:
        return rejection("vLLM cannot compute this prompt: see its log")
    why = outputs.grammar if isinstance(outputs.grammar, Exception) else "see vLLM's log"
    return rejection(f"this request's grammar cannot be followed: {why}")
