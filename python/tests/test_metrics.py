"""Every sidecar's metrics are on /metrics, whichever of a vLLM's processes answers."""

from pathlib import Path

import pytest
from fleet import HTTP, Metrics, Vllm, running, wait_until


@pytest.mark.parametrize(
    ("flag", "engines"), [("--api-server-count=2", {"0"}), ("--data-parallel-size=2", {"0", "1"})]
)
def test_each_api_server_has_the_metrics_of_every_engine(
    logs: Path, flag: str, engines: set[str]
) -> None:
    def seen() -> set[str]:
        samples = Metrics(HTTP.get(f"{vllm.url}/metrics").text).samples
        return {it.labels["engine"] for it in samples if it.name == "baton_pages"}

    with running(vllm := Vllm(flag.strip("-"), logs, "kv_producer", flags=[flag])):
        # Each is on a new connection, which any of the servers may accept.
        wait_until(lambda: all(seen() == engines for _ in range(30)), "30 in a row had all", 60)
