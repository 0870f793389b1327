"""When a connection may get less than a promise's first words say. Each case rests on one of `grounds`.

A method that is named for a known issue returns that issue's ground if the case is one of it.
"""
import math
from types import SimpleNamespace
from typing import TYPE_CHECKING

import grounds
from grounds import Ground
from model import WIDTH
from table import NEW_TABLE, SETTLE, touches

if TYPE_CHECKING:
    from judge import Judge

PATIENCE = 59  # How long a stream must have waited before it is given up.
STEP = 0.05  # The most that a token may take, on average.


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
                    or grounds.CANNOT_MOVE and self.cannot_move(c)
                    or grounds.ISOLATED and "cut off from the other zones" in c.message and self.is_isolated(c)
                    or grounds.VERSION_GONE and "model has changed" in c.message and self.judge.company.has_lost_its_version(c))

    def cannot_move(self, c: SimpleNamespace) -> bool:
        """Had it waited a minute for a worker, with no table?"""
        has_lost_a_worker = not all(self.judge.spares_workers_of(f, c.gateway) for f in self.judge.near(c.sent, c.over - PATIENCE, 0))
        return has_lost_a_worker and touches(self.table.outages[c.gateway], c.over - 1, c.over)

    def is_isolated(self, c: SimpleNamespace) -> bool:
        since, zones = c.paused[0] if c.paused else c.over - 1, self.fleet.zones
        faults = self.judge.near(since, c.over, SETTLE)
        others = [worker for worker in self.judge.workers if zones.get(worker) != zones.get(c.gateway)]
        is_away = lambda worker: any(not self.table.are_linked([f], c.gateway, worker) if f.kind == "cut" else f.all & {worker, c.gateway} for f in faults if f.kind != "writes")
        return bool(others) and all(map(is_away, others)) and self.table.is_out_of_reach(c.gateway, since, c.over)

    def may_forget(self, o: SimpleNamespace) -> bool:
        """May a new table have missed this connection's ID?"""
        silences = [(a, b) for a, b in self.table.silences[o.gateway] if a < o.over and b > o.head]
        return bool(grounds.FORGOTTEN) and any(a < at and at + NEW_TABLE - 1 < b for at in self.table.founded.values() for a, b in silences)

    def may_run_on(self, c: SimpleNamespace, limit: float) -> bool:
        """May its first token be later than P5's limit?"""
        is_slowed = any(f.kind in ("slow", "writes") or f.how == "lossy" for f in self.judge.near(c.sent, limit, 0))
        return bool(grounds.SLOW_TRANSFER) and self.fleet.page_bytes > 256 and is_slowed

    def may_break_seals(self, at: float) -> bool:
        """By M2, tampering may. So may a network that breaks the drain fence's assumption."""
        trusts_the_network = grounds.DRAIN_FENCE and "drain" in self.fleet.flags
        return any(f.kind == "bits" or trusts_the_network and f.how in ("duplicate-writes", "reorder-writes") for f in self.judge.faults if f.start <= at)

    # Known issues

    def refused_duplicate(self, twins: list[SimpleNamespace]) -> Ground | bool:
        return self.fleet.sampled and any(c.status == 503 and self.table.may_refuse(c) for c in twins) and grounds.REFUSED_DUPLICATE

    def needless_refusal(self, c: SimpleNamespace) -> Ground | bool:
        is_long = c.answer.prompt_tokens > 2 * self.fleet.pages  # An eighth of a pool.
        return self.began_in_a_lost_zone(c) or c.code == "busy" and is_long and self.retries_fill_the_pools(c.sent, c.over) and grounds.REFUSED_BESIDE_RETRIES

    def retries_fill_the_pools(self, start: float, end: float) -> bool:
        """Did clients that had first asked before the fleet healed want over half of all its pages in that time?"""
        judge = self.judge
        retries = (c for c in judge.conns if c.sent < end and start < c.over and judge.by_id[c.key][0].sent < judge.of["healed"][0].at)
        return sum(c.answer.prompt_tokens + len(c.texts) for c in retries) > 8 * self.fleet.pages * len(judge.workers)

    def read_on_in_a_lost_zone(self, c: SimpleNamespace, loss: SimpleNamespace, late: float) -> Ground | bool:
        """Is a resume late by no more than it takes to make those tokens again?"""
        return bool(c.after) and not self.fleet.sampled and 0 < late <= STEP * self.read_on(c, loss) and grounds.GENERATED_AGAIN

    def opened_before_the_loss(self, c: SimpleNamespace) -> Ground | bool:
        """Did the table come or go as it arrived, and was it refused only for want of a swap?"""
        faults = [f for f in self.judge.near(c.sent, c.over, SETTLE) if f.replicas or c.gateway in f.all]
        has_changed = any(c.sent <= getattr(f, "began", f.start) and f.start <= c.over or f.healed <= c.sent for f in faults)
        return has_changed and "this answer cannot go on" in c.message and grounds.OPENED_BEFORE_THE_LOSS

    def lost_its_log(self, c: SimpleNamespace, late: float) -> Ground | bool:
        """Had faults struck both a worker and the gateway that had its tokens, and is it late by no more than it takes to make them again?"""
        earlier = [o for o in self.judge.twins(c) if o.conn < c.conn and o.texts]
        if self.fleet.sampled or not earlier or late > STEP * c.start / WIDTH:
            return False
        struck = {node for f in self.judge.near(earlier[0].sent, c.head, 0) if f.kind in ("kill", "power", "freeze", "drain", "cut") for node in f.all}
        return bool(struck & self.judge.workers) and earlier[-1].gateway in struck and grounds.GENERATED_AGAIN

    def began_in_a_lost_zone(self, c: SimpleNamespace) -> Ground | bool:
        """Did this sampled answer begin with no other zone in reach, in a zone that is still cut off?"""
        first = self.judge.firsts.get(c.id)
        is_inside = lambda loss: self.fleet.zones[first.gateway] == loss.zone and loss.start < first.sent and c.sent < loss.end + SETTLE
        return self.fleet.sampled and bool(first) and any(map(is_inside, self.judge.of["zone"])) and grounds.NO_BACKUP

    def read_on(self, c: SimpleNamespace, loss: SimpleNamespace) -> int:
        """How many tokens of this answer came from that zone once it was lost."""
        inside = [o for o in self.judge.twins(c) if self.fleet.zones[o.gateway] == loss.zone and loss.how not in ("kill", "power")]
        return sum(len(event[2]) for o in inside for event in o.texts if event[0] > loss.start) // WIDTH
