"""Images and LoRA adapters, through the connector alone and through the gateway.

The tests share a prefill and two decodes, and the last kills one of those.
"""

import base64
import io
import json
import random
import socket
import uuid
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest
import torch
from clients import Answer, Json, ask, at_once, chat, prefill_half, prose, salted, verdict
from fleet import HTTP, Vllm, started, wait_until
from gateway import (
    Fleet,
    Judge,
    Stream,
    admitted,
    answered,
    behind_gateways,
    engine,
    plainly,
    question,
)
from PIL import Image
from safetensors.torch import save_file
from tiny_models import tiny_model

TEXT = prose(70, random.Random(0))


def picture(seed: int, size: tuple[int, int] = (224, 168), format: str = "PNG") -> str:
    """Noise. Those of one size have the same tokens."""
    pixels = random.Random(seed).randbytes(3 * size[0] * size[1])
    return data_url(Image.frombytes("RGB", size, pixels), format)


def data_url(image: Image.Image, format: str = "PNG") -> str:
    image.save(file := io.BytesIO(), format)
    return f"data:image/{format.lower()};base64,{base64.b64encode(file.getvalue()).decode()}"


def text(words: str) -> Json:
    return {"type": "text", "text": words}


def image(url: str, **fields: object) -> Json:
    return {"type": "image_url", "image_url": {"url": url}} | fields


def about(*images: Json, **fields: object) -> Json:
    return chat([text(TEXT), *images, text("What is this?")], ignore_eos=True, **fields)


def save_adapter(folder: Path, seed: int) -> Path:
    folder.mkdir(exist_ok=True)
    config = {"peft_type": "LORA", "r": 8, "lora_alpha": 8, "target_modules": ["v_proj"]}
    (folder / "adapter_config.json").write_text(json.dumps(config))
    layer, rng = "base_model.model.model.layers.0.self_attn.v_proj", torch.manual_seed(seed)
    shapes = {f"{layer}.lora_A.weight": (8, 128), f"{layer}.lora_B.weight": (128, 8)}
    tensors = {name: torch.randn(it, generator=rng) / 4 for name, it in shapes.items()}
    save_file(tensors, folder / "adapter_model.safetensors")
    return folder


def load(name: str, folder: Path, *engines: Vllm) -> None:
    body = {"lora_name": name, "lora_path": str(folder), "load_inplace": True}
    for vllm in engines:
        HTTP.post(f"{vllm.url}/v1/load_lora_adapter", json=body).raise_for_status()


@dataclass
class Rig:
    # It has two adapters, `first` and `second`, which are also in those folders.
    plain: Vllm
    fleet: Fleet
    first: Path
    second: Path

    def __post_init__(self) -> None:
        self.prefill, *self.decodes = self.fleet.engines
        self.apis = [it.api for it in self.fleet.gateways]

    def handed_off(self, request: Json, prefilled: Json | None = None, **truths: object) -> str:
        """By the connector alone. The plain vLLM is asked with those fields changed."""
        handle = prefill_half(self.prefill, prefilled or request)["kv_transfer_params"]
        answer = ask(self.decodes[0], request | {"kv_transfer_params": handle})
        return verdict(answer, ask(self.plain, salted(without_uuids(request | truths))))

    def expect(self, streams: list[Stream], *also: str, **truths: object) -> None:
        judge = Judge(self.plain, self.plain.log_file.with_name("streams.jsonl"))
        for it in streams:
            asked = json.loads(question(it)) | truths
            judge.known[question(it)] = ask(self.plain, salted(without_uuids(asked)))
        judge.expect(streams, *also)

    def recomputed(self, **labels: str) -> float:
        name = "baton_prompts_recomputed_total"
        return sum(it.metrics().sum(name, **labels) for it in self.decodes)

    def arrived(self) -> list[float]:
        return [it.fetches("arrived") for it in self.decodes]

    def wait_for_models(self, name: str, is_listed: bool = True) -> None:
        def names(api: str) -> list[str]:
            return [it["id"] for it in HTTP.get(f"{api}/v1/models").json()["data"]]

        wait_until(lambda: all((name in names(it)) == is_listed for it in self.apis), name)


def without_uuids(request: Json) -> Json:
    return json.loads(json.dumps(request).replace('"uuid"', '"label"'))


@pytest.fixture(scope="module")
def rig(logs: Path) -> Iterator[Rig]:
    options = {"model": tiny_model("images"), "blocks": 10}
    plain, roles = Vllm("plain", logs, **options), ["kv_producer", *["kv_consumer"] * 2]
    # Its path is in vLLM's own name for an image.
    (elsewhere := logs / "model").symlink_to(options["model"])
    engines = [engine("vllm-0", logs, roles[0], **options | {"model": elsewhere})]
    engines += [engine(f"vllm-{i}", logs, roles[i], **options) for i in (1, 2)]
    for vllm in (plain, *engines):
        vllm.command += ["--enable-lora", "--max-lora-rank=8", "--max-num-seqs=8"]
        vllm.command += ["--trust-request-mm-kwargs"]
        vllm.command += ["--limit-mm-per-prompt.video=0", "--max-num-batched-tokens=128"]
        vllm.environment |= {"VLLM_ALLOW_RUNTIME_LORA_UPDATING": "1", "VLLM_SERVER_DEV_MODE": "1"}
    with started(plain), behind_gateways(engines, 2, "--ttft-objective=60s") as fleet:
        plain.wait_until_ready()
        folders = [save_adapter(logs / it, seed) for seed, it in enumerate(["first", "second"])]
        for it in folders:
            load(it.name, it, plain)
        yield Rig(plain, fleet, *folders)


def test_each_image_and_adapter_changes_the_plain_answer(rig: Rig) -> None:
    requests = [about(image(picture(seed))) for seed in (1, 2)]
    requests += [requests[0] | {"model": it} for it in ("first", "second")]
    assert len({ask(rig.plain, it).text for it in requests}) == len(requests)


def test_two_images_under_one_uuid_are_each_handed_off(rig: Rig) -> None:
    before, salt = (rig.arrived()[0], rig.recomputed()), uuid.uuid4().hex
    for seed in 1, 2:
        assert rig.handed_off(about(image(picture(seed), uuid="one"), cache_salt=salt)) == "right"
    assert (rig.arrived()[0], rig.recomputed()) == (before[0] + 2, before[1])
    unsent = ask(rig.prefill, about({"type": "image_url", "image_url": None, "uuid": "one"}))
    assert unsent.status == 400


def test_decode_gets_no_page_of_another_image_or_of_other_options(rig: Rig) -> None:
    request = salted(about(image(picture(3), uuid="one")))
    other_image = request | {"messages": about(image(picture(4), uuid="one"))["messages"]}
    assert rig.handed_off(request, other_image) == "error"
    other_options = request | {"mm_processor_kwargs": {"image_mean": [0.1] * 3}}
    assert rig.handed_off(request, other_options) == "error"
    assert rig.handed_off(other_options) == "right"


def test_tensors_that_a_client_sends_cannot_pass_for_another_image(rig: Rig) -> None:
    def rendered(request: Json) -> Json:
        return HTTP.post(f"{rig.prefill.url}/v1/chat/completions/render", json=request).json()

    request = salted(about(image(picture(5))))
    forged = rendered(request | {"messages": about(image(picture(6)))["messages"]})
    forged["features"]["mm_hashes"] = rendered(request)["features"]["mm_hashes"]
    HTTP.post(f"{rig.prefill.url}/inference/v1/generate", json=forged).raise_for_status()
    assert rig.handed_off(request) == "right"


def test_two_adapters_under_one_name_share_no_page_or_block(rig: Rig, tmp_path: Path) -> None:
    request, before = salted(chat(TEXT, model="tuned")), (rig.arrived()[0], rig.recomputed())
    load("tuned", save_adapter(tmp_path, 0), rig.prefill, rig.decodes[0])
    assert rig.handed_off(request, model="first") == "right"
    assert rig.handed_off(request | {"model": "model"}) == "right"
    assert (rig.arrived()[0], rig.recomputed()) == (before[0] + 2, before[1])

    load("tuned", save_adapter(tmp_path, 1), rig.decodes[0])
    load("tuned", rig.first, rig.prefill)
    assert rig.handed_off(request, model="second") == "right"
    wait_until(lambda: rig.recomputed(cause="adapter") == 1, "it was counted")
    load("tuned", rig.second, rig.prefill)
    assert rig.handed_off(salted(request), model="second") == "right"
    assert rig.arrived()[0] == before[0] + 3


def test_files_that_have_changed_are_never_loaded_under_the_old_name(
    rig: Rig, tmp_path: Path
) -> None:
    request, decode = chat(TEXT, model="changed"), rig.decodes[0]
    first, second = (ask(rig.plain, request | {"model": it}) for it in ("first", "second"))
    load("changed", save_adapter(tmp_path, 0), decode)
    save_adapter(tmp_path, 1)
    assert verdict(ask(decode, request), first) == "right"
    # vLLM has room for one.
    load("evicts", rig.first, decode)
    assert ask(decode, salted(request)).status == 500
    rig.wait_for_models("changed", is_listed=False)
    load("changed", tmp_path, decode)
    assert verdict(ask(decode, request), second) == "right"


def test_a_conversation_with_images_is_prefilled_once(rig: Rig) -> None:
    def cached(stream: Stream) -> int:
        return stream.usage["prompt_tokens_details"]["cached_tokens"]

    def asked(*turns: object, tenant: str = "tenant") -> Stream:
        return Stream(plainly(chat(*turns, ignore_eos=True)), tenant).insist(rig.apis)

    def computed() -> float:
        name = "vllm:prompt_tokens_by_source_total"
        return sum(it.metrics().sum(name, source="local_compute") for it in rig.decodes)

    before, arrived = computed(), sum(rig.arrived())
    start, other = ([text(TEXT), image(picture(it), uuid="one"), text(TEXT)] for it in (7, 8))
    streams = [first := asked(start), asked(other), asked(start, tenant="stranger")]
    more = [
        image(picture(9, (90, 300), "JPEG")),
        image(picture(7)),
        image(picture(1, format="WEBP")),
    ]
    streams.append(asked(start, first.text, more))
    rig.expect(streams)
    # The two images begin in the third block.
    assert [*map(cached, streams[:3])] == [0, 64, 0]
    assert cached(streams[3]) > first.usage["prompt_tokens"] - 32
    wait_until(lambda: computed() >= before + len(streams), "vLLM had counted them")
    assert (computed() - before, sum(rig.arrived()) - arrived) == (len(streams), len(streams))


def test_many_prompts_share_an_encoder_cache_that_holds_two_images(rig: Rig) -> None:
    def asked(number: int) -> Stream:
        parts = [it for seed in range(4) for it in (text(TEXT), image(picture(4 * number + seed)))]
        return Stream(plainly(chat(parts, ignore_eos=True)), f"tenant{number}").insist(rig.apis)

    rig.expect(at_once(asked, range(6)))


def test_every_route_takes_images_also_in_a_tools_result(rig: Rig) -> None:
    urls = [picture(10), picture(11, (100, 100))]
    inputs = [{"type": "input_image", "image_url": it, "detail": "auto"} for it in urls]
    sources = [
        {"type": "base64", "media_type": "image/png", "data": it.split(",")[1]} for it in urls
    ]
    blocks = [{"type": "image", "source": it} for it in sources]
    call = {"id": "1", "type": "function", "function": {"name": "look", "arguments": "{}"}}
    turns = [
        {"role": "user", "content": [text(TEXT), image(urls[0])]},
        {"role": "assistant", "tool_calls": [call]},
        {"role": "tool", "tool_call_id": "1", "content": [text("Here"), image(urls[1])]},
    ]
    items = [
        {"role": "user", "content": [{"type": "input_text", "text": TEXT}, inputs[0]]},
        {"type": "function_call", "call_id": "1", "name": "look", "arguments": "{}"},
        {"type": "function_call_output", "call_id": "1", "output": [inputs[1]]},
    ]
    result = {"type": "tool_result", "tool_use_id": "1", "content": [text("Here"), blocks[1]]}
    messages = [
        {"role": "user", "content": [text(TEXT), blocks[0]]},
        {
            "role": "assistant",
            "content": [{"type": "tool_use", "id": "1", "name": "look", "input": {}}],
        },
        {"role": "user", "content": [result]},
    ]
    for route, body, said in [
        (
            "v1/chat/completions",
            {"messages": turns},
            lambda it: it["choices"][0]["message"]["content"],
        ),
        (
            "v1/responses",
            {"input": items, "max_output_tokens": 8},
            lambda it: it["output"][0]["content"][0]["text"],
        ),
        ("v1/messages", {"messages": messages}, lambda it: it["content"][0]["text"]),
        ("v1/messages/count_tokens", {"messages": messages}, lambda it: it["input_tokens"]),
        ("tokenize", {"messages": turns}, lambda it: it["tokens"]),
    ]:
        body |= {"model": "model", "max_tokens": 8, "temperature": 0}
        ours, theirs = (
            admitted(f"{it}/{route}", body).json() for it in (rig.apis[0], rig.plain.url)
        )
        assert said(ours) == said(theirs), route


def test_an_image_past_a_limit_is_refused_and_no_url_is_fetched(rig: Rig) -> None:
    def blank(side: int) -> Json:
        return image(data_url(Image.new("1", (side, side))))

    def padded(size: int) -> Json:
        start, data = picture(12).split(",")
        file = base64.b64decode(data).ljust(size // 4 * 3, b"\0")
        return image(f"{start},{base64.b64encode(file).decode()}")

    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setblocking(False)
        url = f"http://127.0.0.1:{listener.getsockname()[1]}/a.png"
        for images, status, why in [
            ([image(url)], 400, "no URL is fetched"),
            ([image("data:image/png;base64,AAAA")], 400, "must be a PNG"),
            ([image(picture(1, format="TIFF"))], 400, "must be a PNG"),
            ([image(picture(1)[: 2000 + len("data:image/png;base64,")])], 400, "truncated"),
            ([blank(6000)], 400, "an image may have"),
            ([blank(20_000)], 400, "an image may have"),
            ([blank(5000)] * 6, 400, "pixels in all"),
            ([blank(8)] * 101, 400, "may have 100 images"),
            ([padded((8 << 20) - 2000)], 413, "images may have"),
        ]:
            reply = answered(f"{rig.apis[0]}/v1/chat/completions", about(*images))
            assert (reply.status_code, why in reply.text) == (status, True), reply.text
        with pytest.raises(BlockingIOError):
            listener.accept()
    rig.expect([Stream(plainly(about(padded((8 << 20) - 8000)))).insist(rig.apis)])


@pytest.mark.parametrize("other", [0, 1])
def test_a_request_goes_only_to_workers_with_one_version_of_its_adapter(
    rig: Rig, other: int
) -> None:
    load("routed", rig.first, rig.prefill, rig.decodes[1 - other])
    load("routed", rig.second, rig.decodes[other])
    rig.wait_for_models("routed")
    before = rig.arrived(), rig.recomputed()
    requests = [plainly(salted(chat(TEXT, model="routed", ignore_eos=True))) for _ in range(4)]
    rig.expect(at_once(lambda it: Stream(it).insist(rig.apis), requests), model="first")
    assert (rig.arrived()[other], rig.recomputed()) == (before[0][other], before[1])
    assert admitted(f"{rig.apis[0]}/v1/chat/completions", requests[0]).json()["model"] == "routed"
    for vllm in rig.fleet.engines:
        HTTP.post(f"{vllm.url}/v1/unload_lora_adapter", json={"lora_name": "routed"})
    rig.wait_for_models("routed", is_listed=False)
    assert Stream(requests[0]).read(rig.apis[0]).error == "model_not_found"


def test_a_kept_answer_outlives_its_adapter(rig: Rig) -> None:
    load("brief", rig.first, *rig.fleet.engines)
    rig.wait_for_models("brief")
    request = salted(chat(TEXT, model="brief", ignore_eos=True))

    def post(api, request):
        headers = {"Idempotency-Key": "outlives-its-adapter"}
        return HTTP.post(f"{api}/v1/chat/completions", json=request, headers=headers)

    wait_until(lambda: post(rig.apis[0], request).status_code == 200, "the answer")
    answer = post(rig.apis[0], request).json()
    for vllm in rig.fleet.engines:
        HTTP.post(f"{vllm.url}/v1/unload_lora_adapter", json={"lora_name": "brief"})
    rig.wait_for_models("brief", is_listed=False)
    for api in rig.apis:
        again = post(api, request).json()
        assert (again.get("choices"), again.get("model")) == (answer["choices"], "brief")
        assert post(api, request | {"max_tokens": 1}).status_code == 404


def test_the_base_model_gets_no_adapter_from_another_request_in_its_batch(rig: Rig) -> None:
    load("first", rig.first, *rig.fleet.engines)
    rig.wait_for_models("first")
    requests = [chat(TEXT, model=it, max_tokens=60, ignore_eos=True) for it in ("first", "model")]
    rig.expect(at_once(lambda it: Stream(plainly(salted(it))).insist(rig.apis), requests * 3))


def test_a_decode_encodes_an_image_again_once_a_preemption_has_lost_its_blocks(rig: Rig) -> None:
    decode, reset = rig.decodes[0], "reset_prefix_cache?reset_running_requests=true"

    def was_preempted() -> bool:
        request = salted(about(image(picture(14)), max_tokens=150))
        handle = prefill_half(rig.prefill, request)["kv_transfer_params"]
        body = request | {"kv_transfer_params": handle, "stream": True}
        answer = Answer(f"{decode.url}/v1/chat/completions", body, status=200)
        with HTTP.stream("POST", answer.url, json=body) as response:
            lines = response.iter_lines()
            first = next(lines)
            for route in "pause?mode=keep", reset, "resume":
                HTTP.post(f"{decode.url}/{route}").raise_for_status()
            for line in first, *lines:
                if line.startswith("data: {"):
                    answer.take(json.loads(line.removeprefix("data:")))
        assert verdict(answer, ask(rig.plain, request)) in ("right", "near tie")
        return rig.recomputed(cause="preempted") > before

    before = rig.recomputed(cause="preempted")
    wait_until(was_preempted, "an answer was preempted")


def test_an_image_may_come_again_after_a_reload_of_weights(rig: Rig) -> None:
    request = salted(about(image(picture(15))))
    assert rig.handed_off(request) == "right"
    for vllm in rig.fleet.engines:
        HTTP.post(
            f"{vllm.url}/collective_rpc", json={"method": "reload_weights"}
        ).raise_for_status()
    assert rig.handed_off(request) == "right"
    rig.expect([Stream(plainly(request)).insist(rig.apis)])


def test_an_answer_keeps_its_images_and_its_version_of_an_adapter_when_its_decode_dies(
    rig: Rig,
) -> None:
    left, doomed = rig.decodes
    streams = []
    for name in "kept", "replaced":
        load(name, rig.first, rig.prefill, doomed)
        rig.wait_for_models(name)
        request = about(image(picture(13)), model=name, max_tokens=300)
        streams.append(Stream(plainly(salted(request))))
        wait_until(lambda: streams[-1].read(rig.apis[0], events_max=3).text, "it had begun")
    load("replaced", rig.second, *rig.fleet.engines)
    load("kept", rig.first, left)
    load("last", rig.first, *rig.fleet.engines)
    rig.wait_for_models("last")
    name = "baton_prompts_recomputed_total"
    before = left.metrics().sum(name)
    doomed.kill()
    rig.fleet.workers[-1].kill()
    rig.expect([streams[0].insist(rig.apis[1:])], model="first")
    rig.expect([streams[1].read(rig.apis[1])], "unavailable", "expired", model="first")
    assert left.metrics().sum(name) == before
