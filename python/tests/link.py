"""A worker's end of the engine link."""

import itertools
import json
import socket
import struct
from array import array
from collections import defaultdict
from unittest import mock

from clients import Json
from fleet import HTTP, PATIENCE_S, SECRET, Vllm

from baton_kv.secret import proofs


class Link:
    def __init__(self, vllm: Vllm, secret: str = SECRET) -> None:
        port = HTTP.get(f"{vllm.url}/baton/engine").raise_for_status().json()["link_port"]
        self.socket = socket.create_connection((vllm.host, port), PATIENCE_S)
        self.reader = self.socket.makefile("rb")
        with mock.patch.dict("os.environ", BATON_SECRET=secret, BATON_SECRET_FILE=""):
            self.socket.sendall(proofs(b"engine link" + self.reader.read(32))[0])
        self.is_accepted = self.reader.read(1) == b"\1"
        # So that a job needs both of its words.
        self.jobs = itertools.count(1 << 32)
        self.events: dict[int, list] = defaultdict(list)
        self.reports: list[Json] = []

    def close(self) -> None:
        self.reader.close()
        self.socket.close()

    def order(self, tokens: list[int] = (), **order: object) -> None:
        text = json.dumps(order).encode()
        head = struct.pack("<II", len(text), len(tokens))
        self.socket.sendall(head + text + array("I", tokens).tobytes())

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
            text_bytes, words = struct.unpack("<II", self.reader.read(8))
            self.reports.append(report := json.loads(self.reader.read(text_bytes)))
            for other, event in report.get("Step", []):
                self.events[other] += [] if "Staging" in event or event == "Taken" else [event]
            for other, token in struct.iter_unpack("<QI", self.reader.read(4 * words)):
                self.events[other].append({"Tokens": [[token], None]})
        return self.events[job].pop(0)

    def answer(self, job: int) -> list[int]:
        tokens, finish = self.next(job)["Tokens"]
        return tokens + ([] if finish else self.answer(job))
