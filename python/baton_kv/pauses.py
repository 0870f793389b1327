"""Which streams stand still, where Baton's worker has given the same room to two.

One of them yields, for as long as the other lasts. But it would fail with no first token, so it
goes first until it has one, from when its grammar is ready.
"""

from collections import defaultdict
from typing import Any, NamedTuple

from vllm.v1.request import Request

from .failures import guarded


class Account(NamedTuple):
    """A tenant's streams of one class."""

    tenant: int | None = None
    is_batch: bool = False
    weight: int = 1


class Pauses:
    def __init__(self) -> None:
        # What the worker calls each request.
        self._streams: dict[Request, str] = {}
        self._accounts: dict[Request, Account] = {}
        # How many tokens each came with, from its log.
        self._logged: dict[Request, int] = {}
        # The requests that yield to each.
        self._yielding: dict[Request, set[Request]] = {}

    def add(self, request: Request, params: dict[str, Any]) -> None:
        """It names only those that are here already. If it yields to any, none yields to it, so
        there can be no circle."""
        self._logged[request] = request.num_output_tokens
        yields_to = self._named(params.get("baton_yields_to"))
        for other in yields_to:
            self._yielding.setdefault(other, set()).add(request)
        if not yields_to and (others := self._named(params.get("baton_pauses"))):
            self._yielding[request] = others
        if isinstance(stream := params.get("baton_stream"), str):
            self._streams[request] = stream
        if isinstance(tenant := params.get("baton_tenant"), int):
            weight = params.get("baton_weight")
            weight = max(weight, 1) if isinstance(weight, int) else 1
            self._accounts[request] = Account(tenant, params.get("baton_batch") is True, weight)
            # A tenant has one weight, which is that of its latest request.
            for other, account in self._accounts.items():
                if account.tenant == tenant and account.weight != weight:
                    self._accounts[other] = account._replace(weight=weight)

    def remove(self, request: Request) -> None:
        self._streams.pop(request, None)
        self._accounts.pop(request, None)
        self._logged.pop(request, None)
        self._yielding.pop(request, None)
        for others in self._yielding.values():
            others.discard(request)

    def is_paused(self, request: Request) -> bool:
        """It is asked of every running request in every step."""
        if not self._yielding:
            return False
        if any(self._is_beginning(it) for it in self._yielding.get(request, ())):
            return True
        yields = any(request in its and not it.is_finished() for it, its in self._yielding.items())
        return yields and self._has_drawn(request)

    def sort_by_claim(self, running: list[Request]) -> None:
        """Puts batch streams last, and within a class the tenant with the most tokens for its
        weight. It keeps the order of each tenant's streams.

        One that is being computed again stays behind its class, or it would take up whole steps.
        """
        held: defaultdict[Account, int] = defaultdict(int)
        accounts, nobody = self._accounts, Account()
        for request in running:
            held[accounts.get(request, nobody)] += request.num_tokens
        claims = {
            it: [(it.is_batch, is_chunk, tokens / it.weight) for is_chunk in (False, True)]
            for it, tokens in held.items()
        }
        running.sort(key=lambda it: claims[accounts.get(it, nobody)][it.is_prefill_chunk])

    def _named(self, streams: object) -> set[Request]:
        if not isinstance(streams, list) or not streams:
            return set()
        return {request for request, stream in self._streams.items() if stream in streams}

    def _has_drawn(self, request: Request) -> bool:
        return request.num_output_tokens > self._logged.get(request, 0)

    @guarded(False)
    def _is_beginning(self, request: Request) -> bool:
        """Its status would not do: a full batch keeps vLLM from looking at its grammar again."""
        outputs = request.structured_output_request
        has_grammar = outputs is None or outputs.grammar is not None
        return has_grammar and not (self._has_drawn(request) or request.is_finished())
