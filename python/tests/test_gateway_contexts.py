"""A fleet in the middle of a change to `--max-model-len`."""

from pathlib import Path

from clients import chat, salted
from fleet import HTTP, running, wait_until
from gateway import Stream, engine, fleet_of, plainly


def test_workers_with_a_short_context_take_nothing_from_the_others(logs: Path) -> None:
    roles, sizes = ["kv_producer", "kv_consumer"], ["short", "long"]
    engines = [engine(f"vllm-{role}-{size}", logs, role) for role in roles for size in sizes]
    for vllm in engines[::2]:
        vllm.command += ["--max-model-len", "128"]
    # Each gateway begins at a random place among the renderers that the workers name.
    fleet = fleet_of(engines, 4, "--ttft-objective=10s")
    for gateway in fleet.gateways:
        gateway.command = [it for it in gateway.command if not it.startswith("--vllm=")]
        gateway.command += ["--served-model-name", chat("")["model"]]
    with running(*engines, fleet.table), running(*fleet.workers, *fleet.gateways):

        def contexts() -> set[int]:
            lists = [HTTP.get(f"{it.api}/v1/models").json() for it in fleet.gateways]
            return {it["data"][0]["max_model_len"] for it in lists}

        wait_until(lambda: contexts() == {1024}, "every gateway had the longer context")
        for gateway in fleet.gateways * 3:
            request = plainly(salted(chat("Hello. " * 100, max_tokens=2, ignore_eos=True)))
            assert Stream(request).insist([gateway.api]).finish_reason == "length"
