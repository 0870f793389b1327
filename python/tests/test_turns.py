"""One tenant's images wait for each other, and for no other tenant's. No vLLM is running."""

import asyncio
import json
from queue import SimpleQueue
from threading import Event
from unittest import mock

from fleet import PATIENCE_S
from PIL import Image
from starlette.requests import Request
from starlette.responses import Response
from starlette.types import Message, Receive, Scope, Send
from test_attachments import data_url, image

from baton_kv.jobs import IMAGES
from baton_kv.lanes import Lanes
from baton_kv.renders import render
from baton_kv.turns import Turns

LARGE, SMALL = (data_url(Image.new("1", (side, side))) for side in (5696, 224))


class Renderer:
    """Its renders last until they are released, or their caller is known to have gone."""

    def __init__(self) -> None:
        self.turns, self.begun, self.released = Turns(), asyncio.Queue[str](), asyncio.Event()

    async def vllm(self, scope: Scope, receive: Receive, send: Send) -> None:
        await Request(scope, receive).body()
        self.begun.put_nowait(scope["query_string"].decode())
        ends = [asyncio.ensure_future(it) for it in (self.released.wait(), receive())]
        await asyncio.wait(ends, return_when=asyncio.FIRST_COMPLETED)
        await Response(status_code=400)(scope, receive, send)

    def post(self, tenant: str, url: str, hangs_up: bool = False) -> asyncio.Task[Response]:
        body = json.dumps({"messages": [{"role": "user", "content": [image(url)]}]}).encode()
        messages = asyncio.Queue[Message]()
        messages.put_nowait({"type": "http.request", "body": body})
        if hangs_up:
            messages.put_nowait({"type": "http.disconnect"})
        scope = {"type": "http", "query_string": f"tenant={tenant}".encode(), "app": mock.Mock()}
        return asyncio.create_task(render(self.vllm, mock.Mock(), self.turns, scope, messages.get))


def test_a_tenant_that_hangs_up_has_one_large_render_and_holds_up_no_other() -> None:
    async def run() -> None:
        renderer = Renderer()
        first = renderer.post("hog", LARGE, hangs_up=True)
        assert await renderer.begun.get() == "tenant=hog"
        await asyncio.gather(*(renderer.post("hog", LARGE, hangs_up=True) for _ in range(10)))
        assert renderer.begun.empty() and not first.done()

        patient = [renderer.post("hog", LARGE) for _ in range(3)]
        others = [renderer.post("other", it) for it in (LARGE, SMALL)]
        assert [await renderer.begun.get() for _ in others] == ["tenant=other"] * 2
        renderer.released.set()
        await asyncio.gather(first, *patient, *others)
        assert renderer.begun.qsize() == len(patient)

    asyncio.run(asyncio.wait_for(run(), PATIENCE_S))


def test_an_engine_drops_a_stopped_jobs_images_and_takes_other_tenants_meanwhile() -> None:
    lanes, released, done = Lanes(), Event(), SimpleQueue[str]()

    def start(job: int, lane: str) -> dict[str, object]:
        return {"job": job, "start": {IMAGES: [{"lane": lane}]}}

    lanes.run(start(1, "hog"), lambda: released.wait(PATIENCE_S))
    lanes.run(start(2, "hog"), lambda: done.put("stopped"))
    lanes.run({"job": 2, "stop": True}, lambda: done.put("its stop"))
    lanes.run({"job": 1, "advance": 1}, lambda: done.put("its advance"))
    lanes.run(start(3, "other"), lambda: done.put("other"))
    assert done.get(timeout=PATIENCE_S) == "other"
    released.set()
    assert done.get(timeout=PATIENCE_S) == "its advance"
    lanes.close()
    assert done.empty()
