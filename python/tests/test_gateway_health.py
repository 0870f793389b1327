"""Another secret parts two sidecars as a firewall would, and leaves the workers their links."""

import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import httpx
import pytest
from clients import chat
from fleet import HTTP, SECRET, running, started, wait_until
from gateway import Fleet, Node, Stream, engine, fleet_of, plainly


@pytest.fixture(scope="module")
def fleet(logs: Path) -> Iterator[Fleet]:
    """The second decode's sidecar is cut off. Each test starts the workers that it wants."""
    engines = [engine("vllm-prefill", logs, "kv_producer"), engine("vllm-0", logs, "kv_consumer")]
    engines += [engine("vllm-1", logs, "kv_consumer", secret=None)]
    # It presents the first, and must still accept its worker's.
    (file := logs / "secret").write_text(f"salt {SECRET}\nanother secret, just as long\n{SECRET}\n")
    engines[2].environment["BATON_SECRET_FILE"] = str(file)
    fleet = fleet_of(engines, 1, "--ttft-objective=60s")
    with running(*engines, fleet.table), started(fleet.workers[0], *fleet.gateways):
        yield fleet


def complaint(node: Node) -> str:
    with suppress(httpx.TransportError):
        response = HTTP.get(f"{node.url}/health")
        return "" if response.is_success else response.text
    return "it is not listening"


def wait_for_a_verdict(worker: Node) -> None:
    def has_one() -> bool:
        return not (said := complaint(worker)) or "no page has crossed" in said

    wait_until(has_one, f"a gateway had judged {worker.name}")


def hello(gateway: Node) -> Stream:
    return Stream(plainly(chat("Say hello.", max_tokens=2))).read(gateway.api)


def test_a_gateways_health_fails_if_no_page_can_cross_between_sidecars(fleet: Fleet) -> None:
    (prefill, _, cut_off), gateway = fleet.workers, fleet.gateways[0]
    with started(cut_off):
        wait_for_a_verdict(cut_off)
        stream = hello(gateway)
        assert stream.error and not stream.text and fleet.engines[2].fetches("unreachable") > 0
        assert "none has reached the NIC" in complaint(gateway)
        assert all("no page has crossed" in complaint(it) for it in (prefill, cut_off))


def test_one_pair_that_can_move_pages_keeps_a_gateway_healthy(fleet: Fleet) -> None:
    (prefill, decode, cut_off), gateway = fleet.workers, fleet.gateways[0]
    with started(decode, cut_off):
        for node in prefill, decode, gateway:
            node.wait_until_ready()
        wait_for_a_verdict(cut_off)
        for _ in range(10):
            hello(gateway)
            assert not any(map(complaint, (prefill, decode, gateway))) and complaint(cut_off)


def test_no_sample_is_sent_once_every_path_is_proved(fleet: Fleet) -> None:
    with running(fleet.workers[1]):
        time.sleep(2)
        before = fleet.engines[1].fetches("arrived")
        time.sleep(3)
        assert fleet.engines[1].fetches("arrived") == before
