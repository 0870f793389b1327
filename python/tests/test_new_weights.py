"""Weights and adapters that change while vLLM runs. The judge is decode, with nothing cached.

The tests share two engines, and the last leaves them unable to serve together.
"""

import json
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import torch
from clients import Json, ask, chat, prefill_half, salted, user, verdict
from fleet import HTTP, MODEL, Router, Vllm, running, wait_until
from gateway import Fleet, Stream, behind_gateways, engine, plainly
from safetensors.torch import save_file


@pytest.fixture(scope="module")
def fleet(logs: Path) -> Iterator[Fleet]:
    engines = [engine(f"vllm-{role}", logs, f"kv_{role}") for role in ("producer", "consumer")]
    for vllm in engines:
        vllm.command += ["--enable-lora", "--max-lora-rank", "8"]
        vllm.environment |= {"VLLM_SERVER_DEV_MODE": "1", "VLLM_ALLOW_RUNTIME_LORA_UPDATING": "1"}
    with behind_gateways(engines, 1, "--ttft-objective=3s", "--ttft-objective-per-1k=3s") as fleet:
        yield fleet


@pytest.fixture(scope="module")
def router(fleet: Fleet, logs: Path) -> Iterator[Router]:
    with running(router := Router(logs, *fleet.engines)):
        yield router


def post(engines: list[Vllm], path: str, body: Json | None = None) -> None:
    for vllm in engines:
        HTTP.post(vllm.url + path, json=body).raise_for_status()


def reload(engines: list[Vllm], model: Path) -> None:
    call = {"method": "reload_weights", "kwargs": {"weights_path": str(model)}}
    post(engines, "/collective_rpc", call)


def served(fleet: Fleet, router: Router, request: Json) -> str:
    return verdict(ask(router, request), ask(fleet.engines[1], salted(request)))


def load_an_adapter(name: str, folder: Path, engines: list[Vllm], in_place: bool = False) -> None:
    folder.mkdir(exist_ok=True)
    config = {"peft_type": "LORA", "r": 8, "lora_alpha": 8, "target_modules": ["v_proj"]}
    (folder / "adapter_config.json").write_text(json.dumps(config))
    layer = "base_model.model.model.layers.0.self_attn.v_proj"
    parts = {"lora_A": torch.randn(8, 576), "lora_B": torch.randn(192, 8)}
    tensors = {f"{layer}.{part}.weight": it / 10 for part, it in parts.items()}
    save_file(tensors, folder / "adapter_model.safetensors")
    adapter = {"lora_name": name, "lora_path": str(folder), "load_inplace": in_place}
    post(engines, "/v1/load_lora_adapter", adapter)


def test_an_adapter_that_is_replaced_in_place_gets_no_page_of_the_old_one(
    fleet: Fleet, router: Router, tmp_path: Path
) -> None:
    torch.manual_seed(0)
    load_an_adapter("tuned", tmp_path, fleet.engines)
    assert served(fleet, router, request := salted(user(0, model="tuned"))) == "right"
    # Nor does the same prompt with no adapter get the adapter's pages.
    assert served(fleet, router, request | {"model": "model"}) == "right"
    load_an_adapter("tuned", tmp_path, fleet.engines[1:], in_place=True)
    assert served(fleet, router, salted(request)) == "right"


def test_an_adapter_whose_files_change_while_its_request_waits_fails_only_that(
    fleet: Fleet, tmp_path: Path
) -> None:
    """vLLM keeps one adapter in memory, so the request waits behind another's stream."""
    vllm = fleet.engines[1]
    for name in "changed", "running":
        load_an_adapter(name, tmp_path / name, [vllm])
    long = user(0, model="running", max_tokens=900, ignore_eos=True, stream=True)
    with ThreadPoolExecutor() as pool:
        with HTTP.stream("POST", f"{vllm.url}/v1/chat/completions", json=long) as stream:
            next(_lines := stream.iter_lines())
            waiting = pool.submit(ask, vllm, user(1, model="changed"))
            wait_until(lambda: vllm.metrics().sum("vllm:num_requests_waiting"), "it waited")
            (tmp_path / "changed/adapter_model.safetensors").write_bytes(b"corrupt")
        assert waiting.result().status == 500
    assert ask(vllm, user(1, model="running")).status == 200


def test_a_request_for_an_adapter_with_corrupt_files_is_not_told_to_come_back(
    fleet: Fleet, tmp_path: Path
) -> None:
    api = fleet.gateways[0].api
    for name in "corrupt", "later":
        load_an_adapter(name, tmp_path / name, fleet.engines)
    wait_until(lambda: '"later"' in HTTP.get(f"{api}/v1/models").text, "both were listed")
    (tmp_path / "corrupt/adapter_model.safetensors").write_bytes(b"corrupt")
    error = Stream(plainly(user(1, model="corrupt"))).read(api).error
    assert error in ("model_not_found", "unavailable")


def test_a_prompt_is_scored_beside_other_streams_as_it_is_alone(fleet: Fleet) -> None:
    def scores() -> list[float]:
        body = {"model": "model", "prompt": [*range(100, 120)], "max_tokens": 1}
        reply = HTTP.post(f"{vllm.url}/v1/completions", json=body | {"echo": True, "logprobs": 0})
        return reply.raise_for_status().json()["choices"][0]["logprobs"]["token_logprobs"][1:]

    vllm = fleet.engines[0]
    alone, long = scores(), user(0, max_tokens=500, ignore_eos=True, stream=True)
    with HTTP.stream("POST", f"{vllm.url}/v1/chat/completions", json=long) as stream:
        next(lines := stream.iter_lines())
        assert scores() == pytest.approx(alone, abs=1e-3)
        assert next(lines) is not None


def test_a_reset_of_the_prefix_cache_renames_the_pages(fleet: Fleet) -> None:
    def salt() -> object:
        return prefill_half(fleet.engines[0], user(0))["kv_transfer_params"]["baton_salt"]

    assert (before := salt()) == salt()
    post(fleet.engines[:1], "/reset_prefix_cache")
    assert salt() != before


def test_no_page_or_cached_block_outlasts_a_reload(
    fleet: Fleet, router: Router, other_model: Path
) -> None:
    prefill, decode = fleet.engines
    assert served(fleet, router, request := salted(user(1))) == "right"
    reload([decode], other_model)
    assert served(fleet, router, request) == "error"
    reload([prefill], other_model)
    arrived = decode.fetches("arrived")
    assert served(fleet, router, request) == "right"
    assert decode.fetches("arrived") == arrived + 1


def test_a_reload_ends_a_stream_and_the_next_has_the_new_weights(
    fleet: Fleet, other_model: Path
) -> None:
    def is_served() -> bool:
        return Stream(plainly(user(2))).read(api).finish_reason is not None

    api, decode = fleet.gateways[0].api, fleet.engines[1]
    reload(fleet.engines, other_model)
    wait_until(is_served, "the workers had met their engines again")
    stream = Stream(plainly(chat("Tell a story.", max_tokens=900, ignore_eos=True)))
    with ThreadPoolExecutor() as pool:
        pool.submit(stream.read, api)
        wait_until(lambda: stream.text, "it had begun")
        reload(fleet.engines[::-1], MODEL)
    assert (stream.error, stream.finish_reason) == ("unavailable", None)
    wait_until(is_served, "the workers had met their engines again")
    assert Stream(plainly(user(3))).insist([api]).text == ask(decode, salted(user(3))).text


def test_a_request_for_another_layout_fails(fleet: Fleet) -> None:
    for vllm in fleet.engines:
        own = vllm.sidecar()["layout"]
        asked = [user(0, kv_transfer_params={"baton_layout": it}) for it in (own, f"{own} old")]
        assert [ask(vllm, it).status for it in asked] == [200, 500]


def test_no_page_moves_after_a_call_that_is_not_known_to_keep_the_weights(
    fleet: Fleet, router: Router
) -> None:
    assert served(fleet, router, salted(user(4))) == "right"
    post(fleet.engines[:1], "/collective_rpc", {"method": "reset_weights"})
    assert served(fleet, router, salted(user(4))) == "error"
    assert "cannot identify the weights" in fleet.engines[0].log()
