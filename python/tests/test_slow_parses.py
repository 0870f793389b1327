"""One tenant's costly answer beside another's, through vLLM's derenderer and with no vLLM running."""

import asyncio
import json
import math
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Event, Thread
from types import SimpleNamespace
from typing import Any
from unittest import mock

import pytest
from starlette.responses import JSONResponse
from starlette.types import Message, Receive, Scope, Send
from test_parsing import FORMATS, TOOLS, call, tokenizer
from vllm.entrypoints.openai.chat_completion.protocol import ChatCompletionRequest
from vllm.entrypoints.scale_out.token_in_token_out.protocol import GenerateTokensResponse
from vllm.parser import qwen3
from vllm.renderers.online_derenderer import OnlineDerenderer
from vllm.tool_parsers.llama_tool_parser import Llama3JsonToolParser

from baton_kv import parses
from baton_kv.renders import derender

CODE = 'if a < b:\n    print("<p>é</p>", {"k": [1]})\n'
HANG_SECONDS = 60


class Renderer:
    def __init__(self, parser: str = "qwen3_coder") -> None:
        self.words, self.vocabulary = tokenizer()
        self.thread = ThreadPoolExecutor(1)
        self.mock = mock.Mock(enable_auto_tools=True, model_config=None)
        self.mock.renderer.configure_mock(_executor=self.thread, tokenizer=self.words)
        self.mock.renderer.get_tokenizer.return_value = self.words
        self.mock.effective_chat_template_kwargs.return_value = {}
        settings: Any = {"request_logger": None, "chat_template": None, "tool_parser": parser}
        settings |= {"chat_template_content_format": "auto", "enable_auto_tools": True}
        self.derenderer = OnlineDerenderer(mock.Mock(), self.mock.renderer, **settings)
        self.mock.parser = self.derenderer.parser

    async def ask(self, tenant: str, text: str) -> Any:
        """The first call's arguments. vLLM's route would make a 400 of a ValueError."""
        tokens = {"choices": [{"index": 0, "token_ids": self.words.encode(text)}]}
        body: Any = {"generate_response": tokens, "chat_request": {"messages": [], **TOOLS}}

        async def app(scope: Scope, receive: Receive, send: Send) -> None:
            answer = GenerateTokensResponse(**body["generate_response"])
            request = ChatCompletionRequest(**body["chat_request"])
            [choice] = await self.derenderer.derender_chat(answer, request, None)
            await JSONResponse({"choices": [choice.model_dump()]})(scope, receive, send)

        async def receive() -> Message:
            asked = body | {"prompt_token_ids": []}
            return {"type": "http.request", "body": json.dumps(asked).encode()}

        scope: Any = {"type": "http", "vocabulary": self.vocabulary, "app": mock.Mock()}
        scope["query_string"] = f"tenant={tenant}&finish=stop".encode()
        scope["app"].state.online_renderer = self.mock
        answer = await derender(app, mock.Mock(), scope, receive)
        [made] = json.loads(bytes(answer.body))["choices"][0]["message"]["tool_calls"]
        return json.loads(made["function"]["arguments"])


@mock.patch.object(parses, "TURN_WAIT_SECONDS", math.inf)
def test_a_tenants_slow_parses_keep_nobody_else_out() -> None:
    renderer, has_begun, may_end = Renderer(), Event(), Event()

    def trim(value: str) -> str:
        if value == "slow":
            has_begun.set()
            may_end.wait()
        return value

    async def scenario() -> None:
        try:
            # Neither those that it has given up nor those that it waits for take another thread.
            for _ in range(parses.PARSES_MAX):
                given_up = asyncio.create_task(renderer.ask("a", call("qwen3_coder", x="slow")))
                assert await asyncio.to_thread(has_begun.wait, HANG_SECONDS)
                with suppress(asyncio.TimeoutError):
                    await asyncio.wait_for(given_up, 0.1)
            texts = [call("qwen3_coder", x="slow")] * parses.PARSES_MAX
            slow = asyncio.gather(*(renderer.ask("a", it) for it in texts))
            other = renderer.ask("b", call("qwen3_coder", x="b"))
            assert await asyncio.wait_for(other, HANG_SECONDS) == {"x": "b"}
            renderer.thread.submit(int).result(HANG_SECONDS)
        finally:
            may_end.set()
        assert await slow == [{"x": "slow"}] * len(texts)

    with mock.patch.object(qwen3, "_trim_wrapping_newlines", trim):
        asyncio.run(scenario())


@pytest.mark.parametrize("limit", ["PARSE_CPU_SECONDS", "TURN_WAIT_SECONDS"])
def test_a_parse_is_an_error_at_its_limit(limit: str) -> None:
    renderer, text = Renderer(), call("qwen3_coder", x="a")
    with mock.patch.object(parses, limit, -1):
        with pytest.raises(ValueError, match="vLLM's parser"):
            asyncio.run(renderer.ask("a", text))
    assert asyncio.run(renderer.ask("a", text)) == {"x": "a"}


# Step 3's parser drops any value that has a `<`.
@pytest.mark.parametrize("name", [it for it in ["hermes", *FORMATS] if it != "step3"])
def test_a_long_call_is_well_within_the_limit(name: str) -> None:
    arguments = {"x": (CODE * 1000).strip()}
    assert asyncio.run(Renderer(name).ask("a", call(name, **arguments))) == arguments


def test_another_threads_cpu_does_not_turn_a_call_into_content() -> None:
    def burn() -> None:
        while time.thread_time() < 1.2:
            pass

    def decode(text: str) -> Any:
        other = Thread(target=burn)
        other.start()
        other.join()
        return json.JSONDecoder().raw_decode(text)

    text = json.dumps({"name": "w", "parameters": {"x": "a"}})
    changes: Any = {"bot_token": "<tool_call>", "json_decoder": SimpleNamespace(raw_decode=decode)}
    with mock.patch.multiple(Llama3JsonToolParser, **changes):
        parser = Llama3JsonToolParser(tokenizer()[0])
        assert asyncio.run(parses.run(parser.extract_tool_calls, text, None)).tools_called
