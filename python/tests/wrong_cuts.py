"""Breaks the rule of `cuts.py` in a running vLLM, to show that a test would notice.

A fault is the number of a group that decode leaves out, or `late` for a prefill that passes its cut.
"""

import os
from collections.abc import Callable
from pathlib import Path

import httpx
from clients import CLOSE
from fleet import Vllm


def with_wrong_cuts(vllm: Vllm) -> None:
    """The vLLMs that have one folder of logs get the same faults."""
    (file := vllm.log_file.with_name("fault")).write_text("")
    vllm.command += ["--worker-extension-cls=wrong_cuts.WrongCuts"]
    vllm.environment["PYTHONPATH"] += f":{Path(__file__).parent}"
    vllm.environment["WRONG_CUTS"] = str(file)


def is_wrong_with(vllm: Vllm, fault: str, error: Callable[[], float]) -> bool:
    (file := Path(vllm.environment["WRONG_CUTS"])).write_text(fault)
    try:
        return error() > CLOSE
    except httpx.HTTPStatusError as failure:
        # Another group's bytes need not be numbers.
        return "Out of range float" in failure.response.text
    finally:
        file.write_text("")


class WrongCuts:
    """vLLM loads this in its engine's process."""


if file := os.environ.get("WRONG_CUTS"):
    from baton_kv import loads, saves

    fault, blocks_of, shorten = Path(file).read_text, loads.blocks_of, saves.Saves._shorten
    loads.blocks_of = lambda pages, tables: blocks_of(
        [it for it in pages if str(it.group) != fault()], tables
    )
    saves.Saves._shorten = lambda *arguments: None if fault() == "late" else shorten(*arguments)
