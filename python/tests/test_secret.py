"""Who gets a link, a render or a dial, and what the network sees of them. None of it needs a vLLM."""

import asyncio
import socket
import threading
from base64 import b64decode, b64encode
from contextlib import ExitStack, closing
from queue import SimpleQueue

import httpx
import psutil
import pytest
from blake3 import blake3
from fleet import PATIENCE_S, signed, wait_until, with_secret
from link import dial
from starlette.applications import Starlette
from starlette.requests import Request
from starlette.responses import Response
from starlette.types import Receive, Scope, Send

from baton_kv import sessions
from baton_kv.callers import serve_proven
from baton_kv.envelopes import HEADER
from baton_kv.params import drop_unsigned_addresses
from baton_kv.secret import UNPROVEN, keys
from baton_kv.sessions import Cipher, Session, Unproven

RENDER = "/baton/as/0/v1/completions/render"
Listener = tuple[tuple[str, int], SimpleQueue[Session]]


@pytest.fixture
def listener() -> Listener:
    server, taken = socket.create_server(("127.0.0.1", 0), backlog=1024), SimpleQueue[Session]()
    threading.Thread(target=sessions.serve, args=(server, taken.put), daemon=True).start()
    return server.getsockname(), taken


def test_strangers_on_the_engine_link_get_no_thread_and_few_files(listener: Listener) -> None:
    (address, taken), count = listener, 3 * sessions.HANDSHAKES_MAX
    threads, files = threading.active_count(), psutil.Process().num_fds()
    with ExitStack() as stack:
        strangers = [socket.create_connection(address, PATIENCE_S) for _ in range(count)]
        for it in strangers:
            stack.enter_context(it).recv(1)
        assert threading.active_count() <= threads
        assert psutil.Process().num_fds() - files - count < sessions.HANDSHAKES_MAX + 20
        with closing(dial(address)) as worker, closing(taken.get(timeout=PATIENCE_S)) as engine:
            worker.write(b"order")
            assert engine.read(5) == b"order"
    wait_until(lambda: psutil.Process().num_fds() <= files + 3, "every stranger was closed")


def test_the_engine_link_hides_its_bytes_and_ends_if_one_is_changed(listener: Listener) -> None:
    (address, taken), prompt = listener, b"a prompt" * 9000
    with closing(dial(address)) as worker, closing(taken.get(timeout=PATIENCE_S)) as engine:
        threading.Thread(target=worker.write, args=[prompt]).start()
        assert b"a prompt" not in engine.socket.recv(200, socket.MSG_PEEK | socket.MSG_WAITALL)
        assert engine.read(len(prompt)) == prompt
        worker.socket.sendall(bytes(100))
        with pytest.raises(Unproven):
            engine.read(1)


def test_a_worn_key_is_changed_as_a_node_changes_it() -> None:
    """`crates/runtime/src/cipher.rs` has the same."""
    cipher = Cipher(bytes([7] * 32))
    cipher._bytes_under_key = sessions.REKEY_AFTER_BYTES
    assert cipher.encrypt(b"page")[:4].hex() == "4bd81964"


def post(headers: dict[str, str], body: bytes) -> tuple[httpx.Response, list[bytes]]:
    """Also returns each query and body that got through."""
    seen: list[bytes] = []

    async def render(scope: Scope, receive: Receive, send: Send) -> None:
        seen.extend([scope["query_string"], await Request(scope, receive).body()])
        await Response(b"its tokens")(scope, receive, send)

    async def app(scope: Scope, receive: Receive, send: Send) -> None:
        await serve_proven(render, {**scope, "app": Starlette()}, receive, send)

    client = httpx.AsyncClient(transport=httpx.ASGITransport(app), base_url="http://vllm")
    return asyncio.run(client.post(RENDER, headers=headers, content=body)), seen


def enveloped(body: bytes) -> tuple[dict[str, str], bytes, bytes]:
    key = blake3(bytes(16), key=keys("baton envelope")[0]).digest()
    cipher = Cipher(key)
    header = b64encode(bytes(16) + cipher.encrypt(f"{RENDER}?tenant=1".encode())).decode()
    return {HEADER: header}, cipher.encrypt(body), key


def test_a_render_is_read_and_answered_under_the_secret() -> None:
    headers, body, key = enveloped(b"a prompt")
    answer, seen = post(headers, body)
    key = blake3(b64decode(answer.headers[HEADER]) + (200).to_bytes(2, "little"), key=key).digest()
    assert seen == [b"tenant=1", b"a prompt"]
    assert Cipher(key).decrypt(answer.content) == b"its tokens"


def test_a_render_with_no_proof_is_served_only_by_the_operators_setting(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    headers, body, _ = enveloped(b"a prompt")
    with with_secret("another secret"):
        strangers = enveloped(b"a prompt")[:2]
    for call in [({}, b"a prompt"), ({HEADER: "?"}, body), (headers, body[::-1]), strangers]:
        answer, seen = post(*call)
        assert (answer.status_code, seen) == (403, [])
    monkeypatch.setenv(UNPROVEN, "true")
    assert post({}, b"a prompt")[0].content == b"its tokens"


@pytest.mark.parametrize("key", ["baton_agents", "baton_holder"])
def test_an_unsigned_address_is_kept_only_by_the_operators_setting(
    key: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    def is_kept(params: dict[str, object]) -> bool:
        drop_unsigned_addresses(params)
        return key in params

    real, made_up = signed(key, ["127.0.0.1:1"]), {key: ["127.0.0.1:2"]}
    assert is_kept(dict(real)) and not is_kept(real | made_up) and not is_kept(dict(made_up))
    monkeypatch.setenv(UNPROVEN, "true")
    assert is_kept(made_up)
