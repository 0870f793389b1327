"""The fleet's secret, as `crates/runtime/src/secret.rs` reads it."""

import os
from contextlib import suppress
from pathlib import Path

from blake3 import blake3

# The operator's word that nodes of 0.2.0 are still about. A gateway reads the same variable.
UNPROVEN = "BATON_INSECURE_UNPROVEN_PEERS"

# By file: the lines that it last had. One that is being replaced may be missing or empty.
_lines: dict[str, list[str]] = {}


def has_secret() -> bool:
    return bool(os.environ.get("BATON_SECRET", "").strip() or os.environ.get("BATON_SECRET_FILE"))


def accepts_unproven_peers() -> bool:
    return os.environ.get(UNPROVEN) == "true"


def keys(purpose: str) -> list[bytes]:
    """One for each of the current secrets. Use the first, and accept any."""
    if not has_secret():
        return []
    if file := os.environ.get("BATON_SECRET_FILE"):
        salt, *secrets = _read(file)
        salt = salt.removeprefix("salt ").strip() if secrets else salt
    else:
        salt, secrets = os.environ["BATON_SECRET"].strip(), []
    found = [(it if it == salt else f"{salt}\n{it}").encode() for it in secrets or [salt]]
    for context in "baton cluster secret", purpose:
        found = [blake3(it, derive_key_context=context).digest() for it in found]
    return found


def proofs(message: bytes) -> list[bytes]:
    """What a node with any of the current secrets gives for that message."""
    return [blake3(message, key=it).digest() for it in keys("baton proof")]


def _read(file: str) -> list[str]:
    with suppress(OSError, UnicodeError):
        if lines := [*filter(None, map(str.strip, Path(file).read_text().split("\n")))]:
            _lines[file] = lines
    if file not in _lines:
        raise ValueError(f"BATON_SECRET_FILE {file}: cannot be read, or is empty")
    return _lines[file]
