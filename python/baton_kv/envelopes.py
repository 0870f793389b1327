"""The server's end of an encrypted HTTP call. `crates/runtime/src/envelope.rs` describes it."""

import secrets
from base64 import b64decode, b64encode
from contextlib import suppress

from blake3 import blake3

from .secret import keys
from .sessions import Cipher, Unproven

HEADER = "baton-envelope"
NONCE_BYTES = 16


class Envelope:
    """Of a call whose sender has the secret. Any other raises `Unproven`."""

    def __init__(self, header: str | bytes) -> None:
        with suppress(ValueError):
            data = b64decode(header)
            for key in keys("baton envelope"):
                self._key = blake3(data[:NONCE_BYTES], key=key).digest()
                self._cipher = Cipher(self._key)
                with suppress(Unproven):
                    self.path, _, self.query = (
                        self._cipher.decrypt(data[NONCE_BYTES:]).decode().partition("?")
                    )
                    return
        raise Unproven

    def open(self, body: bytes) -> bytes:
        return self._cipher.decrypt(body)

    def answer(self, status: int, body: bytes) -> tuple[str, bytes]:
        """Returns its header and its body."""
        nonce = secrets.token_bytes(NONCE_BYTES)
        key = blake3(nonce + status.to_bytes(2, "little"), key=self._key).digest()
        return b64encode(nonce).decode(), Cipher(key).encrypt(body)
