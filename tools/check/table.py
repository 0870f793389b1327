"""When the promises let the ID table cost a client something. It is worked out from the faults, and never from Baton's own reasons."""
import itertools
import math
from collections import defaultdict
from types import SimpleNamespace

import grounds

MOMENT = 0.2 * bool(grounds.ELECTION)  # What the loss of a minority of the replicas may cost.
SETTLE = 3 * bool(grounds.RECOVERING)  # How long links may take to come back after a fault has healed.
MEMORY = 59.5  # C3 and R3, less the time on the wire
MINUTE_MAX = 62  # An ID is free after 61 s, and the table takes a moment to hear of its end.
TABLE_WAIT = 29.5  # I8, less the time on the wire
NEW_TABLE = 61  # How long a new table refuses clients' own IDs.
RENEWAL = 1  # A gateway's last renewal may be this much older than its silence.
UNSURE = ("lossy", "garble", "new")  # Cuts through which some messages pass.


def merged(spans):
    result = []
    for start, end in sorted(spans):
        if result and start <= result[-1][1]:
            result[-1] = (result[-1][0], max(end, result[-1][1]))
        else:
            result.append((start, end))
    return result


def touches(spans, start, end):
    return any(a <= end and b >= start for a, b in spans)


class Table:
    """`outages` are the spans in which a gateway had no majority, `blackouts` those in which it had no replica, and `founded` has each table's first sighting."""

    def __init__(self, judge):
        self.judge, self.replicas, self.lease = judge, judge.replicas, judge.fleet.lease
        self.faults = [f for f in judge.faults if f.all & self.replicas and f.kind != "start" and f.how != "pages" and (f.how != "lossy" or grounds.LOSSY_LINKS)]
        self.majorities = list(itertools.combinations(self.replicas, len(self.replicas) // 2 + 1))
        self.outages = {g: [(a, b + SETTLE) for a, b in self.spans(self.lacks_a_majority, g)] for g in [None, *judge.gateways]}
        self.blackouts = {g: self.spans(self.lacks_every_replica, g) for g in judge.gateways}
        self.founded = {}
        for s in sorted(judge.of["table"], key=lambda s: s.at):
            self.founded.setdefault(s.table, s.at)
        self.discards = [order for order in judge.of["init"] if order.discard]
        self.confirms = [order for order in judge.of["confirm"] if order.code == 0]
        self.silences = defaultdict(list)
        for name in judge.gateways:
            freezes = [(f.start, f.end + SETTLE) for f in judge.faults if f.kind == "freeze" and name in f.nodes]
            self.silences[name] = merged(self.outages[name] + freezes + self.moments(name))

    # Who could reach whom

    def spans(self, is_so, gateway):
        times = sorted({time for f in self.faults for time in (f.start, f.end)})
        return merged((a, b) for a, b in itertools.pairwise(times) if is_so([f for f in self.faults if f.start <= a < f.end], gateway))

    @staticmethod
    def are_linked(faults, a, b):
        for f in faults:
            if f.kind != "cut" and {a, b} & f.replicas:
                return False
            if f.kind == "cut" and a != b and (a in f.nodes and b in f.others or b in f.nodes and a in f.others):
                return False
        return True

    def lacks_a_majority(self, faults, gateway):
        """With no gateway: was there no majority for anybody? A link that loses packets counts as cut, while that is a known issue."""
        return not any(all(self.are_linked(faults, a, b) for a in majority for b in (*majority, gateway)) for majority in self.majorities)

    def lacks_every_replica(self, faults, gateway):
        cuts = [f for f in faults if f.kind == "cut" and f.how not in UNSURE]
        return not any(self.are_linked(cuts, gateway, replica) for replica in self.replicas)

    def moments(self, gateway):
        """The instants at which the table, or this gateway, lost a replica."""
        spans = []
        for f in self.faults:
            if any(not self.are_linked([f], a, b) for a in self.replicas for b in {*self.replicas, gateway}):
                exits = [self.judge.life(f.nodes[0], f.start).end] if f.kind == "drain" else []
                spans += [(f.start, getattr(f, "began", f.start) + MOMENT), *((at - 0.05, at + MOMENT) for at in exits)]
        return spans

    def can_pass_on(self, a, b, start, end):
        """Was some replica in reach of both gateways?"""
        faults = self.judge.near(start, end, SETTLE)
        if any(f.kind not in ("cut", "unlist", "drain") and f.all & {a, b} for f in faults):
            return False
        return any(self.are_linked(faults, a, replica) and self.are_linked(faults, b, replica) for replica in self.replicas)

    # What that excuses

    def is_out_of_reach(self, gateway, start, end):
        """A gateway that has just started has yet to hear from the table."""
        is_new = any(life.start <= end and start <= min(life.start + 1, life.ready_at) for life in self.judge.lives[gateway])
        return is_new or touches(self.silences[gateway], start, end)

    def after(self, start, seconds):
        """When so many seconds have passed for the table, which counts none while it has no majority."""
        end = start + seconds
        for a, b in merged(self.outages[None] + self.moments(None)):
            end += max(0, b - max(a, start)) if a < end else 0
        return end

    def lifted(self, founded, wants_none_lost):
        """The operator's first word that lifts a restriction of the table that was seen then."""
        return next((order for order in self.confirms if order.end > founded - 1 and (order.none_lost or not wants_none_lost)), None)

    def is_new(self, start, end, for_cancels):
        for founded in self.founded.values():
            order = self.lifted(founded, not for_cancels)
            until = min(self.after(founded, (self.lease if for_cancels else NEW_TABLE) + MOMENT), order.end + MOMENT if order else math.inf)
            if founded - 1 <= end and start <= until:
                return True
        return False

    def was_discarded(self, start: float, end: float) -> bool:
        return any(start <= order.end and order.start <= end for order in self.discards)

    def may_refuse(self, c):
        return bool(c.id) and (self.is_out_of_reach(c.gateway, c.sent, c.over) or self.is_new(c.sent, c.over, for_cancels=False))

    def lease_end(self, life):
        """A dead gateway is waited for until it restarts in place, is retired, or its lease runs out."""
        if life.how == "drained" and not touches(self.silences[life.node], life.end - 2.5, life.end):
            return life.end
        heirs = [other for name in self.judge.gateways for other in self.judge.lives[name] if other.place == life.place and other.start >= life.end]
        retired = [order.end for order in self.judge.of["retire"] if order.node == life.node and order.code == 0 and order.end > life.end]
        return min([self.after(life.end, self.lease + RENEWAL), *(heir.ready_at for heir in heirs), *retired]) + MOMENT

    def kept_until(self, it: SimpleNamespace) -> float:
        """Until when a connection or a cancel may keep its ID. The table cannot free that before it hears of the end, which is a known issue."""
        end = it.end
        for f in sorted(self.judge.faults, key=lambda f: f.start):
            if f.kind == "freeze" and it.gateway in f.nodes and f.start - MOMENT <= end < f.end:
                end = f.end
        heard = max([end + MOMENT, *(b for a, b in self.silences[it.gateway] if a - MOMENT <= end <= b and grounds.END_UNREPORTED)])
        life = self.judge.life(it.gateway, it.sent)
        return self.after(max(end, self.lease_end(life)), MINUTE_MAX) if life and life.end <= heard else max(self.after(end, MINUTE_MAX), heard)

    def may_be_barred(self, c: SimpleNamespace, others: list[SimpleNamespace]) -> bool:
        """A cancel's minute begins again when a request that it found ends. But an ID that has been served anew was free."""
        cancels = [k for k in self.judge.cancels_by_id[c.key] if k.sent <= c.over]
        if c.status == 200 or not cancels:
            return any(c.sent <= k.end + MINUTE_MAX for k in cancels)
        until = max(self.kept_until(k) if k.status else k.end + MINUTE_MAX for k in cancels)
        for o in others:
            until = max(until, self.kept_until(o)) if o.sent <= until else until
        return c.sent <= until

    def has_a_silent_holder(self, k):
        """Did a gateway fall silent with a connection for this very request, or get one while it was silent?"""
        for c in self.judge.by_id[k.tenant, k.id]:
            for life in self.judge.lives[c.gateway]:
                if c.how == "refused" or c.sent > min(k.end, life.end) or c.end < life.start:
                    continue
                until = self.lease_end(life) if life.end < math.inf else math.inf
                for start, end in merged(self.silences[c.gateway] + [(life.end - 0.05, until)]):
                    if c.end > start - MOMENT and start <= k.end and k.sent <= min(end, until, self.after(start, self.lease + RENEWAL + MOMENT) if self.is_mute(c.gateway, start, k.sent) else end):
                        return True
        return False

    def is_mute(self, gateway, start, end):
        """Was it surely unable to renew its lease for all that time?"""
        return any(a <= start + MOMENT and b >= end for a, b, _ in self.lapses(gateway))

    def may_not_confirm(self, k):
        return self.is_out_of_reach(k.gateway, k.sent, k.end) or self.is_new(k.sent, k.end, for_cancels=True) or self.has_a_silent_holder(k)

    def may_have_lost_its_lease(self, gateway, at):
        """A lease also ends with its table."""
        return any(a + 0.9 * self.lease - RENEWAL - MOMENT <= at <= b for a, b in self.silences[gateway]) or self.was_discarded(at - SETTLE, at + 1)

    def lapses(self, gateway):
        """`(start, end, is frozen)` for each time that it surely could not renew. A cut that works one way may still carry renewals."""
        began = lambda a: max([getattr(f, "began", a) for f in self.faults if f.start == a])
        is_two_way = lambda a, b: not any(getattr(f, "one_way", False) for f in self.judge.near(a, b, 0))
        healing = lambda b: min([getattr(f, "healing", b) for f in self.faults if f.end == b] + [b])
        cuts = [(began(a), healing(b), False) for a, b in self.blackouts[gateway] if is_two_way(a, b)]
        return cuts + [(f.start, f.end, True) for f in self.judge.faults if f.kind == "freeze" and gateway in f.nodes]
