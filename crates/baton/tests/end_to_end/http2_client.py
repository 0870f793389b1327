"""httpx over HTTP/2, as OpenAI's and Anthropic's clients use it. See http2_clients.rs for what it reads and writes."""

import asyncio
import json
import sys

import httpcore
import httpx


class Balancer(httpcore.AnyIOBackend):
    async def connect_tcp(self, *_, **__):
        host, port = self.address.split(":")
        return await super().connect_tcp(host, int(port))


async def ask(client, body):
    try:
        text = (await client.post("http://baton/v1/chat/completions", content=body)).text
    except httpx.HTTPError as error:
        text = repr(error)
    print(json.dumps([body, text]), flush=True)


async def main():
    balancer, transport, tasks = Balancer(), httpx.AsyncHTTPTransport(http1=False, http2=True), []
    transport._pool._network_backend = balancer
    client = httpx.AsyncClient(transport=transport, trust_env=False, timeout=None)
    while line := await asyncio.to_thread(sys.stdin.readline):
        balancer.address, bodies = json.loads(line)
        tasks += [asyncio.create_task(ask(client, body)) for body in bodies]


asyncio.run(main())
