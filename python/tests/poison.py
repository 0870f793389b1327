"""Middleware that gives a vLLM a bug which no check of Baton's knows: one seed kills it."""

import os

from starlette.types import ASGIApp, Message, Receive, Scope, Send

SEED = 66_600_666


class Poison:
    def __init__(self, app: ASGIApp) -> None:
        self.app = app

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        async def taste() -> Message:
            message = await receive()
            if str(SEED).encode() in message.get("body", b""):
                os._exit(1)
            return message

        await self.app(
            scope, taste if scope.get("path", "").endswith("/generate") else receive, send
        )
