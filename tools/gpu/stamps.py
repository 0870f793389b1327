"""As `--worker-extension-cls`, notes in the file `STAMPS` when a vLLM last ended a prefill."""

import os
import time
from pathlib import Path
from typing import Any

from vllm.v1.core.sched.scheduler import Scheduler

finished = Scheduler._connector_finished


def stamped(scheduler: Scheduler, request: Any) -> Any:
    if (request.kv_transfer_params or {}).get("do_remote_decode"):
        Path(os.environ["STAMPS"]).write_text(str(time.monotonic()))
    return finished(scheduler, request)


class Stamps:
    Scheduler._connector_finished = stamped
