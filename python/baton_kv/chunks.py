"""Holds each of a worker's prompts to the tokens that it has been allowed, so that the worker orders them.

A prompt that waits keeps its blocks and its place in the batch, until another request lacks either.
A stream that is held back keeps both.
The connector alone does not load this.
"""

from typing import Any

from vllm.v1.request import Request, RequestStatus

from .failures import guarded
from .hooks import clip_chunks, find


class Chunks:
    def __init__(self, scheduler: Any) -> None:
        self._scheduler = scheduler
        # How many more tokens each may be scheduled for.
        self._allowed: dict[Request, int] = {}
        # Those whose chunk has yet to be reported.
        self._under_way: set[Request] = set()
        # How many of each prompt's tokens a step may have, beside streams.
        self._lent: int | None = None
        # The streams that steps leave out. One that is paused would hold up all that wait behind it.
        self._held: set[Request] = set()
        self._lacked_blocks = False
        # For an adapter in the batch, or in the cache that holds an image until it has been computed.
        self._lacked_room = False
        is_ready = find(scheduler, "_handle_blocked_waiting_request", "request")
        plan = find(scheduler, "schedule")
        allocate = find(scheduler.kv_cache_manager, "allocate_slots")
        has_room = find(scheduler.encoder_cache_manager, "can_allocate")
        config = scheduler.vllm_config
        # Attention within an image may look ahead.
        keeps_images_whole = (
            config.scheduler_config.disable_chunked_mm_input or config.model_config.is_mm_prefix_lm
        )
        # A recurrent state is kept only at the end of a block.
        is_recurrent = scheduler.need_mamba_block_aligned_split
        step = getattr(scheduler, "prefill_chunk_alignment", 1)
        step = scheduler.block_size if is_recurrent else step

        @guarded(0)
        def clip_chunk(request: Request, computed: int, wanted: int) -> Any:
            if request in self._held and request.status == RequestStatus.RUNNING:
                return 0
            if (allowed := self._allowed.get(request)) is None:
                return clip(request, computed, wanted)
            allowed = allowed if self._lent is None else min(allowed, self._lent)
            # On a CPU, a first step of one token ends the engine of some recurrent models.
            end = max(computed + allowed, 2)
            end += -end % step
            for it in request.mm_features if keeps_images_whole else ():
                if it.mm_position.offset < end:
                    end = max(end, it.mm_position.offset + it.mm_position.length)
                    end += -end % step
            tokens = min(wanted, end - computed)
            # vLLM may forbid a chunk to end just before its prompt does.
            return allowed and (clip(request, computed, tokens) or clip(request, computed, wanted))

        def allocate_slots(*arguments: Any, **named: Any) -> Any:
            blocks = allocate(*arguments, **named)
            self._lacked_blocks |= blocks is None
            return blocks

        def can_allocate(*arguments: Any, **named: Any) -> Any:
            can = has_room(*arguments, **named)
            self._lacked_room |= not can
            return can

        def schedule(*arguments: Any, **named: Any) -> Any:
            self._lacked_blocks = self._lacked_room = False
            output = plan(*arguments, **named)
            for request in self._under_way:
                tokens = output.num_scheduled_tokens.get(request.request_id, 0)
                self._allowed[request] = max(0, self._allowed[request] - tokens)
            return output

        clip = clip_chunks(scheduler, clip_chunk)
        scheduler.encoder_cache_manager.can_allocate = can_allocate
        scheduler._handle_blocked_waiting_request = lambda it: self._may_join(it) and is_ready(it)
        scheduler.kv_cache_manager.allocate_slots, scheduler.schedule = allocate_slots, schedule

    def allow(self, request: Request, tokens: int) -> None:
        """Without chunked prefill, which some models cannot have, it is computed whole."""
        if self._scheduler.scheduler_config.enable_chunked_prefill:
            self._allowed[request] = self._allowed.get(request, 0) + tokens
            self._under_way.add(request)

    def lend(self, tokens: int | None) -> None:
        self._lent = tokens

    def hold(self, streams: set[Request]) -> None:
        self._held = streams

    def remove(self, request: Request) -> None:
        self._held.discard(request)
        self._allowed.pop(request, None)
        self._under_way.discard(request)

    def gives_way(self, request: Request) -> bool:
        """Whether it is to be preempted. The prefix cache then keeps what it can of its blocks."""
        if request not in self._allowed or request in self._under_way:
            return False
        scheduler = self._scheduler
        others = (it for it in scheduler.requests.values() if it.status != RequestStatus.RUNNING)
        is_full = len(scheduler.running) >= scheduler.max_num_active_reqs
        takes_room = request.has_encoder_inputs or request.lora_request is not None
        is_in_the_way = self._lacked_blocks or (self._lacked_room and takes_room)
        return is_in_the_way or (is_full and any(map(self._may_run, others)))

    def take_ended(self) -> list[Request]:
        """The prompts whose chunks have ended since the last call."""
        ended = [it for it in self._under_way if not (self._allowed[it] or it.num_in_flight_tokens)]
        ended = [it for it in ended if not it.is_finished()]
        self._under_way.difference_update(ended)
        return ended

    @guarded(False)
    def _may_join(self, request: Request) -> bool:
        """vLLM counts only the adapters of this step, and would end if a later one had too many."""
        if not self._may_run(request):
            return False
        if request.lora_request is None:
            return True
        others = {it.lora_request for it in self._scheduler.running} - {None, request.lora_request}
        has_room = bool(len(others) < self._scheduler.lora_config.max_loras)
        self._lacked_room |= not has_room
        return has_room

    @guarded(False)
    def _may_run(self, request: Request) -> bool:
        return request not in self._allowed or 0 not in (self._allowed[request], self._lent)
