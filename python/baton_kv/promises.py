"""The scheduler's side of promises, which let a decode ask for pages before they have been staged.

Each sidecar keeps such an ask waiting until its promise ends. Only Baton's own worker uses them.
"""

import itertools
from dataclasses import dataclass, field

from vllm.v1.request import Request

# A stream keeps stepping while it is handed off, so its pages can let those of urgent prompts go first.
HAND_OFF_DUE_IN_MS = 1000


@dataclass
class PromiseOrders:
    """What every rank is to tell its sidecar in one step."""

    # How soon each one's pages should have left. With None, they go last.
    due_in_ms: dict[int, int | None] = field(default_factory=dict)
    # After the saves that come before its forward pass.
    ends: list[int] = field(default_factory=list)


class Promises:
    def __init__(self) -> None:
        self._numbers = itertools.count()
        self._of_prompts: dict[str, int] = {}
        self._orders = PromiseOrders()

    def of(self, request: Request) -> int | None:
        return self._of_prompts.get(request.request_id)

    def make_for_prompt(self, request: Request) -> int:
        """It lasts as long as the request. Its pages go first until the worker gives them a deadline."""
        self._of_prompts[request.request_id] = number = next(self._numbers)
        self.schedule(number, 0)
        return number

    def make_for_next_step(self) -> int:
        self.schedule(number := next(self._numbers), HAND_OFF_DUE_IN_MS)
        self._orders.ends.append(number)
        return number

    def schedule(self, number: int, due_in_ms: int | None) -> None:
        self._orders.due_in_ms[number] = due_in_ms

    def remove(self, request: Request) -> None:
        if (number := self._of_prompts.pop(request.request_id, None)) is not None:
            self._orders.ends.append(number)

    def has_orders(self) -> bool:
        return bool(self._orders.due_in_ms or self._orders.ends)

    def take_orders(self) -> PromiseOrders:
        orders, self._orders = self._orders, PromiseOrders()
        return orders
