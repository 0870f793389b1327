"""Ends each process of a vLLM that has outlived the `baton keep` that started it.

That program, its worker and the kernel's signal to its group all miss a process that has left the
group, if the first two are killed together.
"""

import os
import signal
import time
from contextlib import suppress
from functools import cache
from pathlib import Path
from threading import Thread

# `crates/baton/src/node/vllm.rs` sets it: the keeper's namespace of process ids, and its id.
KEEPER = "BATON_KEEPER"
POLL_SECONDS = 0.25


@cache
def end_with_keeper() -> None:
    namespace, _, pid = os.environ.get(KEEPER, "").rpartition(" ")
    if not pid or not _can_see(namespace, int(pid)):
        return
    life = _life(pid)

    def watch() -> None:
        while life is not None and _life(pid) == life:
            time.sleep(POLL_SECONDS)
        os.kill(os.getpid(), signal.SIGKILL)

    def start() -> None:
        Thread(target=watch, name="baton-keeper", daemon=True).start()

    start()
    # A forked process has no thread but the one that forked, and vLLM loads no plugin there.
    os.register_at_fork(after_in_child=start)


def _can_see(namespace: str, pid: int) -> bool:
    """Whether `/proc` would show the keeper. It may not in a wrapper's container, or to another user."""
    with suppress(OSError):
        if [*map(os.readlink, ["/proc/self/ns/pid", "/proc/self"])] != [
            namespace,
            str(os.getpid()),
        ]:
            return False
        with suppress(ProcessLookupError):
            os.kill(pid, 0)
        return True
    return False


def _life(pid: str) -> bytes | None:
    """When it started, or None if it has ended. A shortage of files only puts the answer off."""
    while True:
        with suppress(OSError):
            try:
                state, *fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
            except (FileNotFoundError, ProcessLookupError):
                return None
            return None if state == b"Z" else fields[18]
        time.sleep(POLL_SECONDS)
