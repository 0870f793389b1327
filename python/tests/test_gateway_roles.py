"""Elastic roles: each vLLM does both stages, whichever `kv_role` it has, and answers as a plain one.

The tests share a fleet. It begins with one worker, and ends without prefill's vLLM.
"""

import json
import random
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest
from clients import Answer, Json, Judge, ask, at_once, chat, load, prose, salted, user
from fleet import HTTP, running, started, wait_until
from gateway import Fleet, Node, engine, fleet_of

STREAMS_MAX = 4
STORY = chat("Tell me a story about a lighthouse.", max_tokens=60, ignore_eos=True, stream=True)
LONG_PROMPT = chat(f"{prose(600, random.Random(0))}\nWhich animals did I mention?", max_tokens=2)


@pytest.fixture(scope="module")
def fleet(logs: Path) -> Iterator[Fleet]:
    roles = "kv_producer", "kv_both", "kv_consumer"
    engines = [engine(f"vllm-{index}", logs, it) for index, it in enumerate(roles)]
    for vllm in engines:
        vllm.command += ["--max-num-seqs", str(STREAMS_MAX)]
    fleet = fleet_of(engines, 1, "--ttft-objective=1m", roles="elastic")
    with running(*engines, fleet.table), started(fleet.workers[0], *fleet.gateways):
        yield fleet


@pytest.fixture
def whole(fleet: Fleet) -> Iterator[Fleet]:
    with running(*fleet.workers[1:]):
        wait_until(lambda: stages(fleet) == ["prefill", "decode", "decode"], "all had their roles")
        yield fleet


def stages(fleet: Fleet) -> list[str]:
    """Each worker's, which is empty unless it is up."""
    links = HTTP.get(f"{fleet.gateways[0].url}/status").json()["peers"]
    stage_of = {it["name"]: it["stage"] for it in links if it["state"] == "up"}
    return [stage_of.get(it.name, "") for it in fleet.workers]


def answer_to(fleet: Fleet, body: Json) -> Answer:
    gateway: Any = SimpleNamespace(url=fleet.gateways[0].api)
    while (answer := ask(gateway, salted(body))).status == 429:
        time.sleep(0.2)
    return answer


def clients(fleet: Fleet, body: Json, count: int) -> list[Iterator[Answer]]:
    return [iter(lambda: answer_to(fleet, body), None) for _ in range(count)]


def wait_for_tokens(*workers: Node) -> None:
    def count() -> float:
        return sum(it.metric("baton_generation_tokens_total") for it in workers)

    before = count()
    wait_until(lambda: count() > before + 3, "a stream was under way")


def test_the_only_worker_does_both_stages_and_lends_prompts_a_part_of_each_step(
    fleet: Fleet, judge: Judge, logs: Path
) -> None:
    only, members = fleet.workers[0], logs / "members.json"
    # A worker that has never had a peer is not trusted alone while two others are listed.
    listed = members.read_text()
    members.write_text(json.dumps([it for it in json.loads(listed) if it["role"] != "decode"]))
    for node in only, fleet.gateways[0]:
        node.wait_until_ready()
    sidecar = fleet.engines[0].sidecar()
    assert sidecar["has_moved_own_pages"] and not sidecar["has_moved_pages"]
    with load(*clients(fleet, STORY, 1)) as stories:
        wait_for_tokens(only)
        answers = [answer_to(fleet, body) for body in (LONG_PROMPT, user(0))]
    members.write_text(listed)
    judge.expect(stories + answers)
    assert only.metric("baton_passes_lent_total") >= 3


def test_a_decode_turns_to_prefill_while_prompts_queue_and_back_when_streams_need_it(
    whole: Fleet, judge: Judge
) -> None:
    def turned_decode() -> Node | None:
        return dict(zip(stages(whole)[1:], whole.workers[1:], strict=True)).get("prefill")

    def has_done(stage: str, metric: str, worker: Node) -> None:
        wait_until(lambda: stages(whole)[whole.workers.index(worker)] == stage, f"it was {stage}")
        before = worker.metric(metric)
        wait_until(lambda: worker.metric(metric) > before, f"it had work of {stage}")

    with load(*clients(whole, LONG_PROMPT, 3)) as prompts:
        turned = wait_until(turned_decode, "a decode had turned")
        has_done("prefill", "baton_prompt_tokens_total", turned)
    with load(*clients(whole, STORY, STREAMS_MAX + 2)) as stories:
        has_done("decode", "baton_generation_tokens_total", turned)
    judge.expect(prompts + stories)


def test_the_prefill_goes_on_with_the_streams_of_the_lost_decodes(
    whole: Fleet, judge: Judge
) -> None:
    prefill, *decodes = whole.workers
    before = prefill.metric("baton_generation_tokens_total")
    with ThreadPoolExecutor() as pool:
        story = pool.submit(answer_to, whole, STORY)
        wait_for_tokens(*decodes)
        at_once(Node.kill, decodes)
    assert prefill.metric("baton_generation_tokens_total") > before
    judge.expect([story.result(), answer_to(whole, user(1))])


def test_the_decodes_stand_in_for_the_lost_prefill_and_for_its_renderer(
    whole: Fleet, judge: Judge
) -> None:
    whole.engines[0].kill()
    whole.workers[0].kill()
    wait_until(lambda: sorted(stages(whole)) == ["", "decode", "prefill"], "one had turned")
    judge.expect(at_once(lambda it: answer_to(whole, it), [user(2), user(3), LONG_PROMPT]))
    assert HTTP.get(f"{whole.gateways[0].url}/health").is_success
