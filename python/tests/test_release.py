"""The installed wheel is one release with the chart and the changelog, and does what the README says."""

import json
import re
import subprocess
from importlib.metadata import version
from pathlib import Path

from fleet import HTTP, WHEEL, running
from gateway import Up
from tiny_models import tiny_model

ROOT = Path(__file__).parents[2]


def find(pattern: str, file: str) -> str:
    found = re.search(pattern, (ROOT / file).read_text(), re.MULTILINE)
    assert found, f"{file} has no {pattern}"
    return found[1]


def test_every_part_has_the_workspaces_version() -> None:
    wanted = find(r'^version = "(.+)"', "Cargo.toml")
    assert version("baton-kv") == wanted
    assert find(r"^version: (.+)", "deploy/helm/Chart.yaml") == wanted
    assert find(r"^## (\d.*)", "CHANGELOG.md") == wanted
    said = subprocess.check_output([WHEEL / "bin/baton", "--version"], text=True)
    assert said.startswith(f"baton {wanted}+")


def test_the_readmes_request_gets_a_call_from_the_hybrid_model(logs: Path) -> None:
    flags = """
        --dtype bfloat16 --enable-auto-tool-choice --tool-call-parser hermes
        --structured-outputs-config {"backend":"xgrammar","disable_any_whitespace":true}
    """
    with running(up := Up(logs, f"--model {tiny_model('gated-delta')}", *flags.split())):
        body = find(r"^curl .* -d '([^']+)'", "README.md")
        response = HTTP.post(f"{up.api}/v1/chat/completions", content=body)
    assert response.is_success, response.text
    [call] = response.json()["choices"][0]["message"]["tool_calls"]
    assert call["function"]["name"] == "weather"
    assert json.loads(call["function"]["arguments"]) in ({"city": "Paris"}, {"city": "Rome"})
