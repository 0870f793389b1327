"""Compares a hand-off with one plain vLLM, to the last bit.

Rounding changes with where a step ends. So a prompt's last token is one that the plain vLLM drew,
and it then computed that token in a step of its own, just as decode does.
"""

import math
import random

from clients import Json
from fleet import HTTP, Vllm

TOKENS = 4


def text(length: int, rng: random.Random) -> list[int]:
    return [rng.randrange(20, 40_000) for _ in range(length)]


def complete(vllm: Vllm, prompt: list[int], salt: str, count: int, **params: object) -> Json:
    body = {"model": "model", "prompt": prompt, "max_tokens": count, "temperature": 0}
    body |= {"ignore_eos": True, "logprobs": 0, "return_token_ids": True, "cache_salt": salt}
    response = HTTP.post(f"{vllm.url}/v1/completions", json=body | {"kv_transfer_params": params})
    return dict(response.raise_for_status().json())


def hand_off(
    plain: Vllm, prefill: Vllm, decode: Vllm, start: list[int], salt: str, **params: object
) -> tuple[float, list[int]]:
    """Of `start` and one token more. Returns the worst error in a logprob, and the whole sequence."""
    wanted = complete(plain, start, salt, 1 + TOKENS)["choices"][0]
    prompt, sequence = start + wanted["token_ids"][:1], start + wanted["token_ids"]
    handle = complete(prefill, prompt, salt, 1, do_remote_decode=True, **params)
    got = complete(decode, prompt, salt, TOKENS, **handle["kv_transfer_params"])["choices"][0]
    if got["token_ids"] != wanted["token_ids"][1:]:
        return math.inf, sequence
    ours, theirs = (it["logprobs"]["token_logprobs"][-TOKENS:] for it in (got, wanted))
    return max(abs(a - b) for a, b in zip(ours, theirs, strict=True)), sequence
