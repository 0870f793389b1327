"""The scheduler's side of loading: what decode asks of prefill, and why it computes a prompt again."""

from dataclasses import dataclass

from vllm.v1.request import Request

from .cuts import Groups, Tables, blocks_of, reads_no_cache
from .names import Names, adapter_of, why_nameless
from .params import Wanted
from .rank import Load

CAUSES = ["adapter", "media", "embeddings", "streaming_input", "prompt_logprobs"]
CAUSES += ["not_handed_off", "load_failed", "preempted"]


@dataclass
class _Prompt:
    # None if it has none.
    names: Names | None
    wanted: Wanted
    # It is loaded only once. After a failure or a preemption, vLLM computes it.
    was_admitted: bool = False


class Loads:
    def __init__(self, groups: Groups) -> None:
        self._groups = groups
        self._prompts: dict[str, _Prompt] = {}
        self._causes: list[str] = []

    def add(self, request: Request, names: Names | None, wanted: Wanted) -> None:
        self._prompts[request.request_id] = _Prompt(names, wanted)

    def has(self, request: Request) -> bool:
        return request.request_id in self._prompts

    def remove(self, request: Request) -> None:
        self._prompts.pop(request.request_id, None)

    def match(self, request: Request, cached_tokens: int) -> int:
        """How many tokens can be loaded after those that vLLM has."""
        prompt = self._prompts.get(request.request_id)
        if prompt is None or self._obstacle(request, prompt):
            return 0
        cut = self._groups.cut(request.num_tokens)
        return max(0, min(cut, prompt.wanted.cut or cut) - cached_tokens)

    def take(self, request: Request, tables: Tables, start: int, cut: int) -> Load | None:
        """vLLM has admitted it, with `start` tokens of its own and room for those up to `cut`."""
        prompt = self._prompts.get(request.request_id)
        # A request is admitted once more after its load.
        if prompt is None or request.num_computed_tokens:
            return None
        cause, prompt.was_admitted = self._obstacle(request, prompt), True
        if cause and start < request.num_tokens - 1:
            self._causes.append(cause)
        if prompt.names is None or start == cut:
            return None
        blocks = prompt.names.of_blocks(blocks_of(self._groups.pages(start, cut), tables))
        sources, promise = prompt.wanted.sources, prompt.wanted.promise
        return Load(request.request_id, list(blocks.values()), list(blocks), sources, promise)

    def take_causes(self) -> list[str]:
        """One for each prompt that has been computed again since the last call."""
        causes, self._causes = self._causes, []
        return causes

    def _obstacle(self, request: Request, prompt: _Prompt) -> str | None:
        if request.num_preemptions:
            return "preempted"
        if prompt.was_admitted:
            return "load_failed"
        if prompt.names is None:
            return why_nameless(request)
        if prompt.wanted.sources and prompt.wanted.adapter != adapter_of(request):
            return "adapter"
        if reads_no_cache(request):
            return "prompt_logprobs"
        return "not_handed_off" if prompt.wanted.cut == 0 else None
