"""The scheduler's side of CPU offload: prefixes that vLLM has evicted, and a pool still has.

A request waits, with no blocks, while each rank pins and checks what it can find. vLLM is then told
of the deepest cut for which every rank has every page, so that load cannot fail.
"""

import itertools
from collections.abc import Generator
from dataclasses import dataclass, field

from vllm.v1.request import Request

from .cuts import Block, Groups, Page
from .names import Names
from .params import Holder
from .rank import PrefixLoad, Search


@dataclass
class TierOrders:
    """What every rank is to do in one step."""

    empties_pool: bool = False
    searches: list[Search] = field(default_factory=list)
    loads: list[PrefixLoad] = field(default_factory=list)
    # The searches whose pages are not wanted.
    drops: list[int] = field(default_factory=list)
    # The names of pages that another machine keeps.
    spares: list[str] = field(default_factory=list)


@dataclass
class _Search:
    # Those that it may still find, each with its place among those that it asked for.
    pages: dict[Page, int]
    ranks_left: int


@dataclass
class _Prompt:
    request: Request
    names: Names
    holder: Holder | None
    # How many tokens vLLM had when the searches began, and where they have put the cut.
    start: int = 0
    cut: int | None = None
    finding: Generator[None, None, None] | None = None
    searches: list[int] = field(default_factory=list)


class Tier:
    def __init__(self, groups: Groups, ranks: int, pool_pages: int) -> None:
        self._groups, self._ranks = groups, ranks
        # No search begins while this many are pinned, since running prompts need pages too.
        self._pinned_pages_max = max(1, pool_pages // 4)
        self._prompts: dict[str, _Prompt] = {}
        self._searches: dict[int, _Search] = {}
        self._numbers = itertools.count()
        self._orders = TierOrders()

    def add(self, request: Request, names: Names, holder: Holder | None) -> None:
        self._prompts[request.request_id] = _Prompt(request, names, holder)

    def remove(self, request: Request) -> None:
        if prompt := self._prompts.pop(request.request_id, None):
            self._drop_searches(prompt)

    def match(self, request: Request, cached_tokens: int) -> int | None:
        """How many tokens can be loaded after those that vLLM has. None until that is known."""
        prompt = self._prompts.get(request.request_id)
        deepest = self._groups.aligned(self._groups.cut(request.num_tokens))
        if prompt is None or deepest <= cached_tokens:
            return 0
        # If there are searches, vLLM may since have evicted blocks that came before them.
        if prompt.finding is None or cached_tokens < prompt.start:
            self._drop_searches(prompt)
            prompt.start, prompt.cut, prompt.finding = cached_tokens, None, None
            if sum(len(it.pages) for it in self._searches.values()) >= self._pinned_pages_max:
                return None
            prompt.finding = self._find_cut(prompt, deepest)
        next(prompt.finding, None)
        return None if prompt.cut is None else max(0, prompt.cut - cached_tokens)

    def load(self, request: Request, blocks: dict[Page, Block]) -> bool:
        """Has the ranks fill those blocks, if all of their pages were found."""
        searches = self._prompts[request.request_id].searches
        found = {number: self._searches[number].pages for number in searches}
        if not blocks.keys() <= {page for pages in found.values() for page in pages}:
            return False
        for number, pages in found.items():
            copies = [(place, blocks[page]) for page, place in pages.items() if page in blocks]
            self._orders.loads.append(PrefixLoad(number, request.request_id, copies))
        return True

    def found(self, number: int, places: list[int]) -> None:
        """One rank has ended a search."""
        if search := self._searches.get(number):
            has = set(places)
            search.pages = {page: place for page, place in search.pages.items() if place in has}
            search.ranks_left -= 1

    def reset(self) -> None:
        """Forgets all that is cached. The requests that are here load nothing more."""
        for prompt in self._prompts.values():
            self._drop_searches(prompt)
        self._prompts, self._orders.empties_pool = {}, True

    def set_spare(self, names: Names, start: int, end: int) -> None:
        self._orders.spares += map(names.of, self._groups.trunk(start, end))

    def has_orders(self) -> bool:
        """Whether any is for no request, and so needs a step of its own."""
        return self._orders.empties_pool or bool(self._orders.spares)

    def take_orders(self) -> TierOrders:
        orders, self._orders = self._orders, TierOrders()
        return orders

    def _find_cut(self, prompt: _Prompt, deepest: int) -> Generator[None, None, None]:
        """Yields while the ranks search. A turn's checkpoint is where its trunk ends, so that is
        tried first, at the holder too. A prompt that leaves the trunk sooner needs an earlier one.
        """
        groups, start = self._groups, prompt.start
        trunk = groups.trunk(start, deepest)
        found = yield from self._search(prompt, trunk)
        cut = groups.aligned(trunk[len(found)].end - 1) if len(found) < len(trunk) else deepest
        if not (yield from self._pin_checkpoint(prompt, cut)):
            cut = yield from self._probe(prompt, cut - groups.alignment)
            cut = cut if (yield from self._pin_checkpoint(prompt, cut)) else start
        prompt.cut = cut

    def _probe(self, prompt: _Prompt, deepest: int) -> Generator[None, None, int]:
        """Returns the deepest cut whose checkpoint is in this vLLM's own pools, or else the start."""
        checkpoint, step = self._groups.checkpoint, self._groups.alignment
        # Windows overlap, so each cut adds only the pages since the one before.
        added = {cut: checkpoint(cut - step, cut) for cut in range(deepest, prompt.start, -step)}
        here = yield from self._search(prompt, [*itertools.chain(*added.values())], is_probe=True)
        likely = (cut for cut, pages in added.items() if here.issuperset(pages))
        whole = (cut for cut in likely if here.issuperset(checkpoint(prompt.start, cut)))
        return next(whole, prompt.start)

    def _pin_checkpoint(self, prompt: _Prompt, cut: int) -> Generator[None, None, bool]:
        pages = self._groups.checkpoint(prompt.start, cut)
        is_whole = len((yield from self._search(prompt, pages))) == len(pages)
        if not is_whole:
            self._drop(prompt.searches.pop())
        return is_whole

    def _search(
        self, prompt: _Prompt, pages: list[Page], is_probe: bool = False
    ) -> Generator[None, None, set[Page]]:
        """Returns those that every rank has."""
        if not pages:
            return set()
        number, names = next(self._numbers), [prompt.names.of(it) for it in pages]
        self._searches[number] = search = _Search(
            {it: i for i, it in enumerate(pages)}, self._ranks
        )
        prompt.searches.append(number)
        id = prompt.request.request_id
        self._orders.searches.append(Search(number, id, names, prompt.holder, is_probe))
        while search.ranks_left:
            yield
        if is_probe:
            self._drop(prompt.searches.pop())
        return set(search.pages)

    def _drop_searches(self, prompt: _Prompt) -> None:
        while prompt.searches:
            self._drop(prompt.searches.pop())

    def _drop(self, number: int) -> None:
        del self._searches[number]
        self._orders.drops.append(number)
