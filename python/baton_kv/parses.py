"""Parses each tenant's answers in a thread of its own, with a limit of CPU time.

vLLM would use the one thread that every render needs, and a client can choose an answer's text.
"""

import asyncio
import copy
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextvars import ContextVar
from types import FrameType
from typing import Any, TypeVar
from weakref import WeakValueDictionary

from vllm import envs
from vllm.entrypoints.openai.chat_completion.protocol import ChatMessage
from vllm.parser.engine.parser_engine import ParserEngine
from vllm.renderers.online_derenderer import OnlineDerenderer

T = TypeVar("T")

PARSES_MAX = 8
# A gateway waits no longer. The longest ordinary answers need a good part of it.
PARSE_CPU_SECONDS = TURN_WAIT_SECONDS = 30
# A parse is ended only within these, where it holds no lock.
PARSERS_MODULES = "vllm.parser.", "vllm.reasoning.", "vllm.tool_parsers."

# Whose answer is being derendered. vLLM's own clients have none, and are parsed as before.
tenant: ContextVar[str | None] = ContextVar("tenant", default=None)

_is_parsing = ContextVar("is_parsing", default=False)
_threads = WeakValueDictionary[str | None, ThreadPoolExecutor]()
_turns = threading.Semaphore(PARSES_MAX)


class _Overtime(BaseException):
    """A parser would catch an `Exception`, and give its text as content."""


async def run(parse: Callable[..., T], *arguments: Any) -> T:
    """Raises ValueError at a limit."""
    thread = _threads.setdefault(tenant.get(), ThreadPoolExecutor(1))
    future = thread.submit(_in_turn, time.monotonic(), parse, *arguments)
    # It stays the tenant's thread until the parse ends, even if nobody waits for that.
    future.add_done_callback(lambda _: thread)
    return await asyncio.wrap_future(future)


def _in_turn(asked_at: float, parse: Callable[..., T], *arguments: Any) -> T:
    with _turns:
        if time.monotonic() - asked_at > TURN_WAIT_SECONDS:
            raise ValueError("it waited too long for vLLM's parser")
        return _limited(parse, *arguments)


def _limited(parse: Callable[..., T], *arguments: Any) -> T:
    """One match of a pattern cannot be interrupted, but `regex` releases the GIL for it."""
    deadline, next_look = time.thread_time() + PARSE_CPU_SECONDS, 0.0

    def watch(frame: FrameType, _event: str, _argument: Any) -> None:
        nonlocal next_look
        if (now := time.monotonic()) >= next_look:
            # To read a thread's clock takes a system call.
            next_look = now + (left := deadline - time.thread_time())
            if left <= 0 and frame.f_globals.get("__name__", "").startswith(PARSERS_MODULES):
                raise _Overtime

    _is_parsing.set(True)
    began = time.process_time()
    try:
        sys.setprofile(watch)
        parsed = parse(*arguments)
        # A pattern's timeout counts the whole process's CPU, and a parser then gives a call as content.
        if time.process_time() - began >= envs.VLLM_TOOL_PARSE_REGEX_TIMEOUT_SECONDS:
            raise _Overtime
        return parsed
    except _Overtime:
        raise ValueError(f"vLLM's parser needs over {PARSE_CPU_SECONDS} s of CPU") from None
    finally:
        sys.setprofile(None)


def _wrap_vllm() -> None:
    derender, assemble = OnlineDerenderer.derender_chat, OnlineDerenderer._parse_and_assemble
    detokenize, compute_delta = OnlineDerenderer._derender_chat, ParserEngine._compute_arg_delta

    async def derender_chat(derenderer: Any, *arguments: Any) -> Any:
        """Only the parse moves: more threads at a tokenizer would make more copies of it."""
        if tenant.get() is None or derenderer.parser is None:
            return await derender(derenderer, *arguments)
        unparsed: list[tuple[Any, ...]] = []

        def defer(*parts: Any) -> ChatMessage:
            unparsed.append(parts)
            return ChatMessage(role="assistant")

        twin = copy.copy(derenderer)
        twin._parse_and_assemble = defer
        loop, executor = asyncio.get_running_loop(), derenderer.renderer._executor
        choices = await loop.run_in_executor(executor, detokenize, twin, *arguments)
        for choice, parts in zip(choices, unparsed, strict=True):
            choice.message = await run(assemble, derenderer, *parts)
        return choices

    def compute_arg_delta(engine: Any, *arguments: Any) -> str | None:
        """It reads all the arguments again at each `<`, for a stream that a whole parse discards."""
        return None if _is_parsing.get() else compute_delta(engine, *arguments)

    envs.VLLM_TOOL_PARSE_REGEX_TIMEOUT_SECONDS = PARSE_CPU_SECONDS
    OnlineDerenderer.derender_chat = derender_chat  # type: ignore[assignment, method-assign]
    ParserEngine._compute_arg_delta = compute_arg_delta  # type: ignore[assignment, method-assign]


_wrap_vllm()
