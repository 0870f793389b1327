"""An error in work for one request fails that request alone, whichever of Baton's functions raises it.

A worker takes one conversation through all that the engine link can order, on vLLM's real scheduler
(`toy_engine.py`). Python's tracing finds each function that runs for it, and makes each raise in turn.
So a new hook is tried without being listed here.
"""

import ast
import inspect
import itertools
import json
import random
import sys
from collections import defaultdict
from collections.abc import Iterator
from contextlib import nullcontext
from pathlib import Path
from queue import Queue
from types import FrameType, SimpleNamespace
from unittest import mock

import pytest
from clients import Json
from fleet import VERSION
from test_cuts import text
from toy_engine import BLOCK, Engine, Layer, engines
from vllm.config import LoRAConfig
from vllm.lora.request import LoRARequest
from vllm.v1.engine import EngineCoreOutput, FinishReason
from vllm.v1.engine.core import EngineCoreProc, EngineShutdownState
from vllm.v1.outputs import LogprobsLists
from vllm.v1.request import Request

import baton_kv
from baton_kv import failures
from baton_kv.adapters import Loaded
from baton_kv.connector import BatonConnector
from baton_kv.jobs import Inputs
from baton_kv.link import HEAD, Link
from baton_kv.versions import VERSIONS

PACKAGE = str(Path(baton_kv.__file__).parent)
ERROR = "a planted error"
STEPS_MAX = 20_000
# These take a request, and run where vLLM or the link catches every error, or as they report one.
ELSEWHERE = {"Links._begin", "label_blocks_of", "Answer.of"}
ELSEWHERE |= {"BatonConnector._fail_load", "Rank._fail_load"}


class Ended(Exception):
    """A job has ended with that event, and not as it should."""


class Worker:
    """Drives a toy engine through the link, in the engine's own thread."""

    def __init__(self, engine: Engine) -> None:
        self.engine, self.core = engine, core_of(engine)
        engine.connector._pauses = None
        engine.connector._attach(self.core)
        engine.put_outputs = self.core.output_queue.put_nowait
        self.links, self.link = engine.connector._links, Link()
        self.links._inputs = inputs = Inputs(self.core, None)
        # Every request has an adapter, which the ranks load at once.
        engine.scheduler.lora_config = SimpleNamespace(max_loras=1, max_cpu_loras=1)
        Loaded(engine.scheduler, SimpleNamespace(collective_rpc=lambda *_, **__: [({1}, None)]))
        prepare = inputs.prepare

        def with_an_adapter(*arguments: object) -> Request:
            (request := prepare(*arguments)).lora_request = LoRARequest("tuned", 1, "folder")
            return request

        inputs.prepare = with_an_adapter
        self.links._links.add(self.link)
        self.jobs, self.events = itertools.count(), defaultdict[int, list](list)
        # It is held to the pace of the jobs after it, so that it outlasts them on any machine.
        self.bystander: int | None = None

    def order(self, tokens: list[int] = (), **order: object) -> None:
        self.links._obey(self.link, order, [*tokens])

    def start(self, tokens: list[int], salt: str, handle: Json, chunk=None, **params) -> int:
        body = {"kv_transfer_params": handle, "cache_salt": salt}
        body["sampling_params"] = {
            "detokenize": False,
            "ignore_eos": True,
            "max_tokens": 1,
        } | params
        self.order(tokens, job=(job := next(self.jobs)), start=body, chunk=chunk)
        return job

    def step(self) -> None:
        is_ahead = False
        if self.bystander is not None:
            others = sum(len(it) for job, it in self.events.items() if job > self.bystander)
            is_ahead = len(self.events[self.bystander]) > others + 2
        self.order(hold=[self.bystander] if is_ahead else [])
        while not self.core.input_queue.empty():
            self.core._handle_client_request(*self.core.input_queue.get())
        self.core._process_engine_step()
        while not self.link.frames.empty():
            frame = self.link.frames.get()
            end = HEAD.size + HEAD.unpack_from(frame)[0]
            for job, event in json.loads(frame[HEAD.size : end]).get("Step", []):
                self.events[job] += [] if event == "Taken" else [event]
            words = memoryview(frame[end:]).cast("I")
            for job, token in zip(words[::3], words[2::3], strict=True):
                self.events[job].append({"Tokens": [[token], None]})

    def wait(self, job: int, kind: str, count: int = 1) -> list:
        """Steps until that job has had so many events of that kind, and returns them."""
        for _ in range(STEPS_MAX):
            events = self.events[job]
            if events and events[-1].keys() & {"Failed", "Rejected"}:
                raise Ended(events[-1])
            if len(found := [it[kind] for it in events if kind in it]) >= count:
                return found
            self.step()
        raise AssertionError(f"job {job} hangs, after {self.events[job]}")

    def tokens(self, job: int) -> list[int]:
        return [token for it in self.events[job] for token in it.get("Tokens", [[]])[0]]

    def settle(self) -> None:
        """Stops every job, and waits until vLLM has all its blocks again."""
        for job in [*self.link.requests]:
            self.order(job=job, stop=True)
        scheduler = self.engine.scheduler
        for _ in range(STEPS_MAX):
            self.step()
            if not (scheduler.requests or scheduler.kv_cache_manager.usage or self.link.requests):
                self.events.clear()
                return self.engine.wait_for_saves()
        raise AssertionError(f"{scheduler.requests} or their blocks are left")


def core_of(engine: Engine) -> EngineCoreProc:
    """vLLM's engine, with no sockets and no model."""
    core, scheduler = object.__new__(EngineCoreProc), engine.scheduler
    vars(core).update(
        vllm_config=engine.config,
        scheduler=scheduler,
        structured_output_manager=scheduler.structured_output_manager,
        model_executor=mock.Mock(),
        request_block_hasher=engine._hasher,
        input_queue=Queue(),
        output_queue=SimpleNamespace(put_nowait=len),
        shutdown_state=EngineShutdownState.RUNNING,
        get_supported_tasks=lambda: ("generate",),
        _process_engine_step=lambda: engine.step() if scheduler.has_requests() else None,
        mm_receiver_cache=None,
        prefix_hash_config=None,
        reject_new_requests=False,
    )
    return core


class Saboteur:
    """Raises an error at the first call of `target` for a request that has `salt`.

    A call is named by the conversation's stage, its caller and its function.
    """

    def __init__(self, worker: Worker, salt: str, target: tuple | None) -> None:
        self.worker, self.salt, self.target = worker, salt, target
        self.stage, self.calls, self.has_raised = "", dict[tuple, None](), False

    def __call__(self, frame: FrameType, *_: object) -> None:
        if not is_batons(frame) or "<" in frame.f_code.co_name:
            return
        call = self.stage, frame.f_back.f_code.co_qualname, frame.f_code.co_qualname
        if self.target in (None, call) and self.is_for_victim(frame):
            self.calls[call] = None
            if call == self.target:
                self.has_raised = True
                raise RuntimeError(ERROR)

    def is_for_victim(self, frame: FrameType) -> bool:
        """By the nearest function of Baton's that was given a request, in any form."""
        known = self.worker.engine.connector._requests
        while is_batons(frame):
            for name in inspect.getargs(frame.f_code).args:
                it = frame.f_locals.get(name)
                it = getattr(it, "request", it) if hasattr(it, "__dict__") else it
                it = known.get(it) if isinstance(it, str) else it
                if isinstance(it, Request):
                    return it.cache_salt == self.salt
            frame = frame.f_back
        return False


def is_batons(frame: FrameType) -> bool:
    file = frame.f_code.co_filename
    return file.startswith(PACKAGE) and file != failures.__file__


def converse(worker: Worker, saboteur: Saboteur, right: Json) -> None:
    """Its prompt is staged, found in the pool, and answered with a log, a grammar and a hand-off."""
    salt, prompt, engine = saboteur.salt, right["prompt"], worker.engine

    def begin(stage: str) -> None:
        engine.wait_for_saves()
        engine.scheduler.kv_cache_manager.evict_blocks(set(range(len(engine.memory))))
        saboteur.stage = stage

    for stage in "prefill", "prefill from the pool":
        begin(stage)
        job = worker.start(prompt, salt, {"do_remote_decode": True}, chunk=BLOCK)
        if stage == "prefill":
            worker.wait(job, "Computed")
        worker.order(job=job, advance=1000)
        handle = json.loads(worker.wait(job, "Staged")[0]["handle"])
        engine.settle()
    staged = job
    begin("sample")
    worker.start(prompt, salt, handle | {"baton_sample": True})
    worker.step()

    begin("decode")
    handle |= {"baton_logged": 2, "baton_stream": "victim", "baton_tenant": 1}
    handle |= {"baton_pauses": ["bystander"]}
    grammar = {"regex": "[a-z]*"}
    job = worker.start(prompt, salt, handle, max_tokens=200, structured_outputs=grammar)
    try:
        worker.wait(job, "Tokens", BLOCK + 2)
        worker.order(job=job, hand_off=True)
        worker.wait(job, "HandedOff")
        worker.wait(job, "Tokens", 2 * BLOCK)
        worker.order(job=job, stop=True)
        worker.step()
    finally:
        tokens = worker.tokens(job)
        assert tokens == right["answer"][: len(tokens)]

    begin("yielding")
    worker.wait(worker.start(prompt, salt, {"baton_yields_to": ["bystander"]}), "Tokens")
    begin("spare")
    worker.order(job=staged, spare_from=BLOCK)
    worker.step()


def attempt(worker: Worker, right: Json, target: tuple | None) -> Saboteur:
    saboteur = Saboteur(worker, random.randbytes(16).hex(), target)
    place, count = {"baton_stream": "bystander"}, len(right["bystander's"])
    bystander = worker.start(
        right["bystander"], random.randbytes(16).hex(), place, max_tokens=count
    )
    worker.wait(bystander, "Tokens")
    worker.bystander = bystander
    sys.settrace(saboteur)
    try:
        converse(worker, saboteur, right)
        # An error is lost on a job that had ended, or is being stopped.
        is_late = target is None or target[0] in ("spare", "sample") or is_of_an_ending(target)
        assert is_late or not saboteur.has_raised, "the error has failed nobody"
    except Ended as ending:
        assert ERROR in str(ending)
        assert "Rejected" in str(ending) or "Request" in str(ending)
    finally:
        sys.settrace(None)
        worker.bystander = None
    worker.wait(bystander, "Tokens", count)
    assert worker.tokens(bystander) == right["bystander's"]
    worker.settle()
    return saboteur


def is_of_an_ending(call: tuple) -> bool:
    words = "_stop", "_forget", "remove", "_release", "request_finished"
    return call[0] == "decode" and any(it.endswith(words) for it in call[1:])


@pytest.fixture(scope="module")
def worker() -> Iterator[Worker]:
    layers = [Layer("full"), Layer("window"), Layer("state"), Layer("ring", 8)]
    with engines(1, layers, prefix_cache_retention_interval=None) as [engine]:
        words = engine.scheduler.structured_output_manager.tokenizer.get_vocab().items()
        engine.vocabulary = sorted(
            id for it, id in words if it.isascii() and it.islower() and it.isalpha()
        )
        yield Worker(engine)


@pytest.fixture(scope="module")
def right(worker: Worker) -> Json:
    """What is drawn with no error, and nothing cached."""
    right = {"prompt": text(3 * BLOCK) + worker.engine.vocabulary[:5], "bystander": text(BLOCK + 3)}
    for prompt, answer in ("prompt", "answer"), ("bystander", "bystander's"):
        job = worker.start(right[prompt], random.randbytes(16).hex(), {}, max_tokens=4 * BLOCK)
        worker.wait(job, "Tokens", 4 * BLOCK)
        right[answer] = worker.tokens(job)
    return right


@pytest.mark.skipif(VERSION not in (VERSIONS[0], VERSIONS[-1]), reason="it takes a minute")
def test_an_error_in_any_hook_fails_only_its_own_request(worker: Worker, right: Json) -> None:
    raised = 0
    for call in (calls := attempt(worker, right, None).calls):
        try:
            raised += attempt(worker, right, call).has_raised
        except Exception as error:
            raise AssertionError(f"after an error in {call}") from error
    # A few calls depend on when a sidecar answers.
    assert raised > 0.9 * len(calls) > 100


def test_the_conversation_reaches_every_function_that_takes_a_request(
    worker: Worker, right: Json
) -> None:
    def takers(node: ast.AST, owners: tuple[str, ...] = ()) -> Iterator[str]:
        for it in ast.iter_child_nodes(node):
            is_named = isinstance(it, (ast.ClassDef, ast.FunctionDef))
            names = (*owners, it.name) if is_named else owners
            parameters = it.args.args if isinstance(it, ast.FunctionDef) else []
            if "Request" in (ast.unparse(each.annotation or each) for each in parameters):
                yield ".".join(names)
            yield from takers(it, names)

    files = set(Path(PACKAGE).glob("*.py")) - {Path(failures.__file__)}
    wanted = {name for it in files for name in takers(ast.parse(it.read_text()))}
    reached = {name.replace(".<locals>", "") for *_, name in attempt(worker, right, None).calls}
    assert wanted - reached - ELSEWHERE == set()


def test_each_hook_of_the_connector_alone_has_a_guard_of_its_own() -> None:
    """With the link, some of them also run within a guard of the link's."""
    own = {name: it for name, it in vars(BatonConnector).items() if inspect.isfunction(it)}
    hooks = [
        it
        for name, it in own.items()
        if any(hasattr(base, name) for base in BatonConnector.__bases__)
    ]
    for_requests = [it for it in hooks if "request" in inspect.signature(it).parameters]
    assert len(for_requests) >= 6
    assert [it for it in for_requests if it.__code__.co_filename != failures.__file__] == []


def test_an_error_moves_no_other_output_from_its_log_probabilities() -> None:
    outputs = [EngineCoreOutput(it, [7]) for it in "abc"]
    step = SimpleNamespace(
        outputs=outputs, packed_logprobs=LogprobsLists(*[[1, 2, 3]] * 3, [0, 1, 2])
    )
    for id in "ad":
        failures._put_error(SimpleNamespace(request_id=id), step)
    endings = [(it.request_id, it.finish_reason == FinishReason.ERROR) for it in outputs]
    assert endings == [("a", True), ("b", False), ("c", False), ("d", True)]
    assert step.packed_logprobs.cu_num_generated_tokens == [0, 1, 2, 3]


@pytest.mark.parametrize("copy", ["save", "load"])
def test_a_failed_copy_ends_the_engine(copy: str) -> None:
    with engines(2, [Layer("full")]) as (prefill, decode), pytest.raises(RuntimeError, match=ERROR):
        failing = {"save": prefill, "load": decode}[copy].worker._rank._copier
        failing._move = mock.Mock(side_effect=RuntimeError(ERROR))
        handle = prefill.prefill(prompt := text(3 * BLOCK))
        prefill.wait_for_saves()
        decode.answer(prompt, **handle)


@pytest.mark.parametrize("count", [0, 1])
def test_a_prompt_is_not_scored_where_vllm_would_die_of_it(worker: Worker, count: int) -> None:
    with mock.patch.object(worker.engine.config.cache_config, "kv_sharing_fast_prefill", True):
        job = worker.start(text(5), "00" * 16, {"do_remote_decode": True}, prompt_logprobs=count)
    with pytest.raises(Ended, match=r"Rejected.*--kv-sharing-fast-prefill"):
        worker.wait(job, "Staged")


def test_a_prompt_is_scored_beside_adapters_on_every_version_that_survives_it(
    worker: Worker,
) -> None:
    with mock.patch.object(
        worker.links._inputs._processor.vllm_config, "lora_config", LoRAConfig()
    ):
        job = worker.start(text(5), "00" * 16, {"do_remote_decode": True}, prompt_logprobs=0)
    is_fatal = VERSION == "0.34.0"
    with pytest.raises(Ended, match=r"Rejected.*--enable-lora") if is_fatal else nullcontext():
        assert worker.wait(job, "Staged")


def test_a_prefill_that_cannot_be_cut_may_be_asked_for_a_long_answer() -> None:
    layers, prompt = [Layer("state"), Layer("full")], text(BLOCK + 4)
    with engines(1, layers, prefix_cache_retention_interval=None) as [engine]:
        answer = engine.answer(prompt, 4 * BLOCK, do_remote_decode=True, prompt_logprobs=0)
        assert answer == engine.plainly(prompt, 4 * BLOCK)
