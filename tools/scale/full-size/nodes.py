"""Starts and stops the nodes of one host. They outlive this program, and their files are in the current folder."""

import json
import os
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any

from fleet import Fleet, Host, Kind

CONTROL_PORT = 7999
TRACES_PORT = 4318
TRACED_PERCENT = 1
TABLE_DIRECTORY = "table"


def joined(items: Iterable[object]) -> str:
    return ",".join(map(str, items))


def first_gateway_port(host: Host, is_upgraded: bool) -> int:
    """An upgrade starts a host's new gateways beside the old ones, which then drain."""
    return host.port(8010 if is_upgraded else 8000)


def start(name: str, command: list[str]) -> None:
    with open(f"{name}.log", "ab") as log:
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
    Path(f"{name}.pid").write_text(str(process.pid))


def is_running(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
    except OSError:
        return False


def stop(name: str, by: signal.Signals) -> None:
    """Returns once the process has gone, or at once if it was not started."""
    path = Path(f"{name}.pid")
    with suppress(FileNotFoundError, ProcessLookupError):
        pid = int(path.read_text())
        path.unlink()
        os.kill(pid, by)
        while is_running(pid):
            time.sleep(0.05)


def stop_all(names: list[str], by: signal.Signals) -> None:
    for name in names:
        stop(name, by)


class Nodes:
    def __init__(self, fleet: Fleet, host: Host) -> None:
        self.fleet, self.host = fleet, host
        self.replica_ports = {ordinal: port for ordinal, (it, port) in enumerate(fleet.replicas) if it == host}
        self.etcd_hosts = fleet.of_kind(Kind.ETCD)
        replicas = joined(f"{it.name}:{port}" for it, port in fleet.replicas)
        self.table_flags = [f"--ids={replicas}", f"--shards={fleet.shards}", f"--secret-file={fleet.secret_file}"]

    @property
    def is_upgraded(self) -> bool:
        return Path("upgraded").exists()

    @property
    def state_dir(self) -> str:
        return "next" if self.is_upgraded else "first"

    @property
    def processes(self) -> list[str]:
        """The names under which this release's processes are started here."""
        if self.host.kind is Kind.TABLE:
            return [f"{self.state_dir}-{ordinal}" for ordinal in self.replica_ports]
        return [self.state_dir]

    def listed(self) -> list[dict[str, Any]]:
        """This host's nodes, as `baton up` lists them once they all serve."""
        if self.host.kind is Kind.TABLE:
            return [
                {"name": name, "role": "ids", "pid": int(path.read_text()), "admin": f"http://127.0.0.1:{port + 1}"}
                for name, port in zip(self.processes, self.replica_ports.values(), strict=True)
                if (path := Path(f"{name}.pid")).exists()
            ]
        try:
            return list(json.loads(Path(self.state_dir, "fleet.json").read_text())["nodes"])
        except FileNotFoundError:
            return []

    def start_seconds(self) -> float | None:
        """How long `baton up` took until all its nodes served, if none has restarted since."""
        files = Path(f"{self.state_dir}.pid"), Path(self.state_dir, "fleet.json")
        with suppress(FileNotFoundError):
            began, served = (it.stat().st_mtime for it in files)
            return round(served - began, 2)
        return None

    def pids(self, role: str) -> list[int]:
        return [node["pid"] for node in self.listed() if node["role"] == role]

    def up(self) -> None:
        if self.host.has_gateways:
            start("control", [self.fleet.program, "bench", "control", f"--listen=0.0.0.0:{CONTROL_PORT}"])
        self.start_etcd()
        self.start_baton()

    def found_table(self) -> None:
        for words in ["init"], ["confirm", "--none-lost"]:
            subprocess.run([self.fleet.program, "ids", *words, *self.table_flags], check=True)

    def down(self) -> None:
        for path in Path().glob("*.pid"):
            stop(path.stem, signal.SIGKILL)
        shutil.rmtree("etcd", ignore_errors=True)
        shutil.rmtree(TABLE_DIRECTORY, ignore_errors=True)
        Path("upgraded").unlink(missing_ok=True)

    def kill(self) -> None:
        stop_all([*self.processes, "etcd"], signal.SIGKILL)

    def come_back(self) -> None:
        """Starts as a new machine would: empty, and with names and ports that no node has had."""
        shutil.rmtree(TABLE_DIRECTORY, ignore_errors=True)
        self.start_etcd()
        self.start_baton(is_replacement=True)

    def upgrade(self) -> None:
        old = self.processes
        Path("upgraded").touch()
        if self.host.has_gateways:
            self.start_baton()
            time.sleep(5)
            stop_all(old, signal.SIGTERM)
        else:
            stop_all(old, signal.SIGTERM)
            self.start_baton()

    def start_etcd(self) -> None:
        if self.host not in self.etcd_hosts:
            return
        name, members = self.host.name, joined(f"{it.name}=http://{it.name}:2380" for it in self.etcd_hosts)
        flags = [f"--name={name}", "--data-dir=etcd", f"--initial-cluster={members}"]
        flags += ["--listen-peer-urls=http://0.0.0.0:2380", f"--initial-advertise-peer-urls=http://{name}:2380"]
        flags += ["--listen-client-urls=http://0.0.0.0:2379", f"--advertise-client-urls=http://{name}:2379"]
        start("etcd", ["etcd", *flags])

    def start_baton(self, is_replacement: bool = False) -> None:
        fleet, host = self.fleet, self.host
        program = fleet.next_program if self.is_upgraded else fleet.program
        etcd = joined(f"http://{it.name}:2379" for it in self.etcd_hosts)
        flags = [*self.table_flags, f"--zone={host.zone}"]
        if host.kind is Kind.TABLE:
            for process, (ordinal, port) in zip(self.processes, self.replica_ports.items(), strict=True):
                own = [f"--ordinal={ordinal}", f"--listen=0.0.0.0:{port}"]
                own += [f"--advertise={host.name}", f"--data-dir={TABLE_DIRECTORY}/{ordinal}"]
                start(process, [program, "ids", *own, *flags, *fleet.table_flags])
            return
        name = socket.gethostbyname(host.name) if is_replacement else host.name
        base_port = host.port(10_000 + 1000 * self.is_upgraded + 2000 * is_replacement)
        flags += [f"--etcd={etcd}", f"--host={name}", f"--base-port={base_port}", f"--state-dir={self.state_dir}"]
        flags += [f"--port={first_gateway_port(host, self.is_upgraded)}", "--insecure-without-api-keys", "--faults"]
        if host.kind is Kind.WORKERS:
            prefill, decode = fleet.workers_of(host)
            flags += ["--gateways=0", f"--prefill={joined(prefill)}", f"--decode={joined(decode)}"]
            flags += [f"--served-model-name={model}" for model in fleet.models]
        elif host.has_gateways:
            flags += [f"--gateways={fleet.gateways}", "--prefill=0", "--decode=0"]
            flags += [f"--otlp-endpoint=http://127.0.0.1:{host.port(TRACES_PORT)}"]
            os.environ["BATON_OTLP_PERCENT"] = str(TRACED_PERCENT)
        else:
            return
        start(self.state_dir, [program, "up", *flags, *fleet.up_flags])
