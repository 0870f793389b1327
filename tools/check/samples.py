"""What a request must be answered with when the engine samples: with whatever its ID was first answered, if that is one sample of its prompt."""
import functools
from types import SimpleNamespace
from typing import Any

import sampler
from model import WIDTH, Answer, spell
from table import MEMORY, Table

DRAWS = 4  # of the fake model with `--sampled`


class Sample(Answer):
    """An answer of the fake model with `--sampled`. Its text is as much as clients have had, since `began`."""

    began: float | None = None

    def reach(self, length: float) -> "Sample":
        return self

    def witness(self, start: int, got: str) -> None:
        """Takes what is new in a connection's text, up to any token that does not follow from those before it."""
        for at in range(len(self.text) - start, len(got), WIDTH) if start <= len(self.text) else ():
            if self.finish or not self.take(got[at:at + WIDTH]):
                return

    def choices(self) -> list[str]:
        return [spell(h) + " " for h in self.draws(DRAWS)]

    def take(self, word: str) -> bool:
        if (h := next((h for h in self.draws(DRAWS) if spell(h) + " " == word), None)) is not None:
            self.extend(h)
        return h is not None


class EngineSample(Sample):
    """An answer of the engine that stands in for vLLM."""

    def __init__(self, route: str, body: dict[str, Any]) -> None:
        super().__init__(route, body)
        self.state = functools.reduce(sampler.advance, sampler.render(route, body), 0)

    def choices(self) -> list[str]:
        return [sampler.word(draw * sampler.CHECKS + self.state % sampler.CHECKS) for draw in range(sampler.DRAWS)]

    def take(self, word: str) -> bool:
        token = sampler.token_of(word)
        if token is None or token % sampler.CHECKS != self.state % sampler.CHECKS:
            return False
        self.state, self.text, self.tokens = sampler.advance(self.state, token), self.text + word, self.tokens + 1
        self.finish = "length" if self.tokens == self.limit else None
        return True


class Samples:
    """Gives each connection its sample. They must come in the order in which they were sent."""

    def __init__(self, table: Table) -> None:
        self.table, self.kind = table, EngineSample if table.judge.fleet.stand_in else Sample
        self.latest: dict[tuple, Sample] = {}

    def of(self, c: SimpleNamespace, route: str, body: dict[str, Any]) -> Sample:
        sample = self.latest.get((c.key, c.body))
        if not sample or (c.texts and not c.after and sample.began is not None and self.is_free(c.key, sample.began, c.head)):
            sample = self.latest[c.key, c.body] = self.kind(route, body)
        if c.texts and sample.began is None:
            sample.began = c.sent
        return sample

    def is_free(self, key: tuple, since: float, at: float) -> bool:
        """R9. No run is as long as an answer is remembered, so only a cancel or a new table lets an ID and body have another text."""
        is_cancelled = any(since - MEMORY < k.end and k.sent + MEMORY < at for k in self.table.judge.cancels_by_id[key])
        return is_cancelled or self.table.was_discarded(since, at)
