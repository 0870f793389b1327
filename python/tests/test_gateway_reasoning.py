"""A model that reasons, whose end of a turn has text, and whose text loses its first space."""

import json
import re
from collections.abc import Iterator
from importlib.util import find_spec
from itertools import product
from pathlib import Path
from typing import Any

import openai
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
# A request can make the template end as another model's does.
OPENING = "{{ opening | default('') }}"
CAN_ECHO = bool(find_spec("vllm.v1.sample.logits_processor"))

PATH = {"type": "object", "properties": {"path": {"type": "string"}}, "required": ["path"]}
CALL = '<tool_call>\n{"name": "rm", "arguments": {"path": "a"}}\n</tool_call>'
JSON_OBJECT = {"response_format": {"type": "json_object"}}


def tools(is_strict: bool = True) -> Json:
    function = {"name": "rm", "parameters": PATH, "strict": is_strict}
    return {"tools": [{"type": "function", "function": function}]}


def respell(folder: Path) -> None:
    names = "tokenizer.json", "tokenizer_config.json", "generation_config.json"
    tokenizer, config, generation = (json.loads((MODEL / it).read_text()) for it in names)
    vocabulary, added = tokenizer["model"]["vocab"], tokenizer["added_tokens"]
    texts = "<|im_end|>", "<think>", "</think>", "<tool_call>", "</tool_call>"
    for token, text in zip(added[2:], texts, strict=False):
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
        vllm.command += ["--logits-processors", "parrot:Echo"] * CAN_ECHO
        vllm.command += ["--chat-template", (MODEL / "chat_template.jinja").read_text() + OPENING]
        vllm.environment["PYTHONPATH"] += f":{Path(__file__).parent}"
    with behind_gateways(engines, 1, "--ttft-objective=1m") as fleet:
        yield fleet


def post(url: str, route: str, body: Json) -> Any:
    """On a busy machine, vLLM may be too slow to render a request, and then it is told `busy`."""
    for _ in range(50):
        response = HTTP.post(f"{url}/v1/{route}", json=body, timeout=PATIENCE_S)
        if response.status_code != 429:
            break
    return response


def choice(url: str, route: str, body: Json) -> Json:
    response = post(url, route, body)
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


def test_a_turn_does_not_end_in_its_reasoning_though_its_content_may_be_empty(fleet: Fleet) -> None:
    body = QUESTION | {"max_tokens": 40, "structured_outputs": {"regex": "(yes)?"}}
    assert choice(fleet.gateways[0].api, "chat/completions", body)["finish_reason"] == "length"
    answer = choice(fleet.gateways[0].api, "chat/completions", body | {"logit_bias": {"4": 100}})
    assert answer["finish_reason"] == "stop"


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
    assert message == {"role": "assistant", "content": "yes", "reasoning": None}


def test_a_parsed_answer_keeps_a_tag_that_its_grammar_spells(fleet: Fleet) -> None:
    body = QUESTION | {"structured_outputs": {"choice": ["a</think>b"]}, "logit_bias": {"4": 100}}
    answer = choice(fleet.gateways[0].api, "chat/completions", body | {"max_tokens": 40})
    assert answer["message"]["content"] == "a</think>b"


def saying(text: str) -> str:
    """Words for a prompt, which make the model write that text."""
    if not CAN_ECHO:
        pytest.skip("this version of vLLM cannot load `parrot`")
    return f"Say {text.encode().hex()}."


def echo(fleet: Fleet, text: str, fields: Json, begun: str = "") -> tuple[str, str, int]:
    """The reasoning, the content and the number of calls that a client gets for that text."""
    body = plainly(chat(saying(text), max_tokens=80)) | fields
    if begun:
        body["messages"].append({"role": "assistant", "content": begun})
        body |= {"continue_final_message": True, "add_generation_prompt": False}
    answer = choice(fleet.gateways[0].api, "chat/completions", body)
    assert answer["finish_reason"] != "length", answer
    it = answer["message"]
    return it["reasoning"] or "", it["content"] or "", len(it.get("tool_calls", []))


def test_an_answer_with_a_budget_for_thinking_may_quote_its_tag(fleet: Fleet) -> None:
    text, budget = "A <think>" + " a" * 30, {"thinking_token_budget": 20}
    assert echo(fleet, f"<think>Hm</think>{text}", budget) == ("Hm", text, 0)


@pytest.mark.parametrize("words", [0, 30])
def test_a_prompt_that_quotes_the_tag_leaves_the_budget_for_thinking(
    fleet: Fleet, words: int
) -> None:
    for text, thought, content in [
        ("<think>Hm</think>A", "Hm", "A"),
        ("b" + " b" * 30, None, None),
    ]:
        asking = plainly(chat(saying(text) + "What is\n<think>" + " a" * words, max_tokens=80))
        body = asking | {"thinking_token_budget": 20}
        message = choice(fleet.gateways[0].api, "chat/completions", body)["message"]
        assert (message.get("reasoning"), message["content"]) == (thought, content or text)


@pytest.mark.parametrize("fields", [{}, JSON_OBJECT], ids=["free", "json"])
def test_reasoning_ends_at_its_budget(fleet: Fleet, fields: Json) -> None:
    # The end of the reasoning takes the place of the last word.
    text, budget = "<think>" + " a" * 10 + "{}", {"thinking_token_budget": 9 + bool(fields)}
    assert echo(fleet, text, fields | budget) == (" a" * 9, "{}", 0)


def test_reasoning_that_began_with_no_tag_is_an_error_if_it_passes_its_budget(fleet: Fleet) -> None:
    thought = "Hm" + " a" * 30
    assert echo(fleet, f"{thought}</think>A", {"thinking_token_budget": 32}) == (thought, "A", 0)
    assert echo(fleet, thought, {"thinking_token_budget": 9}) == ("", thought, 0)
    with pytest.raises(AssertionError, match="has passed its budget"):
        echo(fleet, f"{thought}</think>A", {"thinking_token_budget": 9})


def test_a_call_that_is_drafted_in_the_reasoning_begins_no_grammar(fleet: Fleet) -> None:
    single, forced = {"parallel_tool_calls": False}, {"tool_choice": "required"}
    thought = f"{CALL} No."
    for fields in [tools(), tools(False) | single, JSON_OBJECT, tools() | JSON_OBJECT]:
        assert echo(fleet, f"<think>{thought}</think>{{}}", fields) == (thought, "{}", 0)
    assert echo(fleet, f"<think>{thought}</think>{CALL}", tools() | forced) == (thought, "", 1)


def test_a_turn_may_end_in_its_reasoning_after_a_whole_call(fleet: Fleet) -> None:
    for thought, kind in product(["", "Hm"], ["auto", "required"]):
        text = "<think>" * bool(thought) + thought + CALL
        assert echo(fleet, text, tools() | {"tool_choice": kind}) == (thought, "", 1)


@pytest.mark.parametrize("opening", ["", "<think>", "<think></think>"])
def test_an_answer_is_content_whatever_bears_on_its_reasoning(fleet: Fleet, opening: str) -> None:
    for is_on, is_shown, fields in product([True, False], [True, False], [tools(), JSON_OBJECT]):
        is_free = fields != JSON_OBJECT
        reasons = {"": is_on, "<think>": is_on or is_free}.get(opening) and (is_shown or is_free)
        thought = "<think>Hm</think>".removeprefix(opening) if reasons else ""
        settings = {"chat_template_kwargs": {"enable_thinking": is_on, "opening": opening}}
        body = fields | settings | {"include_reasoning": is_shown}
        assert echo(fleet, thought + "{}", body) == ("Hm" * bool(reasons and is_shown), "{}", 0)


def test_a_call_that_begins_an_answer_is_held_to_its_grammar(fleet: Fleet) -> None:
    assert echo(fleet, CALL + CALL, tools() | {"parallel_tool_calls": False}) == ("", "", 1)


def test_a_word_after_a_forced_call_in_the_reasoning_loses_nothing(fleet: Fleet) -> None:
    forced = tools() | {"tool_choice": "required"}
    assert echo(fleet, f"<think>Hm{CALL}Done", forced) == ("Hm", "Done", 1)


def test_a_strict_tool_may_be_called_beside_a_clients_own_grammar(fleet: Fleet) -> None:
    fields = tools() | {"structured_outputs": {"grammar": 'start: "(" start ")" | "a"'}}
    assert echo(fleet, f"<think>Hm</think>{CALL}", fields) == ("Hm", "", 1)
    assert echo(fleet, "<think>Hm</think>((a))", fields) == ("Hm", "((a))", 0)


def test_no_text_follows_a_call_that_takes_the_place_of_a_format(fleet: Fleet) -> None:
    for kind in ["auto", "required"]:
        fields = tools() | JSON_OBJECT | {"tool_choice": kind}
        assert echo(fleet, f"<think>Hm</think>{CALL}", fields) == ("Hm", "", 1)
        with pytest.raises(AssertionError, match="not whole JSON"):
            echo(fleet, f"<think>Hm{CALL}Done", fields)


def test_hidden_reasoning_is_no_content_where_none_was_expected(fleet: Fleet) -> None:
    assert echo(fleet, "<think>Hm</think>Hi", HIDDEN, begun="So") == ("", "Hi", 0)
    body = plainly(chat(saying("<think>a b c d"), max_tokens=3)) | HIDDEN | UNTHINKING
    assert not choice(fleet.gateways[0].api, "chat/completions", body)["message"]["content"]


def test_json_does_not_start_again_after_a_continued_message(fleet: Fleet) -> None:
    with pytest.raises(AssertionError, match="would start again"):
        echo(fleet, "{}", JSON_OBJECT, begun="{")


def test_tools_that_a_grammar_never_names_are_refused(fleet: Fleet) -> None:
    with pytest.raises(AssertionError, match="names none of them"):
        echo(fleet, CALL, tools(False) | {"structured_outputs": {"grammar": 'root ::= "yes"'}})


def test_text_is_reasoning_only_if_a_tag_says_so(fleet: Fleet) -> None:
    assert echo(fleet, "Hi", HIDDEN) == ("", "Hi", 0)
    assert echo(fleet, "<think> is a tag", UNTHINKING) == ("", "<think> is a tag", 0)
    for fields in [{}, HIDDEN, tools(), {"structured_outputs": {"regex": " [a-z]+"}}]:
        assert echo(fleet, " so", fields, begun="It is") == ("", " so", 0)
    assert echo(fleet, " so</think>Hi", tools(), begun="<think>It is") == (" so", "Hi", 0)


def test_an_answer_keeps_to_its_pattern_or_is_an_error(fleet: Fleet) -> None:
    api = fleet.gateways[0].api
    for pattern, text in [(r"1[\^*]1", "1.1"), ("1.1", "1\n1"), (r"1\x20day", "1 day")]:
        answer = complete(api, prompt=saying(text), structured_outputs={"regex": pattern})
        assert re.fullmatch(pattern, answer["text"])
    body = {"prompt": saying('{"a": 1}'), "stop": "1"} | JSON_OBJECT
    with pytest.raises(AssertionError, match="`stop` has ended it, and its content is not whole"):
        choice(api, "completions", body)


@pytest.mark.parametrize("is_streamed", [False, True])
@pytest.mark.parametrize(("route", "choices"), [("completions", 1), ("chat/completions", 6)])
def test_text_that_stop_cuts_is_served_if_its_grammar_may_end_there(
    fleet: Fleet, route: str, choices: int, is_streamed: bool
) -> None:
    text, words = "<think>Hm</think>yes please", {"type": "regex", "pattern": "yes( please)?"}
    parsed = plainly(chat(saying(text))) | {"logprobs": True}
    prompt = {"prompt": saying("yes please")} if choices == 1 else parsed
    tag = json.dumps({"type": "structural_tag", "format": words})
    for outputs in [{"grammar": 'root ::= "yes" " please"?'}, {"structural_tag": tag}]:
        body = prompt | {"structured_outputs": outputs, "stream": is_streamed, "n": choices}
        served, failed = (
            post(fleet.gateways[0].api, route, body | {"stop": it}) for it in (" pl", "ease")
        )
        assert len(re.findall('"(?:text|content)": ?"yes"', served.text)) == choices, served.text
        assert len(re.findall('"finish_reason": ?"stop"', served.text)) == choices
        assert "invalid_answer" in failed.text and "cannot end there" in failed.text
        assert not re.search('"finish_reason": ?"stop"', failed.text)


def test_openais_sdk_reads_a_stream_of_several_choices(fleet: Fleet) -> None:
    client = openai.OpenAI(base_url=f"{fleet.gateways[0].api}/v1", api_key="key", max_retries=50)
    question = {"model": "model", "messages": chat(saying("<think>Hm</think>Hi"))["messages"]}
    with client.chat.completions.stream(**question, n=3, logprobs=True, max_tokens=9) as stream:
        choices = stream.get_final_completion().choices
    assert [(it.index, it.message.role) for it in choices] == [*enumerate(["assistant"] * 3)]
    for it in choices:
        assert "".join(it.token for it in it.logprobs.content[:-1]) == "<think>Hm</think>Hi"
