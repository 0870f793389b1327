"""One host's share of the load. Chat and agents have a generator each, so that they are scored apart."""

import subprocess
from dataclasses import dataclass

from fleet import Host, Kind
from nodes import CONTROL_PORT, Nodes, first_gateway_port, joined

SPARE_HOSTS = 8


@dataclass(frozen=True)
class Clients:
    nodes: Nodes
    seed: int
    start_at: int
    # How much of the agents' trace earlier runs have sent, so that its conversations go on. Chat is new in each.
    skip: int
    drain: int
    calls_next_release: bool

    def chat(self, duration: int, warmup: int, more: list[str]) -> subprocess.Popen[bytes]:
        """On a host with no clients, this only measures its nodes."""
        fleet, host = self.nodes.fleet, self.nodes.host
        flags = [f"--duration={duration}", f"--warmup={warmup}", f"--start-at={self.start_at}"]
        flags += [f"--seed={self.seed + self.skip}"]
        flags += [f"--model-shares={joined(fleet.model_shares)}", *(f"--model={it}" for it in fleet.models)]
        if host.kind is not Kind.CLIENTS:
            flags += [f"--state-dir={self.nodes.state_dir}", "--watch-pools"]
        if not host.has_clients:
            return self.generate("chat", [*flags, "--rate=0"])
        flags += [f"--rate={fleet.chat_rate}", f"--batch=peak:{fleet.batch_rate}", "--threads=3"]
        return self.generate("chat", [*flags, *more])

    def as_much_chat_again(self, begin: int, end: int) -> list[str]:
        shares = self.nodes.fleet.model_shares
        return [f"--extra={begin}..{end}=peak:{share / sum(shares)}@{model}" for model, share in enumerate(shares)]

    def agents(self, name: str, begin: int, end: int, warmup: int) -> subprocess.Popen[bytes]:
        fleet = self.nodes.fleet
        flags = [f"--duration={end - begin}", f"--warmup={warmup}", f"--start-at={self.start_at + begin}"]
        flags += [f"--trace={fleet.trace}", f"--copies={fleet.trace_copies}", f"--skip={self.skip + begin}"]
        return self.generate(name, [*flags, f"--seed={self.seed}", "--end-early", "--threads=2"])

    def generate(self, name: str, flags: list[str]) -> subprocess.Popen[bytes]:
        fleet, host = self.nodes.fleet, self.nodes.host
        senders = fleet.of_kind(Kind.EDGE, Kind.CLIENTS)
        shard = senders.index(host) if host.has_clients else 0
        flags += [f"--shard={shard}/{len(senders)}", f"--drain={self.drain}", f"--out={name}.bench"]
        flags += [it for it in fleet.up_flags if it == "--sampled"]
        if host.has_clients:
            flags += ["--http2", "--streams-per-connection=2000", f"--control-port={CONTROL_PORT}"]
            flags += ["--reconnect", "--avoid-lost-zones", *self.gateways(shard)]
        with open(f"{name}.txt", "wb") as report:
            return subprocess.Popen([fleet.program, "bench", *flags], stdout=report, stderr=report)

    def gateways(self, shard: int) -> list[str]:
        """Clients call their own gateways, and those of a few hosts in other zones while none of them is up."""
        fleet, host, is_upgraded = self.nodes.fleet, self.nodes.host, self.nodes.is_upgraded
        own = [host] if host.has_gateways else fleet.of_kind(Kind.GATEWAYS)
        urls = self.urls(own, is_upgraded) + (self.urls(own, True) if self.calls_next_release else [])
        others = [it for it in fleet.of_kind(Kind.EDGE) if it.zone != host.zone]
        first = shard // len(fleet.zones) * SPARE_HOSTS % len(others)
        spares = (others[first:] + others[:first])[:SPARE_HOSTS]
        return [f"--url={joined(urls)}", f"--spare-url={joined(self.urls(spares, is_upgraded))}"]

    def urls(self, hosts: list[Host], is_upgraded: bool) -> list[str]:
        places = range(self.nodes.fleet.gateways)
        return [f"http://{host.name}:{first_gateway_port(host, is_upgraded) + it}" for host in hosts for it in places]
