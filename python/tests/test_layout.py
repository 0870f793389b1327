"""What the connector makes of vLLM's own settings and requests. No engine is started."""

import copy
import dataclasses
import functools
import os
import random
import time
from concurrent.futures import Future
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest import mock

import pytest
import torch
from fleet import BLOCK_TOKENS, MODEL, SECRET, signed
from safetensors.torch import save_file
from toy_engine import HAS_MANAGERS, FullSpec, attention_group
from vllm import SamplingParams
from vllm.config import (
    KVTransferConfig,
    MambaConfig,
    VllmConfig,
    WeightTransferConfig,
    set_current_vllm_config,
)
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.engine.arg_utils import EngineArgs
from vllm.lora.request import LoRARequest
from vllm.model_executor.layers.attention import PrefillPrefixLMAttention
from vllm.multimodal.inputs import MultiModalFeatureSpec, PlaceholderRange
from vllm.renderers import online_renderer
from vllm.sampling_params import StructuredOutputsParams
from vllm.v1 import kv_cache_interface
from vllm.v1.core import single_type_kv_cache_manager as managers
from vllm.v1.core.kv_cache_manager import KVCacheManager
from vllm.v1.core.sched.scheduler import Scheduler
from vllm.v1.engine.core import EngineCoreProc
from vllm.v1.kv_cache_interface import AttentionSpec, KVCacheConfig, KVQuantMode
from vllm.v1.request import Request, RequestStatus
from vllm.v1.structured_output import StructuredOutputManager
from xgrammar import GrammarCompiler, TokenizerInfo

from baton_kv import engine, hooks
from baton_kv.connector import BatonConnector
from baton_kv.layout import SCALES, kv_scales, layout
from baton_kv.media import name_of
from baton_kv.pauses import Pauses
from baton_kv.weights import UnknownWeights, Weights

SPEC = FullSpec(block_size=BLOCK_TOKENS, num_kv_heads=3, head_size=64, dtype=torch.float32)
FP8 = {"kv_quant_mode": KVQuantMode.FP8_PER_TENSOR, "dtype": torch.uint8}


@functools.cache
def started_with(**flags: Any) -> VllmConfig:
    transfer = KVTransferConfig(kv_connector="BatonConnector", kv_role="kv_both")
    usual: dict[str, Any] = {"dtype": "float32", "max_model_len": 1024, "block_size": BLOCK_TOKENS}
    arguments = EngineArgs(str(MODEL), kv_transfer_config=transfer, **usual | flags)
    # vLLM sets variables, which the engines of other tests would inherit.
    with mock.patch.dict(os.environ):
        return arguments.create_engine_config()


def changed(**settings: object) -> VllmConfig:
    """Past vLLM's own checks, which would refuse much of this on a CPU."""
    config = copy.deepcopy(started_with())
    for path, value in settings.items():
        *sections, name = path.split(".")
        object.__setattr__(functools.reduce(getattr, sections, config), name, value)
    return config


@pytest.fixture(autouse=True)
def unwrapped(monkeypatch: pytest.MonkeyPatch) -> None:
    """Puts back what a connector wraps."""
    monkeypatch.setenv("BATON_SECRET", SECRET)
    for owner, name in [(EngineCoreProc, "collective_rpc"), (GrammarCompiler, "__init__")]:
        monkeypatch.setattr(owner, name, getattr(owner, name))


def connector(config: VllmConfig, spec: AttentionSpec = SPEC) -> BatonConnector:
    cache = KVCacheConfig(100, [], [attention_group("layer", spec)])
    it = BatonConnector(config, KVConnectorRole.SCHEDULER, cache)
    it.bind_kv_cache_manager(KVCacheManager(cache, 1024, BLOCK_TOKENS, BLOCK_TOKENS))
    return it


def attached(config: VllmConfig) -> BatonConnector:
    """As in a vLLM that serves Baton's own worker."""
    it, core = connector(config), mock.create_autospec(EngineCoreProc, instance=True)
    core.scheduler = mock.create_autospec(Scheduler, instance=True)
    core.scheduler.kv_cache_manager = it._kv_cache_manager
    core.scheduler.vllm_config, core.scheduler.encoder_cache_manager = config, mock.Mock()
    core.scheduler.need_mamba_block_aligned_split = False
    # A hook reads its signature from the class, of which each mock has its own.
    for name in {"_clip_prefill_chunk_end", "_reserve_prefill_lookahead"} & {*dir(Scheduler)}:
        setattr(type(core.scheduler), name, getattr(Scheduler, name))
    core.model_executor, core.output_queue = mock.Mock(), mock.Mock()
    core.structured_output_manager = StructuredOutputManager(config)
    EngineCoreProc.collective_rpc(core, hooks.ATTACH)
    return it


def words(config: VllmConfig) -> set[str]:
    with set_current_vllm_config(config):
        return set(layout(config, "0/1", "shape").split())


@pytest.mark.parametrize(
    ("setting", "value"),
    {
        "model_config.max_model_len": 512,
        "model_config.original_max_model_len": -1,
        "model_config.hf_config.rope_parameters": {"rope_type": "linear", "factor": 2.0},
        "model_config.model_impl": "transformers",
        "model_config.model_class_overrides": {"LlamaForCausalLM": "mine:Llama"},
        "model_config.code_revision": "other",
        "model_config.disable_sliding_window": True,
        "model_config.quantization": "fp8",
        "model_config.quantization_config": {"linear": "fp8_per_block"},
        "cache_config.kv_cache_dtype_skip_layers": ["0"],
        "cache_config.kv_cache_layout": "LBHNC",
        "load_config.load_format": "pt",
        "load_config.ignore_patterns": ["*.safetensors"],
        "attention_config.flash_attn_version": 2,
        "kernel_config.linear_backend": "marlin",
        "parallel_config.worker_extension_cls": "mine.Extension",
        "additional_config": {"anything": 1},
    }.items(),
)
def test_a_setting_that_may_change_a_page_changes_the_layout(setting: str, value: object) -> None:
    assert words(changed(**{setting: value})) != words(changed())


@pytest.mark.parametrize("name", ["VLLM_ROCM_SHUFFLE_KV_CACHE_LAYOUT", "VLLM_MLA_DISABLE"])
def test_so_does_a_variable(name: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv(name, "1")
    assert f"{name}=1" in words(changed())


def test_so_does_a_setting_that_a_later_vllm_adds() -> None:
    later = dataclasses.make_dataclass("Later", [("novelty", int, 1)], bases=(MambaConfig,))
    assert words(changed(mamba_config=later())) == words(changed())
    assert "mamba.novelty=2" in words(changed(mamba_config=later(novelty=2)))


def test_so_does_a_plugin_that_is_installed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    usual = words(changed())
    (package := tmp_path / "mine-1.dist-info").mkdir()
    (package / "METADATA").write_text("Name: mine\nVersion: 1\n")
    (package / "entry_points.txt").write_text("[vllm.general_plugins]\nmine = mine:register\n")
    monkeypatch.syspath_prepend(tmp_path)
    assert words(changed()) != usual


@pytest.mark.parametrize("scale", SCALES)
def test_so_does_each_scale_of_an_fp8_cache(scale: str) -> None:
    def scales(*values: float) -> str:
        make = float if scale.endswith("float") else torch.tensor
        layers = {str(i): SimpleNamespace(**{scale: make(it)}) for i, it in enumerate(values)}
        return "".join(kv_scales(changed(**{"compilation_config.static_forward_context": layers})))

    assert scales(1, 1) == ""
    assert len({scales(1, 1), scales(1, 0.5), scales(0.5, 1), scales(0.5, 0.25)}) == 4


def test_so_does_the_kind_of_fp8() -> None:
    usual = words(changed())
    with mock.patch("baton_kv.layout.current_platform.fp8_dtype", lambda: torch.float8_e4m3fnuz):
        assert words(changed()) != usual


@pytest.mark.parametrize(
    "name", ["VLLM_PROCESS_NAME_PREFIX", "CUDA_HOME", "VLLM_GPU_NIC_PCIE_MAPPING", "VERBOSE"]
)
def test_a_variable_of_the_machine_or_the_stage_does_not(
    name: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    usual = words(changed())
    monkeypatch.setenv(name, "1")
    assert words(changed()) == usual


def test_the_stages_may_differ_in_place_memory_and_batching(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    usual = words(started_with())
    (elsewhere := tmp_path / "model").symlink_to(MODEL)
    for name in ("VLLM_NIXL_SIDE_CHANNEL_HOST", "VLLM_CPU_OMP_THREADS_BIND", "VLLM_API_KEY"):
        monkeypatch.setenv(name, "1")
    other = started_with(
        tokenizer=str(elsewhere),
        hf_config_path=str(elsewhere),
        served_model_name="other",
        enforce_eager=True,
        enable_prefix_caching=False,
        kv_cache_memory_bytes=1 << 30,
        max_num_seqs=7,
        max_num_batched_tokens=250,
        enable_lora=True,
        moe_backend="triton",
    )
    assert words(other) == usual


@pytest.mark.parametrize(
    ("settings", "spec", "why"),
    [
        ({"cache_config.cache_dtype": "fp8_inc"}, FP8, "quantized"),
        ({"cache_config.cache_dtype": "nvfp4"}, {}, "quantized"),
        ({}, {"kv_quant_mode": KVQuantMode.FP8_PER_TOKEN_HEAD}, "quantized"),
        ({"attention_config.use_non_causal": True}, {}, "not causal"),
        ({"model_config.is_diffusion": True}, {}, "not causal"),
        ({"model_config.hf_text_config.is_causal": False}, {}, "not causal"),
        (
            {
                "compilation_config.static_forward_context": {
                    "0": mock.Mock(PrefillPrefixLMAttention)
                }
            },
            {},
            "not causal",
        ),
        *([] if HAS_MANAGERS else [({}, {"non_causal": True}, "not causal")]),
        ({"weight_transfer_config": WeightTransferConfig()}, {}, "sent to it while it runs"),
        ({"parallel_config.pipeline_parallel_size": 2}, {}, "pipeline"),
        ({"parallel_config.decode_context_parallel_size": 2}, {}, "context"),
        ({"speculative_config": mock.Mock(method="ngram")}, {}, "speculative decoding on CPU"),
        ({"model_config.enable_sleep_mode": True}, {}, "sleep mode"),
        ({"parallel_config.enable_fault_tolerance": True}, {}, "`--enable-fault-tolerance`"),
        ({"kv_transfer_config.enable_kv_checksum": True}, {}, "checks each page itself"),
    ],
)
def test_the_connector_refuses_what_no_layout_covers(
    settings: dict[str, object], spec: dict[str, Any], why: str
) -> None:
    with pytest.raises(ValueError, match=why):
        connector(changed(**settings), dataclasses.replace(SPEC, **spec))


def test_the_connector_refuses_a_manager_that_it_does_not_know() -> None:
    """Even one that is made from full attention's, since it keeps other blocks."""
    if HAS_MANAGERS:
        manager = managers.RSWAManager.config(rswa_window=64)
        group = kv_cache_interface.KVCacheGroup({"layer": SPEC}, manager, BLOCK_TOKENS)
    else:
        sizes = {"num_kv_heads": 3, "head_size": 64, "dtype": torch.float32, "rswa_window": 64}
        group = attention_group("layer", kv_cache_interface.RSWASpec(BLOCK_TOKENS, **sizes))
    cache = KVCacheConfig(100, [], [attention_group("other", SPEC), group])
    with pytest.raises(ValueError, match=r"^BatonConnector cannot .* kept by RSWAManager: [^\n]*$"):
        BatonConnector(changed(), KVConnectorRole.SCHEDULER, cache)


@pytest.mark.parametrize(
    ("name", "why"), [("VLLM_USE_RUST_FRONTEND", "Rust frontend"), ("VLLM_PLUGINS", "without")]
)
def test_the_connector_refuses_an_api_server_that_it_cannot_guard(
    name: str, why: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    config = changed()
    monkeypatch.setenv(name, "1")
    with pytest.raises(ValueError, match=why):
        connector(config)


@pytest.mark.parametrize("kind", ["dynamic", "longrope"])
def test_the_connector_refuses_rotary_factors_that_follow_the_batch(kind: str) -> None:
    config = changed(**{"model_config.hf_text_config.rope_parameters": {"rope_type": kind}})
    with mock.patch.object(type(config.model_config), "using_transformers_backend") as is_used:
        with pytest.raises(ValueError, match="rotary factors"):
            connector(config)
        is_used.return_value = False
        connector(config)


@pytest.mark.parametrize(
    ("owner", "name"), [(EngineCoreProc, "collective_rpc"), (Scheduler, "_preempt_request")]
)
def test_the_connector_refuses_a_vllm_that_lacks_a_function_that_it_wraps(
    owner: type, name: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(owner, name, lambda self: None)
    with pytest.raises(ValueError, match=f"has no `{name}"):
        attached(changed())


def test_the_connector_alone_leaves_grammars_and_the_schedule_as_they_are() -> None:
    functions = [(EngineCoreProc, "add_request"), (Scheduler, "schedule")]
    functions += [(StructuredOutputManager, "_create_grammar")]
    before = [getattr(*it) for it in functions]
    connector(changed())
    assert [getattr(*it) for it in functions] == before


def test_the_connector_alone_shares_no_compiled_grammar() -> None:
    connector(changed())
    compiler = GrammarCompiler(TokenizerInfo(["a"]), max_threads=1, cache_enabled=True)
    compiler.compile_regex("a+")
    assert compiler.get_cache_size_bytes() == 0


@pytest.mark.parametrize("parts", [{}, {"lora_request": LoRARequest("tuned", 1, "folder")}])
def test_the_engine_sees_only_the_parameters_that_say_whom_to_ask(parts: dict[str, Any]) -> None:
    """From 0.35 on, a worker would shift the prompt's positions by `mrope_position_delta`."""
    asked = {"do_remote_prefill": True, "baton_salt": "00"} | signed("baton_agents", [])
    others = {"mrope_position_delta": 7, "of_a_later_vllm": 1, "baton_pauses": ["a"]}
    sampling = SamplingParams(extra_args={"kv_transfer_params": asked | others})
    connector(changed()).on_new_request(request := Request("id", [1], sampling, None, **parts))
    assert sampling.extra_args == {"kv_transfer_params": asked}
    assert request.kv_transfer_params == asked


@pytest.mark.parametrize(("name", "ids"), [("BatonConnector", None), ("NixlConnector", [5, 6])])
def test_only_with_this_connector_is_a_forwarded_prompt_ignored(name: str, ids: object) -> None:
    renderer = mock.Mock(config=changed(**{"kv_transfer_config.kv_connector": name}))
    renderer.vllm_config = renderer.config
    request = SimpleNamespace(kv_transfer_params={"prompt_token_ids": [5, 6]})
    assert online_renderer._reused_prompt_token_ids(request, renderer) == ids


@pytest.mark.parametrize(
    "settings",
    [
        {"model_config.model": "somebody/model"},
        {"model_config.model": "somebody/model", "model_config.revision": "main"},
        {"model_config.model_weights": "s3://bucket/model"},
        {"load_config.load_format": "dummy"},
        {"load_config.load_format": "tensorizer"},
        {"load_config.load_format": "a_plugins_own"},
    ],
)
def test_weights_that_cannot_be_identified_must_be_named(settings: dict[str, object]) -> None:
    with pytest.raises(ValueError, match="set `weights`"):
        Weights(changed(**settings), None, time.time())
    assert Weights(changed(**settings), "mine", time.time()).name == "mine"


def test_remote_weights_are_named_by_their_commit() -> None:
    remote = {"model_config.model": "somebody/model", "model_config.revision": "5" * 40}
    assert Weights(changed(**remote), None, time.time()).name == "5" * 40


def with_tensors(folder: Path, **tensors: float) -> VllmConfig:
    folder.mkdir(exist_ok=True)
    weights = {name: torch.tensor([it]) for name, it in tensors.items()}
    save_file(weights, folder / "model.safetensors")
    return changed(**{"model_config.model": str(folder)})


def test_every_file_that_may_be_loaded_is_in_the_name(tmp_path: Path) -> None:
    config, names = with_tensors(tmp_path, a=1), []
    for file in ["README.md", "model.pt", "model.safetensors.index.json", "modeling.py"]:
        names.append(Weights(config, None, time.time()).name)
        (tmp_path / file).write_text("{}")
    names.append(Weights(config, None, time.time()).name)
    assert names[0] == names[1] and len(set(names)) == 4


def test_files_that_changed_after_vllm_began_to_read_them_name_nothing(tmp_path: Path) -> None:
    with pytest.raises(ValueError, match="changed while"):
        Weights(with_tensors(tmp_path, a=1), None, time.time() - 60)


def test_a_reload_has_the_name_of_its_files_only_if_they_are_whole(tmp_path: Path) -> None:
    weights = Weights(with_tensors(tmp_path / "first", a=1, b=1), "given", time.time())
    weights.reloaded(whole := with_tensors(tmp_path / "whole", a=2, b=2), time.time())
    assert weights.name == Weights(whole, None, time.time()).name
    with pytest.raises(UnknownWeights):
        weights.reloaded(with_tensors(tmp_path / "part", a=3), time.time())


IMAGE = MultiModalFeatureSpec(None, "image", "a client's uuid", PlaceholderRange(0, 36))


@pytest.mark.parametrize(
    ("parts", "loaded"),
    [
        ({}, 63),
        ({"mm_features": [IMAGE]}, 0),
        ({"mm_features": [dataclasses.replace(IMAGE, identifier=name_of("its bytes"))]}, 63),
        ({"prompt_embeds": torch.zeros(64, 576)}, 0),
    ],
)
def test_decode_loads_only_a_prompt_whose_every_part_has_a_name(
    parts: dict[str, Any], loaded: int
) -> None:
    sampling = SamplingParams(extra_args={"kv_transfer_params": {"do_remote_prefill": True}})
    decode, request = connector(changed()), Request("id", [1] * 64, sampling, None, **parts)
    decode.on_new_request(request)
    assert decode.get_num_new_matched_tokens(request, 0)[0] == loaded


def test_a_stream_waits_for_as_long_as_one_that_pauses_it_lasts() -> None:
    def request(id: str, **params: object) -> Request:
        sampling = SamplingParams(extra_args={"kv_transfer_params": params})
        decode.on_new_request(it := Request(id, [1] * 64, sampling, None))
        it.append_output_token_ids(1)
        return it

    def is_waiting(it: Request) -> bool:
        return decode.get_num_new_matched_tokens(it, 0)[0] is None

    decode = attached(changed())
    large, unnamed = request("large", baton_stream="1"), request("unnamed")
    modest = request("modest", baton_stream="2", baton_pauses=["1", None, False])
    assert [is_waiting(it) for it in (large, unnamed, modest)] == [True, False, False]
    # The same stream, begun again, may pause the one that had paused it.
    again = request("again", baton_stream="1", baton_pauses=["2"])
    assert [is_waiting(it) for it in (modest, again)] == [True, False]
    decode.request_finished(modest, [])
    assert not is_waiting(large)


@pytest.mark.parametrize("order", [("large", "modest"), ("modest", "large")])
def test_a_stream_is_paused_only_once_it_has_a_token(order: tuple[str, str]) -> None:
    def waiting() -> list[str]:
        return [id for id in order if decode.get_num_new_matched_tokens(requests[id], 0)[0] is None]

    decode, requests = attached(changed()), {}
    names = {"large": {"baton_yields_to": ["modest"]}, "modest": {"baton_pauses": ["large"]}}
    for id in order:
        params = names[id] | {"baton_stream": id}
        sampling = SamplingParams(extra_args={"kv_transfer_params": params})
        requests[id] = Request(id, [1] * 64, sampling, None)
        decode.on_new_request(requests[id])
    assert waiting() == ["modest"]
    requests["large"].append_output_token_ids(1)
    assert waiting() == ["large"]


def test_nobody_waits_while_anothers_grammar_is_compiled() -> None:
    sampling = SamplingParams(structured_outputs=StructuredOutputsParams(regex="a"))
    large, modest = Request("a", [1], sampling, None), Request("b", [1], SamplingParams(), None)
    assert large.structured_output_request
    large.structured_output_request.grammar = compiling = Future[Any]()
    pauses = Pauses()
    pauses.add(large, {"baton_stream": "large"})
    pauses.add(modest, {"baton_pauses": ["large"]})
    assert not pauses.is_paused(modest)
    compiling.set_result(mock.Mock())
    assert pauses.is_paused(modest) and not pauses.is_paused(large)


def test_streams_never_pause_each_other_for_good() -> None:
    rng = random.Random(0)
    for _ in range(2000):
        pauses, requests = Pauses(), [Request(it, [1], SamplingParams(), None) for it in "abcd"]
        for it in requests:
            named = {key: rng.sample("abcd", rng.randrange(3)) for key in ("pauses", "yields_to")}
            params = {f"baton_{key}": streams for key, streams in named.items()}
            pauses.add(it, params | {"baton_stream": it.request_id})
        while requests:
            it = rng.choice([it for it in requests if not pauses.is_paused(it)])
            it.append_output_token_ids(1)
            if rng.random() < 0.3:
                pauses.remove(it)
                requests.remove(it)


def test_the_tenant_with_the_most_tokens_is_the_one_that_vllm_would_preempt() -> None:
    pauses, running = Pauses(), []
    for id, tenant, tokens in ("older", 1, 40), ("newer", 1, 30), ("modest", 2, 50):
        running.append(Request(id, [1] * tokens, SamplingParams(), None))
        pauses.add(running[-1], {"baton_tenant": tenant})
    scheduler = mock.MagicMock(running=running)
    scheduler._preempt_request = functools.partial(Scheduler._preempt_request, scheduler)
    engine.preempt_requests(scheduler, pauses.is_paused, pauses.sort_by_claim)
    scheduler.schedule()
    assert [it.request_id for it in running] == ["modest", "older", "newer"]
    running[0].is_prefill_chunk = True
    scheduler.schedule()
    assert running[-1].request_id == "modest"


def test_a_tenant_whose_weight_has_changed_is_still_one_tenant() -> None:
    pauses, running = Pauses(), []
    for id, tenant, weight, tokens in ("older", 1, 2, 40), ("newer", 1, 1, 30), ("b", 2, 1, 50):
        running.append(Request(id, [1] * tokens, SamplingParams(), None))
        pauses.add(running[-1], {"baton_tenant": tenant, "baton_weight": weight})
    pauses.sort_by_claim(running)
    assert [it.request_id for it in running] == ["b", "older", "newer"]


def test_a_pause_keeps_the_token_that_is_on_its_way() -> None:
    request = Request("id", [1] * 64, SamplingParams(seed=1), None)
    request.status, request.num_in_flight_tokens = RequestStatus.RUNNING, 1
    scheduler = mock.MagicMock(running=[request])
    scheduler._preempt_request = functools.partial(Scheduler._preempt_request, scheduler)
    engine.preempt_requests(scheduler, lambda it: True, Pauses().sort_by_claim)
    scheduler.schedule()
    assert request.num_stale_output_tokens == 1 and not request.drop_stale_output
