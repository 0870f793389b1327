"""Every sidecar's metrics are on /metrics, whichever of a vLLM's processes answers."""

from pathlib import Path
from unittest import mock

import pytest
from fleet import HTTP, Metrics, Vllm, running, wait_until
from vllm.v1.engine import EngineCoreOutput
from vllm.v1.metrics.stats import IterationStats

from baton_kv.params import JOB_PREFIX
from baton_kv.stats import STEPS_WAITING_MAX, count_jobs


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


@pytest.mark.parametrize(("steps_waiting", "gaps"), [(0, 2), (STEPS_WAITING_MAX + 1, 0)])
def test_an_api_server_that_is_behind_counts_tokens_and_times_no_gaps(
    steps_waiting: int, gaps: int
) -> None:
    client, step = mock.Mock(), IterationStats()
    client.output_processor.request_states = {}
    client.output_processor.process_outputs = lambda outputs, at, iteration_stats: None
    client.engine_core.outputs_queue.qsize.return_value = steps_waiting
    count_jobs(client)
    for at in range(3):
        client.output_processor.process_outputs([EngineCoreOutput(f"{JOB_PREFIX}1", [7])], at, step)
    assert (step.num_generation_tokens, len(step.inter_token_latencies_iter)) == (3, gaps)
