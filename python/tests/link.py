"""A worker's end of the engine link."""

import itertools
import json
import socket
import struct
from array import array
from collections import defaultdict

from clients import Json
from fleet import HTTP, PATIENCE_S, SECRET, Vllm, with_secret

from baton_kv import sessions
from baton_kv.secret import keys


def dial(address: tuple[str, int], secret: str = SECRET) -> sessions.Session:
    """Raises `Unproven` if the two have different secrets."""
    peer, noise = socket.create_connection(address, PATIENCE_S), sessions.Noise()
    share = peer.recv(sessions.SHARE_BYTES, socket.MSG_WAITALL).removeprefix(sessions.GREETING)
    noise.mix_ephemeral(theirs := share[: sessions.KEY_BYTES])
    noise.check_message(share[sessions.KEY_BYTES :])
    noise.mix_ephemeral(noise.public_key)
    noise.mix_agreement(theirs)
    with with_secret(secret):
        noise.mix_secret(keys("baton handshake")[0])
    peer.sendall(sessions.GREETING + noise.public_key + noise.end_message())
    receiving, sending = noise.split()
    receiving.decrypt(peer.recv(len(sessions.REJECTION), socket.MSG_WAITALL))
    session = sessions.Session(peer, sending, receiving)
    peer.settimeout(PATIENCE_S)
    return session


class Link:
    def __init__(self, vllm: Vllm, secret: str = SECRET) -> None:
        port = HTTP.get(f"{vllm.url}/baton/engine").raise_for_status().json()["link_port"]
        self.session = dial((vllm.host, port), secret)
        # So that a job needs both of its words.
        self.jobs = itertools.count(1 << 32)
        self.events: dict[int, list] = defaultdict(list)
        self.reports: list[Json] = []

    def close(self) -> None:
        self.session.close()

    def order(self, tokens: list[int] = (), **order: object) -> None:
        text = json.dumps(order).encode()
        head = struct.pack("<II", len(text), len(tokens))
        self.session.write(head + text + array("I", tokens).tobytes())

    def prefill(self, tokens: list[int], chunk: int | None = None, salt: str = "0" * 32) -> int:
        return self.start(tokens, {"do_remote_decode": True}, chunk, salt, max_tokens=1)

    def start(
        self,
        tokens: list[int],
        handle: Json,
        chunk: int | None = None,
        salt: str = "0" * 32,
        **params,
    ) -> int:
        body = {"kv_transfer_params": handle, "cache_salt": salt}
        body["sampling_params"] = {"temperature": 0, "detokenize": False} | params
        self.order(tokens, job=(job := next(self.jobs)), start=body, chunk=chunk)
        return job

    def next(self, job: int) -> Json:
        """Its next event, of those that these tests are about."""
        while not self.events[job]:
            text_bytes, words = struct.unpack("<II", self.session.read(8))
            self.reports.append(report := json.loads(self.session.read(text_bytes)))
            for other, event in report.get("Step", []):
                self.events[other] += [] if "Staging" in event or event == "Taken" else [event]
            for other, token in struct.iter_unpack("<QI", self.session.read(4 * words)):
                self.events[other].append({"Tokens": [[token], None]})
        return self.events[job].pop(0)

    def answer(self, job: int) -> list[int]:
        tokens, finish = self.next(job)["Tokens"]
        return tokens + ([] if finish else self.answer(job))
