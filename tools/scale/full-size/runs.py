"""The runs: how long each lasts, its rows in the report, and what each host does at which second."""

import os
import signal
import subprocess
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

from fleet import REPLICAS_PER_SHARD, Kind
from nodes import Nodes

Steps = Iterator[tuple[float, Callable[[], object]]]

HALF_SPEED = Path(__file__).resolve().parent.parent / "half-speed.py"

# A machine that is to die silently is cut off from outside. Its processes are killed this much later.
SILENCE_FIRST = 5


@dataclass(frozen=True)
class Run:
    duration: int
    steps: Callable[[Nodes, str], Steps]
    marks: list[str] = field(default_factory=list)
    chat_warmup: int = 30
    agents_warmup: int = 30
    # How long the streams that are open at the end have to finish.
    drain: int = 15
    chat_flags: list[str] = field(default_factory=list)
    # Between these seconds there is twice the chat, and each of the agents' requests is sent under two IDs.
    doubled: tuple[int, int] | None = None


def nothing(nodes: Nodes, zone: str) -> Steps:
    yield from ()


def every_day(nodes: Nodes, zone: str) -> Steps:
    """Replicas, workers and gateways are upgraded in turn. An edge host and two of workers die and are replaced."""
    fleet, host = nodes.fleet, nodes.host
    workers, gateways = fleet.of_kind(Kind.WORKERS), fleet.of_kind(Kind.EDGE, Kind.GATEWAYS)
    if host.kind is Kind.TABLE:
        yield 35 + 8 * (min(nodes.replica_ports) % REPLICAS_PER_SHARD), nodes.upgrade
    elif host.kind is Kind.WORKERS:
        yield 75 + 180 * workers.index(host) / len(workers), nodes.upgrade
    elif host.has_gateways:
        yield 260 + 45 * gateways.index(host) / len(gateways), nodes.upgrade
    deaths = {gateways[0]: 90, workers[-1]: 120 + SILENCE_FIRST, workers[0]: 200 + SILENCE_FIRST}
    if host in deaths:
        yield deaths[host], nodes.kill
        yield deaths[host] + 30, nodes.come_back


def failures(nodes: Nodes, zone: str) -> Steps:
    fleet, host = nodes.fleet, nodes.host

    def fault(words: str) -> Callable[[], object]:
        command = [fleet.program, "fault", f"--state-dir={nodes.state_dir}", *words.split()]
        return lambda: subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def kill_an_eighth_of_prefill() -> None:
        for pid in nodes.pids("prefill")[::8]:
            os.kill(pid, signal.SIGKILL)

    def slow_the_gateways() -> None:
        """They and their control get half of the cores, at half speed. The generators keep the rest."""
        cores = sorted(os.sched_getaffinity(0))
        slow, fast = cores[: len(cores) // 2], cores[len(cores) // 2 :]
        servers = [*nodes.pids("gateway"), int(Path("control.pid").read_text())]
        generators = [int(it) for it in Path(f"/proc/self/task/{os.getpid()}/children").read_text().split()]
        pin(servers, slow)
        pin(generators, fast)
        subprocess.run(["taskset", "--cpu-list", f"{slow[0]}-{slow[-1]}", str(HALF_SPEED), "60"], check=True)
        pin(servers + generators, cores)

    if host.kind is Kind.WORKERS:
        yield 40, fault("delay-writes --up-to 200ms --for 15s")
        yield 70, fault("hold-writes --for 10s")
        yield 98, fault("delay-writes --up-to 50ms --for 15s")
        yield 100, kill_an_eighth_of_prefill
    if host == fleet.of_kind(Kind.WORKERS)[1]:
        yield 160, lambda: subprocess.run([HALF_SPEED, "60"], check=True)
    if host == fleet.of_kind(Kind.EDGE)[1]:
        yield 160, slow_the_gateways


def zone_lost(nodes: Nodes, zone: str) -> Steps:
    """Clients outlive their zone, so hosts of gateways are not cut off. Their gateways are killed."""
    if nodes.host.zone == zone:
        yield 40 + (0 if nodes.host.has_gateways else SILENCE_FIRST), nodes.kill
        yield 150, nodes.come_back


def pin(pids: list[int], cores: list[int]) -> None:
    for pid in pids:
        for thread in os.listdir(f"/proc/{pid}/task"):
            os.sched_setaffinity(int(thread), cores)


RUNS = {
    "peak": Run(900, nothing, chat_warmup=120, agents_warmup=400, drain=120),
    "every-day": Run(
        330,
        every_day,
        marks=[
            "35..75=replicas upgraded",
            "75=workers upgraded",
            "90=and an edge host dies",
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
