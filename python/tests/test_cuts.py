"""The one rule, for every kind of cache, on vLLM's real scheduler. See `toy_engine.py`."""

import random
from collections.abc import Iterator
from typing import Any
from unittest import mock

import pytest
from fleet import signed
from toy_engine import BLOCK, WINDOW, Engine, Layer, engines
from vllm import SamplingParams
from vllm.multimodal.inputs import MultiModalFeatureSpec, PlaceholderRange
from vllm.v1.request import Request, RequestStatus

from baton_kv.chunks import Chunks
from baton_kv.cuts import NULL_BLOCK, Page
from baton_kv.media import name_of
from baton_kv.names import Names
from baton_kv.rank import Rank
from baton_kv.saves import Saves

ABORTED = RequestStatus.FINISHED_ABORTED
FULL, STATE = Layer("full"), Layer("state")
SHAPES = {
    "full": [FULL],
    "windows": [Layer("window"), FULL, Layer("window")],
    "only a window": [Layer("window")],
    "chunked": [Layer("chunked"), FULL],
    "states": [STATE, STATE, FULL],
    "only a state": [STATE],
    "compressed": [Layer("full", 2 * BLOCK), Layer("window"), Layer("window", 8)],
    "ring": [FULL, STATE, Layer("ring", 12)],
    "replayed": [Layer("full", 2 * BLOCK), Layer("replayed"), Layer("ring", 8)],
}
LENGTHS = [1, 3, 4, WINDOW, WINDOW + 1, WINDOW + 2]
LENGTHS += [ends + more for ends in (BLOCK, 2 * BLOCK, 6 * BLOCK) for more in (-1, 0, 1, 2)]


def text(length: int) -> list[int]:
    return [random.randrange(3, 40_000) for _ in range(length)]


@pytest.fixture(autouse=True)
def seeded(request: pytest.FixtureRequest) -> None:
    random.seed(request.node.name)


@pytest.fixture(scope="module", params=SHAPES)
def pair(request: pytest.FixtureRequest) -> Iterator[list[Engine]]:
    with engines(2, SHAPES[request.param]) as pair:
        yield pair


def handed_off(pair: list[Engine], prompt: list[int], count: int = 6, **params: Any) -> list[int]:
    """The answer, which must be right, and for which decode must compute one token of the prompt."""
    prefill, decode = pair
    wanted = decode.plainly(prompt, count)
    assert decode.answer(prompt, count, **prefill.prefill(prompt, **params)) == wanted, len(prompt)
    # If its own cache has all of the rest, it loads nothing, and may have a window to rebuild.
    groups = decode.connector.groups
    replayed = 0 if (len(prompt) - 1) % groups.alignment else groups.replay_tokens
    assert decode.computed[decode.last] in (count, count + replayed)
    return wanted


def test_every_length_cold_warm_and_extended(pair: list[Engine]) -> None:
    for length in LENGTHS:
        prompt = text(length)
        handed_off(pair, prompt)
        answer = handed_off(pair, prompt)
        for more in (1, BLOCK - 6, BLOCK + 3):
            handed_off(pair, prompt + answer + text(more))


@pytest.mark.parametrize("options", [{"caches": False}, {"is_async": False}, {"chunk": 7}])
@pytest.mark.parametrize("shape", ["windows", "ring"])
def test_other_schedules(shape: str, options: dict[str, Any]) -> None:
    with engines(2, SHAPES[shape], **options) as pair:
        for length in LENGTHS:
            handed_off(pair, text(length))


def test_prefix_hits_that_end_within_a_block() -> None:
    with engines(2, SHAPES["states"], match_unit=4) as (prefill, decode):
        hits = set()
        for length in range(BLOCK - 2, 3 * BLOCK):
            prompt = text(length)
            for _ in range(3):
                handle, computed = prefill.prefill(prompt), prefill.computed[prefill.last]
                answer = decode.answer(prompt, **handle)
                assert answer == decode.plainly(prompt)
                hits.add((len(prompt) - 1 - computed) % BLOCK)
                prompt = prompt + answer[: random.randrange(7)] + text(random.randrange(3))
        assert hits == {0, 4, 8, 12}


def test_an_answer_is_wrong_if_any_page_is_left_out(pair: list[Engine]) -> None:
    prefill, decode = pair
    groups = decode.connector.groups
    pages = groups.pages(0, 3 * BLOCK + 5)
    for page in pages if len(pages) > 1 else ():
        handle = prefill.prefill(prompt := text(3 * BLOCK + 6))
        decode.evict()
        with mock.patch.object(groups, "pages", return_value=[it for it in pages if it != page]):
            assert decode.answer(prompt, **handle) not in ([], decode.plainly(prompt)), page


@pytest.mark.parametrize("shape", ["states", "only a state"])
def test_an_answer_is_wrong_if_prefill_passes_the_cut(shape: str) -> None:
    with engines(2, SHAPES[shape]) as (prefill, decode):
        with mock.patch.object(Saves, "_shorten"):
            handle = prefill.prefill(prompt := text(BLOCK + 5))
        assert decode.answer(prompt, **handle) not in ([], decode.plainly(prompt))


def test_a_cut_that_is_wrong_by_one_finds_no_page(pair: list[Engine]) -> None:
    prefill, decode = pair
    handle = prefill.prefill(prompt := text(BLOCK + 5))
    assert decode.answer(prompt, **handle, baton_cut=BLOCK + 3) == []
    assert decode.answer([*prompt, 7], **handle) == []


@pytest.mark.parametrize("shape", ["full", "states"])
def test_the_cut_leaves_a_drafter_its_lookahead(shape: str) -> None:
    with engines(2, SHAPES[shape], lookahead=3) as (prefill, decode):
        for length in (5, 6, 2 * BLOCK + 2, 2 * BLOCK + 3, 2 * BLOCK + 4):
            handle = prefill.prefill(prompt := text(length))
            assert decode.plainly(prompt, 1) == decode.answer(prompt, 1, **handle)
            # It cannot begin before the end of a state's block.
            is_past_an_end = shape == "states" and length == 2 * BLOCK + 2
            assert decode.computed[decode.last] == (2 if is_past_an_end else 3)
        # The drafter's part of the last page was made from these tokens too.
        handle = prefill.prefill(prompt := text(2 * BLOCK + 3))
        assert decode.answer([*prompt[:-1], 7], **handle) == []


def test_the_trunk_is_saved_after_each_chunk_and_the_tail_at_the_cut(pair: list[Engine]) -> None:
    prefill, groups = pair[0], pair[0].connector.groups
    prefill.saves.clear()
    request = prefill.add(prompt := text(12 * BLOCK + 5), 1, do_remote_decode=True)
    names = Names(request, prompt, prefill.connector.handle(request)["baton_salt"], 0)
    while not any(it.needed for it in prefill.saves):
        saved = {name for it in prefill.saves for name in it.optional}
        assert saved >= set(map(names.of, groups.trunk(0, request.num_computed_tokens)))
        prefill.step()
    assert len(prefill.saves) > 4
    assert [*prefill.saves[-1].needed] == [*map(names.of, groups.pages(0, len(prompt) - 1))]
    prefill.finish(request)


def test_a_running_request_is_handed_off_at_any_step_and_goes_on(pair: list[Engine]) -> None:
    old, new = pair
    for steps in range(2, BLOCK + 4):
        wanted = old.plainly(prompt := text(2 * BLOCK - 3), 30)
        request = old.add(prompt, 30)
        while request.num_output_tokens < steps:
            old.step()
        handle = old.connector.hand_off(request)
        old.finish(request)
        assert [*request.output_token_ids] == wanted
        logged = handle["baton_cut"] + 1 - len(prompt) + steps % 3
        assert new.answer(prompt + wanted[:logged], 4, **handle) == wanted[logged : logged + 4]
        if handle["baton_cut"] % new.connector.groups.alignment:
            assert new.computed[new.last] == 4 + steps % 3


def hit(engine: Engine, prompt: list[int], **params: Any) -> int:
    """Prefills it, and returns how many tokens were not computed. A decode must get it right."""
    handle = engine.prefill(prompt, **params)
    groups, computed = engine.connector.groups, engine.computed[engine.last]
    engine.evict()
    assert engine.answer(prompt, **handle) == engine.plainly(prompt)
    return len(prompt) - groups.must_stop - computed + groups.replay_tokens


def test_a_later_turn_loads_the_checkpoint_of_an_earlier_one(pair: list[Engine]) -> None:
    prefill, aligned = pair[0], pair[0].connector.groups.aligned
    for length in (4 * BLOCK, 4 * BLOCK + 1, 4 * BLOCK + 2, 5 * BLOCK + 9):
        prefill.prefill(first := text(length))
        prefill.evict()
        assert hit(prefill, first + text(5 * BLOCK)) == aligned(length - 1)


def test_a_later_turn_loads_the_last_answer_from_its_decode(pair: list[Engine]) -> None:
    """vLLM offers no state of an answer (vLLM#56972)."""
    prefill, decode = pair
    if not decode.connector.groups.trunk(0, 4 * BLOCK):
        pytest.skip("only a trunk shows where another pool's checkpoint is")
    for count in (2 * BLOCK, 3 * BLOCK + 3):
        answer = handed_off(pair, first := text(2 * BLOCK + 5), count)
        holder = signed("baton_holder", [decode.worker.get_handshake_metadata().calls])
        found = hit(prefill, first + answer + text(9), **holder, baton_wait_ms=60_000)
        assert found == prefill.connector.groups.aligned(len(first) + count - 1)


def test_a_hit_is_no_deeper_than_every_group_has(pair: list[Engine]) -> None:
    """The second turn's trunk is there, but not its checkpoint (LMCache#4247, vLLM#54302)."""
    prefill, groups = pair[0], pair[0].connector.groups
    prefill.prefill(first := text(4 * BLOCK + 3))
    prefill.prefill(second := first + text(10 * BLOCK))
    prefill.evict()
    has_checkpoints = bool(groups.checkpoint(0, 10 * BLOCK))
    edited = second[: 10 * BLOCK] + text(3 * BLOCK + 3)
    assert hit(prefill, edited) == groups.aligned((4 if has_checkpoints else 10) * BLOCK)


def test_a_prompt_that_is_all_in_the_pool_uses_an_earlier_state(pair: list[Engine]) -> None:
    """A hit of all but one token must not take the state at the prompt's end (vLLM#51094)."""
    prefill = pair[0]
    prefill.prefill((prompt := text(6 * BLOCK)) + text(3))
    prefill.evict()
    assert hit(prefill, prompt) < len(prompt)
    assert hit(prefill, [*prompt, 7]) < len(prompt) + 1


def test_the_null_block_is_neither_saved_nor_loaded(pair: list[Engine]) -> None:
    """vLLM#53084."""
    for it in pair:
        it.saves.clear()
    nulls = [it.memory[NULL_BLOCK].copy() for it in pair]
    answer = handed_off(pair, prompt := text(9 * BLOCK + 1), 2 * BLOCK)
    handed_off(pair, prompt + answer + text(7 * BLOCK))
    orders = [saves for it in pair for saves in it.saves]
    saved = [block for it in orders for block in (it.early | it.needed | it.optional).values()]
    assert saved and NULL_BLOCK not in {id for _, id in saved}
    assert all((it.memory[NULL_BLOCK] == null).all() for it, null in zip(pair, nulls, strict=True))


def test_decode_loads_only_what_its_own_cache_lacks(pair: list[Engine]) -> None:
    """dynamo#12197."""
    (prefill, decode), groups = pair, pair[1].connector.groups
    for more in (1, 2, BLOCK, 5 * BLOCK):
        decode.answer(first := text(4 * BLOCK + 1))
        handle = prefill.prefill(prompt := first + text(more))
        with mock.patch.object(Rank, "begin", autospec=True, side_effect=Rank.begin) as begin:
            assert decode.answer(prompt, **handle) == decode.plainly(prompt)
        pages = groups.pages(groups.aligned(4 * BLOCK), len(prompt) - 1)
        assert len(begin.call_args.args[1].names) == len(pages)


def test_no_loaded_block_is_zeroed(pair: list[Engine]) -> None:
    """On a GPU the zeroing could land after the load (vLLM#48481, vLLM#50696)."""
    prefill, decode = pair
    prompt = text(3 * BLOCK + 5)
    request = decode.add(prompt, **prefill.prefill(prompt))
    decode.step()
    loaded = {id for _, id in decode.last_step.kv_connector_metadata.loads[0].blocks}
    assert not loaded & {*(decode.last_step.new_block_ids_to_zero or ())}
    decode.finish(request)


def test_a_ring_or_partial_block_carries_nothing_of_its_last_owner() -> None:
    with engines(1, SHAPES["replayed"]) as (prefill,):
        prefill.prefill(text(6))
        for group, block in next(it.needed for it in prefill.saves if it.needed).values():
            assert not prefill.memory[block, 5 : prefill.layers[group].block].any()


@pytest.mark.parametrize("shape", ["full", "replayed"])
def test_nor_does_one_of_a_stream_that_is_handed_off(shape: str) -> None:
    with engines(1, SHAPES[shape]) as (decode,):
        request = decode.add(text(2 * BLOCK - 2), 30, baton_stream="")
        while request.num_output_tokens < 3:
            decode.step()
        filled = decode.connector.hand_off(request)["baton_cut"] - 2 * BLOCK
        decode.step()
        orders = decode.saves[-1]
        group, block = [it for it in orders.early.values() if it[0] == 0][-1]
        assert 0 < filled < 4 and not decode.memory[block, 5 : decode.layers[group].block].any()
        decode.finish(request)


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("retention", [0, None])
def test_cancels_and_preemptions_in_small_caches(shape: str, retention: int | None) -> None:
    """Blocks are freed and reused under steps in flight (vLLM#45357), and under saves and loads."""
    options = {"blocks": 40, "prefix_cache_retention_interval": retention}
    with engines(2, SHAPES[shape], **options) as pair:
        prefill, decode = pair
        stems = [text(3 * BLOCK) for _ in range(3)]
        prompts = [random.choice(stems) + text(random.randrange(3 * BLOCK)) for _ in range(40)]
        wanted = [decode.plainly(it, 40) for it in prompts]
        halves = {i: prefill.add(it, 1, do_remote_decode=True) for i, it in enumerate(prompts)}
        answers: dict[int, Request] = {}
        while halves or not all(it.is_finished() for it in answers.values()):
            for engine in pair:
                engine.step()
                if (ids := [*engine.scheduler.requests]) and random.random() < 0.03:
                    engine.scheduler.finish_requests(random.choice(ids), ABORTED)
            for i in [i for i, it in halves.items() if it.is_finished()]:
                if handle := prefill.handles.get(halves.pop(i).request_id):
                    answers[i] = decode.add(prompts[i], 40, **handle)
        for i, it in answers.items():
            count = it.num_output_tokens if it.status == ABORTED else 40
            assert [*it.output_token_ids] == wanted[i][:count]
        assert sum(it.status != ABORTED for it in answers.values()) > 10
        assert any(it.num_preemptions for it in answers.values()) or FULL not in SHAPES[shape]
        # Every checkpoint that was saved meanwhile is right too.
        for prompt, answer in zip(prompts, wanted, strict=True):
            holder = signed("baton_holder", [decode.worker.get_handshake_metadata().calls])
            hit(prefill, prompt + answer, **holder, baton_wait_ms=60_000)


def test_each_prompt_that_decode_computes_again_is_counted_with_its_cause() -> None:
    with engines(2, SHAPES["states"], on_failure="recompute") as pair:
        prefill, decode = pair
        handed_off(pair, text(40))
        handed_off(pair, text(1))
        assert decode.causes == []

        prompts = [text(40) for _ in range(4)]
        wanted = [decode.plainly(it) for it in prompts]
        assert decode.answer(prompts[0], **prefill.prefill(text(40))) == wanted[0]
        scored = prefill.prefill(prompts[1], prompt_logprobs=1)
        assert prefill.computed[prefill.last] == 40
        assert decode.answer(prompts[1], **scored) == wanted[1]
        handle = prefill.prefill(prompts[2])
        assert decode.answer(prompts[2], **handle, prompt_logprobs=1) == wanted[2]
        request = decode.add(prompts[3], **prefill.prefill(prompts[3]))
        while not request.num_output_tokens:
            decode.step()
        decode.scheduler.running.remove(request)
        decode.scheduler._preempt_request(request, 0)
        decode.finish(request)
        assert [*request.output_token_ids] == wanted[3]
        assert decode.causes == ["load_failed", "not_handed_off", "prompt_logprobs", "preempted"]


def test_a_stream_holds_what_admission_counts_or_a_little_less(pair: list[Engine]) -> None:
    prefill, decode = pair
    footprint, pool = (
        decode.connector.groups.footprint(),
        decode.scheduler.kv_cache_manager.block_pool,
    )
    size, full, windows, windows_max, fixed = footprint.values()
    for length in (5, 20 * BLOCK):
        prompt, spare = text(length), []
        request = decode.add(prompt, 5 * BLOCK, **prefill.prefill(prompt))
        while not request.is_finished():
            blocks = -(-(request.num_tokens + 1) // size)
            counted = fixed + full * blocks + min(windows * blocks, windows_max)
            spare.append(counted - (pool.num_gpu_blocks - 1 - pool.get_num_free_blocks()))
            decode.step()
        decode.finish(request)
        assert 0 <= min(spare) <= len(decode.layers)


def with_an_image(tokens: int, offset: int, length: int) -> Request:
    image = MultiModalFeatureSpec(None, "image", name_of("red"), PlaceholderRange(offset, length))
    sampling = SamplingParams(extra_args={"kv_transfer_params": {"do_remote_decode": True}})
    return Request("id", text(tokens), sampling, None, mm_features=[image])


def test_an_image_is_in_the_name_of_each_page_from_its_first_token_on() -> None:
    def names(image: str) -> list[str]:
        request.mm_features[0].identifier = name_of(image)
        named = Names(request, request.all_token_ids, "", 0)
        return [named.of(Page(end, 0, 0, 0)) for end in (32, 40, 41, 64, 99)]

    request = with_an_image(100, 40, 30)
    assert [*map(str.__eq__, names("red"), names("blue"))] == [True, True, False, False, False]


def test_no_state_is_cut_and_no_chunk_ends_within_an_image() -> None:
    with engines(1, [STATE, FULL]) as (engine,):
        engine.connector.on_new_request(request := with_an_image(100, 40, 60))
        assert (engine.connector.handle(request)["baton_cut"], request.num_tokens) == (0, 100)
    with engines(1, [FULL]) as (engine,):
        engine.config.scheduler_config.disable_chunked_mm_input = True
        Chunks(engine.scheduler).allow(request := with_an_image(100, 40, 30), 16)
        ends = [
            it + engine.scheduler._reserve_prefill_lookahead(request, it, 60)
            for it in (0, 32, 40, 70)
        ]
        assert ends == [16, 70, 70, 86]


def test_a_handle_lists_blocks_as_llm_ds_coordinator_demands() -> None:
    with engines(1, [FULL]) as (engine,):
        assert engine.prefill(text(3))["remote_block_ids"] == [[0]]
