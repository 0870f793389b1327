"""The command lines of the Helm chart, as local processes with the small model."""

import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest
import yaml
from clients import Json, chat
from fleet import HTTP, MODEL, PROGRAMS, SECRET, Server, Vllm, running, wait_until
from gateway import BATON, Stream, Table, plainly

ROOT = Path(__file__).resolve().parents[2]
HELM = shutil.which("helm", path=f"{ROOT}/target:{os.environ['PATH']}")
# The small model does not reason.
MODEL_VALUES = {
    "name": "org/Small",
    "path": "small",
    "maxModelLen": 1024,
    "toolCallParser": "hermes",
}
ON_CPU = "--dtype float32 --enforce-eager --block-size 32 --kv-cache-memory-bytes 200000000"


def pod_of(role: str) -> Json:
    values = json.dumps({"zones": True, "models": [MODEL_VALUES]})
    text = subprocess.check_output(
        [HELM, "template", ROOT / "deploy/helm", "--values=-"], input=values.encode()
    )
    pods = filter(None, (it["spec"].get("template") for it in yaml.safe_load_all(text)))
    return next(it["spec"] for it in pods if it["metadata"]["labels"].get("role") == role)


class Container(Server):
    """It has a loopback address for its network, and the folder of logs for its volumes."""

    def __init__(self, role: str, kind: str, logs: Path) -> None:
        [self.spec] = pod_of(role)[kind]
        super().__init__(self.spec["name"], logs)
        self.url = f"http://{self.host}:{7001 if kind == 'containers' else 8100}"
        self.environment = Vllm(self.name, logs, secret=None).environment
        self.environment["PATH"] += f":{PROGRAMS}"

    def prepare(self, renderer: Server, *flags: str) -> None:
        own = {"POD_NAME": self.name, "POD_IP": self.host, "POD_ZONE": "east"}
        variables = {it["name"]: it.get("value") or own[it["name"]] for it in self.spec["env"]}
        changes = {
            "/etc/baton/": f"{self.log_file.parent}/",
            "/var/log/baton/": f"{self.log_file.parent}/",
            "/models/small": str(MODEL),
            "0.0.0.0:": "$(POD_IP):",
            "127.0.0.1:8099": "$(POD_IP):8099",
            "127.0.0.1": renderer.host,
        } | {f"$({name})": value for name, value in variables.items()}
        for word in self.spec.get("command", ["baton"]) + self.spec["args"]:
            for old, new in changes.items():
                word = word.replace(old, new)
            self.command += [] if word.startswith(("--etcd=", "--ids=")) else [word]
        self.command += flags
        if "BATON_SECRET_FILE" in variables:
            file = variables["BATON_SECRET_FILE"].replace("/etc/baton/", changes["/etc/baton/"])
            self.environment["BATON_SECRET_FILE"] = file


@pytest.mark.skipif(not HELM and "CI" not in os.environ, reason="it needs helm")
def test_the_manifests_command_lines_serve_a_chat_and_log_its_usage(logs: Path) -> None:
    table, renderer = Table(logs), Container("gateway", "initContainers", logs)
    nodes = [Container(name, "containers", logs) for name in ("gateway", "prefill", "decode")]
    members = [
        {"name": it.name, "role": it.name, "address": f"{it.host}:7000", "zone": "east"}
        for it in nodes
    ]
    files = {"members": json.dumps(members), "secret": SECRET, "api-keys": "ada sk-1f0c"}
    for name, text in (files | {"usage.jsonl": ""}).items():
        (logs / name).write_text(text + "\n")
    renderer.prepare(renderer)
    nodes[0].prepare(renderer, table.flag, f"--members={logs}/members")
    for worker in nodes[1:]:
        worker.prepare(renderer, *ON_CPU.split())

    with running(table, renderer, *nodes):
        body = plainly(chat("Hi", max_tokens=5, ignore_eos=True))
        stream = Stream(body | {"model": MODEL_VALUES["name"]}, tenant="sk-1f0c")
        assert stream.insist([f"http://{nodes[0].host}:8000"]).finish_reason == "length"
        wait_until(lambda: '"ok"' in (logs / "usage.jsonl").read_text(), "its end was logged")
        assert "vllm:num_requests_running{" in HTTP.get(f"{nodes[2].url}/engine/metrics").text
    total = json.loads(subprocess.check_output([BATON, "usage", logs / "usage.jsonl"]))
    assert [total["tenant"], total["model"]] == ["ada", MODEL_VALUES["name"]]
    assert [total["prompt_tokens"], total["answer_tokens"]] == [stream.usage["prompt_tokens"], 5]
