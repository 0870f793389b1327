"""An answer goes on from its log with the state that those tokens give, and none is drawn again."""

import json
import re
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from clients import Json, chat
from fleet import HTTP, MODEL, wait_until
from gateway import Fleet, Stream, behind_gateways, engine, plainly
from test_gateway_reasoning import CAN_ECHO, OPENING, UNTHINKING, choice, respell

# The ids that `respell` gives them.
END_OF_TURN, END_THINK = 2, 4
TRIP = {"type": "array", "items": {"enum": ["London", "Paris", "Rome"]}, "minItems": 4}
TRIP |= {"maxItems": 4}
LETTERS = {"structured_outputs": {"regex": "[a-z ]{4}1[a-z ]{9}2[a-z ]{3}"}}
QUESTION = plainly(chat("Say: la la la la la la la la la la.", max_tokens=24)) | UNTHINKING
THINKING = {"chat_template_kwargs": {"opening": "<think>"}, "logit_bias": {END_OF_TURN: -100}}
BUDGET = THINKING | {"thinking_token_budget": 7}
STATES: dict[str, Json] = {
    "none": {},
    "presence": {"presence_penalty": 2},
    "frequency": {"frequency_penalty": 2},
    "repetition": {"repetition_penalty": 1.5},
    "min_tokens": {"min_tokens": 9, "logit_bias": {END_OF_TURN: 100}},
    "bad_words": {"bad_words": ["la la la"]},
    "regex": LETTERS,
    "schema": {"structured_outputs": {"json": TRIP}},
    "budget": BUDGET,
    "budget and regex": BUDGET | LETTERS,
}


@pytest.fixture(scope="module")
def fleet(logs: Path, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Fleet]:
    respell(model := tmp_path_factory.mktemp("model"))
    roles = "kv_producer", "kv_consumer", "kv_consumer"
    engines = [engine(f"vllm-{index}", logs, it, model=model) for index, it in enumerate(roles)]
    for vllm in engines:
        vllm.command += ["--reasoning-parser", "qwen3"]
        vllm.command += ["--chat-template", (MODEL / "chat_template.jinja").read_text() + OPENING]
        vllm.command += ["--logits-processors", "parrot:Dice"] * CAN_ECHO
        vllm.environment["PYTHONPATH"] += f":{Path(__file__).parent}"
    with behind_gateways(engines, 1, "--ttft-objective=1m") as fleet:
        yield fleet


def outliving_its_decode(fleet: Fleet, body: Json) -> Stream:
    stream = Stream(body)
    with ThreadPoolExecutor() as pool:
        pool.submit(wait_until, lambda: stream.read(fleet.gateways[0].api).status != 429, "room")
        wait_until(lambda: len(stream.event_ids) > 5 or stream.status > 429, "it was under way")
        doomed = max(fleet.workers[1:], key=lambda it: it.metric("baton_streams"))
        doomed.kill()
        assert not stream.finish_reason
    doomed.start()
    doomed.wait_until_ready()
    wait_until(
        lambda: fleet.gateways[0].metric("baton_workers", stage="decode") == 2, "it was back"
    )
    assert stream.finish_reason and not stream.error, stream
    return stream


@pytest.mark.skipif(not CAN_ECHO, reason="this version of vLLM cannot load `parrot`")
def test_an_answer_with_state_outlives_its_decode_though_it_would_be_drawn_otherwise(
    fleet: Fleet,
) -> None:
    pattern = "1[a-h]{80}2"
    body = plainly(chat("Roll", max_tokens=100, temperature=1, presence_penalty=1)) | UNTHINKING
    stream = outliving_its_decode(fleet, body | {"structured_outputs": {"regex": pattern}})
    assert re.fullmatch(pattern, stream.text) and stream.finish_reason == "stop"


@pytest.mark.parametrize(
    "fields",
    [
        {"frequency_penalty": 2, "min_tokens": 70, "logit_bias": {END_OF_TURN: 100}},
        THINKING | {"thinking_token_budget": 60} | LETTERS,
    ],
    ids=min,
)
def test_a_greedy_answer_that_outlives_its_decode_is_plain_vllms(
    fleet: Fleet, fields: Json
) -> None:
    body = QUESTION | {"max_tokens": 90} | fields
    stream = outliving_its_decode(fleet, body)
    plain = choice(fleet.engines[0].url, "chat/completions", body)
    assert stream.text == (plain["message"]["content"] or "")
    assert stream.reasoning.strip() == (plain["message"].get("reasoning") or "").strip()


@pytest.mark.parametrize("name", STATES)
def test_a_greedy_answer_is_the_same_from_every_length_of_its_log(fleet: Fleet, name: str) -> None:
    """It asks a decode's vLLM as its worker would."""
    url, body = fleet.engines[1].url, QUESTION | STATES[name]
    rendered = HTTP.post(f"{url}/v1/chat/completions/render", json=body).raise_for_status().json()
    prompt = rendered["token_ids"]
    params = rendered["sampling_params"] | {"detokenize": False}
    if budget := params.pop("thinking_token_budget", None):
        # As the gateway hands it over.
        rules = {"end": END_THINK, "budget": budget, "is_free": name == "budget"}
        params["structured_outputs"] = params.get("structured_outputs") or {"json_object": True}
        rendered["reasoning_parser_kwargs"] = {"chat_template_kwargs": {"baton_reasoning": rules}}
        rendered["reasoning_ended"] = True

    def after(log: list[int], is_told: bool = True) -> list[int]:
        rest = {it: max(params.get(it, 0) - len(log), 0) for it in ("max_tokens", "min_tokens")}
        request = rendered | {"token_ids": prompt + log, "sampling_params": params | rest}
        request["kv_transfer_params"] = {"baton_logged": len(log) * is_told}
        answer = HTTP.post(f"{url}/inference/v1/generate", json=request)
        assert answer.is_success, answer.text
        return log + answer.json()["choices"][0]["token_ids"]

    whole = after([])
    starts = [whole[:length] for length in range(1, len(whole))]
    assert len(starts) > 8 and ("budget" in name) == (END_THINK in whole), json.dumps(whole)
    with ThreadPoolExecutor(8) as pool:
        assert list(pool.map(after, starts)) == [whole] * len(starts)
        # The control: as more of the prompt, some log gives another answer.
        if name not in ("none", "repetition", "min_tokens"):
            assert any(it != whole for it in pool.map(lambda it: after(it, False), starts))
