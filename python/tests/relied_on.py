"""Digests of the code of vLLM's that Baton relies on, in each version that it accepts.

`relied_on.txt` has them as they were when that code was last read. To add a version or a row, run
`cargo xtask compare-vllm-versions`, which prints what changed between versions and rewrites the file.
"""

import ast
import difflib
import hashlib
from functools import cache
from itertools import pairwise
from pathlib import Path

from fleet import BUILT_VERSION, VERSIONS_FOLDER
from later_vllms import PACKAGES

from baton_kv.versions import VERSIONS

TABLE = Path(__file__).with_suffix(".txt")
# This row stands for every function that has the word in it, but for those of other connectors.
READERS = "*:kv_transfer_params"
OTHER_CONNECTORS = "kv_connector/v1/", "ec_connector/", "kv_offload/"
FUNCTIONS = ast.FunctionDef, ast.AsyncFunctionDef


def recorded() -> dict[str, dict[str, str]]:
    """Each row's digests, by version."""
    (*versions, _), *rows = (line.split() for line in TABLE.read_text().splitlines())
    return {name: dict(zip(versions, digests, strict=False)) for *digests, name in rows}


def digests(name: str) -> dict[str, str]:
    texts = {version: source(version, name) for version in VERSIONS}
    return {
        version: hashlib.sha256(text.encode()).hexdigest()[:6] if text else "absent"
        for version, text in texts.items()
    }


@cache
def source(version: str, name: str) -> str:
    """The code of `FILE:CLASS.FUNCTION`, with no comments or docstrings. Empty if there is none."""
    package = (PACKAGES if version == BUILT_VERSION else VERSIONS_FOLDER / version) / "vllm"
    assert package.is_dir(), f"vLLM {version} is not installed: add it to later_vllms.py"
    file, path = name.split(":")
    if name == READERS:
        files = sorted(it for it in package.rglob("*.py") if path in it.read_text())
        files = [it for it in files if not any(other in str(it) for other in OTHER_CONNECTORS)]
        nodes = (node for it in files for node in ast.walk(parse(it)))
        texts = (ast.unparse(it) for it in nodes if isinstance(it, FUNCTIONS))
        return "\n".join(it for it in texts if path in it)
    found = [parse(package / file)] if (package / file).exists() else []
    for part in path.split("."):
        found = [it for node in found for it in node.body if getattr(it, "name", "") == part]
    return "\n".join(map(ast.unparse, found))


@cache
def parse(file: Path) -> ast.Module:
    def is_docstring(node: object) -> bool:
        return isinstance(node, ast.Expr) and isinstance(node.value, ast.Constant)

    tree = ast.parse(file.read_text())
    for node in ast.walk(tree):
        if isinstance(node, (ast.ClassDef, *FUNCTIONS)):
            node.body = [it for it in node.body if not is_docstring(it)]
    return tree


def print_changes(name: str, known: dict[str, str]) -> None:
    """Prints how each version whose digest is not yet `known` differs from the one before it."""
    for old, new in pairwise(VERSIONS):
        if known.get(new) != digests(name)[new]:
            texts = (source(it, name).splitlines() for it in (old, new))
            for line in difflib.unified_diff(*texts, f"{old} {name}", f"{new} {name}", lineterm=""):
                print(line)


if __name__ == "__main__":
    lines = [" ".join([*VERSIONS, "code"])]
    for name, known in recorded().items():
        print_changes(name, known)
        lines.append(" ".join([*digests(name).values(), name]))
    TABLE.write_text("\n".join(lines) + "\n")
