"""The listener's end of an internal connection, as every node has it.

`crates/runtime/src` describes the handshake in `handshake.rs`, and the records in `cipher.rs`.
"""

import asyncio
import hashlib
import logging
import socket
from collections.abc import Callable
from contextlib import suppress
from copy import copy

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from .secret import keys

PATTERN = b"Noise_NNpsk2_25519_AESGCM_SHA256"
GREETING = b"baton" + (12).to_bytes(2, "little")
# The kind of `Purpose::Engine`.
KIND = b"\2"
KEY_BYTES, TAG_BYTES = 32, 16
SHARE_BYTES = len(GREETING) + KEY_BYTES + TAG_BYTES
REJECTION = bytes(8 + TAG_BYTES)
BODY_BYTES_MAX = 0xFFFF - TAG_BYTES
REKEY_AFTER_BYTES = 1 << 32

HANDSHAKE_SECONDS = 10
# Past this the oldest is dropped, so that callers without the secret cannot use up vLLM's files.
HANDSHAKES_MAX = 128
ACCEPT_BACK_OFF_SECONDS = 0.1

log = logging.getLogger("vllm.baton")


class Unproven(ConnectionError):
    """Those bytes are not from a holder of the secret."""


class Cipher:
    """One direction of a connection. The nonce counts messages."""

    def __init__(self, key: bytes) -> None:
        self._key, self._count, self._bytes_under_key = AESGCM(key), 0, 0

    def encrypt(self, message: bytes, bound: bytes = b"") -> bytes:
        nonce = self._next_nonce(len(message) + TAG_BYTES)
        return self._key.encrypt(nonce, message, bound)

    def decrypt(self, message: bytes, bound: bytes = b"") -> bytes:
        nonce = self._next_nonce(len(message))
        try:
            return self._key.decrypt(nonce, message, bound)
        except InvalidTag:
            raise Unproven from None

    def _next_nonce(self, message_bytes: int) -> bytes:
        if self._bytes_under_key >= REKEY_AFTER_BYTES:
            key = self._key.encrypt(bytes(4) + b"\xff" * 8, bytes(KEY_BYTES), b"")[:KEY_BYTES]
            self._key, self._bytes_under_key = AESGCM(key), 0
        self._bytes_under_key += message_bytes
        self._count += 1
        return (self._count - 1).to_bytes(12, "big")


class Noise:
    """Noise's `SymmetricState`, and this end's ephemeral key."""

    def __init__(self) -> None:
        self._own = X25519PrivateKey.generate()
        self.public_key = self._own.public_key().public_bytes_raw()
        self._chain = self._hash = PATTERN
        self._key = b""
        self._mix_hash(GREETING + KIND)

    def mix_ephemeral(self, public_key: bytes) -> None:
        self._mix_hash(public_key)
        self._chain, self._key = self._derive(public_key, 2)

    def mix_agreement(self, public_key: bytes) -> None:
        try:
            shared = self._own.exchange(X25519PublicKey.from_public_bytes(public_key))
        except ValueError:
            raise Unproven from None
        self._chain, self._key = self._derive(shared, 2)

    def mix_secret(self, key: bytes) -> None:
        self._chain, hashed, self._key = self._derive(key, 3)
        self._mix_hash(hashed)

    def end_message(self) -> bytes:
        """Returns its tag."""
        tag = Cipher(self._key).encrypt(b"", self._hash)
        self._mix_hash(tag)
        return tag

    def check_message(self, tag: bytes) -> None:
        Cipher(self._key).decrypt(tag, self._hash)
        self._mix_hash(tag)

    def split(self) -> list[Cipher]:
        """What the listener sends with, and then what the dialler does."""
        return [Cipher(it) for it in self._derive(b"", 2)]

    def _mix_hash(self, data: bytes) -> None:
        self._hash = hashlib.sha256(self._hash + data).digest()

    def _derive(self, material: bytes, count: int) -> list[bytes]:
        derived = HKDF(SHA256(), count * KEY_BYTES, self._chain, b"").derive(material)
        return [derived[at : at + KEY_BYTES] for at in range(0, len(derived), KEY_BYTES)]


class Session:
    """A connection to a peer that has proved the secret. One thread may read while another writes."""

    def __init__(self, peer: socket.socket, sending: Cipher, receiving: Cipher) -> None:
        peer.setblocking(True)
        self.socket, self._sending, self._receiving = peer, sending, receiving
        self._reader, self._plain = peer.makefile("rb"), bytearray()

    def write(self, plain: bytes) -> None:
        records: list[bytes] = []
        for start in range(0, len(plain), BODY_BYTES_MAX):
            body = plain[start : start + BODY_BYTES_MAX]
            records += map(self._sending.encrypt, (len(body).to_bytes(2, "little"), body))
        self.socket.sendall(b"".join(records))

    def read(self, count: int) -> bytes:
        """Raises `OSError` if the connection ends first, or a byte was changed."""
        while len(self._plain) < count:
            self._plain += self._read_message(int.from_bytes(self._read_message(2), "little"))
        data = bytes(self._plain[:count])
        del self._plain[:count]
        return data

    def close(self) -> None:
        self._reader.close()
        self.socket.close()

    def _read_message(self, count: int) -> bytes:
        return self._receiving.decrypt(self._reader.read(count + TAG_BYTES))


def serve(listener: socket.socket, take: Callable[[Session], object]) -> None:
    """Gives `take` each peer that proves the secret. Until then all share the calling thread."""
    listener.setblocking(False)
    asyncio.run(_accept(listener, take))


async def _accept(listener: socket.socket, take: Callable[[Session], object]) -> None:
    loop, port = asyncio.get_running_loop(), listener.getsockname()[1]
    # In order of age.
    handshakes: dict[asyncio.Task[None], None] = {}
    while True:
        try:
            peer, _ = await loop.sock_accept(listener)
        except OSError:
            await asyncio.sleep(ACCEPT_BACK_OFF_SECONDS)
            continue
        if len(handshakes) >= HANDSHAKES_MAX:
            del handshakes[oldest := next(iter(handshakes))]
            oldest.cancel()
        handshakes[task := loop.create_task(_admit(peer, port, take))] = None
        task.add_done_callback(lambda it: handshakes.pop(it, None))
        # While connections are waiting, `sock_accept` lets no other task run.
        await asyncio.sleep(0)


async def _admit(peer: socket.socket, port: int, take: Callable[[Session], object]) -> None:
    is_taken = False
    try:
        # `RuntimeError` is for want of a thread.
        with suppress(OSError, RuntimeError, asyncio.TimeoutError):
            ciphers = await asyncio.wait_for(_challenge(peer, port), HANDSHAKE_SECONDS)
            take(Session(peer, *ciphers))
            is_taken = True
    finally:
        if not is_taken:
            peer.close()


async def _challenge(peer: socket.socket, port: int) -> list[Cipher]:
    """An engine's identity is its port, which its description names."""
    loop, noise, answer = asyncio.get_running_loop(), Noise(), b""
    peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
    peer.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, True)
    noise.mix_ephemeral(noise.public_key)
    await loop.sock_sendall(peer, GREETING + noise.public_key + noise.end_message())
    while len(answer) < SHARE_BYTES:
        if not (more := await loop.sock_recv(peer, SHARE_BYTES - len(answer))):
            raise Unproven
        answer += more
    public_key, tag = answer[len(GREETING) : -TAG_BYTES], answer[-TAG_BYTES:]
    noise.mix_ephemeral(public_key)
    noise.mix_agreement(public_key)
    for key in keys("baton handshake"):
        with suppress(Unproven):
            (tried := copy(noise)).mix_secret(key)
            tried.check_message(tag)
            ciphers = tried.split()
            await loop.sock_sendall(peer, ciphers[0].encrypt(port.to_bytes(8, "little")))
            return ciphers
    if answer.startswith(GREETING):
        log.warning("Baton refused a worker that does not have this vLLM's secret")
    await loop.sock_sendall(peer, REJECTION)
    raise Unproven
