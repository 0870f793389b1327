"""Judges what lets a company share one fleet: zones, models, batch work, weights and limits of tokens."""
import bisect
import functools
import itertools
from types import SimpleNamespace

import grounds
from model import WIDTH
from table import SETTLE

ZONE_PAUSE = 3  # Z3
ZONE_RECOVERY = 10  # Z4


class Company:
    def __init__(self, judge):
        self.judge, self.fleet, self.check = judge, judge.fleet, judge.check
        self.spent = functools.cache(self.spent)

    def judge_all(self):
        for c in self.judge.conns:
            self.labels(c)
        self.pages_stay_in_their_zone()
        for loss in self.judge.of["zone"]:
            self.lost_zone(loss)
        self.weights()
        self.limits()

    def shield(self, c, faults):
        """The promise, if any, by which none of these faults may cost this connection anything."""
        if not faults:
            return None
        if not c.is_batch and all(f.kind == "overload" and f.how == "batch" for f in faults):
            return "B3"
        strangers = {node for node, model in self.fleet.models.items() if model != c.model}
        is_anothers = lambda f: f.how in set(self.fleet.models.values()) - {c.model} if f.kind == "overload" else f.all and f.all <= strangers
        if all(map(is_anothers, faults)) and not getattr(self.fleet, "full", False) and not c.after:
            return "N3"

    def has_lost_its_version(self, c):
        """Had the weights that began this answer lost a stage?"""
        versions = [c.answer] if c.texts else self.judge.answers[c.body]
        return len(self.judge.answers[c.body]) > 1 and not all(self.judge.have_both_stages(self.running(c, it)) for it in versions)

    def workers_of(self, c: SimpleNamespace) -> set[str]:
        return {node for node in self.judge.workers if self.fleet.models.get(node, c.model) == c.model}

    def running(self, c: SimpleNamespace, version: object) -> list[str]:
        """The workers that had those weights as it ended. Those that were only paused or cut off still count."""
        lives = (self.judge.life(node, c.over - 1) for node in self.workers_of(c) if not self.judge.is_leaving(node, c.over - 1, c.over))
        return [life.node for life in lives if life and life.seed == version.seed]

    def labels(self, c):
        for model, tier in c.labels:
            self.check("N1", model == c.model, c.over, lambda: f"{self.judge.name(c)} asked for {c.model}, and its answer names {model}")
            wanted = "flex" if c.is_batch else "default" if "service_tier" in c.answer.body else None
            self.check("B2", tier == wanted, c.over, lambda: f"{self.judge.name(c)} has the tier {tier}, not {wanted}")

    def pages_stay_in_their_zone(self):
        """Z1, from when every link is up until the first fault. A small model may lack a stage in a zone, so the fleet must have just one."""
        if not self.fleet.zones or self.fleet.models:
            return
        first = min(f.start for f in self.judge.faults if f.kind != "start")
        calm = [s for s in self.judge.of["sample"] if s.node in self.judge.gateways and s.at < first - 1 and not self.judge.near(s.at, s.at)]
        total = lambda path, samples: sum({s.node: s.page_bytes_total.get(path, 0) for s in samples}.values())
        across, within = (total(path, calm) - total(path, calm[::-1]) for path in ("across_zones", "within_a_zone"))
        self.check("Z1", across < 0.05 * (across + within), first, lambda: f"{across} bytes of pages crossed zones, and {within} did not")

    def is_only(self, loss, start, end):
        """Was the loss of that zone the only fault?"""
        return all(abs(f.start - loss.start) < 1 and all(self.fleet.zones.get(node) == loss.zone for node in f.nodes) for f in self.judge.near(start, end))

    def may_lack_room(self, c: SimpleNamespace, loss: SimpleNamespace) -> bool:
        """Are the pools full, or do its weights lack a stage in the other zones?"""
        lives = [self.judge.life(node, loss.start) for node, model in self.fleet.models.items() if model == c.model and self.fleet.zones[node] != loss.zone]
        left = [life.node for life in lives if life and life.seed == c.answer.seed]
        return bool(grounds.NO_ROOM and (getattr(self.fleet, "full", False) or self.fleet.models and not self.judge.have_both_stages(left)))

    def lost_zone(self, loss):
        """Z3 and Z4, at the gateways of the other zones."""
        judge = self.judge
        for c in judge.conns:
            if self.fleet.zones[c.gateway] == loss.zone or c.over < loss.start or c.sent > loss.end + ZONE_RECOVERY or self.may_lack_room(c, loss):
                continue
            times = [c.sent] * bool(c.after and c.status == 200) + [event[0] for event in c.texts] + [c.over]
            for a, b in itertools.pairwise(times) if c.is_stream and not c.paused and not c.answer.stops else ():
                if b - a > 0.2 and b > loss.start and self.is_only(loss, min(a, judge.by_id[c.key][0].sent), b) and not self.is_paused_for_limit(c, b):
                    judge.figures["longest pause for a zone, ms"] = max(judge.figures["longest pause for a zone, ms"], round(1000 * (b - a)))
                    judge.in_time("Z3", a, a + ZONE_PAUSE, b, lambda: f"{judge.name(c)} paused from {a:.3f} for {b - a:.3f} s")
            is_due = c.sent > loss.start + (0 if c.after else ZONE_RECOVERY) and self.is_only(loss, judge.by_id[c.key][0].sent, c.head or c.over)
            if is_due and c.status in (200, 429, 503) and not c.is_over_limit and not judge.table.may_refuse(c) and not judge.is_stalled(c.sent, c.head):
                self.check("Z4", c.status == 200, c.sent,
                           lambda: f"{judge.name(c)} was refused {c.sent - loss.start:.1f} s after {loss.zone} was lost ({loss.how})")

    def weights(self):
        """B4, once the overload has lasted for 15 s."""
        for f in (f for f in self.judge.faults if f.how == "weights"):
            heavy, light = (sum(c.answer.tokens for c in self.judge.conns if c.tenant == tenant and c.is_done and f.start + 15 < c.over < f.end) for tenant in ("hog3", "hog"))
            ratio = heavy / max(light, 1) / self.fleet.weights["hog3"]
            self.judge.figures["ratio of two tenants, % of their weights'"] = round(100 * ratio)
            self.check("B4", 0.9 <= ratio <= 1.1, f.end, lambda: f"the heavier tenant got {heavy} tokens, and the lighter {light}")

    def spent(self, tenant):
        """When each of a tenant's tokens was first received, as `(time, tokens)`. A prompt counts with its first token."""
        reached, uses = {}, []
        for c in (c for c in self.judge.conns if c.tenant == tenant and c.texts):
            if c.body not in reached:
                uses.append((c.texts[0][0], c.answer.prompt_tokens))
            at = c.start
            for time, _, text, _ in c.texts:
                at += len(text)
                uses.append((time, max(0, at - reached.get(c.body, 0)) // WIDTH))
                reached[c.body] = max(at, reached.get(c.body, 0))
        return sorted(uses)

    def is_paused_for_limit(self, c, end):
        """Was its tenant over its limit until the pause ended? Gateways count by seconds, and hear of each other within 4."""
        limit = self.fleet.limits.get(c.tenant)
        return bool(limit and grounds.LIMIT_PAUSES) and sum(tokens for time, tokens in self.spent(c.tenant) if end - 65 <= time <= end) >= 1.05 * limit

    def all_reach_one_replica(self, start: float, end: float) -> bool:
        """L1 binds gateways "while they can reach one replica"."""
        judge = self.judge
        cuts = lambda a, b: [f for f in judge.near(a, b, SETTLE) if f.kind == "cut"]
        is_shared = lambda faults, replica: all(judge.table.are_linked(faults, gateway, replica) for gateway in judge.gateways)
        return all(any(is_shared(cuts(f.start, f.start), replica) for replica in judge.replicas) for f in cuts(start, end))

    def limits(self):
        judge = self.judge
        for c in judge.conns:
            if c.is_over_limit or c.tenant in self.fleet.limits:
                is_right = not c.is_over_limit or (c.status == 429 and not c.after and f" {self.fleet.limits.get(c.tenant)} " in c.message)
                self.check("L2", is_right, c.over, lambda: f"{judge.name(c)} of {c.tenant} was {'a resume' if c.after else 'refused'}")
        for tenant, limit in self.fleet.limits.items():
            if not (uses := self.spent(tenant)):
                continue
            times, sums = [time for time, _ in uses], [0, *itertools.accumulate(tokens for _, tokens in uses)]
            used = lambda start, end: sums[bisect.bisect(times, end)] - sums[bisect.bisect_left(times, start)]
            if minutes := [(used(start, start + 60), start) for start in range(int(times[-1])) if self.all_reach_one_replica(start, start + 60)]:
                most, start = max(minutes)
                judge.figures["fullest minute, % of its limit"] = max(judge.figures["fullest minute, % of its limit"], round(100 * most / limit))
                self.check("L1", most <= 1.2 * limit, start, lambda: f"{tenant} got {most} tokens in a minute, with a limit of {limit}")
            for c in judge.conns:
                if c.tenant == tenant and c.is_over_limit and not getattr(self.fleet, "full", False):
                    tokens = used(c.sent - 61, c.over + 10)  # Room is kept for those that are being made.
                    self.check("L3", tokens + c.answer.prompt_tokens >= limit, c.sent, lambda: f"{judge.name(c)} was refused, though {tenant} got only {tokens} tokens")
