"""The vLLMs of these tests schedule asynchronously, as on a GPU, unless `--stock-vllm` is given."""

import subprocess
import sys
from pathlib import Path

import pytest
from fleet import MODEL, Vllm

SHOW_SETTINGS = f"""
from vllm.engine.arg_utils import EngineArgs
config = EngineArgs("{MODEL}", enforce_eager=True).create_engine_config()
print(config.scheduler_config.async_scheduling, config.parallel_config.distributed_executor_backend)
"""


def test_vllm_has_the_defaults_of_a_gpu(logs: Path, pytestconfig: pytest.Config) -> None:
    command, environment = [sys.executable, "-c", SHOW_SETTINGS], Vllm("vllm", logs).environment
    settings = subprocess.check_output(command, env=environment, text=True).splitlines()[-1]
    assert settings == ("False mp" if pytestconfig.getoption("--stock-vllm") else "True uni")
