"""vLLM's real scheduler and cache manager, with the connector and its sidecar, around a toy model.

There is no server, and a step takes a millisecond. Each token that the model draws is a hash of all
that its layers may read, so a single wrong byte changes the answer. As in vLLM, the groups overlay
one another in memory, and a block keeps its last owner's bytes.
"""

import copy
import functools
import itertools
import os
import random
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, fields
from typing import Any
from unittest import mock

import torch
from fleet import HTTP, MODEL, SECRET
from vllm import SamplingParams
from vllm.config import KVTransferConfig, VllmConfig, set_current_vllm_config
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.engine.arg_utils import EngineArgs
from vllm.utils.hashing import sha256
from vllm.v1 import kv_cache_interface as specs
from vllm.v1.core import kv_cache_utils
from vllm.v1.core import single_type_kv_cache_manager as managers
from vllm.v1.core.sched.async_scheduler import AsyncScheduler
from vllm.v1.core.sched.scheduler import Scheduler
from vllm.v1.outputs import KVConnectorOutput, ModelRunnerOutput
from vllm.v1.request import Request, RequestStatus
from vllm.v1.structured_output import StructuredOutputManager

from baton_kv import connector
from baton_kv.pauses import Pauses

# From 0.35 on, a group's manager says which tokens it keeps, and a layer's spec does not.
HAS_MANAGERS = hasattr(specs, "KVCacheGroup")
FullSpec = getattr(specs, "FullAttentionSpec", specs.AttentionSpec)
BLOCK, WINDOW, CONTEXT = 16, 24, 512
# A ring holds the tokens since the last multiple of this.
COMPRESSION = 4


@dataclass(frozen=True)
class Layer:
    """`kind` is full, window, chunked, replayed, state or ring."""

    kind: str
    block: int = BLOCK


def attention_group(name: str, spec: Any) -> Any:
    if HAS_MANAGERS:
        manager = managers.FullAttentionManager.config()
        return specs.KVCacheGroup({name: spec}, manager, spec.block_size)
    return specs.KVCacheGroupSpec([name], spec)


def _group(name: str, layer: Layer, caches: bool) -> Any:
    size = CONTEXT if layer.kind == "state" and not caches else layer.block
    sizes = {"block_size": size, "num_kv_heads": 1, "head_size": 1, "dtype": torch.float32}
    state = {"block_size": size, "shapes": ((2,),), "dtypes": (torch.float32,)}
    if layer.kind == "full":
        return attention_group(name, FullSpec(**sizes))
    window = {"sliding_window": WINDOW}
    old, manager, params = {
        "window": ("SlidingWindow", "SlidingWindow", window),
        "replayed": ("SlidingWindowMLA", "SlidingWindow", window | {"bounded_replay": True}),
        "chunked": ("ChunkedLocalAttention",) * 2 + ({"attention_chunk_size": 2 * BLOCK},),
        "ring": ("CircularBuffer", "CircularBuffer", {}),
        "state": ("Mamba", "Mamba", {}),
    }[layer.kind]
    if layer.kind == "state":
        mode = {"mamba_cache_mode": "align" if caches else "none"}
        manager_class = getattr(managers.MambaManager, "Params", specs.MambaSpec)
        has_mode = "mamba_cache_mode" in {it.name for it in fields(manager_class)}
        sizes, params = state, mode if has_mode else {"enable_prefix_caching": caches}
    if not HAS_MANAGERS:
        return specs.KVCacheGroupSpec([name], getattr(specs, f"{old}Spec")(**sizes, **params))
    spec = (specs.MambaSpec if layer.kind == "state" else specs.AttentionSpec)(**sizes)
    config = getattr(managers, f"{manager}Manager").config(**params)
    return specs.KVCacheGroup({name: spec}, config, size)


@functools.cache
def _config() -> VllmConfig:
    transfer = KVTransferConfig(kv_connector="BatonConnector", kv_role="kv_both")
    flags: dict[str, Any] = {"dtype": "float32", "max_model_len": CONTEXT, "block_size": BLOCK}
    # vLLM sets variables, which the engines of other tests would inherit.
    with mock.patch.dict(os.environ):
        return EngineArgs(str(MODEL), kv_transfer_config=transfer, **flags).create_engine_config()


def _mix(*values: int) -> int:
    return hash(values) % (1 << 40)


class Engine:
    def __init__(
        self,
        layers: list[Layer],
        caches: bool = True,
        blocks: int = 200,
        chunk: int = 3 * BLOCK,
        is_async: bool = True,
        lookahead: int = 0,
        on_failure: str = "fail",
        match_unit: int | None = None,
        **cache_settings: Any,
    ) -> None:
        self.layers, self.depth = layers, 1 + is_async
        self.config = config = copy.deepcopy(_config())
        settings = config.cache_config
        settings.enable_prefix_caching, settings.num_gpu_blocks = caches, blocks
        settings.mamba_cache_mode = "align" if caches else "none"
        settings.prefix_match_unit = match_unit
        settings.block_size = max(it.block for it in layers)
        config.scheduler_config.max_num_batched_tokens = chunk
        config.scheduler_config.max_num_scheduled_tokens = chunk
        config.scheduler_config.async_scheduling = is_async
        vars(config)["num_hash_lookahead_tokens"] = lookahead
        config.kv_transfer_config.kv_load_failure_policy = on_failure
        config.kv_transfer_config.kv_connector_extra_config = {"weights": "toy", "pages": 1000}
        groups = [_group(f"layer{i}", it, caches) for i, it in enumerate(layers)]
        cache_settings = {"prefix_cache_retention_interval": 0} | cache_settings
        cache = specs.KVCacheConfig(blocks, [], groups, **cache_settings)
        block, cache.hash_block_size = kv_cache_utils.resolve_kv_cache_block_sizes(cache, config)
        kv_cache_utils.init_none_hash(sha256)
        hasher = kv_cache_utils.get_request_block_hasher(cache.hash_block_size, sha256)
        self._hasher = hasher

        memory = torch.randint(1 << 40, (blocks, 1, max(it.block for it in layers), 1))
        self.memory = memory.numpy()[:, 0, :, 0]
        views = [memory[:, :, : 1 if it.kind == "state" else it.block] for it in layers]
        with (
            mock.patch.dict(os.environ, BATON_SECRET=SECRET),
            mock.patch.object(VllmConfig, "num_prefill_lookahead_tokens", lookahead),
            mock.patch.object(VllmConfig, "num_hash_lookahead_tokens", lookahead, create=True),
            mock.patch.multiple(
                connector.hooks,
                on_calls=mock.DEFAULT,
                cache_no_grammars=mock.DEFAULT,
                before_zeroing=mock.DEFAULT,
            ),
            mock.patch.object(connector, "get_kv_transfer_group", lambda: self.worker),
            mock.patch.object(connector, "get_tensor_model_parallel_rank", lambda: 0),
            set_current_vllm_config(config),
        ):
            self.scheduler = (AsyncScheduler if is_async else Scheduler)(
                config,
                cache,
                StructuredOutputManager(config),
                block_size=block,
                hash_block_size=cache.hash_block_size,
            )
            self.worker = connector.BatonConnector(config, KVConnectorRole.WORKER, cache)
            self.worker.register_kv_caches({f"layer{i}": it for i, it in enumerate(views)})
        self.scheduler.use_eagle_block_drop = bool(lookahead)
        self.connector = self.scheduler.connector
        self.connector.get_kv_connector_stats = lambda: None
        self.connector.set_xfer_handshake_metadata({0: self.worker.get_handshake_metadata()})
        # As behind Baton's gateway.
        self.connector._pauses, self.connector._salt = Pauses(), 0
        self._sizes = [
            it.block_size
            for it in self.connector._kv_cache_manager.coordinator.single_type_managers
        ]
        self._numbers, self._under_way = itertools.count(), deque[Any]()
        self._tokens: dict[str, list[int]] = {}
        # What it draws from, and who gets each step's outputs.
        self.vocabulary: Sequence[int] = range(3, 40_003)
        self.put_outputs: Callable[[Any], object] = len
        self.handles: dict[str, Any] = {}
        # How many tokens of each request it has computed, and the blocks of each step's saves.
        self.computed: dict[str, int] = {}
        self.saves: list[Any] = []
        # Why it has computed prompts again.
        self.causes: list[str] = []

    def add(self, tokens: list[int], count: int = 6, salt: str = "s", **params: Any) -> Request:
        scores = params.pop("prompt_logprobs", None)
        sampling = SamplingParams(
            max_tokens=count,
            ignore_eos=True,
            prompt_logprobs=scores,
            extra_args={"kv_transfer_params": params},
        )
        id = str(next(self._numbers))
        request = Request(id, [*tokens], sampling, None, cache_salt=salt, block_hasher=self._hasher)
        self.scheduler.add_request(request)
        self.computed[id] = 0
        return request

    def finish(self, *requests: Request) -> None:
        deadline = time.monotonic() + 30
        while not all(it.is_finished() for it in requests) or self._under_way:
            assert time.monotonic() < deadline
            self.step(schedules=not all(it.is_finished() for it in requests))
        self.step()

    def answer(self, tokens: list[int], count: int = 6, **params: Any) -> list[int]:
        self.finish(request := self.add(tokens, count, **params))
        self.last = request.request_id
        return [] if request.status == RequestStatus.FINISHED_ERROR else [*request.output_token_ids]

    def plainly(self, tokens: list[int], count: int = 6) -> list[int]:
        """With no cached token, and nothing asked of the connector."""
        return self.answer(tokens, count, salt=str(random.random()))

    def prefill(self, tokens: list[int], **params: Any) -> dict[str, Any]:
        self.answer(tokens, 1, do_remote_decode=True, **params)
        return dict(self.handles[self.last])

    def wait_for_saves(self) -> None:
        for batch in self.worker._rank.saving.under_way():
            batch.copied.result()

    def settle(self) -> None:
        """Waits until its saves are sealed, and a step has reported them."""
        self.wait_for_saves()
        status = f"http://{self.connector._sidecars[0].admin}/status"
        deadline = time.monotonic() + 30
        while HTTP.get(status).json()["pages"]["live"]:
            assert time.monotonic() < deadline
        self.step()

    def evict(self) -> None:
        """Empties vLLM's own cache and fills it with noise. The pool stays."""
        self.wait_for_saves()
        manager = self.scheduler.kv_cache_manager
        manager.evict_blocks(set(range(len(self.memory))))
        self.memory[:] = torch.randint(1 << 40, self.memory.shape).numpy()

    def step(self, schedules: bool = True) -> None:
        if schedules:
            self.last_step = step = self.scheduler.schedule()
            self._under_way.append((step, self._execute(step)))
        is_idle = not (schedules and step.total_num_scheduled_tokens)
        while len(self._under_way) >= (1 if is_idle else self.depth):
            for item in self.scheduler.update_from_output(*self._under_way.popleft()).items():
                self.handles |= {it.request_id: it.kv_transfer_params for it in item[1].outputs}
                self.put_outputs(item)
        self.causes += self.connector._loads.take_causes()
        if is_idle:
            time.sleep(0.001)

    def _execute(self, step: Any) -> ModelRunnerOutput:
        """In the order of vLLM's model runners."""
        self.scheduler.get_grammar_bitmask(step)
        self.worker.handle_preemptions(step.kv_connector_metadata)
        for block in step.new_block_ids_to_zero or ():
            self.memory[block] = 0
        for it in step.kv_cache_block_copies or ():
            self.memory[it.dst_block_id] = self.memory[it.src_block_id]
        work = []
        for id, count in step.num_scheduled_tokens.items():
            request = self.scheduler.requests[id]
            end = request.num_computed_tokens
            self._tokens.setdefault(id, [*request.all_token_ids])
            tables = self.scheduler.kv_cache_manager.get_block_ids(id)
            work.append((id, tables, range(end - count, end)))
            for layer, table, size in zip(self.layers, tables, self._sizes, strict=True):
                if layer.kind == "state":
                    last = self.memory[table[(end - count - 1) // size], 0] if end > count else 0
                    self.memory[table[(end - 1) // size], 0] = last
        self.worker.bind_connector_metadata(step.kv_connector_metadata)
        self.saves.append(step.kv_connector_metadata.saves)
        drawn = [self._forward(*it) for it in work]
        self.worker.wait_for_save()
        results = self.worker.get_transfer_results(step.finished_req_ids)
        output = KVConnectorOutput(
            finished_recving=results.finished_recving,
            failed_recving=results.failed_recving,
            kv_connector_worker_meta=self.worker.build_connector_worker_meta(),
        )
        ids = [*step.num_scheduled_tokens]
        has_index = "req_id_to_index" in {it.name for it in fields(ModelRunnerOutput)}
        index = [{id: place for place, id in enumerate(ids)}] if has_index else []
        return ModelRunnerOutput(ids, *index, sampled_token_ids=drawn, kv_connector_output=output)

    def _forward(self, id: str, tables: Any, positions: range) -> list[int]:
        tokens, read, last = self._tokens[id], [], positions[-1]
        self.computed[id] = self.computed.get(id, 0) + len(positions)
        for group, (layer, table, size) in enumerate(
            zip(self.layers, tables, self._sizes, strict=True)
        ):
            if layer.kind == "state":
                block = self.memory[table[last // size]]
                for at in positions:
                    block[0] = _mix(group, int(block[0]), tokens[at])
                read.append(int(block[0]))
                continue
            slots = [
                (table[0 if layer.kind == "ring" else at // size], at % size)
                for at in range(last + 1)
            ]
            for at in positions:
                self.memory[slots[at]] = _mix(group, at, tokens[at])
            reach = {"full": CONTEXT, "ring": last % COMPRESSION, "chunked": last % (2 * BLOCK)}
            first = max(0, last - reach.get(layer.kind, WINDOW - 1))
            read += [int(self.memory[it]) for it in slots[first:]]
        if last + 1 < len(tokens):
            return []
        tokens.append(self.vocabulary[_mix(*read) % len(self.vocabulary)])
        return tokens[-1:]


@contextmanager
def engines(count: int, layers: list[Layer], **options: Any) -> Iterator[list[Engine]]:
    made: list[Engine] = []
    try:
        made.extend(Engine(layers, **options) for _ in range(count))
        yield made
    finally:
        for it in made:
            it.worker.shutdown()
