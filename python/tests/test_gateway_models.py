"""Two real models with different tokenizers, templates and contexts, behind one gateway.

The second has random weights, so its answers are nonsense. A plain vLLM gives the same nonsense.
"""

import os
import signal
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import torch
from clients import Json, ask, chat, salted
from fleet import HTTP, MODEL, Vllm, running, wait_until
from gateway import Stream, Up, plainly
from tokenizers import ByteLevelBPETokenizer
from transformers import LlamaConfig, LlamaForCausalLM, PreTrainedTokenizerFast

TEMPLATE = "{% for it in messages %}{{ it.role }}: {{ it.content }}\n{% endfor %}assistant:"


@pytest.fixture(scope="module")
def tiny_model(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder, words = tmp_path_factory.mktemp("tiny"), ByteLevelBPETokenizer()
    words.train([str(Path(__file__).parents[2] / "LICENSE")], 1024, special_tokens=["<end>"])
    words.save(file := str(folder / "tokenizer.json"))
    tokenizer = PreTrainedTokenizerFast(tokenizer_file=file, eos_token="<end>")
    tokenizer.chat_template = TEMPLATE
    tokenizer.save_pretrained(folder)
    config = LlamaConfig(
        vocab_size=len(tokenizer),
        hidden_size=128,
        intermediate_size=256,
        num_hidden_layers=2,
        num_attention_heads=2,
        max_position_embeddings=2048,
        bos_token_id=0,
        eos_token_id=0,
        # The likeliest token must win by more than rounding can change.
        initializer_range=0.2,
    )
    torch.manual_seed(0)
    LlamaForCausalLM(config).save_pretrained(folder)
    return folder


@pytest.fixture(scope="module")
def up(logs: Path, tiny_model: Path) -> Iterator[Up]:
    models = (
        f"--model {MODEL} --served-model-name smol --model {tiny_model} --served-model-name tiny"
    )
    with running(up := Up(logs, models, "--kv-cache-memory-bytes=400M")):
        yield up


@pytest.fixture(scope="module")
def judges(plain: Vllm, logs: Path, tiny_model: Path) -> Iterator[dict[str, Vllm]]:
    with running(tiny := Vllm("plain-tiny", logs, model=tiny_model)):
        yield {"smol": plain, "tiny": tiny}


def question(number: int) -> Json:
    text = f"Work {number} is under this License. " * 12 + "What may I do with it?"
    return chat(text, max_tokens=8, temperature=0)


def assert_answered(up: Up, judge: Vllm, model: str, request: Json) -> None:
    stream = Stream(plainly(request) | {"model": model}).insist([up.api])
    assert stream.finish_reason and stream.text == ask(judge, salted(request)).text


def test_each_model_is_listed_with_its_own_context(up: Up) -> None:
    cards = HTTP.get(f"{up.api}/v1/models").json()["data"]
    assert {it["id"]: it["max_model_len"] for it in cards} == {"smol": 8192, "tiny": 2048}


def test_each_model_has_its_own_tokenizer(up: Up, judges: dict[str, Vllm]) -> None:
    def tokens(url: str, model: str) -> list[int]:
        body = {"model": model, "messages": question(0)["messages"]}
        return wait_until(lambda: HTTP.post(f"{url}/tokenize", json=body).json().get("tokens"), url)

    ours = [tokens(up.api, model) for model in judges]
    assert ours == [tokens(judge.url, "model") for judge in judges.values()]
    assert ours[0] != ours[1]


def test_the_same_prompts_get_each_models_own_answers(up: Up, judges: dict[str, Vllm]) -> None:
    cases = [(judges[model], model, question(number)) for number in range(4) for model in judges]
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda case: assert_answered(up, *case), cases))


def test_one_model_is_served_while_the_other_has_no_workers(
    up: Up, judges: dict[str, Vllm]
) -> None:
    def ask_tiny() -> Stream:
        return Stream(plainly(question(5)) | {"model": "tiny"}).read(up.api)

    for node in up.nodes:
        if node.get("model") == "tiny":
            os.kill(node["pid"], signal.SIGKILL)
    wait_until(lambda: ask_tiny().error == "unavailable", "its loss was noticed")
    assert HTTP.get(f"{up.api}/health").status_code == 200
    assert_answered(up, judges["smol"], "smol", question(5))
    wait_until(lambda: ask_tiny().finish_reason, "its workers were back")
    assert_answered(up, judges["tiny"], "tiny", question(6))
