"""Writes a model with random weights. vLLM's dummy weights are so small that a wrong page changes nothing."""

import json
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import torch
from safetensors.torch import save_file
from tokenizers import Tokenizer, decoders, models, pre_tokenizers

KEYS = "num_hidden_layers hidden_size intermediate_size num_attention_heads num_key_value_heads"
# `8b` is Llama 3.1 8B with a smaller vocabulary. In float32, `wide` has as much KV: 128 KiB a token.
SHAPES = {
    "8b": (32, 4096, 14336, 32, 8),
    "wide": (16, 128, 128, 8, 8),
}
VOCABULARY, HEAD = 49152, 128
DEVICE = "cuda" if torch.cuda.is_available() else "cpu"
SHAPES["small"] = SHAPES["sliding"] = (
    (8, 2048, 4096, 16, 8) if DEVICE == "cuda" else (2, 128, 128, 2, 2)
)
folder = Path(sys.argv[1])
layers, hidden, wide, heads, kv_heads = SHAPES[folder.name]


def random(rows: int, columns: int, gain: float = 1.0) -> torch.Tensor:
    return (torch.randn(rows, columns, device=DEVICE) * gain / columns**0.5).bfloat16().cpu()


def write(layer: int) -> None:
    ones = torch.ones(hidden, dtype=torch.bfloat16)
    if layer == layers:
        tensors = {"model.embed_tokens": random(VOCABULARY, hidden, hidden**0.5)}
        tensors |= {"model.norm": ones, "lm_head": random(VOCABULARY, hidden, 3)}
    else:
        own = {
            "self_attn.q_proj": random(heads * HEAD, hidden, 1.5),
            "self_attn.k_proj": random(kv_heads * HEAD, hidden, 1.5),
            "self_attn.v_proj": random(kv_heads * HEAD, hidden),
            "self_attn.o_proj": random(hidden, heads * HEAD),
            "mlp.gate_proj": random(wide, hidden),
            "mlp.up_proj": random(wide, hidden),
            "mlp.down_proj": random(hidden, wide, 0.5),
            "input_layernorm": ones,
            "post_attention_layernorm": ones.clone(),
        }
        tensors = {f"model.layers.{layer}.{key}": it for key, it in own.items()}
    save_file({f"{key}.weight": it for key, it in tensors.items()}, folder / f"{layer}.safetensors")


def write_tokenizer() -> None:
    """Prompts are given as tokens, so any words will do."""
    words = ["<unk>", "<s>", "</s>", *sorted(pre_tokenizers.ByteLevel.alphabet())]
    words += [f"w{it}" for it in range(len(words), VOCABULARY)]
    tokenizer = Tokenizer(models.BPE({word: id for id, word in enumerate(words)}, []))
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False)
    tokenizer.decoder = decoders.ByteLevel()
    tokenizer.add_special_tokens(words[:3])
    tokenizer.save(str(folder / "tokenizer.json"))
    config = {"tokenizer_class": "PreTrainedTokenizerFast", "eos_token": "</s>"}
    config["chat_template"] = "{% for it in messages %}{{ it.content }}</s>{% endfor %}"
    (folder / "tokenizer_config.json").write_text(json.dumps(config))


folder.mkdir(exist_ok=True)
write_tokenizer()
with ThreadPoolExecutor(12) as threads:
    list(threads.map(write, range(layers + 1)))
config = dict(zip(KEYS.split(), SHAPES[folder.name], strict=True)) | {"head_dim": HEAD}
config |= {"architectures": ["MistralForCausalLM"], "model_type": "mistral", "sliding_window": None}
config |= {"vocab_size": VOCABULARY, "dtype": "bfloat16", "max_position_embeddings": 40960}
config |= {"rope_theta": 500000.0, "rms_norm_eps": 1e-5, "tie_word_embeddings": False}
if folder.name == "sliding":
    config |= {"architectures": ["LlamaForCausalLM"], "model_type": "llama", "sliding_window": 256}
    config["layer_types"] = ["sliding_attention", "full_attention"] * (layers // 2)
(folder / "config.json").write_text(json.dumps(config | {"bos_token_id": 1, "eos_token_id": 2}))
