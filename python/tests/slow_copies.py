"""As `--worker-extension-cls`, slows a vLLM's copies. The file `SLOW_COPIES` has a block's seconds."""

import os
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from baton_kv import copy, rank

pieces = copy.Blocks._pieces


def slow_pieces(blocks: copy.Blocks, *arguments: Any) -> Iterator[Any]:
    for piece in pieces(blocks, *arguments):
        began, seconds = time.monotonic(), Path(os.environ["SLOW_COPIES"])
        while time.monotonic() < began + float(seconds.read_text() or 0) / len(blocks._layers):
            time.sleep(0.002)
        yield piece


class SlowCopies:
    # A test's longest prompt has few blocks.
    copy.BLOCKS_AT_ONCE = rank.BLOCKS_AT_ONCE = 1
    copy.Blocks._pieces = slow_pieces
