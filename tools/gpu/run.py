"""Checks and times the page path on this machine's first GPU, or else on its CPU.

    python tools/gpu/run.py [copies] [answers] [speed] [--cases CASE...] [--seconds S]

It needs vLLM, the baton-kv wheel and pytest, and NIXL for `speed`. That takes 130 GB of a GPU's
memory, or 35 GB without one. Results are printed as they come, and the exit status says whether every check passed.
"""

import argparse
import asyncio
import os
import secrets
import sys
import traceback
from collections.abc import Awaitable

import answers
import speed
from rig import FOLDER, HERE, IS_GPU, python, say

STEPS = ["copies", "answers", "speed"]


async def copies() -> bool:
    tests = HERE.parents[1] / "python/tests/test_copy.py"
    flags = "-m pytest -q --noconftest -p no:cacheprovider --tb=short --disable-warnings"
    return await python(*flags.split(), tests)


async def passes(step: Awaitable[bool]) -> bool:
    try:
        return await step
    except Exception:  # noqa: BLE001 - the other steps go on
        say(f"FAILED: {traceback.format_exc(limit=-2)[-3000:]}")
        return False


async def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("steps", nargs="*", default=STEPS)
    parser.add_argument("--lengths", type=int, nargs="+", default=[4000, 16000])
    parser.add_argument("--cases", nargs="+", default=answers.CASES, help=answers.__doc__)
    parser.add_argument("--seconds", type=float, default=7, help="of each kind of fault")
    options = parser.parse_args()
    if unknown := {*options.steps} - {*STEPS}:
        parser.error(f"{unknown.pop()}: the steps are {', '.join(STEPS)}")
    os.environ.setdefault("BATON_SECRET", secrets.token_hex(32))
    os.environ["BATON_TEST_DEVICE"] = "cuda" if IS_GPU else "cpu"
    FOLDER.mkdir(parents=True, exist_ok=True)
    say(f"Models and logs are in {FOLDER}")

    # vLLMs start side by side, but nothing else runs while anything is timed.
    checks = []
    if "copies" in options.steps:
        checks.append(asyncio.create_task(python(HERE / "rates.py")))
        await checks[0]
        checks.append(asyncio.create_task(copies()))
    if "answers" in options.steps:
        checks.append(asyncio.create_task(passes(answers.check(options.cases, options.seconds))))
    is_timed = "speed" not in options.steps or await passes(
        speed.measure(options.lengths, asyncio.gather(*checks))
    )
    is_right = all(await asyncio.gather(*checks))
    say("Every step passed" if is_right and is_timed else "A STEP FAILED")
    return int(not (is_right and is_timed))


if __name__ == "__main__":
    sys.exit(asyncio.run(main()))
