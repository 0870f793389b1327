"""As `--worker-extension-cls`, slows a vLLM's copies. The file `SLOW_COPIES` has a block's seconds."""

import os
import time
from pathlib import Path
from threading import Lock
from typing import Any

from baton_kv import copy

move, one_at_a_time = copy.Copier._move, Lock()


def slow_move(*arguments: Any) -> None:
    with one_at_a_time:
        began, seconds = time.monotonic(), Path(os.environ["SLOW_COPIES"])
        while time.monotonic() < began + float(seconds.read_text() or 0):
            time.sleep(0.002)
    move(*arguments)


class SlowCopies:
    # A test's longest prompt has few blocks.
    copy.BATCH_BYTES = 1
    copy.Copier._move = slow_move
