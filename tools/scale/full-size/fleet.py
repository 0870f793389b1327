"""A fleet's hosts and its load, as a TOML file gives them."""

import tomllib
from dataclasses import dataclass
from enum import Enum
from pathlib import Path


class Kind(Enum):
    ETCD = "etcd"
    TABLE = "table"  # A replica of the ID table.
    WORKERS = "workers"
    EDGE = "edge"  # Gateways, and the clients that call them.
    GATEWAYS = "gateways"  # Gateways alone, so that they can be cut off from their clients.
    CLIENTS = "clients"  # The clients of those.


@dataclass(frozen=True)
class Host:
    name: str
    zone: str
    kind: Kind

    @property
    def has_gateways(self) -> bool:
        return self.kind in (Kind.EDGE, Kind.GATEWAYS)

    @property
    def has_clients(self) -> bool:
        return self.kind in (Kind.EDGE, Kind.CLIENTS)


@dataclass(frozen=True)
class Fleet:
    hosts: list[Host]
    program: str
    next_program: str
    secret_file: str
    gateways: int
    prefill: list[int]
    decode: list[int]
    up_flags: list[str]
    chat_rate: float
    model_shares: list[float]
    batch_rate: float
    trace: str
    trace_copies: int
    shards: int = 1

    @staticmethod
    def read(path: Path) -> "Fleet":
        settings = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        hosts = [
            Host(name, zone, Kind(kind))
            for zone, kinds in settings.pop("zones").items()
            for kind, names in kinds.items()
            for name in names
        ]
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
    def zones(self) -> list[str]:
        return list(dict.fromkeys(host.zone for host in self.hosts))

    @property
    def models(self) -> list[str]:
        return ["baton-fake", *(f"baton-fake-{seed}" for seed in range(1, len(self.model_shares)))]
