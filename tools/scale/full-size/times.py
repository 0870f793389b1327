"""Says where a run's time went, in Markdown, from every host's samples and traces."""

from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from statistics import mean, median

from fleet import Fleet, Host, Kind
from nodes import TRACED_PERCENT
from results import Line, files, head, merged, read, row, share, spread

# What a first token waits for once it is made, while its stream goes on. A commit counts without its replication.
DELIVERY = "batch", "commit", "replicate", "write"
STAGES = "render", "route", "reserve", "prefill", "transfer", *DELIVERY, "decode"
ROLES = "gateway", "prefill", "decode", "nic", "ids"


@dataclass(frozen=True)
class Machine:
    host: Host
    samples: list[Line]
    scored: list[Line]

    def rate(self, *prefixes: str) -> float:
        """What those series gained in a scored second, together."""
        first, last = self.scored[0], self.scored[-1]
        gain = sum(last[it] - first.get(it, 0) for it in last if it.startswith(prefixes))
        return float(gain / (last["at"] - first["at"]))

    def percent(self, *prefixes: str) -> float:
        return 100 * self.rate(*prefixes) / self.samples[0]["cores"]

    def own(self, what: str) -> float:
        return self.percent(*(f"{role}_{what}_seconds" for role in ROLES))

    def main_thread(self, what: str) -> float:
        return 100 * self.rate(*(f"{it}_main_thread_{what}" for it in ROLES if it != "nic")) / self.nodes

    def mean_ms(self, histogram: str) -> float:
        return 1000 * self.rate(f"{histogram}_sum") / (self.rate(f"{histogram}_count") or 1)

    @property
    def nodes(self) -> int:
        return int(max(it.get("nodes_asked", 1) for it in self.scored))


FIGURES: dict[str, Callable[[Machine], float]] = {
    "Computing: Baton's own code, % of cores": lambda it: it.own("user"),
    "Sending: Baton in the kernel": lambda it: it.own("kernel"),
    "Load generators and sampling": lambda it: it.percent("generator_user", "generator_kernel"),
    "Other programs, and interrupts": lambda it: (
        it.percent("cpu_") - it.own("user") - it.own("kernel") - it.percent("generator_user", "generator_kernel")
    ),
    "Waiting for the disk": lambda it: it.percent("iowait_"),
    "Waiting for the hypervisor": lambda it: it.percent("stolen_"),
    "Idle": lambda it: it.percent("idle_"),
    "A node's main thread runs, % of the time": lambda it: it.main_thread("seconds"),
    "… or waits for a core": lambda it: it.main_thread("queued"),
    "The disk is busy, % of the time": lambda it: 100 * it.rate("disk_busy"),
    "Written to disk, MB/s": lambda it: it.rate("disk_written"),
    "A sync, ms": lambda it: 1000.0 * mean(sample.get("table_sync_seconds", 0) for sample in it.scored),
    "TCP segments sent, a second": lambda it: it.rate("tcp_OutSegs"),
    "Tokens, a second": lambda it: it.rate("generation_tokens_total", "vllm:generation_tokens_total"),
    "A fixed piece of work, ms of CPU": lambda it: float(median(sample["probe_ms"] for sample in it.scored)),
}


def cores(groups: dict[str, list[Machine]]) -> None:
    """For each group, the mean of the nine tenths that were least busy, and then the busiest."""
    ordered = {name: sorted(it, key=lambda it: -it.percent("idle_")) for name, it in groups.items() if it}
    head("", *(cell for name, it in ordered.items() for cell in (f"{len(it)} {name}", it[-1].host.name)))
    for name, figure in FIGURES.items():
        figures = [[figure(it) for it in group] for group in ordered.values()]
        row(name, *(cell for it in figures for cell in (mean(it[: max(1, len(it) * 9 // 10)]), it[-1])))


def phases(workers: list[Machine], gateways: list[Machine]) -> None:
    head("Phase", "Half", "90%", "Last", "Which")
    for name, machines in ("workers", workers), ("gateways", gateways):
        spread(f"Hosts of {name} serve, s", {it.host.name: it.samples[0]["start_seconds"] for it in machines})
    for place, name in enumerate(["passes", "steps"]):
        spent = {
            worker: 100 * (figures[place] - first["each_worker"][worker][place]) / (last["at"] - first["at"])
            for first, last in ((it.scored[0], it.scored[-1]) for it in workers)
            for worker, figures in last["each_worker"].items()
            if worker in first["each_worker"]
        }
        spread(f"A worker's model runs {name}, % of the time (mean {mean(spent.values()):.1f})", spent)
    for name, histogram in ("its commit", "commit_time_seconds"), ("a gateway's CPU", "token_delay_seconds"):
        spread(f"A token waits for {name}, ms", {it.host.name: it.mean_ms(histogram) for it in gateways})


def clients(fleet: Fleet, name: str, begin: int, end: int) -> None:
    """What each host's own clients saw."""
    marks = [f"{begin}=scored", f"{end}=afterwards"]
    hosts = [it for it in fleet.of_kind(Kind.CLIENTS) if files([it], f"{name}.bench")]
    reports = {it.name: merged(fleet, [it], name, marks) for it in hosts}
    figures: dict[str, Callable[[Line], float]] = {
        "the typical first token, ms": lambda it: it["episodes"][0]["first_token"]["p50_ms"],
        "the slowest 1%, ms": lambda it: it["episodes"][0]["first_token"]["p99_ms"],
        "its generator's typical delay in sending, ms": lambda it: it["lateness"]["p50_ms"],
        "not good, %": lambda it: 100 - it["episodes"][0]["good_percent"],
        "the last token comes, s after the run's last request": lambda it: (
            max(second for second, moment in enumerate(it["timeline"], 1) if moment["tokens"]) - it["scored_s"][1]
        ),
    }
    for label, figure in figures.items():
        spread(f"A host's {name}: {label}", {host: figure(it) for host, it in reports.items()})


def cost(machines: list[Machine]) -> None:
    used = {role: sum(it.rate(f"{role}_user_", f"{role}_kernel_") for it in machines) for role in ROLES}
    tokens = sum(it.rate("vllm:generation_tokens_total") for it in machines)
    each = ", ".join(f"{role} {cores:.1f}" for role, cores in used.items())
    print(f"\nCores used: {each}.")
    print(f"That is {1e6 * sum(used.values()) / tokens:.1f} µs for each of {tokens:,.0f} tokens a second.")


def least_step_ms(workers: list[Machine], traces: list[Line], seconds: int) -> float:
    """A step of the `quillmark` profile, if all the workers that passes leave free shared the streams evenly."""
    decoding = sum(it.nodes - it.rate("pass_seconds_total") for it in workers)
    tokens = [(it["output_tokens"], it["input_tokens"] + it["output_tokens"] / 2) for it in traces]
    streams_ms = sum(count * (0.06 + 2.5e-6 * context) for count, context in tokens) * 100 / TRACED_PERCENT
    return float(20 / (1 - streams_ms / (1000 * seconds * decoding)))


def requests(name: str, traces: list[Line], step_ms: float) -> None:
    """Requests that were answered in full, and each stage's mean on each host that ran it.

    Medians do not add up, so it also has the means of the requests with typical first tokens, and with the slowest.
    What a client's first token takes beyond these is spent in its generator, on its link and in the gateway's socket.
    """
    outcomes, traces = Counter(it["outcome"] for it in traces), [it for it in traces if it["outcome"] == "ok"]
    traces = [it for it in traces if any(stage == "decode" for stage, _, _ in it["stages"])]
    if not traces:
        return
    by_host: defaultdict[str, defaultdict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    times = []
    for trace in traces:
        # A stream keeps stepping while it moves, so all that follows its first token is decoding.
        *before, (_, _, decode) = trace["stages"][: [it[0] for it in trace["stages"]].index("decode") + 1]
        made = sum(ms for _, ms, _ in before)
        before += [it for it in trace["stages"] if it[0] in DELIVERY]
        first_token = sum(ms for _, ms, _ in before)
        own = dict.fromkeys(STAGES, 0.0)
        each_token = (trace["ms"] - made) / max(trace["output_tokens"] - 1, 1)
        for stage, ms, node in [*before, ("decode", each_token, decode)]:
            own[stage] += ms
            by_host[stage][node.rsplit("-", 2)[0] if node else trace["host"]].append(ms)
        least = trace["output_tokens"] * step_ms
        times.append(own | {"first token": first_token, "whole": trace["ms"], "its steps at the limit": least})
    times.sort(key=lambda it: it["first token"])
    parts = times[len(times) * 2 // 5 : len(times) * 3 // 5 + 1], times[len(times) * 99 // 100 :]
    columns = "Mean", "Typical", "Slowest 1%", "In a typical first token", "In the slowest 1%"
    head(f"{name}, ms: {dict(outcomes)}", *columns, "Half of hosts", "90%", "Last", "Which")
    for stage in times[0]:
        each, hosts = [it[stage] for it in times], {host: mean(it) for host, it in by_host[stage].items()}
        of_hosts = [share(hosts.values(), it) for it in (0.5, 0.9, 1)] if hosts else [""] * 3
        last = max(hosts, key=lambda it: hosts[it], default="")
        label = "decode, for each token" if stage == "decode" else stage
        of_parts = [mean(it[stage] for it in part) for part in parts]
        row(label, mean(each), share(each, 0.5), share(each, 0.99), *of_parts, *of_hosts, last)


def report(fleet: Fleet, begin: int, end: int) -> None:
    machines = []
    for host in fleet.of_kind(Kind.WORKERS, Kind.GATEWAYS, Kind.TABLE, Kind.CLIENTS):
        samples = read(host, "samples")
        if scored := [it for it in samples if begin <= it["at"] < end - 1]:
            machines.append(Machine(host, samples, scored))
    workers, gateways, replicas, senders = (
        [it for it in machines if it.host.kind is kind]
        for kind in (Kind.WORKERS, Kind.GATEWAYS, Kind.TABLE, Kind.CLIENTS)
    )
    leaders = [it for it in replicas if it.scored[-1].get("table_is_leader")]
    followers = [it for it in replicas if it not in leaders]
    phases(workers, gateways)
    for name in "chat", "agents":
        clients(fleet, name, begin, end)
    groups = {"workers": workers, "gateways": gateways, "leaders": leaders, "followers": followers, "clients": senders}
    cores({f"of {name}": it for name, it in groups.items()})
    cost(machines)

    traces = [trace | {"host": it.host.name} for it in gateways for trace in read(it.host, "traces")]
    traces = [it for it in traces if begin <= it["at"] < end]
    step_ms = least_step_ms(workers, traces, end - begin)
    print(f"\nA step needs at least {step_ms:.1f} ms.")
    # An ID is its generator's name and a number, whose top bit marks batch work.
    generators = defaultdict(list)
    for trace in traces:
        name, _, number = trace["id"].partition("-")
        if not int(number, 16) >> 63:
            generators[name].append(trace)
    kinds: defaultdict[str, list[Line]] = defaultdict(list)
    for sent in generators.values():
        kinds["Agents" if mean(it["input_tokens"] for it in sent) > 10_000 else "Chat"] += sent
    for name, sent in sorted(kinds.items(), reverse=True):
        requests(name, sent, step_ms)
