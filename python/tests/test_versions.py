"""Each version of vLLM that Baton accepts is as it was when it was read, and serves. No other starts."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
import relied_on
from clients import at_once
from fleet import BUILT_VERSION, VERSION, WHEEL, python_path
from later_vllms import LATER

import baton_kv
from baton_kv.versions import VERSIONS

# These start one vLLM between them. `BATON_VLLM_VERSION` runs any other test on a later version.
ON_EVERY_VERSION = ["test_one_vllm.py", "test_layout.py", "test_grammars.py"]
ON_EVERY_VERSION += ["test_reasoning.py", "test_tags.py", "test_values.py", "test_link.py"]
ON_EVERY_VERSION += [
    "test_guard.py",
    "test_served_models.py",
    "test_cuts.py::test_every_length_cold_warm_and_extended",
]
ON_EVERY_VERSION += ["test_cuts.py::test_a_later_turn_loads_the_last_answer_from_its_decode"]
ON_EVERY_VERSION += ["test_segments.py::test_ids_equal_vllms_wherever_a_prompt_is_cut[smollm2]"]


def test_the_code_that_baton_relies_on_is_as_it_was_when_it_was_read() -> None:
    recorded = relied_on.recorded()
    assert {name: relied_on.digests(name) for name in recorded} == recorded
    assert not [name for name, it in recorded.items() if set(it.values()) == {"absent"}]


def test_every_function_that_is_wrapped_is_compared() -> None:
    code = "".join(it.read_text() for it in Path(baton_kv.__file__).parent.glob("*.py"))
    wrapped = set(re.findall(r'\bfind\(\w+, "(\w+)"', code))
    sources = [relied_on.source(BUILT_VERSION, it) for it in relied_on.recorded() if it[0] != "*"]
    assert wrapped and wrapped <= set(re.findall(r"def (\w+)\(", "".join(sources)))


def run_with_a_vllm(folder: Path, version: str, code: str) -> str:
    """Returns the last line of its errors. That vLLM has nothing that the connector imports."""
    (folder / "vllm").mkdir()
    (folder / "vllm/__init__.py").write_text(f"__version__ = {version!r}")
    environment = os.environ | {"PYTHONPATH": f"{folder}:{WHEEL}"}
    ended = subprocess.run(
        [sys.executable, "-c", code], env=environment, capture_output=True, text=True, check=False
    )
    return "".join(ended.stderr.splitlines()[-1:])


@pytest.mark.parametrize(
    ("version", "module"),
    [(it, "connector") for it in ("0.31.0", "0.37.0", "0.36.1.dev5+g12ab", "dev")]
    + [("0.37.0", "routes")],
)
def test_any_other_version_is_refused(tmp_path: Path, version: str, module: str) -> None:
    error = run_with_a_vllm(tmp_path, version, f"import baton_kv.{module}")
    assert f"vLLM 0.32.0, 0.33.0, 0.34.0, 0.35.0 and 0.36.0, and this is {version}:" in error


def test_a_build_for_any_device_is_accepted(tmp_path: Path) -> None:
    code = "from baton_kv.versions import check_version; check_version()"
    assert run_with_a_vllm(tmp_path, "0.36.0+cu130", code) == ""


@pytest.mark.skipif(VERSION != BUILT_VERSION, reason="this is one of the later versions")
def test_every_later_version_serves(logs: Path) -> None:
    def run(version: str) -> int:
        environment = {"BATON_VLLM_VERSION": version, "PYTHONPATH": python_path(WHEEL, version)}
        command = [sys.executable, "-m", "pytest", "-p", "no:cacheprovider", *ON_EVERY_VERSION]
        with (logs / f"{version}.log").open("w") as log:
            folder, env = Path(__file__).parent, os.environ | environment
            return subprocess.call(command, cwd=folder, env=env, stdout=log, stderr=log)

    assert (BUILT_VERSION, *LATER) == VERSIONS
    failed = [it for it, status in zip(LATER, at_once(run, LATER), strict=True) if status]
    assert not failed, "\n".join((logs / f"{it}.log").read_text()[-4000:] for it in failed)
