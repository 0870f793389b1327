"""Forged `kv_transfer_params`, and peers with no secret, another secret, model or layout."""

import random
import select
import shutil
import socket
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest
from clients import Answer, Json, Judge, ask, at_once, chat, load, prefill_half, prose, salted, user
from fleet import MODEL, PATIENCE_S, Fleet, Vllm, behind_a_router, running, signed
from safetensors.numpy import load_file, save_file
from scenarios import expect_recovery, patient


@pytest.fixture(scope="module")
def fleet(logs: Path) -> Iterator[Fleet]:
    prefill, decode = Vllm("prefill", logs, "kv_producer"), Vllm("decode", logs, "kv_consumer")
    with behind_a_router(prefill, decode) as fleet:
        yield fleet


def forged(fleet: Fleet, **changes: Any) -> Answer:
    request = prefill_half(fleet.prefill, salted(user(12)))
    request["kv_transfer_params"] |= changes
    return ask(fleet.decode, request)


def test_forged_parameters_harm_no_request(fleet: Fleet, judge: Judge) -> None:
    [real] = prefill_half(fleet.prefill, user(0))["kv_transfer_params"]["baton_agents"]
    [own] = prefill_half(fleet.decode, user(0))["kv_transfer_params"]["baton_agents"]
    junk = [None, True, -1, 1e99, "", "\0\n", "f" * 100_000, [], [[]], [None], {"a": 1}]
    addresses = [own, "0.0.0.0:0", "[::]:1", "127.0.0.1:99999", "example.com:80", f"{real}\n"]
    addresses += [url.removeprefix("http://") for url in (fleet.prefill.admin(), fleet.decode.url)]
    fields = [
        "baton_agents",
        "baton_signature",
        "baton_salt",
        "do_remote_prefill",
        "do_remote_decode",
    ]
    forgeries = [{field: value} for field in fields for value in junk]
    forgeries += [signed("baton_agents", [address]) for address in addresses]
    forgeries += [signed("baton_agents", value) for value in junk]
    forgeries += [signed("baton_agents", [real] * 2), {"baton_salt": "00"}]
    with load(*patient(fleet, 2)) as bystanders:
        answers = at_once(lambda changes: forged(fleet, **changes), forgeries, clients=6)
    judge.expect(answers, "error")
    judge.expect(bystanders)
    assert "pass on what prefill answered" in fleet.decode.log()
    expect_recovery(fleet, judge)


def test_the_connector_alone_dials_no_address_that_a_client_made_up(
    fleet: Fleet, judge: Judge
) -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        answer = forged(fleet, baton_agents=[f"127.0.0.1:{listener.getsockname()[1]}"])
        assert judge([answer]) == {"error": 1}
        assert not select.select([listener], [], [], 0)[0], "it was dialled"


def overheard(fleet: Fleet, judge: Judge, request: Json, relays: bool) -> int:
    """The bytes that decode sends to a stranger at a signed address, who is silent or passes everything to prefill."""
    request = prefill_half(fleet.prefill, salted(request))
    host, port = request["kv_transfer_params"]["baton_agents"][0].split(":")

    def copy(source: socket.socket, sink: socket.socket) -> int:
        count = 0
        with suppress(OSError):
            while data := source.recv(1 << 16):
                count += len(data)
                sink.sendall(data if relays else b"")
        with suppress(OSError):
            sink.shutdown(socket.SHUT_WR)
        return count

    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as pool:
        listener.settimeout(PATIENCE_S)
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        request["kv_transfer_params"] |= signed("baton_agents", [address])
        answer = pool.submit(ask, fleet.decode, request)
        with listener.accept()[0] as decode, socket.create_connection((host, int(port))) as prefill:
            counts = list(pool.map(copy, [decode, prefill], [prefill, decode]))
    assert judge([answer.result()]) == {"error": 1}
    return counts[0]


@pytest.mark.parametrize("relays", [False, True])
def test_an_address_without_the_secret_learns_nothing(
    fleet: Fleet, judge: Judge, relays: bool
) -> None:
    unreachable = fleet.decode.fetches("unreachable")
    for request in [user(0), chat(prose(600, random.Random(0)))]:
        # At most a handshake. The names of the long prompt's pages alone have 320 bytes.
        assert overheard(fleet, judge, request, relays) < 128
    assert fleet.decode.fetches("unreachable") == unreachable + 2
    expect_recovery(fleet, judge)


def test_vllm_does_not_start_without_a_secret(logs: Path) -> None:
    vllm = Vllm("no-secret", logs, "kv_producer", secret=None)
    with pytest.raises(AssertionError, match="no-secret ended"), running(vllm):
        pass
    assert "set BATON_SECRET" in vllm.log()


def expect_refusal(fleet: Fleet, judge: Judge, stranger: Vllm, advice: str) -> None:
    with running(stranger):
        there = ask(fleet.decode, prefill_half(stranger, salted(user(0))))
        back = ask(stranger, prefill_half(fleet.prefill, salted(user(0))))
    assert judge([there, back]) == {"error": 2}
    assert advice in fleet.decode.log() and advice in stranger.log()
    expect_recovery(fleet, judge)


def test_a_peer_with_another_secret(fleet: Fleet, judge: Judge, logs: Path) -> None:
    stranger = Vllm("another-secret", logs, "kv_both", secret="another secret, just as long")
    expect_refusal(fleet, judge, stranger, "the same BATON_SECRET")


def test_a_peer_with_another_layout(fleet: Fleet, judge: Judge, logs: Path) -> None:
    stranger = Vllm("another-layout", logs, "kv_both", flags=["--block-size", "64"])
    expect_refusal(fleet, judge, stranger, "block_size=64")


def test_a_peer_whose_model_differs_in_one_small_tensor(
    fleet: Fleet, judge: Judge, logs: Path, tmp_path: Path
) -> None:
    model = shutil.copytree(
        MODEL, tmp_path / "model", ignore=shutil.ignore_patterns("*.safetensors")
    )
    weights = load_file(MODEL / "model.safetensors")
    weights["model.layers.7.input_layernorm.weight"] *= 2
    save_file(weights, model / "model.safetensors", metadata={"format": "pt"})
    try:
        stranger = Vllm("another-model", logs, "kv_both", model=model)
        expect_refusal(fleet, judge, stranger, "weights=")
    finally:
        shutil.rmtree(model)
