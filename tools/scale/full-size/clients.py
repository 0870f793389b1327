"""One host's share of the load. Chat and agents have a generator each, so that they are scored apart."""

import subprocess
from dataclasses import dataclass

from fleet import Fleet, Host, Kind
from nodes import CONTROL_PORT, gateway_port, joined

# Each host of clients calls so many hosts of gateways, two in each zone. More would cost both ends packets.
HOSTS_CALLED = 6


@dataclass(frozen=True)
class Clients:
    fleet: Fleet
    host: Host
    seed: int
    start_at: int
    # How much of the agents' trace earlier runs have sent, so that its conversations go on. Chat is new in each.
    skip: int
    drain: int

    def chat(self, duration: int, warmup: int, more: list[str]) -> subprocess.Popen[bytes]:
        """On a host with no clients, this only measures its nodes."""
        fleet = self.fleet
        flags = [f"--duration={duration}", f"--warmup={warmup}", f"--start-at={self.start_at}"]
        flags += [f"--seed={self.seed + self.skip}"]
        flags += [f"--model-shares={joined(fleet.model_shares)}", *(f"--model={it}" for it in fleet.models)]
        if self.host.kind is not Kind.CLIENTS:
            return self.generate("chat", [*flags, "--state-dir=.", "--watch-pools", "--rate=0"])
        flags += [f"--rate={fleet.chat_rate}", f"--batch=peak:{fleet.batch_rate}", "--threads=3"]
        return self.generate("chat", [*flags, *more])

    def as_much_chat_again(self, begin: int, end: int) -> list[str]:
        shares = self.fleet.model_shares
        return [f"--extra={begin}..{end}=peak:{share / sum(shares)}@{model}" for model, share in enumerate(shares)]

    def agents(self, name: str, begin: int, end: int, warmup: int) -> subprocess.Popen[bytes]:
        flags = [f"--duration={end - begin}", f"--warmup={warmup}", f"--start-at={self.start_at + begin}"]
        flags += [f"--trace={self.fleet.trace}", f"--copies={self.fleet.trace_copies}", f"--skip={self.skip + begin}"]
        return self.generate(name, [*flags, f"--seed={self.seed}", "--end-early", "--threads=2"])

    def generate(self, name: str, flags: list[str]) -> subprocess.Popen[bytes]:
        senders = self.fleet.of_kind(Kind.CLIENTS)
        shard = senders.index(self.host) if self.host in senders else 0
        flags += [f"--shard={shard}/{len(senders)}", f"--drain={self.drain}", f"--out={name}.bench"]
        flags += [it for it in self.fleet.worker_flags if it == "--sampled"]
        if self.host in senders:
            flags += ["--http2", "--streams-per-connection=2000", f"--control-port={CONTROL_PORT}"]
            flags += ["--avoid-lost-zones", f"--url={joined(self.urls(shard, len(senders)))}"]
            flags += [f"--misses={name}-misses.jsonl"]
        with open(f"{name}.txt", "wb") as report:
            return subprocess.Popen([self.fleet.program, "bench", *flags], stdout=report, stderr=report)

    def urls(self, shard: int, shards: int) -> list[str]:
        """Both of each gateway's ports. Only one that passes its health check is called."""
        hosts = self.fleet.of_kind(Kind.GATEWAYS)
        first = shard * len(hosts) // shards
        ports = [gateway_port(place, upgrades) for upgrades in (0, 1) for place in range(self.fleet.gateways)]
        return [f"http://{it.name}:{port}" for port in ports for it in (hosts[first:] + hosts[:first])[:HOSTS_CALLED]]
