"""The fleet's secret, as `crates/runtime/src/secret.rs` reads it."""

import os
from pathlib import Path

from blake3 import blake3


def proofs(message: bytes) -> list[bytes]:
    """What a node with any of the current secrets gives for that message."""
    if file := os.environ.get("BATON_SECRET_FILE"):
        salt, *secrets = filter(None, map(str.strip, Path(file).read_text().split("\n")))
        salt = salt.removeprefix("salt ").strip() if secrets else salt
    else:
        salt, secrets = os.environ["BATON_SECRET"].strip(), []
    keys = [(it if it == salt else f"{salt}\n{it}").encode() for it in secrets or [salt]]
    for purpose in "baton cluster secret", "baton proof":
        keys = [blake3(it, derive_key_context=purpose).digest() for it in keys]
    return [blake3(message, key=it).digest() for it in keys]
