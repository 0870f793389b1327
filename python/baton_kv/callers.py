"""Whether a call to Baton's routes comes from a holder of the secret, who then gets proof in return."""

from starlette.datastructures import Headers
from starlette.middleware.errors import ServerErrorMiddleware
from starlette.requests import Request
from starlette.responses import PlainTextResponse, Response
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from .envelopes import HEADER, Envelope
from .secret import UNPROVEN, accepts_unproven_peers, has_secret
from .sessions import Unproven

# They say what any client of vLLM's may know, and take no prompt.
DESCRIPTIONS = "/baton/engine", "/baton/adapters", "/baton/model"
REFUSAL = (
    "this call does not prove vLLM's secret: give both ends the same BATON_SECRET or secret file"
)


def check_renderers_secret() -> None:
    if not (has_secret() or accepts_unproven_peers()):
        raise ValueError(
            "Baton's routes have no secret: set BATON_SECRET or BATON_SECRET_FILE as for its "
            f"gateways or, while those are of 0.2.0, {UNPROVEN}=true"
        )


async def serve_proven(app: ASGIApp, scope: Scope, receive: Receive, send: Send) -> None:
    """`app` sees the call in plain text."""
    header = Headers(scope=scope).get(HEADER)
    try:
        if header is not None and has_secret():
            return await _serve_enveloped(app, Envelope(header), scope, receive, send)
        if scope["path"] in DESCRIPTIONS or accepts_unproven_peers():
            return await app(scope, receive, send)
    except Unproven:
        pass
    await PlainTextResponse(REFUSAL, 403)(scope, receive, send)


async def _serve_enveloped(
    app: ASGIApp, envelope: Envelope, scope: Scope, receive: Receive, send: Send
) -> None:
    body = await Request(scope, receive).body()
    body = envelope.open(body) if scope["method"] == "POST" else b""
    unread: list[Message] = [{"type": "http.request", "body": body}]
    sent: list[Message] = []

    async def replay() -> Message:
        return unread.pop() if unread else await receive()

    async def keep(message: Message) -> None:
        sent.append(message)
        if message["type"] == "http.response.body" and not message.get("more_body"):
            status, plain = sent[0]["status"], b"".join(it.get("body", b"") for it in sent)
            header, encrypted = envelope.answer(status, plain)
            await Response(encrypted, status, {HEADER: header})(scope, receive, send)

    path, query = envelope.path, envelope.query.encode()
    inner = {**scope, "path": path, "raw_path": path.encode(), "query_string": query}
    # Or vLLM would answer an exception from outside, with no proof.
    handler = scope["app"].exception_handlers.get(Exception)
    await ServerErrorMiddleware(app, handler)(inner, replay, keep)
