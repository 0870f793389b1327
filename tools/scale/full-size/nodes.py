"""Starts and stops the nodes of one host. They outlive this program, and their files are in the current folder."""

import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterable
from contextlib import closing, suppress
from dataclasses import asdict, dataclass
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from threading import RLock, Semaphore

from fleet import REPLICAS_PER_SHARD, Fleet, Host, Kind

CONTROL_PORT = 7999
TRACES_PORT = 4318
TRACED_PERCENT = 1
TABLE_DIRECTORY = "table"

# A host has the memory for only so many more nodes than its share.
SPARE_NODES = 4

# In the form of `baton up`'s, so that `baton bench` and `baton fault` can read it.
LIST = Path("fleet.json")
START_SECONDS = Path("start-seconds")


def joined(items: Iterable[object]) -> str:
    return ",".join(map(str, items))


def gateway_port(place: int, upgrades: int) -> int:
    """An upgrade starts a new gateway beside the old one, which then drains."""
    return 8000 + 2 * place + upgrades % 2


def get(address: str, path: str) -> tuple[int, str]:
    """The status is 0 if there was no answer."""
    with suppress(OSError, HTTPException), closing(HTTPConnection(address.removeprefix("http://"), timeout=1)) as it:
        it.request("GET", path)
        reply = it.getresponse()
        return reply.status, reply.read().decode()
    return 0, ""


def is_healthy(address: str) -> bool:
    return get(address, "/health")[0] == 200


def wait_until(is_done: Callable[[], object]) -> None:
    while not is_done():
        time.sleep(0.2)


def start(name: str, command: list[str]) -> int:
    with open(f"{name}.log", "ab") as log:
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
    return process.pid


def is_running(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
    except OSError:
        return False


def send(pid: int, what: signal.Signals) -> None:
    with suppress(ProcessLookupError):
        os.kill(pid, what)


def kill_helper(name: str) -> None:
    with suppress(FileNotFoundError):
        send(int(Path(f"{name}.pid").read_text()), signal.SIGKILL)
        Path(f"{name}.pid").unlink()


@dataclass
class Slot:
    """A place for one node, which each upgrade or death gives to a new process."""

    role: str
    flags: list[str]
    # A replica's own. Any other node gets ports and a name that none has had.
    port: int | None = None
    starts: int = 0
    upgrades: int = 0


@dataclass
class Node:
    name: str
    role: str
    place: int
    pid: int
    address: str
    admin: str
    nic_pid: int | None = None

    def await_health(self) -> None:
        wait_until(lambda: is_healthy(self.admin) or not is_running(self.pid))
        if not is_running(self.pid):
            raise RuntimeError(f"{self.name} has ended: see {self.name}.log")
        children = [pid for it in Path(f"/proc/{self.pid}/task").glob("*/children") for pid in it.read_text().split()]
        self.nic_pid = int(children[0]) if children else None

    def metrics(self) -> dict[str, float]:
        lines = [it for it in get(self.admin, "/metrics")[1].splitlines() if it and not it.startswith("#")]
        return {name.removeprefix("baton_"): float(value) for name, _, value in (it.rpartition(" ") for it in lines)}

    def drain(self) -> dict[str, float]:
        """Returns once it has exited, with how long that took and how many streams a worker had."""
        began, streams = time.time(), [self.metrics().get("streams", 0)]
        send(self.pid, signal.SIGTERM)
        while is_running(self.pid):
            time.sleep(0.5)
            streams.append(self.metrics().get("streams", 0))
        return {"drain_seconds": round(time.time() - began, 1), "streams": streams[0], "most_streams": max(streams)}


class Nodes:
    def __init__(self, fleet: Fleet, host: Host) -> None:
        self.fleet, self.host = fleet, host
        self.lock, self.spares = RLock(), Semaphore(SPARE_NODES)
        replicas = joined(f"{it.name}:{port}" for it, port in fleet.replicas)
        self.table_flags = [f"--ids={replicas}", f"--shards={fleet.shards}"]
        saved = json.loads(LIST.read_text()) if LIST.exists() else {"nodes": [], "slots": []}
        self.listed = [Node(**it) for it in saved["nodes"]]
        self.slots = [Slot(**it) for it in saved["slots"]] or self.plan()

    def plan(self) -> list[Slot]:
        fleet, host = self.fleet, self.host
        etcd = f"--etcd={joined(f'http://{it.name}:2379' for it in fleet.of_kind(Kind.ETCD))}"
        names = [f"--served-model-name={it}" for it in fleet.models]
        if host.kind is Kind.TABLE:
            flags = [*self.table_flags, *fleet.table_flags]
            return [
                Slot("ids", [f"--ordinal={ordinal}", f"--data-dir={TABLE_DIRECTORY}/{ordinal}", *flags], port)
                for ordinal, (it, port) in enumerate(fleet.replicas)
                if it == host
            ]
        if host.kind is Kind.WORKERS:
            return [
                Slot(role, [etcd, names[seed], f"--model-seed={seed}", "--faults", *fleet.worker_flags])
                for role, counts in zip(("prefill", "decode"), fleet.workers_of(host), strict=True)
                for seed, count in enumerate(counts)
                for _ in range(count)
            ]
        flags = [etcd, *names, *self.table_flags, "--insecure-without-api-keys"]
        flags += [f"--otlp-endpoint=http://{host.name}:{TRACES_PORT}"]
        return [Slot("gateway", flags) for _ in range(fleet.gateways if host.kind is Kind.GATEWAYS else 0)]

    def save(self) -> None:
        with self.lock:
            self.listed = [it for it in self.listed if is_running(it.pid)]
            saved = {"nodes": list(map(asdict, self.listed)), "slots": list(map(asdict, self.slots))}
            LIST.with_suffix(".new").write_text(json.dumps(saved))
            LIST.with_suffix(".new").rename(LIST)

    def start_node(self, place: int) -> Node:
        fleet, host, slot = self.fleet, self.host, self.slots[place]
        with self.lock:
            number = slot.starts * len(self.slots) + place
            name, port = f"{host.name}-{slot.role}-{number}", slot.port or 10_000 + 3 * number
            flags = [f"--name={name}", f"--zone={host.zone}", f"--secret-file={fleet.secret_file}"]
            flags += [f"--listen={host.bound}:{port}", f"--advertise={host.name}"]
            if slot.role == "gateway":
                flags += [f"--http={host.bound}:{gateway_port(place, slot.upgrades)}"]
            os.environ["BATON_OTLP_PERCENT"] = str(TRACED_PERCENT)
            pid = start(name, [fleet.next_program if slot.upgrades else fleet.program, slot.role, *flags, *slot.flags])
            node = Node(name, slot.role, place, pid, f"{host.name}:{port}", f"http://{host.name}:{port + 1}")
            slot.starts += 1
            self.listed = [*self.listed, node]
            self.save()
        return node

    def up(self) -> None:
        """Returns once this host's nodes serve, and so only when other hosts have come up too."""
        began = time.time()
        if self.host.kind is Kind.GATEWAYS:
            command = [self.fleet.program, "bench", "control", f"--listen={self.host.bound}:{CONTROL_PORT}"]
            Path("control.pid").write_text(str(start("control", command)))
        self.start_all(founds_table=self.host == self.fleet.replicas[0][0])
        if self.host.kind is Kind.CLIENTS:
            gateways = self.fleet.of_kind(Kind.GATEWAYS)
            wait_until(lambda: all(is_healthy(f"{it.name}:{gateway_port(0, 0)}") for it in gateways))
        START_SECONDS.write_text(f"{time.time() - began:.2f}")

    def start_all(self, founds_table: bool = False) -> None:
        if self.host.kind is Kind.ETCD:
            self.start_etcd()
        started = [self.start_node(place) for place in range(len(self.slots))]
        if founds_table:
            wait_until(lambda: all(get(it, "/health")[0] for it in self.replicas_admins()))
            flags = [*self.table_flags, f"--secret-file={self.fleet.secret_file}"]
            for words in ["init"], ["confirm", "--none-lost"]:
                subprocess.run([self.fleet.program, "ids", *words, *flags], check=True)
        for node in started:
            node.await_health()
        self.save()

    def start_etcd(self) -> None:
        name, bound = self.host.name, self.host.bound
        members = joined(f"{it.name}=http://{it.name}:2380" for it in self.fleet.of_kind(Kind.ETCD))
        flags = [f"--name={name}", "--data-dir=etcd", f"--initial-cluster={members}"]
        flags += [f"--listen-peer-urls=http://{bound}:2380", f"--initial-advertise-peer-urls=http://{name}:2380"]
        flags += [f"--listen-client-urls=http://{bound}:2379", f"--advertise-client-urls=http://{name}:2379"]
        Path("etcd.pid").write_text(str(start("etcd", ["etcd", *flags])))

    def replicas_admins(self) -> list[str]:
        return [f"{host.name}:{port + 1}" for host, port in self.fleet.replicas]

    def kill(self) -> None:
        with self.lock:
            for node in self.listed:
                send(node.pid, signal.SIGKILL)
            kill_helper("etcd")
            wait_until(lambda: not any(is_running(it.pid) for it in self.listed))
            self.save()

    def down(self) -> None:
        self.kill()
        kill_helper("control")
        shutil.rmtree("etcd", ignore_errors=True)
        shutil.rmtree(TABLE_DIRECTORY, ignore_errors=True)
        LIST.unlink()

    def come_back(self) -> None:
        """Starts as a new machine would: empty, and with names and ports that no node has had."""
        shutil.rmtree(TABLE_DIRECTORY, ignore_errors=True)
        self.start_all()

    def upgrade_replica(self, place: int, ordinal: int) -> dict[str, object]:
        """It stops only while the whole of its shard passes `/health`."""
        first = ordinal - ordinal % REPLICAS_PER_SHARD
        wait_until(lambda: all(map(is_healthy, self.replicas_admins()[first : first + REPLICAS_PER_SHARD])))
        [old] = [it for it in self.listed if it.place == place]
        drained, began = old.drain(), time.time()
        self.slots[place].upgrades += 1
        self.start_node(place).await_health()
        return {"node": old.name, "start_seconds": round(time.time() - began, 1), **drained}

    def upgrade(self, place: int) -> dict[str, object]:
        """As docs/deploying.md says: the old worker or gateway gets its signal once the new one passes `/health`."""
        due = time.time()
        with self.spares:
            with self.lock:
                self.slots[place].upgrades += 1
                old = next((it for it in self.listed if it.place == place), None)
                if old is None:
                    return {}
                began, new = time.time(), self.start_node(place)
            new.await_health()
            self.save()
            times = {"wait_seconds": round(began - due, 1), "start_seconds": round(time.time() - began, 1)}
            drained = old.drain()
            self.save()
        return {"node": old.name, **times, **drained}
