"""`cargo xtask measure-renders`: times the render of a turn that adds 1,000 tokens to 100,000.

It takes turns between vLLM's own route, which tokenizes everything, the one that a gateway calls, and
a gateway's `count_tokens`, which does all that comes before a request is admitted.
"""

import json
import random
import sysconfig
import time
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path
from statistics import median

from clients import Json
from fleet import HTTP, MODEL, SECRET, TARGET, Server, running
from gateway import Node, Table

LOGS = TARGET / "logs" / "measure-renders"
ROUTE = "/v1/chat/completions/render"
# About 1,000 tokens of source code.
MESSAGE_LETTERS = 3500


def renderer_with_no_weights() -> Server:
    renderer = Server("renderer", LOGS, ())
    renderer.command = ["vllm", "launch", "render", str(MODEL), "--max-model-len", "262144"]
    renderer.command += ["--host", renderer.host, "--port", str(renderer.port)]
    renderer.command += ["--middleware", "baton_kv.routes.Routes"]
    renderer.environment["VLLM_ALLOW_LONG_MAX_MODEL_LEN"] = "1"
    # It is also timed with no gateway.
    renderer.environment |= {"BATON_SECRET": SECRET, "BATON_INSECURE_UNPROVEN_PEERS": "true"}
    return renderer


def post(url: str, body: bytes) -> tuple[float, Json]:
    began = time.perf_counter()
    response = HTTP.post(url, content=body, headers={"content-type": "application/json"})
    return 1000 * (time.perf_counter() - began), response.raise_for_status().json()


def main() -> None:
    files = sorted(Path(sysconfig.get_path("stdlib")).glob("*.py"))
    source = "".join(file.read_text() for file in files)

    def message(index: int) -> dict[str, str]:
        start = random.randrange(len(source) - MESSAGE_LETTERS)
        role = ("user", "assistant")[index % 2]
        return {"role": role, "content": source[start : start + MESSAGE_LETTERS]}

    LOGS.mkdir(parents=True, exist_ok=True)
    renderer, table, members = renderer_with_no_weights(), Table(LOGS), LOGS / "members.json"
    gateway = Node("gateway-0", LOGS, f"--vllm={renderer.url}", f"--members={members}", table.flag)
    listed = {"name": gateway.name, "role": gateway.role, "address": gateway.address}
    members.write_text(json.dumps([listed]))
    with running(renderer, table), ExitStack() as stack:
        # With no workers it never passes `/health`.
        gateway.start()
        stack.callback(gateway.kill)
        time.sleep(3)
        model = HTTP.get(f"{renderer.url}/baton/model").json()
        urls = {
            "whole": renderer.url + ROUTE,
            "remembered": renderer.url + model["prefix"] + ROUTE,
            "gateway": f"{gateway.api}/v1/messages/count_tokens",
        }
        for _ in range(3):
            messages, times = [message(index) for index in range(99)], defaultdict(list)
            for _ in range(10):
                messages += [{"role": "assistant", "content": "Go on."}, message(0)]
                body = json.dumps({"model": model["name"], "messages": messages}).encode()
                answers = {}
                for name, url in urls.items():
                    milliseconds, answers[name] = post(url, body)
                    times[name].append(milliseconds)
                tokens = len(answers["whole"]["token_ids"])
                assert answers["remembered"]["token_ids"] == answers["whole"]["token_ids"]
                assert answers["gateway"]["input_tokens"] == tokens
            for name, (first, *later) in times.items():
                print(
                    f"{name}, {tokens} tokens: first {first:.0f} ms, later {median(later):.0f} ms"
                )


if __name__ == "__main__":
    main()
