"""A fleet's hosts and its load, as a TOML file gives them."""

import tomllib
from dataclasses import dataclass
from enum import Enum
from itertools import accumulate, pairwise
from pathlib import Path

REPLICAS_PER_SHARD = 5
TABLE_PORT = 7000


class Kind(Enum):
    ETCD = "etcd"
    TABLE = "table"  # Replicas of the ID table.
    WORKERS = "workers"
    GATEWAYS = "gateways"
    CLIENTS = "clients"  # Load generators.


@dataclass(frozen=True)
class Host:
    name: str
    zone: str
    kind: Kind

    @property
    def bound(self) -> str:
        """The address that it listens on. A rehearsal's hosts share one machine, and each has one of loopback's."""
        return self.name if self.name.startswith("127.") else "0.0.0.0"


@dataclass(frozen=True)
class Fleet:
    hosts: list[Host]
    program: str
    next_program: str
    secret_file: str
    gateways: int
    prefill: list[int]
    decode: list[int]
    worker_flags: list[str]
    chat_rate: float
    model_shares: list[float]
    batch_rate: float
    trace: str
    trace_copies: int
    shards: int
    table_flags: list[str]

    @staticmethod
    def read(path: Path) -> "Fleet":
        settings = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        hosts = [
            Host(name, zone, Kind(kind))
            for zone, kinds in settings.pop("zones").items()
            for kind, names in kinds.items()
            for name in names
        ]
        hosts += [Host(name, "", Kind.CLIENTS) for name in settings.pop("clients")]
        return Fleet(hosts=hosts, **settings)

    def host(self, name: str) -> Host:
        for host in self.hosts:
            if host.name == name:
                return host
        raise ValueError(f"{name} is not one of the fleet's hosts")

    def of_kind(self, *kinds: Kind) -> list[Host]:
        """Those hosts, with the zones taking turns."""
        hosts = [host for host in self.hosts if host.kind in kinds]
        return sorted(hosts, key=lambda host: [it for it in hosts if it.zone == host.zone].index(host))

    @property
    def replicas(self) -> list[tuple[Host, int]]:
        """Each replica's host and port, in the order of their ordinals. Its admin port is the next."""
        hosts, count = self.of_kind(Kind.TABLE), self.shards * REPLICAS_PER_SHARD
        dealt = [(hosts[it % len(hosts)], it // len(hosts)) for it in range(count)]
        return [(host, TABLE_PORT + 2 * place) for host, place in dealt]

    def workers_of(self, host: Host) -> tuple[list[int], list[int]]:
        """How many prefill and decode workers of each model it has. They are dealt to the hosts in turn."""
        hosts = self.of_kind(Kind.WORKERS)
        ends = accumulate(self.prefill + self.decode, initial=0)
        counts = [len(range(*it)[(hosts.index(host) - it[0]) % len(hosts) :: len(hosts)]) for it in pairwise(ends)]
        return counts[: len(self.prefill)], counts[len(self.prefill) :]

    @property
    def zones(self) -> list[str]:
        return list(dict.fromkeys(host.zone for host in self.hosts if host.zone))

    @property
    def models(self) -> list[str]:
        return ["baton-fake", *(f"baton-fake-{seed}" for seed in range(1, len(self.model_shares)))]
