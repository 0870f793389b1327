"""An OTLP receiver. It prints its port, and then each span that fits OpenTelemetry's own schema."""

import json
from http.server import BaseHTTPRequestHandler, HTTPServer

from google.protobuf.json_format import ParseDict
from opentelemetry.proto.collector.trace.v1.trace_service_pb2 import ExportTraceServiceRequest


class Receiver(BaseHTTPRequestHandler):
    def do_POST(self):
        assert (self.path, self.headers["Content-Type"]) == ("/v1/traces", "application/json")
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        ParseDict(body, ExportTraceServiceRequest())
        for span in body["resourceSpans"][0]["scopeSpans"][0]["spans"]:
            print(json.dumps(span), flush=True)
        self.send_response(200)
        self.end_headers()


server = HTTPServer(("127.0.0.1", 0), Receiver)
print(server.server_port, flush=True)
server.serve_forever()
