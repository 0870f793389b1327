"""A late copy is a late write. These are on vLLM's real scheduler: see `toy_engine.py`."""

import random
import threading
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from typing import Any
from unittest import mock

import pytest
from fleet import HTTP, SECRET, wait_until
from late_streams import Event, held, late_streams
from test_cuts import ABORTED, SHAPES, text
from toy_engine import BLOCK, Engine, engines
from vllm.v1.request import Request

from baton_kv import copy, rank

PAGE_BYTES = 128


@contextmanager
def late_pair(shape: str, **options: Any) -> Iterator[list[Engine]]:
    """Batches have two pages and pieces three, so that a prompt has several of each."""
    random.seed(shape)
    with (
        late_streams(),
        mock.patch.object(copy, "BATCH_BYTES", 2 * PAGE_BYTES),
        mock.patch.object(rank, "PIECE_BYTES_MIN", 3 * PAGE_BYTES),
        engines(2, SHAPES[shape], on_failure="recompute", **options) as pair,
    ):
        yield pair


def sidecar(engine: Engine) -> Any:
    return engine.worker._rank.supervisor.sidecar


def pages_in_use(engine: Engine) -> int:
    wait_until(lambda: sidecar(engine).process.poll() is None, "it had a sidecar")
    pages = HTTP.get(f"http://{sidecar(engine).admin}/status").json()["pages"]
    return sum(pages[it] for it in ("receiving", "live", "quarantined"))


def blocks_in_use(engine: Engine) -> int:
    pool = engine.scheduler.kv_cache_manager.block_pool
    return pool.num_gpu_blocks - 1 - pool.get_num_free_blocks()


def expect_no_leak(engine: Engine) -> None:
    def is_idle() -> bool:
        engine.step()
        return not (blocks_in_use(engine) or engine.scheduler.requests or pages_in_use(engine))

    wait_until(is_idle, "every block and page was back", 60)
    assert not engine.worker._rank._loads and not engine.worker._rank.saving.under_way()


def promised(prefill: Engine, prompt: list[int]) -> tuple[Request, dict[str, Any]]:
    """Its handle can be used at once, as behind Baton's gateway."""
    request = prefill.add(prompt, 1, do_remote_decode=True)
    prefill.connector.promises.make_for_prompt(request)
    return request, prefill.connector.handle(request)


def wrong_answers(pair: list[Engine], victim: Engine | None = None) -> int:
    """Of prompts in caches that they overflow, with aborts. Half are pulled as they are computed."""
    prefill, decode = pair
    stems = [text(3 * BLOCK) for _ in range(3)]
    prompts = [random.choice(stems) + text(random.randrange(5 * BLOCK)) for _ in range(60)]
    wanted = [decode.plainly(it, 40) for it in prompts]
    halves, answers = {}, dict[int, Request]()
    for i, prompt in enumerate(prompts):
        halves[i], handle = promised(prefill, prompt)
        if i % 2:
            answers[i] = decode.add(prompt, 40, **handle)
    while halves or not all(it.is_finished() for it in answers.values()):
        for engine in pair:
            engine.step()
        for i in [i for i, it in halves.items() if it.is_finished()]:
            handle = prefill.handles.get(halves.pop(i).request_id)
            if handle and i not in answers:
                answers[i] = decode.add(prompts[i], 40, **handle | {"baton_promise": None})
            if random.random() < 0.2:
                engine = random.choice(pair)
                ids = [*engine.scheduler.requests][:6]
                engine.scheduler.finish_requests(random.sample(ids, min(1, len(ids))), ABORTED)
            if victim and len(halves) == 10:
                sidecar(victim).process.kill()
    assert sum(it.status != ABORTED for it in answers.values()) > 30
    counts = {i: it.num_output_tokens if it.status == ABORTED else 40 for i, it in answers.items()}
    return sum([*it.output_token_ids] != wanted[i][: counts[i]] for i, it in answers.items())


@pytest.mark.parametrize(
    ("shape", "caches", "victim"),
    [("full", True, 0), ("full", False, 1), ("windows", True, 1), ("ring", True, 0)],
)
def test_aborts_preemptions_and_a_sidecars_death_give_no_wrong_token_and_leak_nothing(
    shape: str, caches: bool, victim: int
) -> None:
    with (
        mock.patch.object(copy, "ASIDE_BYTES", 12 * PAGE_BYTES),
        late_pair(shape, blocks=40, caches=caches) as pair,
    ):
        assert wrong_answers(pair, pair[victim]) == 0
        for engine in pair:
            expect_no_leak(engine)


def test_answers_are_wrong_without_the_wait_for_an_event() -> None:
    with late_pair("full", blocks=40) as pair, mock.patch.object(Event, "synchronize"):
        assert wrong_answers(pair) > 0


@pytest.mark.parametrize("is_protected", [True, False])
@pytest.mark.parametrize("shape", ["full", "states"])
def test_steps_go_on_and_reuse_blocks_that_wait_to_be_saved(shape: str, is_protected: bool) -> None:
    sabotage = nullcontext() if is_protected else mock.patch.object(copy.Copier, "set_aside")
    with late_pair(shape, blocks=30) as (prefill, decode), sabotage:
        with held():
            handle = prefill.prefill(prompt := text(5 * BLOCK + 3))
            for _ in range(8):
                prefill.plainly(text(8 * BLOCK))
        assert (decode.answer(prompt, **handle) == decode.plainly(prompt)) == is_protected
        assert not decode.causes


def test_an_aborted_load_keeps_its_blocks_and_pages_until_its_copy_has_ended() -> None:
    with late_pair("full") as (prefill, decode):
        handle = prefill.prefill(prompt := text(3 * BLOCK + 1))
        expect_no_leak(prefill)
        with held():
            request = decode.add(prompt, **handle)
            decode.step()
            [load] = decode.worker._rank._loads[request.request_id]
            wait_until(lambda: any(it.running() for it in load._copies or ()), "a copy began", 60)
            decode.scheduler.finish_requests(request.request_id, ABORTED)
            assert decode.plainly(prompt, 20) == prefill.plainly(prompt, 20)
            assert (blocks_in_use(decode), pages_in_use(decode)) == (3, 3)
        expect_no_leak(decode)


def test_a_prompts_first_pieces_are_loaded_before_its_last_chunk_is_computed() -> None:
    with late_pair("full") as (prefill, decode):
        half, handle = promised(prefill, prompt := text(12 * BLOCK + 1))
        request, loads = decode.add(prompt, **handle), decode.worker._rank._loads

        def pieces_left() -> int:
            decode.step()
            return len(loads[request.request_id])

        assert pieces_left() == 4
        while half.num_computed_tokens < 9 * BLOCK:
            prefill.step()
        wait_until(lambda: pieces_left() == 1, "three of four pieces were loaded", 60)
        prefill.finish(half)
        decode.finish(request)
        assert [*request.output_token_ids] == decode.plainly(prompt) and not decode.causes


def test_a_new_sidecar_serves_while_its_pool_is_being_pinned(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setenv("BATON_SECRET", SECRET)
    with late_pair("full") as (prefill, decode):
        is_pinned, supervisor = threading.Event(), prefill.worker._rank.supervisor
        supervisor._try_to_pin = lambda _: is_pinned.wait()
        (old := sidecar(prefill)).process.kill()
        try:
            wait_until(lambda: sidecar(prefill) is not old, "it was replaced", 60)
            handle = prefill.prefill(prompt := text(3 * BLOCK))
            assert decode.answer(prompt, **handle) == decode.plainly(prompt) and not decode.causes
        finally:
            is_pinned.set()
