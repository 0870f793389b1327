"""Tiny models with random weights, one for each kind of cache. Each has SmolLM2's tokenizer.

    python tiny_models.py [NAME...]

builds them and prints where. Weights are drawn wide, so that an answer depends on the whole prompt.
"""

import fcntl
import hashlib
import sys
from pathlib import Path
from typing import Any

from fleet import MODEL, TARGET

# With tied embeddings, a random model repeats one token.
USUAL = {
    "vocab_size": 49152,
    "hidden_size": 128,
    "intermediate_size": 256,
    "num_hidden_layers": 4,
    "num_attention_heads": 4,
    "num_key_value_heads": 2,
    "max_position_embeddings": 32768,
    "bos_token_id": 1,
    "eos_token_id": 2,
    "pad_token_id": 2,
    "initializer_range": 0.08,
    "tie_word_embeddings": False,
}
WINDOW_TOKENS = 48
EXPERTS = {"num_experts_per_tok": 2, "moe_intermediate_size": 128}
GEMMA = {"head_dim": 64, "query_pre_attn_scalar": 64}
GEMMA |= {"num_hidden_layers": 6, "layer_types": ["sliding_attention"] * 5 + ["full_attention"]}
IMAGE = "<|vision_start|><|image_pad|><|vision_end|>"
IMAGES_TEMPLATE = """
{%- for it in messages %}<|im_start|>{{ it.role }}
{% if it.content is string or not it.content %}{{ it.content or '' }}{% else %}{% for part in it.content %}
{{- "IMAGE" if part.type == "image" else part.text }}{% endfor %}{% endif %}<|im_end|>
{% endfor %}<|im_start|>assistant
""".replace("IMAGE", IMAGE)
# Each has the name of its configuration in transformers.
SHAPES: dict[str, tuple[str, dict[str, Any]]] = {
    "dense": ("Qwen3", {"head_dim": 64}),
    "experts": ("Qwen3Moe", EXPERTS | {"head_dim": 64, "num_experts": 4}),
    "windows": ("Gemma3Text", GEMMA | {"sliding_window": WINDOW_TOKENS}),
    # Gemma 3's own window, to compare capacities.
    "long-windows": ("Gemma3Text", GEMMA | {"sliding_window": 1024}),
    # On a CPU it needs bfloat16.
    "gated-delta": (
        "Qwen3_5Text",
        {
            "head_dim": 64,
            "layer_types": ["linear_attention"] * 3 + ["full_attention"],
            "linear_num_key_heads": 1,
            "linear_num_value_heads": 1,
        },
    ),
    # On a CPU, plain vLLM crashes with this and a prefix cache.
    "mamba2": (
        "GraniteMoeHybrid",
        {
            "layer_types": ["mamba", "attention", "mamba", "mamba"],
            "num_local_experts": 0,
            "num_experts_per_tok": 0,
            "shared_intermediate_size": 256,
            "mamba_n_heads": 8,
            "mamba_d_head": 32,
            "mamba_d_state": 16,
            "position_embedding_type": "nope",
        },
    ),
    # Each image moves the positions of the tokens after it, by M-RoPE.
    "images": (
        "Qwen2VL",
        {
            "num_attention_heads": 2,
            "rope_parameters": {"rope_type": "default", "mrope_section": [8, 12, 12]},
            "vision_config": {"depth": 1, "embed_dim": 128, "num_heads": 2, "hidden_size": 128},
        },
    ),
    "mla": (
        "DeepseekV3",
        EXPERTS
        | {"num_key_value_heads": 4, "q_lora_rank": 128, "first_k_dense_replace": 1}
        | {"n_routed_experts": 4, "n_shared_experts": 1, "n_group": 1, "topk_group": 1}
        | {"topk_method": "noaux_tc", "scoring_func": "sigmoid"},
    ),
}


def tiny_model(name: str) -> Path:
    """Its folder. It is built once, even if several tests ask at the same time."""
    kind, settings = SHAPES[name][0], USUAL | SHAPES[name][1]
    digest = hashlib.sha256(repr((kind, settings)).encode()).hexdigest()[:8]
    (folder := TARGET / "models" / f"{name}-{digest}").parent.mkdir(parents=True, exist_ok=True)
    with folder.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not folder.exists():
            import transformers

            words = transformers.AutoTokenizer.from_pretrained(MODEL)
            save_model(kind, settings, words, draft := folder.with_suffix(".draft"))
            draft.rename(folder)
    return folder


def save_model(kind: str, settings: dict[str, Any], words: Any, folder: Path) -> None:
    """With a `vision_config`, it takes images as Qwen's models do, in at most 64 tokens each."""
    import torch
    import transformers

    torch.manual_seed(0)
    maker, text = transformers.AutoModelForCausalLM, dict(settings)
    if vision := text.pop("vision_config", None):
        names = {f"{it}_token_id": f"<|{it}|>" for it in ("vision_start", "vision_end")}
        names |= {f"{it}_token_id": f"<|{it}_pad|>" for it in ("image", "video")}
        words.add_tokens([*names.values()], special_tokens=True)
        words.chat_template = IMAGES_TEMPLATE
        settings = {key: words.convert_tokens_to_ids(it) for key, it in names.items()}
        settings["text_config"] = text | {"vocab_size": len(words)}
        settings["vision_config"] = vision | {"initializer_range": 0.2}
        maker, side = transformers.AutoModelForImageTextToText, 2 * vision.get("patch_size", 14)
        size = {"shortest_edge": 4 * side**2, "longest_edge": 64 * side**2}
        transformers.Qwen2VLImageProcessor(size=size, patch_size=side // 2).save_pretrained(folder)
    config = getattr(transformers, f"{kind}Config")(**settings)
    maker.from_config(config, dtype=torch.bfloat16).save_pretrained(folder)
    words.save_pretrained(folder)


if __name__ == "__main__":
    for name in sys.argv[1:] or SHAPES:
        print(tiny_model(name))
