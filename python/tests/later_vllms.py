"""Installs the versions of vLLM that have no build for CPU, each in `target/vllm/versions/VERSION`.

Only their Python is kept. With that folder first on the path, it runs on the kernels and the other
packages of the build for CPU.
"""

import re
import shutil
import subprocess
import sys
import sysconfig
import zipfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

from fleet import BUILT_VERSION, VERSION, VERSIONS_FOLDER

PACKAGES = Path(sysconfig.get_path("purelib"))
# What each version needs that the build for CPU lacks, or has in another version.
LATER = {
    "0.33.0": [],
    "0.34.0": [],
    "0.35.0": ["xgrammar==0.2.9"],
    "0.36.0": ["xgrammar==0.2.9", "meteorjson==3.13.0"],
}


def install(version: str) -> None:
    folder, recipe = VERSIONS_FOLDER / version, f"{PACKAGES}\n{Path(__file__).read_text()}"
    if (stamp := folder / "recipe").exists() and stamp.read_text() == recipe:
        return
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    with TemporaryDirectory() as downloads:
        pip("download", "--dest", downloads, f"vllm=={version}")
        with zipfile.ZipFile(next(Path(downloads).glob("*.whl"))) as wheel:
            wheel.extractall(folder, [it for it in wheel.namelist() if is_kept(it)])
    for kernels in PACKAGES.glob("vllm/*.so"):
        (folder / "vllm" / kernels.name).symlink_to(kernels)
    if LATER[version]:
        pip("install", "--target", str(folder), *LATER[version])
    if not (folder / "vllm/v1/worker/cpu_model_runner.py").exists():
        interpret_triton(folder / "vllm")
    # 0.36 has a new kernel for top-k and top-p, and the same in torch.
    file = folder / "vllm/v1/sample/ops/topk_topp_sampler.py"
    in_torch = "logits = apply_top_k_top_p_pytorch(logits, k, p)"
    file.write_text(file.read_text().replace("_cpu_topk_topp_exact_op(logits, k, p)", in_torch))
    stamp.write_text(recipe)


def is_kept(file: str) -> bool:
    is_for_gpus = file.startswith(("vllm/third_party/", "vllm/vllm_flash_attn/"))
    return file.endswith((".py", ".jinja")) and not (is_for_gpus and file.count("/") > 3)


def interpret_triton(package: Path) -> None:
    """From 0.34 on, a CPU uses the model runner for GPUs, with a build of Triton that PyPI lacks.

    Triton's interpreter runs the same kernels, slowly.
    """
    file, test = package / "triton_utils/importing.py", "\nif not HAS_TRITON:\n"
    assert file.read_text().count(test) == 1
    file.write_text(file.read_text().replace(test, f"\nHAS_TRITON = True{test}"))
    # Its time goes by the block, so one block should hold the whole vocabulary.
    for name in ("gumbel.py", "logprob.py"):
        file = package / "v1/worker/gpu/sample" / name
        file.write_text(re.sub(r"\b(BLOCK_SIZE ?= ?)1024", r"\g<1>65536", file.read_text()))
    file = package / "__init__.py"
    file.write_text(f'import os\nos.environ["TRITON_INTERPRET"] = "1"\n{file.read_text()}')


def pip(command: str, *arguments: str) -> None:
    options = "--quiet --no-deps --no-cache-dir --only-binary=:all: --disable-pip-version-check"
    subprocess.run([sys.executable, "-m", "pip", command, *options.split(), *arguments], check=True)


if __name__ == "__main__":
    if VERSION not in (BUILT_VERSION, *LATER):
        sys.exit(f"BATON_VLLM_VERSION is {VERSION}: use {BUILT_VERSION}, {', '.join(LATER)}")
    with ThreadPoolExecutor() as pool:
        list(pool.map(install, LATER))
