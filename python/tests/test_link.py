"""The engine's side of the link, for every kind of cache, on vLLM's real scheduler. See `toy_engine.py`."""

import random
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace

import pytest
from test_cuts import SHAPES, text
from toy_engine import BLOCK, Engine, Layer, engines
from vllm.lora.request import LoRARequest
from vllm.v1.request import Request

from baton_kv import engine as orders
from baton_kv.cached import Cached, label, label_blocks_of
from baton_kv.chunks import Chunks
from baton_kv.pauses import Pauses
from baton_kv.secret import proofs

BLOCKS = 120


class Attached:
    """An engine as its worker drives it, and what that has been told of each cache's slots."""

    def __init__(self, engine: Engine) -> None:
        self.engine, self.chunks = engine, Chunks(engine.scheduler)
        orders.preempt_requests(engine.scheduler, self.chunks.gives_way, len)
        self.blocks = engine.scheduler.kv_cache_manager.block_pool
        self.cached = engine.connector._cached = Cached(self.blocks, engine.connector.groups)
        self.slots: dict[bool, dict[int, int | None]] = {False: {}, True: {}}

    def start(self, tokens: list[int]) -> Request:
        job = self.engine.add(tokens, 1, random.randbytes(16).hex(), do_remote_decode=True)
        label_blocks_of(job)
        return job

    def advance(self, request: Request, tokens: int) -> None:
        self.chunks.allow(request, tokens)
        for _ in range(1000):
            self.engine.step()
            if request.is_finished():
                return self.chunks.remove(request)
            if self.chunks.take_ended():
                return None
        raise AssertionError("its chunk never ended")

    def labels(self, is_pool: bool) -> set[int]:
        for report in (it["Cached"] for it in self.cached.take_reports()):
            kept = {} if report["is_emptied"] else self.slots[report["is_pool"]]
            self.slots[report["is_pool"]] = kept | dict(report["slots"])
        return set(self.slots[is_pool].values()) - {None}


@pytest.fixture(params=SHAPES)
def prefill(request: pytest.FixtureRequest) -> Iterator[Attached]:
    random.seed(request.node.name)
    with engines(1, SHAPES[request.param], blocks=BLOCKS) as [engine]:
        yield Attached(engine)


def test_prompts_take_turns_by_chunks_of_any_size_and_are_handed_off_right(
    prefill: Attached,
) -> None:
    """Together they need more blocks than there are, so those that wait must give way."""
    engine, prompts = prefill.engine, [text(random.randrange(300, 400)) for _ in range(9)]
    requests = []
    for prompt in prompts:
        requests.append(prefill.start(prompt))
        prefill.advance(requests[-1], 250)
    while waiting := [it for it in requests if not it.is_finished()]:
        before, request = dict(engine.computed), random.choice(waiting)
        prefill.advance(request, tokens := random.choice([1, 7, BLOCK, 100]))
        done = {id: it - before[id] for id, it in engine.computed.items() if it != before[id]}
        assert done.keys() == {request.request_id}
        assert done[request.request_id] < tokens + engine.connector.groups.alignment
    with engines(1, engine.layers) as [decode]:
        for prompt, request in zip(prompts, requests, strict=True):
            handle = engine.handles[request.request_id]
            assert decode.answer(prompt, salt=request.cache_salt, **handle) == decode.plainly(
                prompt
            )


def test_a_stream_moves_though_its_salt_named_a_block_that_it_has_since_filled() -> None:
    with engines(2, SHAPES["full"]) as [old, new]:
        wanted = old.plainly(prompt := text(15), 3 * BLOCK)
        label_blocks_of(request := old.add(prompt, 3 * BLOCK, "0" * 32))
        while request.num_output_tokens < 2 * BLOCK:
            old.step()
        handle = old.connector.hand_off(request)
        old.finish(request)
        new.connector._pauses, logged = Pauses(), handle["baton_cut"] + 1 - len(prompt)
        answer = new.answer(prompt + wanted[:logged], 4, salt="1" * 32, **handle)
        assert (answer, new.computed[new.last]) == (wanted[logged : logged + 4], 4)


def test_streams_that_are_held_make_no_token_and_then_go_on_right(prefill: Attached) -> None:
    engine, prompts = prefill.engine, [text(random.randrange(10, 40)) for _ in range(3)]
    streams = [engine.add(it, 40, random.randbytes(16).hex()) for it in prompts]
    while not all(it.is_finished() for it in streams):
        held = {it for it in streams if it.num_output_tokens and random.random() < 0.5}
        prefill.chunks.hold(held)
        engine.step()
        assert not {it.request_id for it in held} & engine.last_step.num_scheduled_tokens.keys()
    for prompt, stream in zip(prompts, streams, strict=True):
        assert [*stream.output_token_ids] == engine.answer(prompt, 40, salt="0" * 32)


def test_each_cache_is_reported_as_it_fills_and_evicts(prefill: Attached) -> None:
    engine, groups = prefill.engine, prefill.engine.connector.groups
    end = groups.aligned(21 * BLOCK)

    def compute() -> set[int]:
        """Returns the labels that a hit on its whole blocks needs at their end."""
        prefill.advance(request := prefill.start(text(end + 5)), 1000)
        engine.finish(request)
        engine.settle()
        return {label(request, end, it.number) for it in groups.all if it.is_cached}

    first = compute()
    assert first <= prefill.labels(False) and first <= prefill.labels(True)
    for is_pool, slots in [(False, BLOCKS), (True, 1000)]:
        for _ in range(slots):
            if not first & prefill.labels(is_pool):
                break
            latest = compute()
        assert not first & prefill.labels(is_pool) and latest <= prefill.labels(is_pool)
        told = {id for id, it in prefill.slots[False].items() if it is not None}
        kept = {it.block_id for it in prefill.blocks.blocks if it.block_hash is not None}
        # Only every second block of 8 tokens ends with one of the gateway's.
        assert told < kept if Layer("window", 8) in engine.layers else told == kept
    engine.scheduler.reset_prefix_cache()
    assert not prefill.labels(False) and not prefill.labels(True)


def test_the_pool_evicts_a_prompt_that_another_machine_keeps_before_an_older_one() -> None:
    with engines(1, [Layer("full")], blocks=BLOCKS) as [engine]:
        prefill = Attached(engine)

        def compute() -> Request:
            """Each chunk is saved before the next. A page that is still on its way is not touched again."""
            request = prefill.start(text(20 * BLOCK + 5))
            while not request.is_finished():
                prefill.advance(request, 3 * BLOCK)
                engine.settle()
            engine.finish(request)
            engine.settle()
            return request

        def is_pooled(request: Request, blocks: int) -> bool:
            return label(request, blocks * BLOCK, 0) in prefill.labels(True)

        older, spare, _ = compute(), compute(), compute()
        engine.connector.set_spare(spare, 5 * BLOCK)
        while is_pooled(spare, 6):
            compute()
        assert is_pooled(older, 1) and is_pooled(spare, 5) and not is_pooled(spare, 20)


def test_a_secret_gives_the_proofs_of_a_node(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """`crates/runtime/src/secret.rs` has the same."""
    monkeypatch.setenv("BATON_SECRET_FILE", str(file := tmp_path / "secret"))
    for lines, wanted in [("salt old\nnew\nold\n", ["40f4", "c8a8"]), ("old\n", ["c8a8"])]:
        file.write_text(lines)
        assert [it.hex()[:4] for it in proofs(b"fingerprint")] == wanted


def test_prompts_that_take_turns_never_have_more_adapters_than_a_step_may() -> None:
    with engines(1, [Layer("full")]) as (engine,):
        attached, engine.scheduler.lora_config = Attached(engine), SimpleNamespace(max_loras=1)
        prompts = []
        for number in 1, 2:
            prompts.append(it := attached.start(text(2 * BLOCK + 1)))
            it.lora_request = LoRARequest(f"tuned{number}", number, "folder")
            attached.advance(it, BLOCK)
            assert it.num_computed_tokens == BLOCK
        for it in prompts:
            attached.chunks.allow(it, 4 * BLOCK)
        engine.finish(*prompts)
