"""The connector alone, under Dynamo's frontend and workers.

It is not in CI, since Dynamo is large, and pins another vLLM. In `python/`, after `cargo xtask test-vllm`,
in a network namespace that has only loopback:

    pip install --no-deps --target DIR ai-dynamo ai-dynamo-runtime redis zstandard
    DYNAMO=DIR pytest tests/try_dynamo.py
"""

import os
import sys
from pathlib import Path

from clients import ask, at_once, user
from fleet import HTTP, Server, Vllm, running, started, wait_until
from gateway import plainly


def test_dynamo_hands_each_prompt_off(plain: Vllm, logs: Path) -> None:
    front = Server("frontend", logs)
    front.command = [sys.executable, "-m", "dynamo.frontend", f"--http-port={front.port}"]
    front.command += [f"--http-host={front.host}"]
    prefill, decode = Vllm("prefill", logs, "kv_producer"), Vllm("decode", logs, "kv_consumer")
    for it in prefill, decode:
        model, transfer = it.command[2], it.command[-2:]
        it.command = f"""
            {sys.executable} -m dynamo.vllm --model {model} --served-model-name model
            --disaggregation-mode {it.name} --dtype float32 --enforce-eager
            --max-model-len 1024 --block-size 32 --kv-cache-memory-bytes 200M
        """.split() + transfer
    for it in front, prefill, decode:
        it.command += ["--discovery-backend=file"]
        it.environment["PYTHONPATH"] += f":{os.environ['DYNAMO']}"
        it.environment |= {"DYN_FILE_KV": str(logs / "store"), "DYN_TCP_RPC_HOST": "127.0.0.1"}
        it.environment |= {"DYN_TCP_RESPONSE_STREAM_HOST": "lo"}

    def arrived() -> int:
        assert prefill.process.poll() is decode.process.poll() is None
        if "sidecar for rank 0" not in decode.log():
            return 0
        lines = HTTP.get(f"{decode.admin()}/metrics").text.splitlines()
        return sum(int(it.split()[-1]) for it in lines if 'outcome="arrived"' in it)

    with started(prefill, decode), running(front):
        # Until it has met the prefill, it sends prompts straight to decode.
        wait_until(lambda: ask(front, plainly(user(9))) and arrived(), "a prompt was handed off")
        before, requests = arrived(), [plainly(user(it)) for it in range(8)]
        texts = [it.text for it in at_once(lambda it: ask(front, it), requests)]
        assert texts == [ask(plain, it).text for it in requests]
        assert arrived() >= before + len(requests)
