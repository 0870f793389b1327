"""Each answer must be plain vLLM's, and no page may leak, under cancels, preemptions and faults.

A case is MODEL,FRONT[,WORD...]. MODEL is `small`, `sliding` or `8b`, and FRONT `alone` or `gateway`. The words:

    fp8       an FP8 cache
    notier    no CPU offload, with which a prompt would wait for a paused sidecar before it took blocks
    serial    one request to a batch, so that answers are exact where kernels are not batch invariant
    bytes     compares each loaded block with the saved one, and not answers
    control   ends by breaking the connector on purpose, to show that the test would notice
"""

import asyncio
import json
import random
import shutil
import uuid
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack, suppress
from pathlib import Path

import aiohttp
from faults import PATIENCE_S, Faults
from oracle import Oracle, Turn, difference, salted
from rig import (
    BLOCK_TOKENS,
    FOLDER,
    IS_GPU,
    Answer,
    Process,
    Refused,
    Vllm,
    ask,
    body,
    for_decode,
    nodes_for,
    now,
    prompt,
    running,
    say,
    write_model,
)

CASES = ["small,alone", "small,gateway"]
if IS_GPU:
    CASES += ["sliding,alone,fp8,serial,control", "sliding,gateway,fp8,bytes,control"]
    CASES += ["sliding,alone,bytes,control,notier"]
WORDS = {"fp8": "--kv-cache-dtype fp8", "serial": "--max-num-seqs 1"}
WORDS |= dict.fromkeys(["notier", "bytes", "control"], "")
FOR_WORKER = "--enable-scale-out --enable-prompt-tokens-details --middleware baton_kv.routes.Routes"
# A GPU's kernels are made to give the same bits in any batch. A gateway gives seven digits.
TOLERANCE, EXACT = (1e-5 if IS_GPU else 1e-3), {"VLLM_BATCH_INVARIANT": str(int(IS_GPU))}
HELD = r"baton_pages\{.*(live|receiving|quarantined)|vllm:kv_cache_usage_perc"
HELD += r"|vllm:num_requests_(running|waiting)\{"
Fault = Callable[[], Awaitable[None]]


def in_words(counts: Counter[str]) -> str:
    return ", ".join(f"{it} {name}" for name, it in counts.items() if it)


class Case:
    def __init__(self, text: str, model: Path, seconds: float) -> None:
        _, front, *self._words = text.split(",")
        self._name, self._has_gateway = text.replace(",", "-"), front == "gateway"
        self._probe, self._seconds = FOLDER / f"{self._name}.probe", seconds
        blocks = (700 if model.name == "sliding" else 450) * 16 // BLOCK_TOKENS
        flags = "--max-model-len 4096 --max-num-batched-tokens 1024 --kv-cache-memory-bytes 2G"
        flags += f" --num-gpu-blocks-override {blocks} {' '.join(WORDS[it] for it in self._words)}"
        is_asked = "bytes" not in self._words
        plain = Vllm(f"{self._name}-plain", model, flags, **EXACT) if is_asked else None
        self._oracle = Oracle(plain, "serial" in self._words)
        roles = ["kv_producer", *(["kv_both"] * 2 if self._has_gateway else ["kv_consumer"])]
        self._engines = [self._engine(*it, model, flags) for it in enumerate(roles)]
        self._stages: list[Process] = [*self._engines]
        # When each kind of fault began. The one under way is empty once the load is to end.
        self._began: dict[str, float] = {}
        self._fault, self._ttft = "", 0.5
        self._counts, self._errors = defaultdict[str, Counter[str]](Counter), Counter[str]()
        self._wrong: list[tuple[Turn, float]] = []

    def _engine(self, number: int, role: str, model: Path, flags: str) -> Vllm:
        settings = {"faults": True, "second_tier": not {"serial", "notier"} & {*self._words}}
        transfer = {"kv_connector": "BatonConnector", "kv_role": role}
        transfer |= {"kv_load_failure_policy": "recompute"} if role == "kv_consumer" else {}
        extra = {"kv_connector_extra_config": settings | ({} if number else {"pages": 3000})}
        flags += f" {FOR_WORKER * self._has_gateway} --worker-extension-cls probe.Probe"
        name = f"{self._name}-{number}"
        return Vllm(name, model, flags, transfer | extra, PROBE=str(self._probe), **EXACT)

    async def passes(self) -> bool:
        shutil.rmtree(self._probe, ignore_errors=True)
        self._probe.mkdir()
        async with AsyncExitStack() as stack:
            await stack.enter_async_context(
                running(*self._engines, *filter(None, [self._oracle.plain]))
            )
            if "bytes" in self._words:
                (self._probe / "bytes").touch()
                await asyncio.sleep(1)
            await self._oracle.fill()
            workers = []
            if self._has_gateway:
                nodes = await stack.enter_async_context(nodes_for(self._name, self._engines))
                workers, self._stages = nodes[:-1], [nodes[-1]]
            faults = Faults(self._engines, workers, self._probe)
            stack.callback(self._report, faults.totals)
            troubles = await self._run(faults)
        if "bytes" in self._words:
            self._compare_sums()
        for fault, counts in self._counts.items():
            has_needless_errors = counts["errors"] and fault in ("churn", "long_answers")
            if fault != "control" and (counts["WRONG"] or counts["HUNG"] or has_needless_errors):
                troubles.append(f"{fault} gave {in_words(counts)}")
        if not any(it["right"] for it in self._counts.values()):
            troubles.append("nothing was compared")
        say(f"{self._name}: {'FAILED: ' + '; '.join(troubles) if troubles else 'passed'}")
        return not troubles

    async def _run(self, faults: Faults) -> list[str]:
        """Returns what was left amiss."""
        kinds = [faults.churn, *[faults.long_answers] * bool(self._oracle.long), faults.late_writes]
        kinds += [faults.paused_sidecars, faults.paused_prefill, faults.paused_decode]
        kinds += [
            faults.killed_sidecars,
            *[faults.drains, faults.killed_workers] * self._has_gateway,
        ]
        await self._under_load(kinds)
        troubles = [f"{it.name} has died" for it in self._engines if not it.is_alive()]
        troubles += await self._leaks()
        for turn, error in self._wrong[:3]:
            again = await self._oracle.answers(turn.request)
            own = difference(turn.answers[-1], again[-1])
            say(f"{self._name}: an error of {error:.2g}. Plain vLLM's against itself is {own:.2g}")
        for it in [*self._engines, *self._stages[-1:] * self._has_gateway]:
            pattern = "baton_(prompts_recomputed|streams_m)|vllm:num_preemptions"
            faults.totals.update(await it.metrics(pattern))
        await self._under_load(
            [faults.control if "control" in self._words else faults.killed_prefill]
        )
        await asyncio.gather(*map(faults.count, self._engines))
        return troubles + [f"{it.name} has died" for it in self._engines[1:] if not it.is_alive()]

    def _report(self, totals: Counter[str]) -> None:
        for fault, counts in self._counts.items():
            say(f"{self._name}, {fault}: {in_words(counts)}")
        say(f"{self._name}: {in_words(totals)}")
        for error, count in self._errors.most_common(4):
            say(f"{self._name}: {count} times {error}")

    async def _under_load(self, faults: list[Fault]) -> None:
        self._fault = faults[0].__name__
        count = (24 if IS_GPU else 20) // (1 + ("serial" in self._words))
        async with asyncio.TaskGroup() as tasks:
            for client in [self._client] * count + [self._overwriter]:
                tasks.create_task(client())
            for fault in faults:
                self._fault, self._began[fault.__name__] = fault.__name__, now()
                while now() < self._began[self._fault] + self._seconds:
                    await fault()
            self._fault = ""

    async def _client(self) -> None:
        while self._fault:
            is_long = self._fault in ("long_answers", "drains", "killed_workers")
            # Half of the salts are shared for a while, so that prefixes are found in caches and in pools.
            salt = str(now() // 4) if random.random() < 0.5 else uuid.uuid4().hex
            for request, answers in random.choice(
                is_long and self._oracle.long or self._oracle.short
            ):
                cancels = [0.001 + random.random() * 1.3 * self._ttft] * (random.random() < 0.4)
                for cancel_after_s in [*cancels, None] if self._fault else []:
                    own = (
                        salted(request)
                        if "serial" in self._words
                        else request | {"cache_salt": salt}
                    )
                    await self._ask(Turn(own, answers), cancel_after_s)

    async def _overwriter(self) -> None:
        """Its prompts never reach decode, and only take prefill's blocks."""
        while self._fault and not self._has_gateway:
            await asyncio.sleep(0.02)
            if self._fault in ("churn", "paused_sidecars", "control"):
                with suppress(Refused, aiohttp.ClientError):
                    await for_decode(self._stages, body(prompt(1500), 1))

    async def _ask(self, turn: Turn, cancel_after_s: float | None) -> None:
        """It is cancelled by a hang-up, or at a gateway also by its ID."""
        got, id, began = Answer(), uuid.uuid4().hex if self._has_gateway else "", now()
        stages = self._stages if self._engines[0].is_alive() else self._stages[-1:]
        cancel = None
        if cancel_after_s and id and random.random() < 0.5:
            cancel, cancel_after_s = asyncio.create_task(self._cancel(id, cancel_after_s)), None
        try:
            await asyncio.wait_for(ask(stages, turn.request, got, id), cancel_after_s or PATIENCE_S)
            self._ttft = 0.9 * self._ttft + 0.1 * min(2, got.times[0] - began)
            outcome = "right" if turn.answers else "served"
        except TimeoutError:
            outcome = "cancelled" if cancel_after_s else "HUNG"
        except (Refused, aiohttp.ClientError) as error:
            outcome = "cancelled" if cancel and "cancelled" in str(error) else "errors"
            if outcome == "errors":
                self._errors[str(error)[:150]] += 1
                await asyncio.sleep(0.2)
        if cancel:
            cancel.cancel()
        if (worst := min((difference(it, got) for it in turn.answers), default=0)) > TOLERANCE:
            outcome = "WRONG"
            self._wrong.append((turn, worst))
        self._counts[self._fault_at(now())][outcome] += 1

    async def _cancel(self, id: str, after_s: float) -> None:
        await asyncio.sleep(after_s)
        with suppress(aiohttp.ClientError):
            async with aiohttp.request("POST", f"{self._stages[0].url}/v1/requests/{id}/cancel"):
                pass

    def _fault_at(self, time: float) -> str:
        return next((it for it, at in reversed(self._began.items()) if at <= time), "churn")

    async def _leaks(self) -> list[str]:
        for _ in range(40):
            if not any(held := [await it.metrics(HELD) for it in self._engines]):
                return []
            await asyncio.sleep(0.5)
        return [f"the idle engines hold {held}"]

    def _compare_sums(self) -> None:
        """A block that was loaded must have the sum of one that was saved under its name."""
        lines = (
            it for file in self._probe.glob("*.sums") for it in file.read_text().split("\n")[:-1]
        )
        saved, blocks = defaultdict[str, set[int]](set), Counter[str]()
        for kind, at, names, sums in sorted(map(json.loads, lines), key=lambda it: it[1]):
            for name, sum in zip(names, sums, strict=True):
                if kind == "saved":
                    saved[name].add(sum)
                elif name in saved:
                    fault, verdict = self._fault_at(at), "right" if sum in saved[name] else "WRONG"
                    self._counts[fault][verdict] += 1
                    blocks[f"{kind} {verdict}" + " in the control" * (fault == "control")] += 1
        say(f"{self._name}, blocks: {in_words(blocks)}")


async def check(cases: list[str], seconds: float) -> bool:
    """The cases run side by side, and one that cannot run stops no other."""
    models = {it: await write_model(it) for it in {it.split(",")[0] for it in cases}}
    runs = [Case(it, models[it.split(",")[0]], seconds).passes() for it in cases]
    verdicts = await asyncio.gather(*runs, return_exceptions=True)
    for error in verdicts:
        if isinstance(error, BaseException):
            raise error
    return all(verdicts)
