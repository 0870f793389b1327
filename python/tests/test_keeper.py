"""No process that has loaded the connector outlives `baton keep`, wherever a wrapper has put it."""

import subprocess
import sys
from contextlib import suppress

import psutil
from fleet import wait_until
from gateway import BATON

# As vLLM's first process, which forks its engine.
VLLM = """
import os, time, baton_kv
baton_kv.register()
if engine := os.fork():
    print("pids", os.getpid(), engine, flush=True)
time.sleep(300)
"""


def test_a_vllm_that_leaves_its_process_group_ends_when_its_worker_and_keeper_are_killed() -> None:
    """This process has the worker's place, and does nothing for it."""
    command = [BATON, "keep", "--", "setsid", "--fork", "--wait", sys.executable, "-P", "-c", VLLM]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as keeper:
        pids = next(it for it in keeper.stdout if it.startswith(b"pids ")).split()[1:]
        processes = [psutil.Process(int(it)) for it in pids]
        keeper.kill()

    def running() -> list[psutil.Process]:
        found = []
        for it in processes:
            with suppress(psutil.NoSuchProcess):
                found += [it] if it.status() != "zombie" else []
        return found

    try:
        wait_until(lambda: not running(), "vLLM had ended", 30)
    finally:
        for it in running():
            it.kill()
