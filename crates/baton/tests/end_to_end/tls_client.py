"""Talks to Baton through OpenSSL, with the protocol chosen by ALPN."""

import json
import os
import ssl

import httpx

URL, CHAT = os.environ["URL"], json.loads(os.environ["CHAT"])


def client(**options):
    trust = ssl.create_default_context(cadata=os.environ["AUTHORITIES"])
    return httpx.Client(verify=trust, trust_env=False, timeout=60, **options)


for version, http2 in [("HTTP/1.1", False), ("HTTP/2", True)]:
    with client(http2=http2) as connection:
        for _ in range(2):
            response = connection.post(f"{URL}/v1/chat/completions", json=CHAT)
            assert response.http_version == version, response.http_version
            *chunks, last = [line[6:] for line in response.iter_lines() if line.startswith("data: ")]
            deltas = [json.loads(chunk)["choices"][0]["delta"] for chunk in chunks]
            assert "".join(delta.get("content", "") for delta in deltas) == os.environ["ANSWER"]
            assert last == "[DONE]"

try:
    client().get(URL.replace("https", "http") + "/health")
except httpx.TransportError:
    pass
else:
    raise AssertionError("the port answered without TLS")
