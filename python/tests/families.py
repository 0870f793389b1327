"""Tiny models with each family's tokens and parsers, and an answer in its format. `parrot.Echo` writes those."""

import base64
from dataclasses import dataclass
from pathlib import Path

import torch
import transformers
from fleet import MODEL

THOUGHT, TEXT = "Hm, so.", "Let me look."
ARGUMENTS = {"path": 'a "b"\n', "lines": [1, 2], "how": {"is_dry": True}}
AS_JSON = r'{"path": "a \"b\"\n", "lines": [1, 2], "how": {"is_dry": true}}'
PARAMETERS = {
    "type": "object",
    "properties": {
        "path": {"type": "string"},
        "lines": {"type": "array", "items": {"type": "integer"}},
        "how": {"type": "object", "properties": {"is_dry": {"type": "boolean"}}},
    },
}
SHAPE = {"hidden_size": 64, "intermediate_size": 64, "num_hidden_layers": 2, "head_dim": 64}
SHAPE |= {"num_attention_heads": 2, "num_key_value_heads": 1, "max_position_embeddings": 131072}


@dataclass
class Family:
    tool_parser: str
    reasoning_parser: str
    special_tokens: str
    # In each of these, `@` stands for the text.
    reasoning: str
    content: str
    call: str
    plain_tokens: str = ""
    # What its template writes before an answer.
    opening: str = ""

    def flags(self) -> list[str]:
        reasoning = ["--reasoning-parser", self.reasoning_parser] if self.reasoning_parser else []
        return ["--tool-call-parser", self.tool_parser, *reasoning]

    def save_model(self, folder: Path) -> None:
        torch.manual_seed(0)
        if self.tool_parser == "openai":
            words = _harmonys_tokenizer(folder)
            ends = words.convert_tokens_to_ids(["<|return|>", "<|call|>"])
            experts = {"num_local_experts": 2, "num_experts_per_tok": 1}
            config = transformers.GptOssConfig(**SHAPE, **experts)
        else:
            words = transformers.AutoTokenizer.from_pretrained(MODEL)
            words.add_tokens(self.special_tokens.split(), special_tokens=True)
            words.add_tokens(self.plain_tokens.split())
            words.chat_template += self.opening
            config, ends = transformers.Qwen3Config(**SHAPE), [words.eos_token_id]
        config.vocab_size, config.eos_token_id = len(words), ends
        model = transformers.AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16)
        model.save_pretrained(folder)
        words.save_pretrained(folder)


def _harmonys_tokenizer(folder: Path) -> transformers.PreTrainedTokenizerFast:
    """vLLM renders gpt-oss's prompts with that library's own vocabulary."""
    from transformers.convert_slow_tokenizer import TikTokenConverter
    from vllm.entrypoints.openai.parser.harmony_utils import get_encoding

    encoding, first_special, ranks = get_encoding(), 199998, folder / "ranks"
    texts = (bytes(encoding._inner.decode_bytes([id])) for id in range(first_special))
    ranks.write_bytes(
        b"".join(b"%s %d\n" % (base64.b64encode(it), id) for id, it in enumerate(texts))
    )
    words = transformers.PreTrainedTokenizerFast(
        tokenizer_object=TikTokenConverter(str(ranks)).converted()
    )
    words.add_tokens(
        [encoding.decode([first_special + it]) for it in range(16)], special_tokens=True
    )
    words.eos_token = "<|return|>"
    return words


def _kimis_argument(key: str, kind: str, text: str) -> str:
    return f'<|open|>argument key="{key}" type="{kind}"<|sep|>{text}<|close|>argument<|sep|>'


FAMILIES = {
    "gpt-oss": Family(
        "openai",
        "openai_gptoss",
        "",
        "<|channel|>analysis<|message|>@<|end|><|start|>assistant",
        "<|channel|>final<|message|>@",
        f"<|channel|>commentary to=functions.edit <|constrain|>json<|message|>{AS_JSON}<|call|>",
    ),
    "llama": Family(
        "llama3_json",
        "",
        "<|python_tag|>",
        "",
        "@",
        f'{{"name": "edit", "parameters": {AS_JSON}}}',
    ),
    "llama-pythonic": Family(
        "llama4_pythonic",
        "",
        "<|python_start|> <|python_end|>",
        "",
        "@",
        """[edit(path='a "b"\\n', lines=[1, 2], how={'is_dry': True})]""",
    ),
    "mistral": Family(
        "mistral",
        "mistral",
        "[TOOL_CALLS] [ARGS] [THINK] [/THINK]",
        "[THINK]@[/THINK]",
        "@",
        f"[TOOL_CALLS]edit[ARGS]{AS_JSON}",
    ),
    "gemma-4": Family(
        "gemma4",
        "gemma4",
        '<|channel> <channel|> <|tool_call> <tool_call|> <|"|>',
        "<|channel>thought\n@<channel|>",
        "@",
        '<|tool_call>call:edit{path:<|"|>a "b"\n<|"|>,lines:[1,2],how:{is_dry:true}}<tool_call|>',
    ),
    "kimi-k3": Family(
        "kimi_k3",
        "kimi_k3",
        "<|open|> <|close|> <|sep|>",
        "@<|close|>think<|sep|>",
        "<|open|>response<|sep|>@<|close|>response<|sep|><|close|>message<|sep|>",
        "<|open|>response<|sep|><|close|>response<|sep|><|open|>tools<|sep|>"
        + '<|open|>call tool="edit" index="1"<|sep|>'
        + _kimis_argument("path", "string", 'a "b"\n')
        + _kimis_argument("lines", "array", "[1, 2]")
        + _kimis_argument("how", "object", '{"is_dry": true}')
        + "<|close|>call<|sep|><|close|>tools<|sep|><|close|>message<|sep|>",
        opening="<|open|>think<|sep|>",
    ),
    "minimax-m3": Family(
        "minimax_m3",
        "minimax_m3",
        "",
        "<mm:think>@</mm:think>",
        "@",
        (
            '<tool_call>\n<invoke name="edit"><path>a "b"\n</path><lines><item>1</item><item>2</item>'
            "</lines><how><is_dry>true</is_dry></how></invoke>\n</tool_call>"
        ).replace("<", "]<]minimax[>[<"),
        plain_tokens="]<]minimax[>[ <mm:think> </mm:think>",
    ),
}
