"""One vLLM that hands prompts to itself. It is quick enough to run on every version.

It has no prefix cache, so it is its own judge when it is given no `kv_transfer_params`.
"""

import json
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest
from clients import Json, Judge, ask, chat, prefill_half, user
from fleet import HTTP, VERSION, Vllm, running, wait_until
from gateway import CITY, engine
from link import Link
from scenarios import last_tokens_only

from baton_kv.params import JOB_PREFIX
from baton_kv.sessions import Unproven


@pytest.fixture(scope="module")
def vllm(logs: Path) -> Iterator[Vllm]:
    vllm = engine("vllm", logs, "kv_both")
    vllm.command += ["--no-enable-prefix-caching"]
    with running(vllm):
        assert HTTP.get(f"{vllm.url}/version").json()["version"].startswith(VERSION)
        yield vllm


@pytest.fixture(scope="module")
def judge(vllm: Vllm, logs: Path) -> Judge:
    return Judge(vllm, logs / "record.jsonl")


@pytest.fixture
def link(vllm: Vllm) -> Iterator[Link]:
    with closing(Link(vllm)) as link:
        yield link
    wait_until(lambda: not vllm.metrics().sum("vllm:kv_cache_usage_perc"), "its jobs had ended", 60)


def short(number: int) -> Json:
    return user(number, max_tokens=5)


def test_a_prompt_is_handed_on(vllm: Vllm, judge: Judge) -> None:
    judge.expect([ask(vllm, short(0))])
    request = prefill_half(vllm, short(0))
    with last_tokens_only(vllm) as answers:
        answers.append(ask(vllm, request))
    judge.expect(answers)


def test_swapped_parameters_give_an_error(vllm: Vllm, judge: Judge) -> None:
    params = prefill_half(vllm, short(1))["kv_transfer_params"]
    assert judge([ask(vllm, short(0) | {"kv_transfer_params": params})]) == {"error": 1}


def test_the_parameters_cannot_replace_a_prompt(vllm: Vllm, judge: Judge) -> None:
    other = {"model": "model", "messages": short(1)["messages"]}
    forged = {"prompt_token_ids": HTTP.post(f"{vllm.url}/tokenize", json=other).json()["tokens"]}
    handed_on = prefill_half(vllm, short(0))["kv_transfer_params"]
    requests = [short(0) | {"kv_transfer_params": it | forged} for it in ({}, handed_on)]
    judge.expect([ask(vllm, it) for it in requests])


def test_a_client_may_choose_an_id_like_a_workers(vllm: Vllm) -> None:
    body = {"model": "model", "input": "word " * 30, "max_output_tokens": 1}
    body |= {"request_id": f"{JOB_PREFIX}1", "kv_transfer_params": {"do_remote_decode": True}}
    assert HTTP.post(f"{vllm.url}/v1/responses", json=body).status_code == 200


def test_an_answer_follows_its_grammar(vllm: Vllm) -> None:
    format = {"type": "json_schema", "json_schema": {"name": "city", "schema": CITY}}
    answer = ask(vllm, chat("Name a city, in JSON.", max_tokens=30, response_format=format))
    assert json.loads(answer.text)["city"] in ("London", "Paris", "Rome")


def test_what_batons_worker_asks_of_the_engine(vllm: Vllm) -> None:
    def ending(**params: object) -> tuple[int, str | None]:
        answer = ask(vllm, user(0, max_tokens=1, kv_transfer_params=params))
        return answer.status, answer.finish_reason

    assert len(HTTP.get(f"{vllm.url}/baton/engine").json()["agents"]) == 1
    assert ending(baton_layout=vllm.sidecar()["layout"]) == (200, "length")
    assert ending(baton_layout="another") == (500, None)
    assert ending(baton_sample=True) == (200, "abort")


def test_the_link_is_only_for_a_worker_with_the_secret(vllm: Vllm) -> None:
    with pytest.raises(Unproven):
        Link(vllm, "another secret")


def test_a_prompt_advances_only_as_it_is_allowed(vllm: Vllm, link: Link) -> None:
    def counts() -> list[float]:
        names = "generation_tokens_total", "time_to_first_token_seconds_count"
        return [vllm.metrics().sum(f"vllm:{it}") for it in names]

    prompt, before = [*range(100, 200)], counts()
    job = link.prefill(prompt, chunk=40)
    assert link.next(job) == {"Computed": {"tokens": 40, "cached_tokens": 0}}
    whole = link.answer(link.start(prompt, {}, max_tokens=6, ignore_eos=True))
    link.order(job=job, advance=7)
    assert link.next(job) == {"Computed": {"tokens": 47, "cached_tokens": 0}}
    link.order(job=job, advance=1000)
    handle = json.loads(link.next(job)["Staged"]["handle"])
    fetched = vllm.fetches("arrived")
    assert link.answer(link.start(prompt, handle, max_tokens=6, ignore_eos=True)) == whole
    assert vllm.fetches("arrived") == fetched + 1
    wait_until(lambda: counts() == [before[0] + 13, before[1] + 3], "vLLM had counted them", 60)


def test_a_stream_that_is_held_sits_out_steps_and_draws_as_before(vllm: Vllm, link: Link) -> None:
    params = {"ignore_eos": True, "temperature": 1, "seed": 7}
    before = vllm.metrics().sum("vllm:num_preemptions_total")
    held = link.start([*range(300, 310)], {}, max_tokens=1000, **params)
    tokens = link.next(held)["Tokens"][0]
    link.order(hold=[held])
    other = link.start([*range(400, 410)], {}, max_tokens=12, ignore_eos=True)
    link.next(other)
    made = len(link.events[held])
    link.answer(other)
    assert len(link.events[held]) == made
    link.order(hold=[])
    tokens += [link.next(held)["Tokens"][0][0] for _ in range(made + 8)]
    link.order(job=held, stop=True)
    assert (
        link.answer(link.start([*range(300, 310)], {}, max_tokens=len(tokens), **params)) == tokens
    )
    assert vllm.metrics().sum("vllm:num_preemptions_total") == before


def test_prompts_that_wait_give_their_blocks_to_one_that_may_run(vllm: Vllm, link: Link) -> None:
    """Of vLLM's 99 blocks, each is likely to need 32."""
    jobs, before = [], vllm.metrics().sum("vllm:num_preemptions_total")
    for token in range(4):
        jobs.append(link.prefill([token] * 1000, chunk=750))
        assert link.next(jobs[-1])["Computed"]["tokens"] == 750
    link.order(job=jobs[0], advance=1000)
    assert "Staged" in link.next(jobs[0])
    wait_until(
        lambda: vllm.metrics().sum("vllm:num_preemptions_total") > before, "one gave way", 60
    )


@pytest.mark.parametrize(
    ("tokens", "params"),
    [([1], {"top_p": 2}), ([1], {"seed": 1 << 70}), ([10**6], {}), ([1] * 1024, {})],
)
def test_the_link_rejects_what_vllm_would(link: Link, tokens: list[int], params: Json) -> None:
    assert "Rejected" in link.next(link.start(tokens, {}, max_tokens=1, **params))
    assert len(link.answer(link.start([1], {}, max_tokens=1))) == 1


def test_a_step_has_only_as_much_of_a_prompt_as_is_lent(link: Link) -> None:
    link.order(lend=0)
    prompt = link.prefill([*range(100, 200)], chunk=1000)
    link.answer(link.start([1, 2, 3], {}, max_tokens=8, ignore_eos=True))
    assert not link.events[prompt]
    stream = link.start([1, 2, 3], {}, max_tokens=100, ignore_eos=True)
    link.next(stream)
    link.order(lend=10)
    assert "Staged" in link.next(prompt) and len(link.events[stream]) >= 9


def test_the_link_says_whether_the_request_the_transfer_or_the_engine_failed(link: Link) -> None:
    prompt = [*range(100, 200)]
    handle = json.loads(link.next(link.prefill(prompt))["Staged"]["handle"])
    assert link.next(link.start(prompt[::-1], handle, max_tokens=1)) == {"Failed": "Transfer"}
    job = link.start(prompt, {"baton_layout": "another"}, max_tokens=1)
    assert link.next(job) == {"Failed": "Engine"}
    job = link.start(prompt, {"baton_logged": 1}, max_tokens=1, structured_outputs={"regex": "Z"})
    assert "does not keep to its grammar" in link.next(job)["Rejected"]
