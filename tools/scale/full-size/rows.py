"""Reports a run by its minutes and by its faults, in Markdown, from every host's folder."""

from collections.abc import Callable

from fleet import Fleet, Kind
from results import Line, head, merged, read, row, spread
from runs import Run

COUNTERS = "streams_migrated_total", "streams_moved_total"

# Of a row's chat, and its agents.
FIGURES: dict[str, Callable[[Line, Line], object]] = {
    "Chat good, %": lambda chat, _: f"{chat['good_percent']:.2f}",
    "… its long prompts": lambda chat, _: f"{chat['good_long_percent'] or 0:.2f}",
    "Agents good, %": lambda _, agents: f"{agents['good_percent']:.2f}",
    "Chat's hits, %": lambda chat, _: chat["cached_percent"],
    "Agents' hits, %": lambda _, agents: agents["cached_percent"],
    "Chat's first token, ms": lambda chat, _: chat["first_token"]["p50_ms"],
    "… its slowest 1%": lambda chat, _: chat["first_token"]["p99_ms"],
    "Agents' first token, ms": lambda _, agents: agents["first_token"]["p50_ms"],
    "Busy": lambda *both: sum(it["busy"] for it in both),
    "Failed": lambda *both: sum(it["failed"] for it in both),
    "Streams resumed": lambda *both: sum(it["streams_resumed"] for it in both),
    "… and failed": lambda *both: sum(it["streams_failed"] for it in both),
    "Longest pause, s": lambda *both: max(it["longest_pause_ms"] for it in both) / 1000,
    "Void, %": lambda chat, _: 100 * chat["void_seconds"]["part"] / (chat["void_seconds"]["whole"] or 1),
}


def counted(samples: list[list[Line]], counter: str, second: int) -> int:
    """By all hosts, until that second."""
    return sum(int(max((it.get(counter, 0) for it in host if it["at"] < second + 1), default=0)) for host in samples)


def table(fleet: Fleet, marks: list[str], samples: list[list[Line]], upgrades: list[Line]) -> None:
    """A worker's drain counts in the row in which it ended, since its streams move last."""
    chat, agents = (merged(fleet, fleet.of_kind(Kind.CLIENTS), it, marks)["episodes"] for it in ("chat", "agents"))
    drains = "Workers drained", "Their streams at the signal", "… and at most", "Streams migrated", "… and retried"
    head("Seconds", "", *FIGURES, *drains)
    for both in zip(chat, agents, strict=True):
        begin, end = both[0]["seconds"]
        drained = [it for it in upgrades if begin <= it["until"] < end]
        streams = [int(sum(it[key] for it in drained)) for key in ("streams", "most_streams")]
        moved = [counted(samples, it, end) - counted(samples, it, begin) for it in COUNTERS]
        figures = [figure(*both) for figure in FIGURES.values()]
        row(f"{begin} to {end}", both[0]["label"], *figures, len(drained), *streams, *moved)


def report(fleet: Fleet, run: Run) -> None:
    samples = [read(host, "samples") for host in fleet.of_kind(Kind.GATEWAYS)]
    upgrades = {
        kind: [it for host in fleet.of_kind(kind) for it in read(host, "steps") if "node" in it]
        for kind in (Kind.TABLE, Kind.WORKERS, Kind.GATEWAYS)
    }
    for marks in run.marks, run.rows:
        if marks:
            table(fleet, marks, samples, upgrades[Kind.WORKERS])
    if any(upgrades.values()):
        head("In the upgrade, s", "Half", "90%", "Last", "Which")
    labels = {"wait": "the new one waits for memory", "start": "the new one serves", "drain": "the old one drains"}
    for kind, steps in upgrades.items():
        for key, label in labels.items():
            seconds = {it["node"]: it[f"{key}_seconds"] for it in steps if f"{key}_seconds" in it}
            spread(f"{len(steps)} of the {kind.value}: {label}", seconds)
