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
RECOVERY = 10  # F3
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

    def needless_refusal(self, c: SimpleNamespace, promise: str) -> Ground | bool:
        is_long = 6 * c.answer.prompt_tokens > 16 * self.fleet.pages
        is_crowded_out = promise == "F3" and c.code == "busy" and is_long and self.retries_fill_the_pools(c, c.sent, c.over)
        return self.began_in_a_lost_zone(c) or is_crowded_out and grounds.REFUSED_BESIDE_RETRIES

    def paused_beside_retries(self, c: SimpleNamespace, start: float, end: float) -> Ground | bool:
        return self.fleet.pages <= 500 and self.retries_fill_the_pools(c, start, end) and grounds.PAUSED_BESIDE_RETRIES

    def retries_fill_the_pools(self, c: SimpleNamespace, start: float, end: float) -> bool:
        """Did other clients of an overload that was over want half of all pages in that time?"""
        judge, healed = self.judge, self.judge.of["healed"][0].at
        if not getattr(self.fleet, "full", False) or start < healed + RECOVERY:
            return False
        retries = (o for o in judge.conns if o is not c and o.sent < end and start < o.over and judge.by_id[o.key][0].sent < healed)
        return sum(o.answer.prompt_tokens + len(o.texts) for o in retries) > 8 * self.fleet.pages * len(judge.workers)

    def read_on_in_a_lost_zone(self, c: SimpleNamespace, loss: SimpleNamespace, late: float) -> Ground | bool:
        """Is a resume late by no more than it takes to make those tokens again?"""
        return bool(c.after) and not self.fleet.sampled and 0 < late <= STEP * self.read_on(c, loss) and grounds.GENERATED_AGAIN

    def opened_before_the_loss(self, c: SimpleNamespace) -> Ground | bool:
        """Was a replica lost while it was open, and was it refused for want of a swap, within a second of its prefill?"""
        is_lost = any(f.replicas and c.sent <= getattr(f, "began", f.start) for f in self.judge.near(c.sent, c.over, 0))
        is_prompt = c.over - c.sent < 1.2 + 25e-6 * c.answer.prompt_tokens
        return is_lost and is_prompt and "this answer cannot go on" in c.message and grounds.OPENED_BEFORE_THE_LOSS

    def lost_its_log(self, c: SimpleNamespace, late: float) -> Ground | bool:
        """Were its gateway, a decode and any backup lost, and is it late by no more than it takes to make its tokens again?"""
        judge, zones = self.judge, self.fleet.zones
        earlier = [o for o in judge.twins(c) if o.conn < c.conn and o.texts]
        if self.fleet.sampled or not earlier or late > STEP * c.start / WIDTH:
            return False
        faults, owner = judge.near(earlier[0].sent, c.head, 0), earlier[-1].gateway

        def is_lost(node: str) -> bool:
            is_cut_off = not self.table.are_linked([f for f in faults if f.kind == "cut"], node, c.gateway)
            return is_cut_off or any(f.kind in ("kill", "power", "freeze") and node in f.nodes for f in faults)

        decodes = [node for node in judge.company.workers_of(c) if is_lost(node) and (self.fleet.nodes[node] == "decode" or "elastic" in self.fleet.flags)]
        # Only a stream whose decode shares its gateway's zone has a backup.
        has_no_backup = not zones or any(zones[node] != zones[owner] for node in (*decodes, *filter(is_lost, judge.gateways)))
        is_gone = is_lost(owner) or earlier[-1].life.end < c.sent
        return is_gone and bool(decodes) and has_no_backup and grounds.GENERATED_AGAIN

    def began_in_a_lost_zone(self, c: SimpleNamespace) -> Ground | bool:
        """Did this sampled answer begin with no other zone in reach, in a zone that is still cut off?"""
        first = self.judge.firsts.get(c.id)
        is_inside = lambda loss: self.fleet.zones[first.gateway] == loss.zone and loss.start < first.sent and c.sent < loss.end + SETTLE
        return self.fleet.sampled and bool(first) and any(map(is_inside, self.judge.of["zone"])) and grounds.NO_BACKUP

    def read_on(self, c: SimpleNamespace, loss: SimpleNamespace) -> int:
        """How many tokens of this answer came from that zone once it was lost."""
        inside = [o for o in self.judge.twins(c) if self.fleet.zones[o.gateway] == loss.zone and loss.how not in ("kill", "power")]
        return sum(len(event[2]) for o in inside for event in o.texts if event[0] > loss.start) // WIDTH
