"""When a connection may get less than a promise's first words say. Each case rests on one of `grounds`.

A method that is named for a known issue returns that issue's ground if the case is one of it.
"""
import math
from types import SimpleNamespace
from typing import TYPE_CHECKING

import grounds
from grounds import Ground
from table import MEMORY, MOMENT, TABLE_WAIT

if TYPE_CHECKING:
    from judge import Judge

PATIENCE = 59  # How long a stream must have waited before it is given up.
RECOVERY = 10  # F3


class Excuses:
    def __init__(self, judge: "Judge") -> None:
        self.judge, self.fleet, self.table = judge, judge.fleet, judge.table

    # What the promises allow

    def may_fail_in_mid_answer(self, c: SimpleNamespace, drain: SimpleNamespace | None) -> bool:
        """At a gateway that was not killed. `drain` is its drain, if it had one."""
        limit = drain.start + self.fleet.drain_timeout if drain else math.inf
        return bool(grounds.DRAIN_ENDS and (c.over > limit or c.paused and c.paused[1] > limit - 1)
                    or grounds.UNREAD and c.paused and c.over > c.paused[0] + PATIENCE and self.judge.is_away(c.gateway, c.sent, c.end)
                    or grounds.LEASE_ENDS and self.table.may_have_lost_its_lease(c.gateway, min(c.over, c.life.end))
                    or grounds.WAITS_FOR_THE_TABLE and c.code == "unavailable" and self.has_waited_for_the_table(c)
                    or grounds.DISCARDED and self.table.was_discarded(c.sent, c.over)
                    or grounds.VERSION_GONE and "model has changed" in c.message and self.judge.company.has_lost_its_version(c))

    def has_waited_for_the_table(self, c: SimpleNamespace) -> bool:
        return not c.is_unlogged and any(a <= c.over - TABLE_WAIT and c.over <= b for a, b in self.table.silences[c.gateway])

    def has_no_log(self, c: SimpleNamespace) -> bool:
        """Is it a retry of an answer that was unlogged, whose table an operator has discarded, or whose ID another body took after its minute?
        Or does it resume one that a cancel dropped over a minute ago?"""
        earlier = [o for o in self.judge.by_id[c.key] if o is not c and o.status == 200 and o.head <= c.over]
        is_taken = any(own.body == c.body != other.body and own.over + MEMORY < other.head for own in earlier for other in earlier)
        heads = [o.head for o in earlier if c.after and o.body == c.body and any(event[3] == c.after for event in o.texts)]
        hits_until = {200: lambda k: k.end + MOMENT, 503: lambda k: k.sent + MEMORY, 0: lambda k: k.sent + MEMORY}
        is_dropped = bool(heads) and max(heads) + MEMORY <= c.over + MOMENT and any(k.status in hits_until and max(heads) <= hits_until[k.status](k) and k.sent + MEMORY <= c.over
                                         for k in self.judge.cancels_by_id[c.key])
        return is_taken or is_dropped or any(grounds.UNLOGGED and o.is_unlogged or grounds.DISCARDED and self.table.was_discarded(o.sent, c.over) for o in earlier)

    def may_run_on(self, c: SimpleNamespace, limit: float) -> bool:
        """May its first token be later than P5's limit?"""
        is_slowed = any(f.kind in ("slow", "writes") or f.how == "lossy" for f in self.judge.near(c.sent, limit, 0))
        return bool(grounds.SLOW_TRANSFER) and self.fleet.page_bytes > 256 and is_slowed

    def may_break_seals(self, at: float) -> bool:
        """By M2, tampering may. So may a network that breaks the drain fence's assumption."""
        trusts_the_network = grounds.DRAIN_FENCE and "drain" in self.fleet.flags
        return any(f.kind == "bits" or trusts_the_network and f.how in ("duplicate-writes", "reorder-writes") for f in self.judge.faults if f.start <= at)

    # Known issues

    def needless_refusal(self, c: SimpleNamespace, promise: str) -> Ground | bool:
        is_long = 6 * c.answer.prompt_tokens > 16 * self.fleet.pages
        is_crowded_out = promise == "F3" and c.code == "busy" and is_long and self.retries_fill_the_pools(c, c.sent, c.over)
        return is_crowded_out and grounds.REFUSED_BESIDE_RETRIES

    def paused_beside_retries(self, c: SimpleNamespace, start: float, end: float) -> Ground | bool:
        return self.fleet.pages <= 500 and self.retries_fill_the_pools(c, start, end) and grounds.PAUSED_BESIDE_RETRIES

    def retries_fill_the_pools(self, c: SimpleNamespace, start: float, end: float) -> bool:
        """Did other clients of an overload that was over want half of all pages in that time?"""
        judge, healed = self.judge, self.judge.of["healed"][0].at
        if not getattr(self.fleet, "full", False) or start < healed + RECOVERY:
            return False
        retries = (o for o in judge.conns if o is not c and o.sent < end and start < o.over and judge.by_id[o.key][0].sent < healed)
        return sum(o.answer.prompt_tokens + len(o.texts) for o in retries) > 8 * self.fleet.pages * len(judge.workers)
