"""Mends what vLLM's LoRA kernels for CPU get wrong in a batch of several requests."""

import functools
import sys
from itertools import product
from typing import Any

from .hooks import find


def adapt_only_who_asked() -> None:
    """On a CPU, 0.32 takes the slot -1, which means none, for the last. A request for the base model
    would get the adapter of another in its batch, and so would the pages that it leaves.
    """
    from vllm.lora.ops.torch_ops import lora_ops
    from vllm.lora.punica_wrapper import punica_cpu

    def masked(
        expand: Any, inputs: Any, weights: Any, output: Any, slots: Any, *more: Any, **named: Any
    ) -> None:
        expand(inputs * (slots >= 0)[:, None], weights, output, slots, *more, **named)

    for module, name in product((lora_ops, punica_cpu), ("bgmv_expand", "bgmv_expand_slice")):
        expand = find(module, name, "inputs", "lora_indices_tensor")
        setattr(module, name, functools.partial(masked, expand))


def score_with_own_adapters() -> None:
    """Until 0.33, the adapters of `lm_head` have a slot for each request of the batch, and a prompt that
    is scored has a row for each token. That would end the engine, or apply the wrong adapters.
    """
    from vllm.lora.punica_wrapper.punica_cpu import PunicaWrapperCPU

    if (module := sys.modules.get("vllm.v1.worker.gpu_model_runner")) is None:
        return
    score = find(module.GPUModelRunner, "_get_prompt_logprobs_dict", "num_scheduled_tokens")
    slots: Any = PunicaWrapperCPU.sampler_indices
    rows = slice(None)

    def score_each(runner: Any, hidden_states: Any, num_scheduled_tokens: dict[str, int]) -> Any:
        nonlocal rows
        scores: dict[str, Any] = {}
        for id in runner.num_prompt_logprobs.keys() & num_scheduled_tokens.keys():
            row = runner.input_batch.req_id_to_index[id]
            rows = slice(row, row + 1)
            scores |= score(runner, hidden_states, {id: num_scheduled_tokens[id]})
        rows = slice(None)
        return scores

    PunicaWrapperCPU.sampler_indices = property(lambda it: slots.fget(it)[rows])  # type: ignore[assignment, method-assign]
    module.GPUModelRunner._get_prompt_logprobs_dict = score_each
