"""As `--worker-extension-cls`, gives vLLM for CPU what data-parallel experts and drafters have on a GPU."""

import copy
from typing import Any

import torch
from torch import distributed
from vllm.distributed.device_communicators.cpu_communicator import CpuCommunicator
from vllm.v1.sample import rejection_sampler

from baton_kv import connector

check_support = connector.check_support


def all_gatherv(self: Any, tensors: Any, dim: int = 0, sizes: Any = None) -> Any:
    if isinstance(tensors, list):
        return [all_gatherv(self, it, dim) for it in tensors]
    parts: list[Any] = [None] * self.world_size
    distributed.all_gather_object(parts, tensors, group=self.cpu_group)
    return torch.cat(parts, dim)


def reduce_scatterv(self: Any, tensor: torch.Tensor, dim: int = -1, sizes: Any = None) -> Any:
    total = all_gatherv(self, tensor.float()[None]).sum(0).to(tensor.dtype)
    return total.split(sizes or total.shape[dim] // self.world_size, dim)[self.rank_in_group]


def expand(values: Any, ends: Any, _: int, replace_from: int = 0, replace_to: int = 0) -> Any:
    counts = ends.diff(prepend=ends.new_zeros(1))
    return values.masked_fill(values == replace_from, replace_to).repeat_interleave(counts.long())


def check_as_on_a_gpu(config: Any, cache: Any) -> None:
    config = copy.copy(config)
    config.device_config = copy.copy(config.device_config)
    config.device_config.device_type = "cuda"
    check_support(config, cache)


class GpuKernels:
    CpuCommunicator.all_gatherv, CpuCommunicator.reduce_scatterv = all_gatherv, reduce_scatterv
    rejection_sampler.expand_batch_to_tokens = expand
    connector.check_support = check_as_on_a_gpu
