"""A model that reasons, whose end of a turn has text, and whose text loses its first space."""

import json
from collections.abc import Iterator
from pathlib import Path

import pytest
from clients import Json, chat
from fleet import HTTP, MODEL, PATIENCE_S
from gateway import Fleet, behind_gateways, engine, plainly

QUESTION = plainly(chat("What is the capital of France?"))
HIDDEN = {"include_reasoning": False}
REASONED = {
    "messages": [*QUESTION["messages"], {"role": "assistant", "content": "<think>hm</think>"}],
    "continue_final_message": True,
    "add_generation_prompt": False,
}
UNTHINKING = {"chat_template_kwargs": {"enable_thinking": False}}


def respell(folder: Path) -> None:
    names = "tokenizer.json", "tokenizer_config.json", "generation_config.json"
    tokenizer, config, generation = (json.loads((MODEL / it).read_text()) for it in names)
    vocabulary, added = tokenizer["model"]["vocab"], tokenizer["added_tokens"]
    for token, text in zip(added[2:], ["<|im_end|>", "<think>", "</think>"], strict=False):
        vocabulary[text] = vocabulary.pop(token["content"])
        token |= {"content": text, "special": False}
    strip = {"type": "Strip", "content": " ", "start": 1, "stop": 0}
    tokenizer["decoder"] = {"type": "Sequence", "decoders": [tokenizer["decoder"], strip]}
    config |= {"eos_token": "<|endoftext|>", "pad_token": "<|endoftext|>"}
    generation |= {"eos_token_id": [0, 2], "pad_token_id": 0}
    for name, it in zip(names, (tokenizer, config, generation), strict=True):
        (folder / name).write_text(json.dumps(it))
    for path in (it for it in MODEL.iterdir() if it.name not in names):
        (folder / path.name).symlink_to(path)


@pytest.fixture(scope="module")
def fleet(logs: Path, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Fleet]:
    respell(model := tmp_path_factory.mktemp("model"))
    engines = [engine(it, logs, it, model=model) for it in ("kv_producer", "kv_consumer")]
    for vllm in engines:
        vllm.command += ["--reasoning-parser", "qwen3"]
    with behind_gateways(engines, 1, "--ttft-objective=1m") as fleet:
        yield fleet


def choice(url: str, route: str, body: Json) -> Json:
    """On a busy machine, vLLM may be too slow to render a request, and then it is told `busy`."""
    for _ in range(50):
        response = HTTP.post(f"{url}/v1/{route}", json=body, timeout=PATIENCE_S)
        if response.status_code != 429:
            break
    assert response.status_code == 200, response.text
    [first] = response.json()["choices"]
    return dict(first)


def complete(url: str, **fields: object) -> Json:
    question = QUESTION["messages"][-1]["content"]
    prompt = f"<|im_start|>user\n{question}<|im_end|>\n<|im_start|>assistant\n"
    return choice(url, "completions", {"prompt": prompt, "temperature": 0} | fields)


def test_the_token_that_ends_an_answer_is_not_in_its_text(fleet: Fleet) -> None:
    ours, plain = (complete(it) for it in (fleet.gateways[0].api, fleet.engines[1].url))
    assert (ours["text"], ours["finish_reason"]) == (plain["text"], "stop")


def test_an_answer_to_a_prompt_with_no_text_loses_its_first_space(fleet: Fleet) -> None:
    the = json.loads((MODEL / "tokenizer.json").read_text())["model"]["vocab"]["Ġthe"]
    for prompt, text in [([1], "the the"), ([1, the], " the the")]:
        for url in (fleet.gateways[0].api, fleet.engines[1].url):
            assert complete(url, prompt=prompt, max_tokens=2, logit_bias={the: 100})["text"] == text


def test_a_completion_keeps_to_its_grammar_from_its_first_token(fleet: Fleet) -> None:
    answer = complete(fleet.gateways[0].api, structured_outputs={"choice": ["yes", "no"]})
    assert answer["text"] in ("yes", "no")


def test_a_turn_does_not_end_before_its_grammar_has_begun(fleet: Fleet) -> None:
    url, body = fleet.gateways[0].api, QUESTION | {"max_tokens": 40}
    assert choice(url, "chat/completions", body)["finish_reason"] == "stop"
    body |= {"structured_outputs": {"choice": ["yes", "no"]}}
    answer = choice(url, "chat/completions", body)
    assert answer["finish_reason"] == "length" and "Paris" in answer["message"]["reasoning"]
    # The token that ends the reasoning.
    answer = choice(url, "chat/completions", body | {"logit_bias": {"4": 100}})
    assert answer["finish_reason"] == "stop" and answer["message"]["content"] in ("yes", "no")


def test_a_turn_may_end_in_its_reasoning_if_its_grammar_asks_for_nothing(fleet: Fleet) -> None:
    body = QUESTION | {"max_tokens": 40, "structured_outputs": {"regex": "(yes)?"}}
    assert choice(fleet.gateways[0].api, "chat/completions", body)["finish_reason"] == "stop"


def test_a_grammars_text_is_not_taken_for_reasoning(fleet: Fleet) -> None:
    begun = {"role": "assistant", "content": "<think>Hm.</think>"}
    continued: Json = {"messages": [*QUESTION["messages"], begun]}
    continued |= {"continue_final_message": True, "add_generation_prompt": False}
    for fields in ({"include_reasoning": False}, continued):
        body = QUESTION | {"structured_outputs": {"choice": ["yes", "no"]}} | fields
        answer = choice(fleet.gateways[0].api, "chat/completions", body)
        assert answer["message"]["content"] in ("yes", "no")


def test_a_parsed_answer_goes_on_from_its_prompt(fleet: Fleet) -> None:
    begun = {"role": "assistant", "content": "The capital"}
    body = QUESTION | {"messages": [*QUESTION["messages"], begun]}
    body |= {"continue_final_message": True, "add_generation_prompt": False}
    body |= {"chat_template_kwargs": {"enable_thinking": False}}
    urls = fleet.gateways[0].api, fleet.engines[1].url
    ours, plain = (choice(it, "chat/completions", body)["message"]["content"] for it in urls)
    assert ours == plain and ours.startswith(" ")


@pytest.mark.parametrize("fields", [HIDDEN, REASONED, UNTHINKING], ids=min)
def test_a_grammar_that_holds_from_the_first_token_is_all_content(
    fleet: Fleet, fields: Json
) -> None:
    body = QUESTION | fields | {"structured_outputs": {"json": {"const": "a</think>b"}}}
    answer = choice(fleet.gateways[0].api, "chat/completions", body | {"max_tokens": 40})
    assert answer["message"]["content"] == '"a</think>b"'


@pytest.mark.parametrize("fields", [HIDDEN, REASONED], ids=min)
def test_a_grammar_of_a_clients_own_is_not_taken_for_reasoning(fleet: Fleet, fields: Json) -> None:
    body = QUESTION | fields | {"structured_outputs": {"grammar": 'root ::= "yes"'}}
    assert choice(fleet.gateways[0].api, "chat/completions", body)["message"]["content"] == "yes"


def test_a_grammar_may_spell_out_its_own_reasoning(fleet: Fleet) -> None:
    grammar = {"grammar": 'root ::= "<think>hm</think>yes"'}
    body = QUESTION | HIDDEN | {"structured_outputs": grammar, "max_tokens": 40}
    message = choice(fleet.gateways[0].api, "chat/completions", body)["message"]
    assert message == {"role": "assistant", "content": "yes"}


def test_a_parsed_answer_keeps_a_tag_that_its_grammar_spells(fleet: Fleet) -> None:
    body = QUESTION | {"structured_outputs": {"choice": ["a</think>b"]}, "logit_bias": {"4": 100}}
    answer = choice(fleet.gateways[0].api, "chat/completions", body | {"max_tokens": 40})
    assert answer["message"]["content"] == "a</think>b"
