"""Sends a cancel together with the end of its TLS handshake, and closes at once."""

import json
import os
import socket
import ssl

import httpx

URL, CHAT = httpx.URL(os.environ["URL"]), json.loads(os.environ["CHAT"])
TRUST = ssl.create_default_context(cafile=os.environ["AUTHORITY"])

with httpx.Client(base_url=URL, verify=TRUST, trust_env=False, timeout=60) as client:
    for name in "abcde":
        with client.stream("POST", "/v1/chat/completions", json=CHAT, headers={"X-Request-Id": name}) as answer:
            plain = socket.create_connection((URL.host, URL.port))
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
            with TRUST.wrap_socket(plain, server_hostname=URL.host) as sender:
                sender.sendall(f"POST /v1/requests/{name}/cancel HTTP/1.1\r\nHost: baton\r\n\r\n".encode())
            assert b'"cancelled"' in answer.read(), "the cancel was dropped"
