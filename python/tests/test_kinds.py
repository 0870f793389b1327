"""A tiny model with each kind of cache that runs on a CPU, beside one plain vLLM."""

import random
import re
import uuid
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest
from clients import chat, prose
from exactly import hand_off, text
from fleet import HTTP, Vllm, signed, started, wait_until
from gateway import Fleet, Judge, Stream, behind_gateways, engine, plainly
from tiny_models import WINDOW_TOKENS, tiny_model
from wrong_cuts import is_wrong_with, with_wrong_cuts

# Each has its flags, its number of groups, and how far a logprob may be from the plain vLLM's.
KINDS = {
    "windows": ([], 6, 1e-4),
    "gated-delta": (["--dtype=bfloat16"], 4, 0.0),
    "mamba2": (["--no-enable-prefix-caching"], 4, 1e-4),
}


@dataclass
class Model:
    name: str
    plain: Vllm
    fleet: Fleet

    def __post_init__(self) -> None:
        self.flags, self.groups, self.tolerance = KINDS[self.name]
        self.prefill, self.decode = self.fleet.engines
        described = HTTP.get(f"{self.decode.url}/baton/engine").json()
        self.block, self.holder = described["block_tokens"], described["tier"]["addresses"]
        self.caches = "--no-enable-prefix-caching" not in self.flags

    def error(self, start: list[int], salt: str) -> tuple[float, list[int]]:
        holder = signed("baton_holder", [self.holder]) | {"baton_wait_ms": 60_000}
        return hand_off(self.plain, self.prefill, self.decode, start, salt, **holder)

    def computed(self) -> float:
        name = "vllm:prompt_tokens_by_source_total"
        return self.decode.metrics().sum(name, source="local_compute")


@pytest.fixture(scope="module", params=KINDS)
def model(request: pytest.FixtureRequest, logs: Path) -> Iterator[Model]:
    name, logs = request.param, logs / request.param
    options = {"model": tiny_model(name), "blocks": 10}
    plain = Vllm("plain", logs, **options)
    engines = [engine(role, logs, role, **options) for role in ("kv_producer", "kv_consumer")]
    for vllm in (plain, *engines):
        vllm.command += [*KINDS[name][0], "--max-num-seqs=8", "--max-model-len=2048"]
    # So it too goes on from a state that an answer has left, which is rounded otherwise.
    plain.command += ["--prefix-cache-retention-interval=None"]
    for vllm in engines:
        with_wrong_cuts(vllm)
    with started(plain), behind_gateways(engines, 1, "--ttft-objective=60s") as fleet:
        plain.wait_until_ready()
        yield Model(name, plain, fleet)


def test_every_length_around_a_blocks_end_cold_warm_and_extended(model: Model) -> None:
    rng, before = random.Random(0), model.computed()
    ends = [model.block, 2 * model.block] + [WINDOW_TOKENS] * (model.name == "windows")
    lengths = [2, 3, *(end + more for end in ends for more in (-2, -1, 0, 1))]
    for length in lengths:
        salt, start = uuid.uuid4().hex, text(length, rng)
        cold, _ = model.error(start, salt)
        warm, sequence = model.error(start, salt)
        extended, _ = model.error(sequence + text(model.block // 2, rng), salt)
        assert max(cold, warm, extended) <= model.tolerance, length
    wait_until(lambda: model.computed() - before >= 3 * len(lengths), "vLLM had counted them", 60)
    assert model.computed() - before == 3 * len(lengths)
    # Some answers passed a block's end, and their next turns began there.
    fetched = model.prefill.metrics().sum("baton_prefix_pages_total", source="remote")
    assert (fetched >= model.groups) == model.caches


def test_a_group_that_is_left_out_or_a_late_cut_is_seen(model: Model) -> None:
    def error() -> float:
        return model.error(text(model.block + 5, rng), uuid.uuid4().hex)[0]

    rng = random.Random(1)
    for fault in [*map(str, range(model.groups)), *["late"] * (model.name != "windows")]:
        assert is_wrong_with(model.decode, fault, error), fault


def test_the_cache_holds_as_much_as_with_no_connector(model: Model) -> None:
    sizes = [re.findall(r"KV cache size: (.*)", it.log()) for it in (model.plain, model.decode)]
    assert sizes[0] and sizes[0] == sizes[1]


def test_a_conversation_through_the_gateway(model: Model) -> None:
    turns, streams = [prose(model.block + 40, random.Random(2))], []
    arrived = model.decode.fetches("arrived")
    for _ in range(3):
        request = plainly(chat(*turns, max_tokens=6))
        streams.append(Stream(request).insist([model.fleet.gateways[0].api]))
        turns += [streams[-1].text, prose(model.block, random.Random(3))]
    Judge(model.plain, model.plain.log_file.with_name("streams.jsonl")).expect(streams)
    assert (streams[-1].usage["prompt_tokens_details"]["cached_tokens"] > 0) == model.caches
    assert model.decode.fetches("arrived") >= arrived + 3
    assert model.decode.metrics().sum("baton_prompts_recomputed_total") == 0


def test_a_prompt_of_one_token_ends_no_engine(model: Model) -> None:
    body = {"model": "model", "prompt": [1000], "max_tokens": 4}
    url, headers = f"{model.fleet.gateways[0].api}/v1/completions", {"Authorization": "Bearer a"}
    response = HTTP.post(url, json=body, headers=headers)
    alone = HTTP.post(f"{model.decode.url}/v1/completions", json=body)
    if model.name == "gated-delta":
        assert response.status_code == 400 and "at least two tokens" in response.text
        assert alone.status_code == 400 and "at least two tokens" in alone.text
    else:
        assert response.status_code == alone.status_code == 200
    assert all(HTTP.get(f"{it.url}/health").is_success for it in model.fleet.engines)
