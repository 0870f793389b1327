"""Each test file has a fleet of its own, and as many files run at once as the machine can hold."""

import os
import shutil
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import psutil
import pytest
from clients import Judge
from fleet import LOGS, MODEL, SECRET, Vllm, running
from safetensors.torch import load_file, save_file

# These files take minutes. They start first, so that none is left to run alone at the end.
LONGEST_FILES = [
    "test_gateway_faults",
    "test_kinds",
    "test_recurrent_faults",
    "test_attachments",
    "test_failures",
    "test_gateway_answers",
    "test_vllm_deaths",
    "test_strangers",
    "test_gateway_calls",
    "test_gateway_roles",
    "test_sabotage",
    "test_answers",
    "test_gateway_full_pool",
    "test_versions",
    "test_sidecar_deaths",
]


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--stock-vllm", action="store_true", help="leave async scheduling off")
    parser.addoption("--all-families", action="store_true", help="start a fleet for each format")
    parser.addoption("--claims", type=Path, help="a folder, in which runs share the files out")


def pytest_configure(config: pytest.Config) -> None:
    Vllm.is_like_gpu = not config.getoption("--stock-vllm")
    # For the connectors and signatures in this process. No server inherits it.
    os.environ["BATON_SECRET"] = SECRET


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    places = {name: place for place, name in enumerate(LONGEST_FILES)}
    items.sort(key=lambda item: places.get(item.path.stem, len(places)))


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_protocol(item: pytest.Item) -> bool | None:
    """Passes over the tests of a file that another run has begun."""
    if not (claims := item.config.getoption("--claims")):
        return None
    claim, me = claims / item.path.name, str(os.getpid())
    with suppress(FileExistsError):
        claim.symlink_to(me)
    return None if str(claim.readlink()) == me else True


def pytest_xdist_auto_num_workers() -> int:
    memory = psutil.virtual_memory().available
    for limit in ["memory.max", "memory/memory.limit_in_bytes"]:
        with suppress(OSError, ValueError):
            memory = min(memory, int(Path("/sys/fs/cgroup", limit).read_text()))
    return max(1, min(len(os.sched_getaffinity(0)) // 4, memory // (16 << 30), 7))


@pytest.fixture(scope="module")
def logs(request: pytest.FixtureRequest) -> Path:
    """Where each process's log goes, and the record of what clients sent and got."""
    folder = LOGS / request.path.stem
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    return folder


@pytest.fixture(scope="session")
def plain() -> Iterator[Vllm]:
    with running(plain := Vllm(f"plain-{os.getpid()}", LOGS)):
        yield plain


@pytest.fixture(scope="module")
def judge(plain: Vllm, logs: Path) -> Judge:
    return Judge(plain, logs / "record.jsonl")


@pytest.fixture(scope="module")
def other_model(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    folder = tmp_path_factory.mktemp("other") / "model"
    shutil.copytree(MODEL, folder, ignore=shutil.ignore_patterns("*.safetensors"))
    weights = load_file(MODEL / "model.safetensors")
    weights["model.layers.7.input_layernorm.weight"] *= 2
    save_file(weights, folder / "model.safetensors", metadata={"format": "pt"})
    yield folder
    shutil.rmtree(folder)
