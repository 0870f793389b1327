"""Conversations of up to three turns, and what one plain vLLM answers to them."""

import asyncio
import math
import random
import uuid
from typing import NamedTuple

from rig import BLOCK_TOKENS, IS_GPU, Answer, Json, Vllm, ask, body, prompt

LENGTHS = [1, 2, 15, 16, 17, 31, 32, 33, 64, 65, 100, 200, 300, 300, 500, 700, 1100, 2100]
TOKENS_MAX = 3600
PENALTIES = {"frequency_penalty": 0.7, "repetition_penalty": 1.3, "presence_penalty": 0.4}
KINDS: list[Json] = [{"logprobs": 0}] * 8 + [{}] * 3
KINDS += [PENALTIES | {"logprobs": 2, "allowed_token_ids": [*range(500, 540)]}] * 2


class Turn(NamedTuple):
    request: Json
    # It must be like one of them. There are none if nobody was asked.
    answers: list[Answer]


def salted(request: Json) -> Json:
    return request | {"cache_salt": uuid.uuid4().hex}


def difference(wanted: Answer, got: Answer) -> float:
    """The worst error in a log-probability, of as much as was delivered."""
    count = None if got.has_ended else len(got.tokens)
    if wanted.tokens[:count] != got.tokens:
        return math.inf
    if got.has_ended and len(got.logprobs) != len(wanted.logprobs):
        return math.inf
    pairs = zip(wanted.logprobs, got.logprobs, strict=False)
    return max((abs(a - b) for a, b in pairs), default=0)


class Oracle:
    def __init__(self, plain: Vllm | None, is_serial: bool) -> None:
        """Serial prompts end one token into a block, so that both sides compute the same shapes."""
        self.plain, self._is_serial, self._turn = plain, is_serial, asyncio.Lock()
        self.short: list[list[Turn]] = []
        self.long: list[list[Turn]] = []

    async def answers(self, request: Json) -> list[Answer]:
        if not self.plain:
            return []
        request = salted(request)
        if not self._is_serial:
            return [await ask([self.plain], request)]
        # The first is that of a decode whose load has failed. The second computes only the last token.
        async with self._turn:
            return [await ask([self.plain], request) for _ in range(2)]

    async def fill(self) -> None:
        stems = [prompt(random.randint(1, 1000)) for _ in range(10)] + [[]] * 8
        scale, kinds = 1 if IS_GPU else 5, KINDS[:1] if self._is_serial else KINDS
        limits = [12] if self._is_serial else [1, 2, 40, 150 // scale]
        short, long = [], []
        for _ in range((40 if self._is_serial else 90) // scale):
            tokens = random.choice(stems) + prompt(random.choice(LENGTHS))
            counts = [
                random.randint(1, it) for it in random.choices(limits, k=random.randint(1, 3))
            ]
            short.append(self._conversation(tokens, counts, random.choice(kinds)))
        for kind in kinds[5:]:
            tokens = prompt(random.randint(5, 150))
            long.append(self._conversation(tokens, [random.randint(250, 800)], kind))
        self.short, self.long = await asyncio.gather(asyncio.gather(*short), asyncio.gather(*long))

    async def _conversation(self, tokens: list[int], counts: list[int], kind: Json) -> list[Turn]:
        turns: list[Turn] = []
        for count in counts:
            if self._is_serial:
                tokens = tokens + prompt((1 - len(tokens)) % BLOCK_TOKENS + BLOCK_TOKENS)
            if len(tokens) + count > TOKENS_MAX:
                break
            request = body(tokens, count, return_token_ids=True) | kind
            turns.append(Turn(request, answers := await self.answers(request)))
            answered = answers[-1].tokens if answers else []
            tokens = tokens + answered + prompt(random.randint(1, 150))
        return turns
