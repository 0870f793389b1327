"""The runs: how long each lasts, its rows in the report, and what each host does at which second."""

import os
import signal
import subprocess
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from fleet import REPLICAS_PER_SHARD, Kind
from nodes import Nodes, send

# What a step returns is kept for the report. Each has a thread, so a slow one delays no other.
Step = Callable[[], dict[str, object] | None]
Steps = Iterator[tuple[float, Step]]

HALF_SPEED = Path(__file__).resolve().parent.parent / "half-speed.py"

# A machine that is to die silently is cut off from outside. Its processes are killed this much later.
SILENCE_FIRST = 5


@dataclass(frozen=True)
class Run:
    duration: int
    steps: Callable[[Nodes, str], Steps]
    marks: list[str] = field(default_factory=list)
    # Finer marks, for a table of their own.
    rows: list[str] = field(default_factory=list)
    chat_warmup: int = 30
    agents_warmup: int = 30
    # How long the streams that are open at the end have to finish.
    drain: int = 15
    chat_flags: list[str] = field(default_factory=list)
    # Between these seconds there is twice the chat, and each of the agents' requests is sent under two IDs.
    doubled: tuple[int, int] | None = None


def nothing(nodes: Nodes, zone: str) -> Steps:
    yield from ()


def upgrade(nodes: Nodes, replicas: int, workers: int, gateways: int, end: int) -> Steps:
    """Each role begins at its second, and its nodes take turns at an even pace until the next one's."""
    fleet, host, count = nodes.fleet, nodes.host, len(nodes.slots)
    if host.kind is Kind.TABLE:
        for place, ordinal in enumerate(ordinal for ordinal, (it, _) in enumerate(fleet.replicas) if it == host):
            part = ordinal % REPLICAS_PER_SHARD / REPLICAS_PER_SHARD
            yield replicas + (workers - replicas) * part, partial(nodes.upgrade_replica, place, ordinal)
        return
    begin, end = (workers, gateways) if host.kind is Kind.WORKERS else (gateways, end)
    hosts = fleet.of_kind(host.kind)
    for turn in range(count):
        # Each host begins at another place, so that no stage or model has all its turns together.
        place, part = (turn + hosts.index(host)) % count, (turn + hosts.index(host) / len(hosts)) / count
        yield begin + (end - begin) * part, partial(nodes.upgrade, place)


def every_day(nodes: Nodes, zone: str) -> Steps:
    """During an upgrade, a host of gateways and two of workers die and are replaced."""
    yield from upgrade(nodes, 35, 75, 260, 305)
    workers, gateways = nodes.fleet.of_kind(Kind.WORKERS), nodes.fleet.of_kind(Kind.GATEWAYS)
    deaths = {gateways[0]: 90, workers[-1]: 120 + SILENCE_FIRST, workers[0]: 200 + SILENCE_FIRST}
    if nodes.host in deaths:
        yield deaths[nodes.host], nodes.kill
        yield deaths[nodes.host] + 30, nodes.come_back


def failures(nodes: Nodes, zone: str) -> Steps:
    fleet, host = nodes.fleet, nodes.host

    def call(*command: str) -> None:
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def fault(words: str) -> Step:
        return partial(call, fleet.program, "fault", "--state-dir=.", *words.split())

    def kill_an_eighth_of_prefill() -> None:
        for node in [it for it in nodes.listed if it.role == "prefill"][::8]:
            send(node.pid, signal.SIGKILL)
            nodes.start_node(node.place).await_health()
        nodes.save()

    def slow_the_gateways() -> None:
        """They and their control get half of the cores, at half speed."""
        cores = sorted(os.sched_getaffinity(0))
        slow = cores[: len(cores) // 2]
        servers = [*(it.pid for it in nodes.listed), int(Path("control.pid").read_text())]
        pin(servers, slow)
        call("taskset", "--cpu-list", f"{slow[0]}-{slow[-1]}", str(HALF_SPEED), "60")
        pin(servers, cores)

    if host.kind is Kind.WORKERS:
        yield 40, fault("delay-writes --up-to 200ms --for 15s")
        yield 70, fault("hold-writes --for 10s")
        yield 98, fault("delay-writes --up-to 50ms --for 15s")
        yield 100, kill_an_eighth_of_prefill
    if host == fleet.of_kind(Kind.WORKERS)[1]:
        yield 160, partial(call, str(HALF_SPEED), "60")
    if host == fleet.of_kind(Kind.GATEWAYS)[1]:
        yield 160, slow_the_gateways


def zone_lost(nodes: Nodes, zone: str) -> Steps:
    if nodes.host.zone == zone:
        yield 40 + SILENCE_FIRST, nodes.kill
        yield 150, nodes.come_back


def bad_day(minute: int) -> Run:
    """The peak, an upgrade and then a lost zone, with no break in the load. A rehearsal's minutes are shorter."""
    warm, replicas, workers, gateways, upgraded, lost, end = (minute * it for it in (4, 6, 7, 12, 13, 14, 16))
    phases = {0: "caches fill", warm: "peak", replicas: "replicas upgraded", workers: "workers upgraded"}
    phases |= {gateways: "gateways upgraded", upgraded: "the last drains", lost: "zone lost"}
    rows = [*range(0, lost, minute), *range(lost, end, minute // 6)]

    def steps(nodes: Nodes, zone: str) -> Steps:
        yield from upgrade(nodes, replicas, workers, gateways, upgraded)
        if nodes.host.zone == zone:
            yield lost + SILENCE_FIRST, nodes.kill

    return Run(
        end,
        steps,
        marks=[f"{at}={label}" for at, label in phases.items()],
        rows=[f"{at}={phases[max(it for it in phases if it <= at)]}" for at in rows],
        chat_warmup=warm // 2,
        agents_warmup=warm,
    )


def pin(pids: list[int], cores: list[int]) -> None:
    for pid in pids:
        for thread in os.listdir(f"/proc/{pid}/task"):
            os.sched_setaffinity(int(thread), cores)


RUNS = {
    "peak": Run(900, nothing, marks=["120=caches fill", "400=peak"], chat_warmup=120, agents_warmup=400, drain=120),
    "bad-day": bad_day(60),
    "rehearsal": bad_day(12),
    "every-day": Run(
        330,
        every_day,
        marks=[
            "35..75=replicas upgraded",
            "75=workers upgraded",
            "90=and a host of gateways dies",
            "120=and a host of workers dies",
            "200=and another",
            "260..310=gateways upgraded",
        ],
    ),
    "failures": Run(
        230,
        failures,
        marks=[
            "30=no fault",
            "40..55=cancels race late writes",
            "70..80=every write held",
            "100=prefill killed",
            "130..141=gateways cut off",
            "160..220=half speed",
        ],
        chat_flags=["--extra=40..55=doomed:0.05"],
    ),
    "surge": Run(90, nothing, marks=["30=before", "40..70=twice the load", "75=afterwards"], doubled=(40, 70)),
    "zone": Run(200, zone_lost, marks=["30=before", "40=zone lost", "150=zone back"]),
}
