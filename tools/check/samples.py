"""What a request must be answered with when the engine samples: with whatever its ID was first answered, if that is one sample of its prompt."""
import functools
from types import SimpleNamespace
from typing import Any

import sampler
from model import WIDTH, Answer
from table import MEMORY, Table


class Sample(Answer):
    """Its text is as much as clients have had. Its ID is surely known until `known_until`."""

    def __init__(self, route: str, body: dict[str, Any]) -> None:
        super().__init__(route, body)
        self.state, self.known_until = functools.reduce(sampler.advance, sampler.render(route, body), 0), 0.0

    def reach(self, length: float) -> "Sample":
        return self

    def witness(self, start: int, got: str) -> None:
        """Takes what is new in a connection's text, up to any token that does not follow from those before it."""
        for at in range(len(self.text) - start, len(got), WIDTH) if start <= len(self.text) else ():
            token = sampler.token_of(got[at:at + WIDTH])
            if token is None or token % sampler.CHECKS != self.state % sampler.CHECKS or self.finish:
                return
            self.state, self.text, self.tokens = sampler.advance(self.state, token), self.text + sampler.word(token), self.tokens + 1
            self.finish = "length" if self.tokens == self.limit else None


class Samples:
    """Gives each connection its sample. They must come in the order in which they were sent."""

    def __init__(self, table: Table) -> None:
        self.table = table
        self.latest: dict[tuple, Sample] = {}

    def of(self, c: SimpleNamespace, route: str, body: dict[str, Any]) -> Sample:
        sample = self.latest.get((c.key, c.body))
        if not sample or (c.texts and not c.after and sample.known_until and c.head > sample.known_until):
            sample = self.latest[c.key, c.body] = Sample(route, body)
        if c.texts:
            # An answer may have ended long before a slow reader has it.
            sample.known_until = max(sample.known_until, (c.head if c.paused else c.texts[-1][0]) + MEMORY)
        elif c.status in (429, 503) and c.over < sample.known_until and not self.table.may_refuse(c) and not self.table.judge.is_leaving(c.gateway, c.sent, c.over):
            sample.known_until = max(sample.known_until, c.sent + MEMORY)  # A retry that reaches the table begins the minute again.
        return sample
