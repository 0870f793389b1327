"""Codex, Claude Code and OpenCode each finish a task with a screenshot, though a call is broken and a
decode is killed.

It is not in CI, since the agents are large and change weekly. They are told only the gateway's address,
and to send no telemetry and look for no updates. In `python/`, after `cargo xtask test-vllm`:

    npm install --prefix DIR @anthropic-ai/claude-code @openai/codex opencode-ai
    AGENTS=DIR/node_modules pytest tests/try_agents.py
"""

import json
import os
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from actor import TEMPLATE
from fleet import MODEL, wait_until
from gateway import Fleet, behind_gateways, engine
from PIL import Image
from tiny_models import SHAPES, USUAL, save_model
from transformers import AutoTokenizer

QUESTION, NOTE = "What do note.txt and {}/screen.png say?", "the cake is ready"
# The tokens of that screenshot.
SCREEN, SCREEN_TOKENS = (1280, 720), 60
Launch = tuple[list[str], dict[str, str]]


def program(pattern: str) -> str:
    return str(next(it for it in Path(os.environ["AGENTS"]).glob(pattern) if it.is_file()))


def claude(api: str, home: Path) -> Launch:
    settings = {"ANTHROPIC_BASE_URL": api, "ANTHROPIC_API_KEY": "key", "ANTHROPIC_MODEL": "model"}
    settings["ANTHROPIC_DEFAULT_HAIKU_MODEL"] = "model"
    off = "CLAUDE_CODE_DISABLE_NONESSENTIAL_TRAFFIC", "DISABLE_TELEMETRY", "DISABLE_AUTOUPDATER"
    command = [program("@anthropic-ai/claude-code-linux-*/claude"), "-p", QUESTION.format(home)]
    return command, settings | dict.fromkeys(off, "1")


def codex(api: str, home: Path) -> Launch:
    (home / ".codex").mkdir()
    (home / ".codex" / "config.toml").write_text(f"""
        model = "model"
        model_provider = "baton"
        check_for_update_on_startup = false
        analytics.enabled = false
        model_providers.baton = {{ name = "Baton", base_url = "{api}/v1", wire_api = "responses" }}
    """)
    return [
        program("@openai/codex-linux-*/**/codex"),
        "exec",
        "--skip-git-repo-check",
        QUESTION.format(home),
    ], {}


def opencode(api: str, home: Path) -> Launch:
    model = {"modalities": {"input": ["text", "image"], "output": ["text"]}}
    provider = {"npm": "@ai-sdk/openai-compatible", "models": {"model": model}}
    provider["options"] = {"baseURL": f"{api}/v1", "apiKey": "key"}
    settings = {"autoupdate": False, "share": "disabled", "model": "baton/model"}
    (home / "opencode.json").write_text(json.dumps(settings | {"provider": {"baton": provider}}))
    off = "MODELS_FETCH", "AUTOUPDATE", "DEFAULT_PLUGINS", "LSP_DOWNLOAD"
    command = [program("opencode-linux-*/bin/opencode"), "run", QUESTION.format(home)]
    return command, {f"OPENCODE_DISABLE_{it}": "1" for it in off}


@pytest.fixture(scope="module")
def fleet(logs: Path, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Fleet]:
    words, (kind, shape) = AutoTokenizer.from_pretrained(MODEL), SHAPES["images"]
    words.add_tokens(["<think>", "</think>", "<tool_call>", "</tool_call>"])
    smaller = {"num_hidden_layers": 1, "num_key_value_heads": 1, "max_position_embeddings": 131072}
    save_model(kind, USUAL | shape | smaller, words, model := tmp_path_factory.mktemp("model"))
    roles = "kv_producer", "kv_consumer", "kv_consumer"
    engines = [engine(f"vllm-{i}", logs, it, model=model) for i, it in enumerate(roles)]
    for vllm in engines:
        vllm.command += ["--reasoning-parser=qwen3", "--limit-mm-per-prompt.video=0"]
        vllm.command += ["--max-model-len=131072", "--chat-template", TEMPLATE]
        vllm.command += ["--logits-processors", "actor:Actor"]
        vllm.environment["PYTHONPATH"] += f":{Path(__file__).parent}"
        vllm.environment["ACTORS_DOOM"] = str(logs / "doomed")
    with behind_gateways(engines, 1, "--ttft-objective=1m") as fleet:
        yield fleet


@pytest.mark.parametrize("agent", [claude, codex, opencode])
def test_an_agent_finishes_its_task(fleet: Fleet, logs: Path, tmp_path: Path, agent) -> None:
    (doom := logs / "doomed").unlink(missing_ok=True)
    (tmp_path / "note.txt").write_text(NOTE)
    Image.effect_noise(SCREEN, 20).save(tmp_path / "screen.png")
    command, settings = agent(fleet.gateways[0].api, tmp_path)
    settings |= {"HOME": str(tmp_path), "PATH": "/usr/bin:/bin", "DO_NOT_TRACK": "1"}
    options = {"stdin": subprocess.DEVNULL, "capture_output": True, "text": True, "timeout": 500}
    with ThreadPoolExecutor() as pool:
        run = pool.submit(subprocess.run, command, cwd=tmp_path, env=settings, **options)
        wait_until(lambda: run.done() or (doom.exists() and doom.read_text()), "it was midway")
        assert not run.done(), run.result()
        pid = int(doom.read_text())
        [doomed] = [it for it in fleet.engines if pid in (process.pid for process in it.family())]
        doomed.kill()
    doomed.start()
    (logs / f"{agent.__name__}.log").write_text(run.result().stdout + run.result().stderr)
    doomed.wait_until_ready()
    fleet.workers[fleet.engines.index(doomed)].wait_until_ready()
    assert run.result().returncode == 0, run.result()
    complaint, output, seen = json.loads(
        run.result().stdout.split("</think>. The tools said: ")[-1]
    )
    assert any(it in complaint for it in ("JSON", "parse", "valid tool call")) and NOTE in output
    assert seen == SCREEN_TOKENS
