"""Collects the traces of a host's gateways, and keeps a short line of JSON for each."""

import json
from http.server import BaseHTTPRequestHandler, HTTPServer
from typing import Any


def collect(address: tuple[str, int], start_at: int) -> None:
    class Collector(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            stages = []
            # A request's own span follows those of its stages.
            for span in body["resourceSpans"][0]["scopeSpans"][0]["spans"]:
                began, ended = (int(span[f"{it}TimeUnixNano"]) / 1e9 - start_at for it in ("start", "end"))
                said = {it["key"].rpartition(".")[2]: next(iter(it["value"].values())) for it in span["attributes"]}
                if "parentSpanId" in span:
                    replication_ms = int(said.get("replication_us", 0)) / 1000
                    ms = round((ended - began) * 1000 - replication_ms, 2)
                    stages.append([span["name"], ms, said.get("node")])
                    if span["name"] == "commit":
                        stages.append(["replicate", replication_ms, None])
                    continue
                trace: dict[str, Any] = {it: said[it] for it in ("id", "model", "outcome")}
                trace |= {it: int(said.get(it, 0)) for it in ("input_tokens", "output_tokens")}
                trace |= {"at": round(began, 2), "ms": round((ended - began) * 1000, 1), "stages": stages}
                print(json.dumps(trace), file=file)
                stages = []
            self.send_response(200)
            self.send_header("Content-Length", "0")
            self.end_headers()

        def log_message(self, *_: object) -> None:
            pass

    with open("traces.jsonl", "w", buffering=1) as file, HTTPServer(address, Collector) as server:
        server.serve_forever()
