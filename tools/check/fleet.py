"""A fleet of real processes, each in a network namespace of its own, and the faults that can be done to it.

This process is the router between them, and the clients' machine. So a cut parts nodes from each other, and never from the clients.
"""
import asyncio
import base64
import contextlib
import glob
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from datetime import datetime
from pathlib import Path

import sampler
import wire

PORT, ADMIN, NIC, HTTP = 7000, 7001, 7002, 8000
TENANTS = ["ada", "bob", "cyd", "dee", "eve", "hog", "hog2", "hog3", "capped", "modest"]
WEIGHTS = {"hog3": 3}
LIMITS = {"capped": 30000, "modest": 60000}  # tokens a minute
SAMPLED = ("baton_streams", "baton_seal_failures_total", "baton_stale_writes_refused_total", "baton_nic_restarts_total", "baton_ready",
           "baton_quarantine_oldest_seconds", "baton_requests_open", "baton_workers_wanted", "baton_bad_frames_total",
           "baton_transfers_outgoing", "baton_streams_preempted_total", "baton_request_bytes", "baton_prefill_prompts", "baton_streams_held", "baton_links",
           "baton_host_pages_loaded_total", "baton_remembered_prefix_tokens_total", 'baton_http_charged_bytes{kind="requests"}')


class History:
    def __init__(self, path):
        self.file, self.began = open(path, "w"), time.monotonic()
        self.epoch = time.time()

    def now(self):
        return round(time.monotonic() - self.began, 4)

    def add(self, type, **fields):
        self.file.write(json.dumps({"type": type, **fields}, separators=(",", ":")) + "\n")


async def shell(*command, input=None):
    done = await asyncio.to_thread(subprocess.run, [str(word) for word in command], input=input, capture_output=True, text=True)
    assert done.returncode == 0, f"{command}: {input}: {done.stderr}"


def key_of(tenant, is_batch=False):
    return f"key-of-{tenant}-s3cr3t" + "-batch" * is_batch


def key_lines(tenant):
    settings = "".join(f" {name}={values[tenant]}" for name, values in (("weight", WEIGHTS), ("tokens-per-minute", LIMITS)) if tenant in values)
    return f"{tenant} {key_of(tenant)}{settings}\n{tenant} {key_of(tenant, True)} class=batch\n"


class Node:
    def __init__(self, fleet, name, role):
        self.fleet, self.name, self.role, self.number = fleet, name, role, len(fleet.nodes) + 1
        self.ip, self.process, self.life, self.is_taken, self.is_frozen = f"10.9.{self.number}.2", None, None, False, False
        self.is_leaving, self.zone, self.model, self.seed = True, None, None, 0
        fleet.nodes[name] = self

    def __repr__(self):
        return self.name

    async def boot(self):
        """Its holder keeps its namespace for as long as the machine has power. If the fleet samples, that is its engine."""
        shutil.rmtree(self.memory, ignore_errors=True)
        self.memory.mkdir()
        has_engine = self.fleet.stand_in and self.role in ("gateway", "prefill", "decode")
        holder = [sys.executable, "-B", sampler.__file__, str(self.number)] if has_engine else ["sleep", "infinity"]
        self.holder = subprocess.Popen(["unshare", "--net", *holder], env=os.environ | {"BATON_SECRET_FILE": str(self.fleet.directory / "secret")})
        while os.readlink(f"/proc/{self.holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            await asyncio.sleep(0.005)
        n = self.number
        await shell("ip", "-batch", "-", input=f"link add v{n} type veth peer name eth0 netns {self.holder.pid}\n"
                    f"addr add 10.9.{n}.1/24 dev v{n}\n")
        await shell(*self.inside(), "ip", "-batch", "-", input=f"link set lo up\naddr add {self.ip}/24 dev eth0\nlink set eth0 up\n"
                    f"route add default via 10.9.{n}.1\n")
        await shell("ip", "link", "set", f"v{n}", "up")

    @property
    def disk(self) -> Path:
        return self.fleet.directory / f"{self.name}.disk"

    @property
    def memory(self) -> Path:
        """A folder for what outlasts its processes, but not its machine's power."""
        return self.fleet.directory / f"{self.name}.memory"

    def inside(self):
        return ["nsenter", "--target", str(self.holder.pid), "--net"]

    def start(self):
        with open(self.fleet.directory / f"{self.name}.log", "a") as log:
            print(f"--- started at {self.fleet.history.now()}", file=log, flush=True)
            self.process = subprocess.Popen([*self.inside(), *map(str, self.fleet.command(self))], stdout=log, stderr=log)
        self.life = {"node": self.name, "start": self.fleet.history.now(), "ready": None, "end": None, "how": None,
                     "place": f"{self.ip} {self.holder.pid}", "seed": self.seed}
        self.fleet.lives.append(self.life)
        self.is_leaving = self.is_frozen = False

    def ended(self, how):
        self.life.update(end=self.fleet.history.now(), how=how, code=self.process.poll())
        self.is_leaving = True

    async def exit(self):
        while self.process.poll() is None:
            await asyncio.sleep(0.005)

    async def kill(self):
        nic = self.nic() if self.is_frozen else None
        self.ended("killed")
        self.process.kill()
        self.signal_nic(signal.SIGKILL, nic) if nic else None
        await self.exit()

    async def until_ready(self, patience):
        life, limit = self.life, time.monotonic() + patience
        while life["ready"] is None and life["end"] is None and time.monotonic() < limit:
            if (await wire.fetch((self.ip, 2379 if self.role == "etcd" else ADMIN), "GET", "/health")).status == 200:
                life["ready"] = self.fleet.history.now()
            else:
                await asyncio.sleep(0.03)
        return life["ready"] is not None

    def nic(self):
        with contextlib.suppress(OSError):
            for path in glob.glob(f"/proc/{self.process.pid}/task/*/children"):
                for child in Path(path).read_text().split():
                    return int(child)

    def signal_nic(self, number, pid=None):
        with contextlib.suppress(ProcessLookupError):
            if pid := pid or self.nic():
                os.kill(pid, number)
        return pid

    @property
    def is_up(self):
        return not self.is_leaving and not self.is_frozen

    async def sample(self):
        life, asked = self.life, self.fleet.history.now()
        reply = await wire.fetch((self.ip, ADMIN), "GET", "/metrics")
        if reply.status != 200 or reply.how != "whole":
            return None
        series = dict(line.rsplit(" ", 1) for line in reply.body.decode().splitlines() if line[:1] not in "#")
        sample = {name[6:].split("{")[0]: float(series[name]) for name in SAMPLED if name in series}
        for family in ("pages", "host_pages", "page_bytes_total"):
            sample[family] = {name.split('"')[1]: float(value) for name, value in series.items() if name.startswith(f"baton_{family}{{")}
        self.fleet.history.add("sample", node=self.name, life=life["start"], at=asked, **sample)
        if self.role == "ids":
            await self.table()
        return sample

    async def table(self):
        """What a replica says of its table, if it has one."""
        reply = await wire.fetch((self.ip, ADMIN), "GET", "/status", patience=0.3)
        table = json.loads(reply.body)["table"] if reply.status == 200 and reply.how == "whole" else None
        if table and table["is_leader"]:
            self.fleet.history.add("table", node=self.name, at=self.fleet.history.now(), table=table["id"], term=table["term"])
        return table


class Fleet:
    def __init__(self, history, directory, baton, random, gateways=3, prefill=2, decode=4, etcd=False, pages=20000, page_bytes=256,
                 profile="quillmark", threads=2, itl="50ms", cores=None, worker_flags=(), replicas=3, lease=600, reserves=0, host_pages=0, context=None,
                 zones=0, models=None, usage_log="shared", usage_buffer=None, sampled=False, stand_in=False, **facts):
        """`models` has each one's numbers of prefills and decodes. Gateways have a `shared` usage log, their `own`, or none.

        With `sampled`, the fake model samples. With `stand_in`, an engine that samples stands in for vLLM.
        """
        self.models, self.sampled, self.stand_in = models or {}, sampled or stand_in, stand_in
        served = [[name for name, counts in self.models.items() for _ in range(counts[stage])] for stage in (0, 1)]
        prefill, decode = map(len, served) if models else (prefill, decode)
        self.history, self.directory, self.baton, self.random, self.nodes = history, directory, baton, random, {}
        self.gateways = [Node(self, f"g{i}", "gateway") for i in range(gateways)]
        self.prefill = [Node(self, f"p{i}", "prefill") for i in range(prefill)]
        self.decode = [Node(self, f"d{i}", "decode") for i in range(decode)]
        self.workers = self.prefill + self.decode
        self.members = self.gateways + self.workers
        self.replicas, self.lease = [Node(self, f"i{i}", "ids") for i in range(replicas)], lease
        self.reserves = [Node(self, f"new{i}", "gateway") for i in range(reserves)]
        self.known = self.members + self.replicas + self.reserves
        for node, model in zip(self.workers, served[0] + served[1]):
            node.model, node.seed = model, list(models).index(model)
        for seed, model in enumerate(self.models):
            history.add("version", model=model, seed=seed)
        self.zones = [f"zone-{i}" for i in range(zones)]
        for nodes in (self.gateways, self.prefill, self.decode, self.replicas):
            for node, zone in zip(nodes, itertools.cycle(self.zones)):
                node.zone = zone
        self.usage_log, self.usage_buffer, self.usage = usage_log, usage_buffer, directory / "usage"
        self.etcd = Node(self, "etcd", "etcd") if etcd else None
        self.control, self.spare = Node(self, "control", "control"), Node(self, "spare", "spare")
        self.worker_flags = ["--pages", pages, "--page-bytes", page_bytes, "--profile", profile, "--itl-objective", itl, "--faults", *worker_flags, *["--sampled"] * sampled]
        self.engine = ["--vllm", f"http://127.0.0.1:{sampler.PORT}"] * stand_in
        if stand_in:
            self.worker_flags, worker_flags = [*self.engine, "--itl-objective", "100ms", "--roles", "fixed"], ()
        self.context = ["--max-model-len", context] * bool(context)
        self.worker_flags += self.context + ["--host-pages", host_pages] * bool(host_pages)
        self.threads, self.cores = threads, cores
        self.ids = ["--ids", ",".join(f"{node.ip}:{PORT}" for node in self.replicas), "--secret-file", directory / "secret"]
        self.lives, self.tables, self.tasks, self.on_power_loss = [], itertools.count(), [], lambda node: None
        self.hidden = {gateway: [] for gateway in self.gateways + self.reserves}
        history.add("fleet", nodes={node.name: node.role for node in self.known}, lease=lease, threads=threads, pages=pages, page_bytes=page_bytes, profile=profile, etcd=etcd,
                    flags=list(map(str, worker_flags)), drain_delay=1, drain_timeout=25, host_pages=host_pages, usage_log=usage_log, limits=LIMITS, weights=WEIGHTS,
                    sampled=self.sampled, stand_in=stand_in,
                    zones={node.name: node.zone for node in self.known if node.zone}, models={node.name: node.model for node in self.workers if node.model}, **facts)

    def command(self, node):
        if node.role == "control":
            return [sys.executable, Path(__file__).with_name("control.py")]
        if node.role == "etcd":
            url = f"http://{node.ip}:2379"
            return ["etcd", "--data-dir", self.directory / "etcd", "--listen-client-urls", url, "--advertise-client-urls", url]
        command = ["taskset", "-c", ",".join(map(str, self.cores))] if self.cores else []
        command += [self.baton, node.role, "--name", node.name, "--listen", f"{node.ip}:{PORT}", "--drain-timeout", "25s"]
        if self.etcd:
            command += ["--etcd", f"http://{self.etcd.ip}:2379"]
        if node.zone:
            command += ["--zone", node.zone]
        if node.model:
            command += ["--served-model-name", node.model, "--model-seed", node.seed]
        if node.role == "ids":
            return command + self.ids + ["--ordinal", self.replicas.index(node), "--lease", f"{self.lease}s", "--data-dir", node.disk, "--run-dir", node.memory]
        if node.role != "gateway":
            return command + ["--secret-file", self.directory / "secret", *self.worker_flags]
        if self.usage_log:
            command += ["--usage-log", self.usage / (node.name if self.usage_log == "own" else "all")]
        if self.usage_buffer:
            command += ["--usage-log-buffer", self.usage_buffer]
        command += [f"--served-model-name={model}" for model in self.models] + self.engine
        members = [] if self.etcd else ["--members", self.directory / f"{node.name}.members"]
        return command + members + self.ids + self.context + ["--api-keys", self.directory / "keys", "--threads", self.threads, "--drain-delay", "1s"]

    def replace(self, name, text):
        (self.directory / "new").write_text(text)
        os.rename(self.directory / "new", self.directory / name)

    def write_list(self, gateway):
        listed = [node for node in self.members if not any(node in hidden for hidden in self.hidden[gateway])]
        entries = [{"name": n.name, "role": n.role, "address": f"{n.ip}:{PORT}", **({"zone": n.zone} if n.zone else {})} for n in listed]
        self.replace(f"{gateway.name}.members", json.dumps(entries))

    async def up(self):
        await shell("ip", "-batch", "-", input="link set lo up\nroute add blackhole 10.9.0.0/16\n")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        Path("/proc/sys/net/ipv4/icmp_ratemask").write_text("0")
        self.secret = os.urandom(24).hex()
        self.replace("secret", self.secret)
        self.replace("keys", "".join(map(key_lines, TENANTS)))
        self.usage.mkdir()
        if self.usage_buffer:
            await shell("mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", self.usage)
        await asyncio.gather(*(node.boot() for node in self.nodes.values()))
        for gateway in self.gateways:
            self.write_list(gateway)
        with self.fault("start", self.running):
            first = [*self.all_but(), self.control]
            for node in self.random.sample(first, len(first)):
                node.start()
            assert await self.found() == 0, "the first table could not be founded"
            ready = await asyncio.gather(*(node.until_ready(30) for node in self.running))
            assert all(ready), f"the fleet did not start: see the logs in {self.directory}"
            assert await self.confirm(none_lost=True) == 0, "the first table could not be confirmed"
        control = await self.reach_the_control()
        self.tasks = [asyncio.create_task(task) for task in (self.watch(), self.time_the_control(*control), *map(self.keep_sampling, self.known))]

    @property
    def running(self):
        return self.members + self.replicas

    async def operate(self, kind, words, **facts):
        """Runs one of an operator's commands, and returns its exit code."""
        start = self.history.now()
        done = await asyncio.to_thread(subprocess.run, list(map(str, [self.baton, *words, *self.ids])), capture_output=True, text=True)
        self.history.add(kind, start=start, end=self.history.now(), code=done.returncode, text=done.stderr[-300:], **facts)
        return done.returncode

    async def found(self, discard: bool = False) -> int:
        return await self.operate("init", ["ids", "init", *["--discard"] * discard], discard=discard)

    async def confirm(self, none_lost):
        """The word must be true, so it waits until the table has every gateway's lease."""
        for _ in range(200):
            leases = (await (await self.leader()).table() or {}).get("leases", [])
            if {lease["name"] for lease in leases} >= {gateway.name for gateway in self.gateways}:
                return await self.operate("confirm", ["ids", "confirm", *["--none-lost"] * none_lost], none_lost=none_lost)
            await asyncio.sleep(0.05)

    async def retire(self, node):
        return await self.operate("retire", ["retire", node.name], node=node.name)

    async def leader(self):
        """Any replica, if none leads within a few seconds."""
        for _ in range(60):
            up = [node for node in self.replicas if node.is_up]
            tables = await asyncio.gather(*(node.table() for node in up))
            if leaders := [(table["term"], node) for node, table in zip(up, tables) if table and table["is_leader"]]:
                return max(leaders, key=lambda it: it[0])[1]
            await asyncio.sleep(0.05)
        return self.replicas[0]

    async def watch(self):
        while True:
            await asyncio.sleep(0.05)
            for node in self.running:
                if not node.is_leaving and node.process.poll() is not None:
                    node.ended("died")
                    with self.fault("kill", [node]):
                        await asyncio.sleep(0.2)
                        node.start()

    async def keep_sampling(self, node):
        while True:
            await asyncio.sleep(self.random.uniform(0.3, 0.7) * max(1, len(self.workers) / 10) if node.role != "gateway" else 1)
            if node.is_up:
                await node.sample()

    async def reach_the_control(self):
        while True:
            await asyncio.sleep(0.05)
            with contextlib.suppress(ConnectionRefusedError):
                return await asyncio.open_connection(self.control.ip, 7)

    async def time_the_control(self, reader, writer):
        """This runs in the clients' loop, so it also shows when they are behind."""
        while True:
            due = self.history.now() + 0.01
            await asyncio.sleep(0.01)
            writer.write(b".")
            await reader.readexactly(1)
            if self.history.now() - due > 0.04:
                self.history.add("stall", start=due, end=self.history.now(), of="client")

    async def down(self, words):
        for task in self.tasks:
            if task.done():
                task.result()
            task.cancel()
        if self.etcd:
            query = {"key": base64.b64encode(b"baton/").decode(), "range_end": base64.b64encode(b"baton0").decode()}
            reply = await wire.fetch((self.etcd.ip, 2379), "POST", "/v3/kv/range", body=json.dumps(query).encode(), patience=5)
            keys = [base64.b64decode(entry["key"]).decode() for entry in json.loads(reply.body).get("kvs", [])]
            self.history.add("listed", at=self.history.now(), keys=keys)
        for node in (node for node in self.known if node.life):
            pages = [(await wire.fetch((node.ip, ADMIN), "GET", path)).body.decode() for path in ("/status", "/metrics") if node.is_up]
            lines = (self.directory / f"{node.name}.log").read_text(errors="replace").splitlines()
            self.history.add("log", node=node.name, panics=[line for line in lines if "panicked" in line or "overflowed its stack" in line],
                             leaks=[line[:200] for line in lines + pages if any(word in line for word in (*words, "s3cr3t", self.secret))][:3])
        if self.usage_log:
            await self.read_usage(words)
        for life in self.lives:
            self.history.add("life", **life)
        for line in (self.directory / "control.log").read_text().splitlines()[1:]:
            start, end = (round(float(word) - self.history.began, 4) for word in line.split())
            self.history.add("stall", start=start, end=end, of="core")
        for node in self.nodes.values():
            for process in filter(None, (node.process, node.holder)):
                process.kill()
        for folder in (self.directory / "etcd", *self.directory.glob("*.disk"), *self.directory.glob("*.old"), *self.directory.glob("*.memory")):
            shutil.rmtree(folder, ignore_errors=True)

    async def read_usage(self, words):
        """Records every line of the usage log, and what `baton usage` makes of them: in all, and in two periods."""
        files, torn = sorted(self.usage.iterdir()), 0
        lines = [line for path in files for line in path.read_text(errors="replace").splitlines() if line]
        for text in lines:
            try:
                line = json.loads(text)
            except ValueError:
                torn += 1
                continue
            self.history.add("line", at=round(datetime.fromisoformat(line["time"]).timestamp() - self.history.epoch, 4), kind=line.pop("class"), **line)
        middle = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(self.history.epoch + self.history.now() / 2))
        runs = [await asyncio.to_thread(subprocess.run, [self.baton, "usage", *files, *period], capture_output=True, text=True)
                for period in ([], ["--until", middle], ["--since", middle])]
        whole, *periods = ([json.loads(row) for row in run.stdout.splitlines()] for run in runs)
        self.history.add("bill", rows=whole, periods=periods, errors=[run.stderr[-300:] for run in runs if run.returncode], torn=torn,
                         leaks=[line[:200] for line in lines if any(word in line for word in (*words, "s3cr3t"))][:3])

    def rotate_usage(self):
        for path in [path for path in self.usage.iterdir() if not path.suffix]:
            path.rename(f"{path}.{self.history.now()}")

    # Faults. Each returns once it has healed.

    @contextlib.contextmanager
    def fault(self, kind, nodes, **details):
        start = self.history.now()
        try:
            yield details
        finally:
            self.history.add("fault", kind=kind, nodes=[node.name for node in nodes], start=start, end=self.history.now(), **details)

    async def come_back(self, node, down):
        await asyncio.sleep(down)
        node.start()
        await node.until_ready(1)

    async def kill(self, node, down=0.0):
        with self.fault("kill", [node]):
            await node.kill()
            await self.come_back(node, down)

    async def change_disk(self, node: Node, how: str, down: float = 0.0) -> None:
        """A replica comes back with a disk that is `empty`, `damaged`, or `old`: as it was at an earlier change."""
        old = node.disk.with_suffix(".old")
        with self.fault("kill", [node], how=f"{how} disk"):
            await node.kill()
            if not old.exists():
                await shell("cp", "-a", "--sparse=always", node.disk, old)
            if how == "damaged":
                with max((path for path in node.disk.rglob("*") if path.is_file()), key=lambda path: path.stat().st_size).open("r+b") as file:
                    file.seek(self.random.randrange(file.seek(0, os.SEEK_END)))
                    file.write(self.random.randbytes(64))
            else:
                await shell("rm", "-r", node.disk)
            if how == "old":
                await shell("cp", "-a", "--sparse=always", old, node.disk)
            await self.come_back(node, down)

    async def relocate(self, node, down, lag):
        """It comes back on the spare machine, which another node had before. The files of members follow within `lag`."""
        async def update(gateway):
            await asyncio.sleep(self.random.uniform(0, lag))
            self.write_list(gateway)

        with self.fault("unlist", [node], others=[gateway.name for gateway in self.gateways], how="moved"):
            with self.fault("kill", [node]):
                await node.kill()
                for field in ("ip", "number", "holder"):
                    vars(node)[field], vars(self.spare)[field] = vars(self.spare)[field], vars(node)[field]
                self.write_list(node) if node.role == "gateway" else None
                await self.come_back(node, down)
            await asyncio.gather(*map(update, self.gateways))

    async def switch_off(self, node):
        node.is_leaving = True
        await shell("ip", "link", "del", f"v{node.number}")
        await node.kill()
        node.holder.kill()
        self.on_power_loss(node)

    async def lose_for_good(self, node, kind):
        """`kind` is `kill` or `power`. Clients stop using it, and nobody else is told."""
        self.gateways.remove(node)
        self.members.remove(node)
        with self.fault(kind, [node], how="for good") as details:
            await (node.kill() if kind == "kill" else self.switch_off(node))
            details["began"] = node.life["end"]

    async def add_gateway(self):
        """Under a new name, on a new machine."""
        node = self.reserves.pop(0)
        with self.fault("kill", [node], how="new"):
            self.members.append(node)
            self.gateways.append(node)
            for gateway in self.gateways:
                self.write_list(gateway)
            node.start()
            await node.until_ready(5)

    async def lose_power(self, node, down):
        """No peer is told, and the machine comes back with no memory of its connections."""
        with self.fault("power", [node]) as details:
            await self.switch_off(node)
            details["began"] = node.life["end"]
            await asyncio.sleep(down)
            await node.boot()
            # A new link loses its first packets, and clients would then wait a second for their TCP to try again.
            while (await wire.fetch((node.ip, HTTP), "GET", "/", patience=0.05)).how != "refused":
                pass
            self.on_power_loss(node)
            await self.come_back(node, 0)

    async def freeze(self, node, seconds, with_nic=True, then_kill=None):
        with self.fault("freeze", [node]):
            node.is_frozen = True
            node.process.send_signal(signal.SIGSTOP)
            nic = node.signal_nic(signal.SIGSTOP) if with_nic else None
            await asyncio.sleep(seconds)
            if then_kill is None:
                node.signal_nic(signal.SIGCONT, nic) if nic else None
                node.process.send_signal(signal.SIGCONT)
                node.is_frozen = False
        if then_kill is not None:
            await self.kill(node, then_kill)

    async def drain(self, node, down=0.0):
        with self.fault("drain", [node], was_ready=node.life["ready"] is not None) as details:
            node.is_leaving = True
            node.process.terminate()
            await asyncio.sleep(0.3)
            details["health"] = (await wire.fetch((node.ip, ADMIN), "GET", "/health")).status
            try:
                await asyncio.wait_for(node.exit(), 40)
                node.ended("drained")
            except TimeoutError:
                await node.kill()
                node.life["how"] = "stuck"
            await self.come_back(node, down)

    async def renew(self, node, seed, fault):
        """Restarts a worker with other weights. `fault` is `kill` or `drain`."""
        self.history.add("version", model=node.model, seed=seed)
        node.seed = seed
        await fault(node)

    async def lose_zone(self, zone, how, seconds):
        nodes, start = [node for node in self.running if node.zone == zone], self.history.now()
        if how in ("cut", "one-way"):
            await self.cut(nodes, self.all_but(*nodes), seconds, one_way=how == "one-way")
        else:
            await asyncio.gather(*({"kill": self.kill, "power": self.lose_power, "freeze": self.freeze}[how](node, seconds) for node in nodes))
        self.history.add("zone", zone=zone, how=how, start=start, end=start + seconds)

    async def fill_disk(self, until):
        """The usage log's disk is full until that has been awaited."""
        ballast = self.usage / "full.ballast"
        with self.fault("disk", self.gateways):
            with contextlib.suppress(OSError), open(ballast, "wb", buffering=0) as file:
                while file.write(bytes(1 << 20)):
                    await asyncio.sleep(0)
            await until
            ballast.unlink()

    async def break_nic(self, node, how):
        with self.fault("nic", [node], how=how):
            pid = node.signal_nic(signal.SIGKILL if how == "kill" else signal.SIGSTOP)
            await asyncio.sleep(1)
            node.signal_nic(signal.SIGCONT, pid) if pid else None

    async def spoil_writes(self, nodes, how, seconds, up_to=0.05):
        body = json.dumps({"kind": how, "for_ms": int(seconds * 1000), "up_to_ms": up_to and int(up_to * 1000)}).encode()
        with self.fault("writes", nodes, how=how) as details:
            replies = await asyncio.gather(*(wire.fetch((node.ip, ADMIN), "POST", "/fault", body=body) for node in nodes if node.is_up))
            details["statuses"] = [reply.status for reply in replies]
            await asyncio.sleep(seconds + (up_to or 0))

    async def flip_bits(self, node, seconds, pages):
        with self.fault("bits", [node]), contextlib.suppress(OSError, StopIteration):
            path = next(path for path in glob.glob(f"/proc/{node.process.pid}/fd/*") if "baton-pool" in os.readlink(path))
            with open(path, "r+b", buffering=0) as pool:
                for _ in range(int(seconds * 20)):
                    at = self.random.randrange(pages * 256)
                    os.pwrite(pool.fileno(), bytes([os.pread(pool.fileno(), 1, at)[0] ^ 1 << self.random.randrange(8)]), at)
                    await asyncio.sleep(0.05)

    async def cut(self, these, those, seconds, how="drop", one_way=False):
        """`seconds` may also be something to wait for."""
        action = {"drop": "drop", "new": "tcp flags & (syn | ack) == syn drop", "pages": f"tcp dport {NIC} drop",
                  "lossy": "numgen random mod 100 < 15 drop", "unreachable": "reject with icmp type host-unreachable",
                  "reject": "reject with icmp type port-unreachable", "reset": "meta l4proto tcp reject with tcp reset",
                  "garble": "meta l4proto tcp meta length > 80 numgen random mod 1000 < 4 @th,400,8 set 0x5a"}[how]
        a, b = ("{" + ",".join(node.ip for node in side) + "}" for side in (these, those))
        rules = "".join(f"ip saddr {x} ip daddr {y} {action}\n" for x, y in [(a, b), (b, a)][:1 if one_way else 2])
        table = f"cut{next(self.tables)}"
        with self.fault("cut", these, others=[node.name for node in those], how=how, one_way=one_way) as details:
            await shell("nft", "-f", "-", input=f"table ip {table} {{\nchain forward {{\ntype filter hook forward priority 0\n{rules}}}\n}}\n")
            details["began"] = self.history.now()
            await (asyncio.sleep(seconds) if isinstance(seconds, (int, float)) else seconds)
            details["healing"] = self.history.now()
            await shell("nft", "delete", "table", "ip", table)

    async def throttle(self, node, rate, seconds):
        with self.fault("slow", [node], how=rate):
            await shell("tc", "qdisc", "add", "dev", f"v{node.number}", "root", "tbf", "rate", rate, "burst", "64k", "latency", "100ms")
            await asyncio.sleep(seconds)
            await shell("tc", "qdisc", "del", "dev", f"v{node.number}", "root")

    def all_but(self, *nodes):
        return [node for node in self.running + [self.etcd] * bool(self.etcd) if node not in nodes]

    async def unlist(self, nodes, readers, seconds):
        """The files of `readers` lose `nodes`. The other gateways' stay whole, or stale."""
        with self.fault("unlist", nodes, others=[node.name for node in readers]):
            for gateway in readers:
                self.hidden[gateway].append(nodes)
                self.write_list(gateway)
            await (asyncio.sleep(seconds) if isinstance(seconds, (int, float)) else seconds)
            for gateway in readers:
                self.hidden[gateway].remove(nodes)
                self.write_list(gateway)

    async def restart_etcd(self, down, disk):
        """`disk` is `kept`, `empty`, or `old`: as it was at an earlier restart."""
        data, old = self.directory / "etcd", self.directory / "etcd.old"
        with self.fault("etcd", [self.etcd], how=disk):
            await self.etcd.kill()
            if not old.exists():
                await shell("cp", "-a", "--sparse=always", data, old)
            if disk != "kept":
                await shell("rm", "-r", data)
            if disk == "old":
                await shell("cp", "-a", "--sparse=always", old, data)
            await asyncio.sleep(down)
            self.etcd.start()
            assert await self.etcd.until_ready(30), "etcd did not start"
