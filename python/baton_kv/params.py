"""What counts of `kv_transfer_params`, which are a client's word.

vLLM itself would take a prompt from `prompt_token_ids`, and the positions of its tokens from
`mrope_position_delta`. So every key that is not listed here is dropped before vLLM can read it.
"""

import hmac
import json
import re
from collections.abc import Collection
from dataclasses import dataclass
from typing import Any

from .secret import accepts_unproven_peers, proofs

# Which half of the work to do, whom to ask and for how much, and the figure that prefill has for the answer's usage.
ROUTERS_KEYS = {"do_remote_decode", "do_remote_prefill", "baton_agents", "baton_salt"}
ROUTERS_KEYS |= {"baton_cut", "baton_adapter", "baton_signature", "remote_prefill_cached_tokens"}
# Those that name sidecars to dial.
ADDRESS_KEYS = "baton_agents", "baton_holder"
# How many of a prompt's last tokens are its answer so far.
LOGGED = "baton_logged"
# Baton's own worker sends these too.
WORKERS_KEYS = ROUTERS_KEYS | {"baton_layout", "baton_sample", "baton_holder", "baton_wait_ms"}
WORKERS_KEYS |= {"baton_stream", "baton_tenant", "baton_pauses", "baton_yields_to"}
WORKERS_KEYS |= {"baton_batch", "baton_weight", "baton_promise", "baton_cache_salt", LOGGED}

# Of the ids of the requests that come over the engine link. A client may choose such an id too.
JOB_PREFIX = "baton-job-"

# The sidecar parses the address.
ADDRESS = re.compile(r"[0-9a-f.:\[\]]{1,64}")
SALT = re.compile(r"[0-9a-f]{0,64}")


@dataclass
class Wanted:
    """Where a prompt's pages are to be found."""

    sources: list[str]
    salt: str
    # How many tokens the source has, if it has said so.
    cut: int | None = None
    # What it is staging them under: see `promises.py`.
    promise: int | None = None
    # The adapter that it has computed them with.
    adapter: object = None
    # The `cache_salt` that is in their names, if that may not be this request's.
    cache_salt: str | None = None


@dataclass
class Holder:
    """Another worker whose pool may have the start of a prompt, and how long it is worth waiting for."""

    sources: list[str]
    wait_ms: int


def keep_only(keys: Collection[str], params: object) -> None:
    """Drops the others in place, since vLLM has several references to one request's parameters."""
    if isinstance(params, dict):
        for key in params.keys() - keys:
            del params[key]


def signature_of(sources: object) -> str:
    """By which a vLLM vouches for its own sidecars."""
    return _signatures(sources)[0]


def drop_unsigned_addresses(params: dict[str, Any]) -> None:
    if accepts_unproven_peers():
        return
    given = params.get("baton_signature")
    given = given if isinstance(given, str) and given.isascii() else ""
    for key in params.keys() & ADDRESS_KEYS:
        if not any(hmac.compare_digest(given, it) for it in _signatures(params[key])):
            del params[key]


def _signatures(sources: object) -> list[str]:
    return [it.hex() for it in proofs(b"sidecars" + json.dumps(sources).encode())]


def read_wanted(params: dict[str, Any], ranks: int) -> Wanted:
    sources, salt = params.get("baton_agents", []), params.get("baton_salt", "")
    if _are_addresses(sources, ranks) and _fits(SALT, salt):
        cut, promise = _count(params.get("baton_cut")), _count(params.get("baton_promise"))
        cache_salt = params.get("baton_cache_salt")
        cache_salt = cache_salt if _fits(SALT, cache_salt) else None
        return Wanted(sources, salt, cut, promise, params.get("baton_adapter"), cache_salt)
    return Wanted([], "")


def read_holder(params: dict[str, Any], ranks: int) -> Holder | None:
    sources, wait_ms = params.get("baton_holder", []), params.get("baton_wait_ms")
    if _are_addresses(sources, ranks) and type(wait_ms) is int and 0 <= wait_ms < 1 << 32:
        return Holder(sources, wait_ms)
    return None


def _count(value: object) -> int | None:
    return value if type(value) is int and 0 <= value < 1 << 64 else None


def _are_addresses(sources: object, ranks: int) -> bool:
    if not isinstance(sources, list):
        return False
    return len(sources) == ranks and all(_fits(ADDRESS, source) for source in sources)


def _fits(pattern: re.Pattern[str], value: object) -> bool:
    return isinstance(value, str) and pattern.fullmatch(value) is not None
