"""The scheduler's side of saving: which blocks go to the pool in each step.

A prompt's trunk is saved after each chunk, and its tail after the step that reaches its cut. So vLLM
holds no block for anyone, and the ranks are told of each that is to be written again. With CPU offload, a prompt also leaves one checkpoint for its next turn,
and an answer leaves one wherever vLLM could resume from it.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from vllm.config import VllmConfig
from vllm.v1.core.kv_cache_manager import KVCacheManager
from vllm.v1.core.kv_cache_utils import make_block_hash_with_group_id
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.request import Request, RequestStatus

from .cuts import Block, Groups, Kind, Page, blocks_of, reads_no_cache
from .failures import guarded, is_failing
from .hooks import on_new_blocks
from .names import Names


@dataclass
class SaveOrders:
    """What every rank is to do in one step. Blocks are by their pages' names."""

    # The IDs of the blocks that have a new owner in this step.
    reused: set[int] = field(default_factory=set)
    # Those of the blocks below that their own request may still write.
    changing: set[Block] = field(default_factory=set)
    # Before the forward pass, which may move a state on. No request depends on these.
    early: dict[str, Block] = field(default_factory=dict)
    # Blocks that will be sent partly filled, and are cleared of their last owner's bytes first.
    clears: list[Block] = field(default_factory=list)
    # After the forward pass.
    needed: dict[str, Block] = field(default_factory=dict)
    optional: dict[str, Block] = field(default_factory=dict)


@dataclass
class _Sequence:
    request: Request
    names: Names
    # The trunk has been saved up to here.
    saved: int = 0


@dataclass(kw_only=True)
class _Prompt(_Sequence):
    # All of them, even if the request has been shortened.
    tokens: Sequence[int]
    cut: int
    is_staged: bool = False


@dataclass
class _Offer:
    """A state that vLLM has put in its prefix cache, under `hash`."""

    name: str
    block: Block
    hash: bytes


class Saves:
    def __init__(self, config: VllmConfig, manager: KVCacheManager, groups: Groups) -> None:
        self._manager, self._groups = manager, groups
        self.keeps_checkpoints = False
        self._has_drafts = config.speculative_config is not None
        # Between two steps of an answer, a state may hold drafts, or lag behind ReplaySSM's buffer.
        is_unsettled = self._has_drafts or config.cache_config.use_replayssm
        self._can_cut_answers = not (groups.must_stop and is_unsettled)
        self._prompts: dict[str, _Prompt] = {}
        self._answers: dict[str, _Sequence] = {}
        self._moves: list[tuple[_Sequence, int]] = []
        self._offers: list[_Offer] = []
        # Those that may be handed off at any step.
        self._streams: dict[str, Request] = {}
        self._orders = SaveOrders()
        on_new_blocks(manager.block_pool, lambda ids: self._orders.reused.update(ids))

    def add_prompt(self, request: Request, salt: str) -> Names:
        tokens, cut = request.all_token_ids[:], self._groups.cut(request.num_tokens)
        names = Names(request, tokens, salt, self._groups.lookahead)
        # A request that needs its last token's logits cannot stop before that, nor any within an image.
        ends = (it.mm_position.offset + it.mm_position.length for it in request.mm_features)
        cannot_stop = reads_no_cache(request) or max(ends, default=0) > cut
        if self._groups.must_stop and (cannot_stop or request.num_output_tokens):
            cut = 0
        elif self._groups.must_stop and cut:
            self._shorten(request, cut)
        self._prompts[request.request_id] = _Prompt(request, names, tokens=tokens, cut=cut)
        return names

    def add_answer(self, request: Request, names: Names) -> None:
        """Its blocks will be saved as they fill, its prompt's first."""
        self._answers[request.request_id] = _Sequence(request, names)

    def add_stream(self, request: Request) -> None:
        self._streams[request.request_id] = request

    def add_move(self, request: Request, names: Names) -> int | None:
        """Saves a running request as it stands before the next step. Returns its cut, if it has one."""
        if request.status != RequestStatus.RUNNING or not self._can_cut_answers:
            return None
        if cut := self._settled_tokens(request):
            self._moves.append((_Sequence(request, names), cut))
        return cut or None

    def prompt(self, request: Request) -> tuple[str, int] | None:
        """Its salt and its cut."""
        prompt = self._prompts.get(request.request_id)
        return (prompt.names.salt, prompt.cut) if prompt else None

    def remove(self, request: Request) -> None:
        self._prompts.pop(request.request_id, None)
        self._answers.pop(request.request_id, None)
        self._streams.pop(request.request_id, None)

    def reset(self, new_salt: Callable[[], str]) -> None:
        """A prompt that is under way takes new names. Nothing else that is here is saved."""
        for it in self._prompts.values():
            if not it.is_staged:
                it.names = Names(it.request, it.tokens, new_salt(), self._groups.lookahead)
                it.saved = 0
        self._answers, self._moves, self._offers = {}, [], []

    def allocated(self, request: Request, tables: tuple[list[int], ...]) -> None:
        """vLLM does not clear a ring. A stream is admitted once more, after its ring was loaded."""
        id = request.request_id
        if id in self._prompts or (id in self._streams and not request.num_computed_tokens):
            rings = (it.number for it in self._groups.all if it.kind is Kind.RING)
            self._orders.clears += [(ring, tables[ring][0]) for ring in rings]

    def orders(self, step: SchedulerOutput) -> SaveOrders:
        orders = self._orders
        self._save_offers(step, orders)
        for id, count in step.num_scheduled_tokens.items():
            sequence = self._prompts.get(id) or self._answers.get(id)
            request = sequence.request if sequence else self._streams.get(id)
            # An error may have kept one of its blocks from being cleared.
            if request and not is_failing(request):
                self._save_step(request, count, orders)
        moves, self._moves = self._moves, []
        for sequence, cut in moves:
            if not is_failing(sequence.request):
                self._save_move(sequence, cut, orders)
        for name in orders.needed.keys() & orders.optional.keys():
            del orders.optional[name]
        self._orders = SaveOrders()
        return orders

    @guarded()
    def _save_step(self, request: Request, count: int, orders: SaveOrders) -> None:
        id = request.request_id
        if (prompt := self._prompts.get(id)) and prompt.cut and not prompt.is_staged:
            self._save_chunk(prompt, count, orders)
        if answer := self._answers.get(id):
            self._save_answer(answer, count, orders)
        if id in self._streams:
            self._clear_partial_blocks(request, count, request.num_computed_tokens + count)

    @guarded()
    def _save_move(self, move: _Sequence, cut: int, orders: SaveOrders) -> None:
        # It may have ended or been preempted since, or have had drafts rejected.
        if move.request.status == RequestStatus.RUNNING and self._is_at(move.request, cut):
            orders.early |= self._blocks(move, self._groups.pages(0, cut))

    def _save_chunk(self, prompt: _Prompt, count: int, orders: SaveOrders) -> None:
        groups, request, cut = self._groups, prompt.request, prompt.cut
        start = request.num_computed_tokens
        end = min(start + count, cut)
        self._clear_partial_blocks(request, count, cut)
        if self.keeps_checkpoints and start <= (last := groups.aligned(cut)) <= end:
            orders.optional |= self._blocks(prompt, self._windows(0, last))
        if end < cut:
            orders.optional |= self._blocks(prompt, groups.trunk(prompt.saved, end))
            prompt.saved = max(prompt.saved, end)
        else:
            # The trunk is named again, since the pool may have passed over or evicted some of it.
            orders.needed |= self._blocks(prompt, groups.pages(0, cut))
            prompt.is_staged = True

    def _clear_partial_blocks(self, request: Request, count: int, cut: int) -> None:
        """Those that this step begins to fill, and that a hand-off at `cut` would send partly filled."""
        start = request.num_computed_tokens
        # Replayed tokens are computed again, but their blocks are not written.
        replayed = request.replay_start and request.replay_start + self._groups.replay_tokens
        for it in self._groups.all:
            last = cut - cut % it.block_tokens
            is_begun = max(start, replayed) <= last < min(cut, start + count)
            if is_begun and it.kind in (Kind.FULL, Kind.WINDOW):
                tables = self._manager.get_block_ids(request.request_id)
                self._orders.clears += blocks_of(list(it.pages(cut, cut))[-1:], tables).values()

    def _save_answer(self, answer: _Sequence, count: int, orders: SaveOrders) -> None:
        """Drafts and undrawn tokens do not count."""
        groups, request = self._groups, answer.request
        start = request.num_computed_tokens
        end = groups.aligned(min(request.num_tokens - groups.lookahead, start + count))
        if end > answer.saved:
            pages = groups.trunk(answer.saved, end) + self._windows(answer.saved, end)
            orders.optional |= self._blocks(answer, pages)
            answer.saved = end
        # vLLM offers no state of an answer, unless it is told to keep every one.
        is_aligned = start == groups.aligned(start)
        if self._can_cut_answers and is_aligned and start == self._settled_tokens(request):
            pages = groups.checkpoint(start - 1, start) if start else []
            states = [it for it in pages if groups.all[it.group].kind is Kind.STATE]
            orders.early |= self._blocks(answer, states)

    def _save_offers(self, step: SchedulerOutput, orders: SaveOrders) -> None:
        """A table does not say which state a block holds, so vLLM offers those that it caches.

        Each is saved one step later, when it has surely been written, unless its block has been reused.
        """
        assert step.kv_connector_block_state is not None
        offered, pool = (
            step.kv_connector_block_state.boundary_state_offloads,
            self._manager.block_pool,
        )
        unwritten = {block for offers in offered.values() for _, block, _ in offers}
        for it in self._offers:
            if pool.blocks[it.block[1]].block_hash == it.hash and it.block[1] not in unwritten:
                orders.early[it.name] = it.block
                orders.changing.add(it.block)
        self._offers = []
        for id, offers in offered.items() if self.keeps_checkpoints else ():
            if sequence := self._prompts.get(id) or self._answers.get(id):
                self._keep_offers(sequence, offers)

    @guarded()
    def _keep_offers(self, sequence: _Sequence, offers: list[tuple[int, int, int]]) -> None:
        hash_tokens = self._manager.block_pool.hash_block_size
        for group, block, end in offers:
            if end == self._groups.aligned(end) and sequence.names.reach(end):
                hash = sequence.request.block_hashes[end // hash_tokens - 1]
                name = sequence.names.of(Page(end, group, 0, 0))
                key = make_block_hash_with_group_id(hash, group)
                self._offers.append(_Offer(name, (group, block), key))

    def _settled_tokens(self, request: Request) -> int:
        """How many known tokens its blocks hold, once the steps that are under way have run."""
        computed = request.num_computed_tokens
        if self._has_drafts:
            known = request.num_tokens - self._groups.lookahead
            return max(0, min(computed - request.num_in_flight_tokens, known))
        return computed if computed <= request.num_tokens else 0

    def _is_at(self, request: Request, cut: int) -> bool:
        computed = request.num_computed_tokens
        return cut == computed if self._groups.must_stop else cut <= computed

    def _windows(self, start: int, cut: int) -> list[Page]:
        pages = self._groups.checkpoint(start, cut)
        return [it for it in pages if self._groups.all[it.group].kind is Kind.WINDOW]

    def _blocks(self, sequence: _Sequence, pages: list[Page]) -> dict[str, Block]:
        if not pages:
            return {}
        tables = self._manager.get_block_ids(sequence.request.request_id)
        blocks = blocks_of(pages, tables)
        self._orders.changing |= {it for page, it in blocks.items() if self._may_change(page)}
        return sequence.names.of_blocks(blocks)

    def _may_change(self, page: Page) -> bool:
        group = self._groups.all[page.group]
        is_whole = group.is_cached and page.end - page.start == group.block_tokens
        return not (is_whole and group.kind in (Kind.FULL, Kind.WINDOW))

    def _shorten(self, request: Request, cut: int) -> None:
        """Its one token is then not the answer's first, which routers take from decode."""
        assert request.prompt_token_ids is not None
        del request.prompt_token_ids[cut:], request._all_token_ids[cut:]
        request.num_prompt_tokens, request.max_tokens = cut, 1
        hashed = max(0, cut - self._groups.lookahead) // self._manager.block_pool.hash_block_size
        del request.block_hashes[hashed:]
        request.update_block_hashes()
