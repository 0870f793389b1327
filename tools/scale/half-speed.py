#!/usr/bin/env python3
"""half-speed.py SECONDS: takes every core that it may run on for one millisecond in two. Needs root."""

import os
import sys
import time

end = time.monotonic() + float(sys.argv[1])
cores = os.sched_getaffinity(0)
for core in cores:
    if os.fork() == 0:
        os.sched_setaffinity(0, {core})
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        while (began := time.monotonic()) < end:
            while time.monotonic() < began + 0.001:
                pass
            time.sleep(max(0.0001, began + 0.002 - time.monotonic()))
        os._exit(0)
sys.exit(any([os.wait()[1] for _ in cores]))  # noqa: C419 - it waits for every child
