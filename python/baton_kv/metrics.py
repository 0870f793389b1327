"""The sidecars' metrics on vLLM's /metrics.

They are read at each scrape. vLLM passes on a connector's figures only when it steps, so an idle
engine would show pages in quarantine long after they had come back. What it passes on here, once,
is where the sidecars are. With several API servers only one is told, and it tells the others.
It also passes on the one figure that only the scheduler has: the prompts that decode computed again.
"""

import itertools
import json
import os
from collections.abc import Iterable
from contextlib import closing
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from typing import Any

from prometheus_client import REGISTRY, Metric
from prometheus_client.core import GaugeMetricFamily
from prometheus_client.multiprocess import MultiProcessCollector
from prometheus_client.parser import text_string_to_metric_families
from prometheus_client.registry import Collector
from vllm.distributed.kv_transfer.kv_connector.v1.metrics import (
    KVConnectorPromMetrics,
    KVConnectorStats,
)

from .loads import CAUSES

# A scrape runs on the server's event loop, and a frozen sidecar must not hold that for long.
SCRAPE_SECONDS_MAX = 0.5


class Stats(KVConnectorStats):
    """`data["admin"]` has each rank's address, and `data["recomputed"]` a cause for each prompt."""

    def reset(self) -> None:
        self.data = {}

    def aggregate(self, other: KVConnectorStats) -> KVConnectorStats:
        causes = self.data.get("recomputed", []) + other.data.get("recomputed", [])
        return Stats(self.data | other.data | {"recomputed": causes})

    def reduce(self) -> dict[str, int | float]:
        return {"baton_prompts_recomputed": len(self.data.get("recomputed", []))}

    def is_empty(self) -> bool:
        return not self.data


class SidecarMetrics(KVConnectorPromMetrics, Collector):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._recomputed: Any = self._counter_cls(
            name="baton_prompts_recomputed",
            documentation="Prompts that decode computed again",
            labelnames=["engine", "cause"],
        )
        for engine, cause in itertools.product(self.per_engine_labelvalues, CAUSES):
            self._recomputed.labels(str(engine), cause)
        self._admin_ports: dict[int, list[str]] = {}
        # Where vLLM's processes leave their metrics for each other, if there are several.
        self._folder = os.environ.get("PROMETHEUS_MULTIPROC_DIR")
        if self._folder is None:
            REGISTRY.register(self)
        else:
            # vLLM then scrapes a registry of its own, with this collector alone.
            collect = MultiProcessCollector.collect
            MultiProcessCollector.collect = lambda it: [*collect(it), *self.collect()]  # type: ignore[method-assign]

    def observe(self, transfer_stats_data: dict[str, Any], engine_idx: int = 0) -> None:
        for cause in transfer_stats_data["recomputed"]:
            self._recomputed.labels(str(engine_idx), cause).inc()
        if "admin" not in transfer_stats_data:
            return
        self._admin_ports[engine_idx] = transfer_stats_data["admin"]
        if self._folder is not None:
            (draft := Path(self._folder, f"baton-{engine_idx}.draft")).write_text(
                json.dumps([engine_idx, transfer_stats_data["admin"]])
            )
            draft.replace(draft.with_suffix(".json"))

    def collect(self) -> Iterable[Metric]:
        if self._folder is not None:
            files = Path(self._folder).glob("baton-*.json")
            self._admin_ports |= dict(json.loads(it.read_text()) for it in files)
        up = GaugeMetricFamily("baton_agent_up", "Whether the sidecar answered this scrape.")
        families: dict[str, Metric] = {up.name: up}
        for engine, addresses in list(self._admin_ports.items()):
            for rank, address in enumerate(addresses):
                labels, text = {"engine": str(engine), "rank": str(rank)}, _scrape(address)
                up.add_sample(up.name, labels, bool(text))
                for family in text_string_to_metric_families(text):
                    samples, family.samples = family.samples, []
                    for name, own, value, *_ in samples:
                        merged = families.setdefault(family.name, family)
                        merged.add_sample(name, own | labels, value)
        return families.values() if self._admin_ports else []


def _scrape(address: str) -> str:
    try:
        with closing(HTTPConnection(address, timeout=SCRAPE_SECONDS_MAX)) as connection:
            connection.request("GET", "/metrics")
            return connection.getresponse().read().decode()
    except (OSError, HTTPException):
        return ""
