"""Makes a refusal at the start the last line that `vllm serve` writes.

What its flags decide is refused before any weights are read. The rest is found in an engine or a rank,
which leaves its reason in a file of the first process's.
"""

import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from .hooks import has_connector
from .versions import check_version

# vLLM's other processes inherit this.
FILE = "BATON_REFUSAL_FILE"
# `baton up` looks for it.
PREFIX = "baton: error: "


def check_flags_first() -> None:
    from vllm.engine.arg_utils import AsyncEngineArgs

    create = AsyncEngineArgs.create_engine_config

    def create_engine_config(flags: Any, *arguments: Any, **named: Any) -> Any:
        if not has_connector(flags):
            return create(flags, *arguments, **named)
        if FILE not in os.environ:
            _end_with_the_reason()
        with told():
            check_version()
        from .sidecar import check_secret
        from .support import check_support

        config = create(flags, *arguments, **named)
        with told():
            check_secret()
            check_support(config, None)
        return config

    AsyncEngineArgs.create_engine_config = create_engine_config  # type: ignore[assignment, method-assign]


@contextmanager
def told() -> Iterator[None]:
    """Around a step of the start, whose error says what to do."""
    try:
        yield
    except Exception as error:
        with suppress(KeyError, OSError):
            Path(os.environ[FILE]).write_text(" ".join(str(error).split()))
        raise


def _end_with_the_reason() -> None:
    os.environ[FILE] = file = f"/proc/{os.getpid()}/fd/{os.memfd_create('baton-refusal')}"
    usual = sys.excepthook

    def excepthook(*error: Any) -> None:
        if reason := Path(file).read_text():
            print(PREFIX + reason, file=sys.stderr)
        else:
            usual(*error)

    sys.excepthook = excepthook
