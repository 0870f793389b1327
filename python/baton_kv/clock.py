"""Gives a chat template the time at which its answer began, so that a retry has the same prompt."""

import functools
from contextvars import ContextVar
from datetime import datetime, timedelta
from typing import Any

from .hooks import find

# Times are local and have no zone, as a template's own are. So any renderer reads one alike.
EPOCH = datetime(1970, 1, 1)
MICROSECOND = timedelta(microseconds=1)


class Clock:
    """The time of one render. It is the present, unless a gateway has named another."""

    def __init__(self, microseconds: str) -> None:
        self.microseconds = int(microseconds or (datetime.now() - EPOCH) // MICROSECOND)
        self._was_read = False

    def strftime_now(self, format: str) -> str:
        self._was_read = True
        return (EPOCH + self.microseconds * MICROSECOND).strftime(format)

    def stamp(self, rendered: bytes) -> bytes:
        """Adds the time to vLLM's answer, if the prompt depends on it."""
        field = b'{"rendered_at":%d,' % self.microseconds
        return rendered.replace(b"{", field, 1) if self._was_read else rendered


CLOCK: ContextVar[Clock | None] = ContextVar("clock", default=None)


def lend_clock(renderer: Any) -> None:
    """Has the renderer's templates read the clock of the render under way."""
    from vllm import envs
    from vllm.entrypoints.openai.parser import harmony_utils
    from vllm.renderers.hf import HfRenderer

    # gpt-oss has code in place of a template.
    system_message = find(harmony_utils, "get_system_message", "start_date")

    @functools.wraps(system_message)
    def system_message_with_clock(*arguments: Any, **named: Any) -> Any:
        if (clock := CLOCK.get()) and not envs.VLLM_SYSTEM_START_DATE:
            named["start_date"] = clock.strftime_now("%Y-%m-%d")
        return system_message(*arguments, **named)

    harmony_utils.get_system_message = system_message_with_clock
    if not isinstance(renderer, HfRenderer):
        return
    apply = renderer._apply_chat_template_async

    def apply_with_clock(*arguments: Any, **variables: Any) -> Any:
        if clock := CLOCK.get():
            variables["strftime_now"] = clock.strftime_now
        return apply(*arguments, **variables)

    renderer._apply_chat_template_async = apply_with_clock
