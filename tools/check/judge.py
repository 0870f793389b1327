"""Judges a history against the promises of docs/promises.md. It knows a fleet only by what its clients, its admin ports and the nemesis saw."""
import itertools
import json
import math
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable
from types import SimpleNamespace

import grounds
import lies
from bills import Bills
from company import Company
from excuses import Excuses
from model import WIDTH, versions
from samples import Samples
from table import MEMORY, NEW_TABLE, SETTLE, Table

PROMPT = 0.2  # P2
REFUSAL = 0.15  # I2
SILENCE = 10  # A9
RECOVERY = 10 * bool(grounds.RECOVERING)  # F3: how long a fault may be felt after it has healed
STATUSES = {"invalid_request": 400, "invalid_api_key": 401, "conflict": 409, "expired": 409, "too_large": 413, "busy": 429,
            "cancelled": 499, "integrity": 500, "unavailable": 503, "timeout": 504}
REFUSALS = ("busy", "unavailable")
HELD = ("requests_open", "request_bytes", "http_charged_bytes", "prefill_prompts", "transfers_outgoing", "streams_held")  # Gauges that an idle fleet has at zero.


def load(path):
    with open(path) as file:
        return [json.loads(line) for line in file]


def overlap(start, end, other_start, other_end):
    return max(0, min(end, other_end) - max(start, other_start))


class Judge:
    """`checked` counts the cases of each promise, `broken` describes those that broke it, `known` counts those that are a known issue, and `void` counts timings that the control spoiled."""

    def __init__(self, records, answers=None):
        self.of = defaultdict(list)
        for record in records:
            self.of[record["type"]].append(SimpleNamespace(**record))
        self.fleet, self.faults, self.cancels = self.of["fleet"][0], self.of["fault"], self.of["cancel"]
        self.gateways, self.replicas = ({name for name, role in self.fleet.nodes.items() if role == wanted} for wanted in ("gateway", "ids"))
        self.workers = set(self.fleet.nodes) - self.gateways - self.replicas
        self.checked, self.broken, self.void, self.figures = Counter(), defaultdict(list), Counter(), Counter()
        self.known = defaultdict(Counter)
        self.stalls = [stall for stall in self.of["stall"] if stall.end - stall.start > 0.05]
        self.lives = defaultdict(list)
        for life in self.of["life"]:
            life.end = math.inf if life.end is None else life.end
            ready = [s.at for s in self.of["sample"] if s.node == life.node and s.life == life.start and s.ready]
            life.ready_at = min([math.inf if life.ready is None else life.ready, *ready])
            self.lives[life.node].append(life)
        self.survivors = [name for name in self.fleet.nodes if self.life(name, self.of["end"][0].at)]
        for fault in self.faults:
            fault.all = set(fault.nodes) | set(getattr(fault, "others", ()))
            fault.how = getattr(fault, "how", None)
            fault.replicas, fault.healed = fault.all & self.replicas, fault.end
        for fault in self.faults:
            # A restart goes on until the node is ready. `restarts` says how long that may take.
            for life in (life for node in fault.nodes for life in self.lives[node] if fault.start <= life.start <= fault.end and fault.kind != "cut"):
                fault.end = max(fault.end, min(life.end, life.ready_at, self.of["healed"][0].at))
        self.table = Table(self)
        self.samples, self.excuses = Samples(self.table), Excuses(self)
        seeds = {v.model: sorted({other.seed for other in self.of["version"] if other.model == v.model}) for v in self.of["version"]}
        self.answers = answers or {body.body: versions(body.route, body.text, seeds) for body in self.of["body"]}
        self.answer_of_event, self.company = {}, Company(self)
        self.routes = {body.body: body.route for body in self.of["body"]}
        self.conns = sorted(self.of["conn"], key=lambda c: c.conn)
        self.by_id, self.cancels_by_id = defaultdict(list), defaultdict(list)
        for cancel in self.cancels:
            self.cancels_by_id[cancel.tenant, cancel.id].append(cancel)
        for c in self.conns:
            self.digest(c)
        self.places, self.long_conns = {}, [c for c in self.conns if len(c.texts) > 50]
        for c in self.conns:
            self.text(c)
        for c in self.conns:
            for check in (self.shape, self.ending, self.timing, self.pauses, self.silence, self.after_a_cancel, self.under_a_known_id, self.resumed, self.logged):
                check(c)
        for cancel in self.cancels:
            self.cancel(cancel)
        self.nothing_is_lost()
        self.busy_in_time()
        self.cached_tokens()
        self.host_memory()
        self.remembered_prefixes()
        self.leases()
        self.new_tables()
        self.restarts()
        self.nodes()
        self.pools()
        self.company.judge_all()
        self.bills = Bills(self) if self.fleet.usage_log else None

    def version(self, c):
        """A resume belongs to the version of the model that gave its event, and any other connection to the one that it begins like."""
        answers = self.answers[c.body]
        if self.fleet.sampled:
            return self.samples.of(c, self.routes[c.body], answers[0].body)
        if len(answers) == 1:
            return answers[0]
        got = "".join(event[2] for event in c.texts[:2])
        is_like = lambda it: it.reach(len(got)).text.startswith(got) and (got or "finish" not in c.kinds or not it.text)
        answer = self.answer_of_event.get((c.body, c.after)) or next(filter(is_like, answers), answers[0])
        for event in c.texts:
            if event[3]:
                self.answer_of_event.setdefault((c.body, event[3]), answer)
        return answer

    def digest(self, c):
        c.kinds = [event[1] for event in c.events]
        c.texts = [event for event in c.events if event[1] == "text"]
        c.over = min([c.end] + [event[0] for event in c.events if event[1] in ("error", "done")])
        c.key = (c.tenant, c.id or c.headers.get("x-request-id") or c.conn)
        c.paused = getattr(c, "paused", None)
        c.answer = self.version(c)
        c.is_stream, c.model = c.answer.body["stream"], c.answer.body.get("model", "baton-fake")
        c.is_batch = c.has_batch_key or c.answer.body.get("service_tier") == "flex"
        error = next((event for event in c.events if event[1] == "error"), None)
        c.code, c.message = error[2:4] if error else (None, "")
        c.is_done, c.is_over_limit = "done" in c.kinds, "tokens a minute" in c.message
        c.is_made_up, c.is_unlogged = str(c.key[1]).startswith("req-"), c.headers.get("x-baton-resumable") == "false"
        c.is_hog = c.tenant.startswith("hog")
        c.life = self.life(c.gateway, c.head or c.sent)
        self.by_id[c.key].append(c)
        self.figures["connections"] += 1
        self.figures["tokens"] += sum(len(event[2]) for event in c.texts) // WIDTH
        self.figures[c.code or ("complete" if c.is_done else c.how)] += 1

    # Verdicts

    def check(self, promise, is_kept, at, describe, issue=lambda: None):
        """`issue` returns the known issue, if any, of which a failure is a case."""
        self.checked[promise] += 1
        if not is_kept and (ground := issue()):
            self.known[ground.words][promise] += 1
        elif not is_kept:
            near = ", ".join(map(self.name_fault, self.near(at - 3, at, 0)[:6]))
            self.broken[promise].append(f"at {at:.3f}: {describe()}" + (f" [faults: {near}]" if near else ""))
        return is_kept

    def in_time(self, promise, start, limit, end, describe, issue=lambda: None):
        """A late timing is void if the control was late too, unless that is far from explaining it."""
        stalled = [s.end - s.start for s in self.stalls if s.start < min(end, limit + 1) + 0.1 and s.end > start - 0.1]
        if end > limit and stalled and end - limit < 1 + sum(stalled):
            self.void[promise] += 1
        else:
            self.check(promise, end <= limit, start, describe, issue)

    @staticmethod
    def name_fault(f):
        others = ("→" if getattr(f, "one_way", False) else "/") + "+".join(f.others) if hasattr(f, "others") else ""
        return f"{f.kind}{':' + f.how if f.how else ''} {'+'.join(f.nodes)}{others} {f.start:.2f}-{f.end:.2f}"

    @staticmethod
    def name(c):
        ending = f"{c.code} ({c.message})" if c.code else "complete" if c.is_done else c.how
        return f"conn {c.conn} ({c.key[1]} at {c.gateway}, sent {c.sent:.3f}, {len(c.texts)} events, {ending} at {c.over:.3f})"

    # What was going on

    def life(self, node, at):
        return next((life for life in self.lives[node] if life.start <= at <= life.end), None)

    def twins(self, c):
        """The connections with its ID and its body, itself among them."""
        return [o for o in self.by_id[c.key] if o.body == c.body]

    def near(self, start, end, recovery=RECOVERY):
        return [f for f in self.faults if f.start <= end and f.end + (2 if f.kind == "start" and recovery else recovery) >= start]

    def is_stalled(self, start, end):
        return any(s.start < end and s.end + (2 if s.end - s.start > 0.3 else 0.2) > start for s in self.stalls)

    def is_away(self, gateway, start, end):
        """Was it dead or frozen at any time between those?"""
        life = self.life(gateway, start)
        is_frozen = any(f.kind == "freeze" and gateway in f.nodes for f in self.near(start, end, 0))
        has_lost_power = any(f.kind == "power" and gateway in f.nodes and f.start >= life.start for f in self.near(start, end, 0)) if life else False
        return not life or life.end <= end or is_frozen or has_lost_power

    def is_leaving(self, gateway, start, end):
        is_exiting = any(life.how == "died" and start <= life.end <= end + 1 for life in self.lives[gateway])  # F5 asks why.
        return is_exiting or any(f.kind in ("kill", "power", "drain", "start") and gateway in f.nodes for f in self.near(start, end, 0.1))

    def is_reading(self, c, start, end):
        return not c.paused or c.paused[0] > end or c.paused[1] + 0.5 < start

    def deaths(self, start, end, names=None):
        return [life for name in names or self.gateways for life in self.lives[name] if start - 0.05 <= life.end <= end]

    def have_both_stages(self, workers: Iterable[str]) -> bool:
        """One elastic worker does both."""
        return len({self.fleet.nodes[name] for name in workers}) >= (1 if "elastic" in self.fleet.flags else 2)

    def is_of_the_list(self, f):
        return f.kind == "etcd" or f.nodes == ["etcd"]

    def spares_workers_of(self, f, gateway):
        """Does the fault leave this gateway, its workers and their links alone?"""
        if f.kind == "cut":
            sides = set(f.nodes), set(f.others)
            return not any(a & (self.workers | {gateway}) and b & self.workers for a, b in (sides, sides[::-1]))
        return f.kind not in ("unlist", "overload", "start") and not f.all & (self.workers | {gateway})

    # One connection

    def text(self, c):
        """P1 and P4. An event's id names a place in its answer."""
        answer, start = c.answer, self.places.get((c.body, c.after)) if c.after else 0
        c.start, c.is_foreign = start or 0, start is None
        if c.is_foreign:
            return self.check("R4", c.status != 200 or not (c.texts or c.is_done), c.sent, lambda: f"{self.name(c)} had another answer's event id")
        at = start
        for _, _, text, id in c.texts:
            at += len(text)
            if id:
                self.places.setdefault((c.body, id), at)
        got = "".join(event[2] for event in c.texts)
        if self.fleet.sampled:
            answer.witness(start, got)
        whole = answer.reach(at).text
        if c.status != 200:
            return
        is_right = got == whole[start:at]
        words = set(answer.reach(at + 7000).text.split()) if not is_right else ()
        wrong = lambda: f"{self.name(c)} from token {start // WIDTH}: " + next(
            f"{got[i:i + 28]!r} in place of {whole[start + i:start + i + 28]!r}" for i in range(0, len(got), WIDTH) if got[i:i + WIDTH] != whole[start + i:start + i + WIDTH])
        self.check("P1", is_right or all(word in words for word in got.split()), c.over, wrong)
        if self.fleet.models:
            self.check("N1" if len(self.answers[c.body]) == 1 else "N2", is_right, c.over, wrong)
        if any(loss.start < c.over and self.by_id[c.key][0].sent < loss.end for loss in self.of["zone"]):
            self.check("Z2", is_right, c.over, wrong)
        if c.after or len(self.by_id[c.key]) > 1:
            self.check("R1", is_right, c.over, wrong)
        self.check("P4", is_right, c.over, wrong)
        if self.near(c.sent, c.over, 0):
            self.check("S1", is_right, c.over, wrong)
        if any(f.kind == "writes" for f in self.near(c.sent, c.over)):
            self.check("F12", is_right, c.over, wrong)
        if any(f.kind == "bits" or f.how == "garble" for f in self.near(c.sent, c.over)):
            self.check("F13", is_right, c.over, wrong)
        if "finish" in c.kinds and is_right:
            finish = c.events[c.kinds.index("finish")][2]
            self.check("P4", answer.finish and at == len(whole), c.over, lambda: f"{self.name(c)} succeeded at token {at // WIDTH}, before its answer's end")
            self.check("A4", finish == answer.finish, c.over, lambda: f"{self.name(c)} finished with {finish}, not {answer.finish}")
        for event in c.events:
            if event[1] == "recap":
                self.check("P4", event[2] == whole, c.over, lambda: f"{self.name(c)}: a closing event has another text")
            elif event[1] == "usage" and is_right:
                self.check("A1", event[2:4] == [answer.prompt_tokens, answer.tokens], c.over, lambda: f"{self.name(c)} has the usage {event[2:]}")
        if c.texts and c.is_stream and len(self.by_id[c.key]) == 1 and self.fleet.profile != "instant":
            self.check("M5", c.texts[-1][0] - c.sent >= 0.02 * (at // WIDTH) - 0.005, c.over, lambda: f"{self.name(c)} came faster than the model")

    def shape(self, c):
        if not c.status:
            return
        order = "".join({"text": "t", "finish": "f", "usage": "u", "done": "d", "error": "e", "garbage": "?"}.get(kind, "") for kind in c.kinds).lstrip("t")
        wants_usage = not c.is_stream or self.routes[c.body] == "responses" or "stream_options" in c.answer.body
        success = "fud" if wants_usage else "fd"
        is_right = order in (success, "e") if c.how == "whole" else success.startswith(order) or order == "e"
        self.check("A1", is_right, c.over, lambda: f"{self.name(c)} ended with the events {c.events[-3:]}")
        self.checked["A7"] += c.http2
        if c.code and c.status != 200:
            headers, fields = c.headers, c.events[-1][4]
            is_right = STATUSES.get(c.code) == c.status and fields == ["code", "message", "param", "type"]
            is_right &= c.status != 429 or ("retry-after" in headers and "retry-after-ms" in headers)
            is_right &= c.status not in (409, 504) or headers.get("x-should-retry") == "false"
            self.check("A2", is_right, c.over, lambda: f"{self.name(c)} has the status {c.status}, {headers} and {fields}")
        is_right = c.headers.get("x-request-id") == c.id if c.id else "x-request-id" in c.headers
        if c.status == 200 and c.is_stream:
            is_right &= c.headers.get("x-accel-buffering") == "no" and all(event[3] for event in c.texts)
            is_right &= self.routes[c.body] != "chat" or bool(c.after) or not c.texts or c.kinds[0] == "role"
        self.check("A3", is_right, c.over, lambda: f"{self.name(c)} has {c.headers} and begins {c.events[:2]}")

    def ending(self, c):
        """Every ending but a success needs a cause."""
        others, describe = [o for o in self.by_id[c.key] if o is not c and o.sent <= c.over], lambda: self.name(c)
        is_cancelled = self.table.may_be_barred(c, others)
        is_strangers = any(cancel.id == c.key[1] and cancel.tenant != c.tenant for cancel in self.cancels) if c.code == "cancelled" and not is_cancelled else False
        self.check("T3" if is_strangers else "C7", c.code != "cancelled" or is_cancelled, c.over, lambda: f"{describe()} had no cancel within its minute")
        self.check("C7", c.code != "timeout" or (c.timeout and c.over >= c.sent + c.timeout - 0.003), c.over, lambda: f"{describe()} had the deadline {c.timeout}")
        has_no_log = c.code in ("expired", "conflict") and c.status != 200 and self.excuses.has_no_log(c)
        self.check("R9", c.code != "expired" or has_no_log, c.over, lambda: f"{describe()} had an answer that must still be kept")
        was_refused = lambda o: o.code in (*REFUSALS, "conflict") and o.status != 200 and o.is_stream and o.over < c.sent - 0.5 and (
            not self.near(c.sent, c.over) or not any(f.all & self.gateways and f.kind != "unlist" for f in self.near(o.sent, c.over, 1)))
        rivals = [o for o in others if o.body != c.body and not was_refused(o) and c.sent <= self.table.kept_until(o)]
        is_right = c.code != "conflict" or c.is_foreign or has_no_log or (rivals and c.status != 200)
        self.check("T3" if c.tenant == "eve" else "R5", is_right, c.over, lambda: f"{describe()}, after {'; '.join(map(self.name, others[:2]))}")
        self.check("M2", c.code != "integrity" or self.excuses.may_break_seals(c.over), c.over, describe)
        is_too_large = c.code == "too_large" and c.answer.prompt_tokens + c.answer.limit > 16 * (self.fleet.pages - 1)
        self.check("A6", is_too_large or c.code in (None, "cancelled", "timeout", "expired", "conflict", "integrity", *REFUSALS), c.over, describe)
        self.check("F6", c.how != "left" or c.over - max([c.sent] + [event[0] for event in c.events]) < (15 if c.is_stream else 70), c.over, lambda: f"{describe()} hung")

        is_away, is_leaving = self.is_away(c.gateway, c.sent, c.end), self.is_leaving(c.gateway, c.sent, c.end)
        drain = next((f for f in self.near(c.sent, c.over, 0) if f.kind == "drain" and c.gateway in f.nodes), None)
        is_broken = c.how in ("broken", "refused") and not c.code and not c.is_done
        is_running = c.status == 200 or (not c.is_stream and c.over - c.sent > 5.5 and not is_away)
        if is_running and c.life:
            has_died = c.life.end <= c.end + 0.05 and c.life.how != "drained" or any(f.kind == "power" and c.gateway in f.nodes for f in self.near(c.sent, c.end, 0))
            # Its head may have been read only once the next process had started.
            has_died |= is_broken and any(c.sent <= life.end and life.how != "drained" for life in self.deaths(c.sent, c.end, [c.gateway]))
            promise = "D3" if drain else "A5" if c.paused else "B1" if c.is_batch else "T2" if c.is_hog else "F2" if getattr(self.fleet, "full", False) else "F1"
            is_right = not (is_broken or c.code in REFUSALS) or has_died or self.excuses.may_fail_in_mid_answer(c, drain)
            has_a_duplicate = any(o.body == c.body and o.over > c.sent for o in others)
            for it in [promise] + ["R2"] * has_a_duplicate:
                self.check(it, is_right, c.over, lambda: f"{describe()} failed in mid-answer")
        elif drain and not is_away and (is_broken or c.status):
            is_early = c.over < drain.start + self.fleet.drain_delay - 0.1 and self.owed_by(c, drain) and not self.table.may_refuse(c)
            is_right = not is_broken and not (is_early and c.code in REFUSALS) or not (is_early or self.has_streams(c.gateway, c.sent, c.over))
            self.check("D3", is_right or self.is_stalled(c.sent, c.over), c.over, lambda: f"{describe()} was turned away by a gateway that had {'only just begun' if is_early else 'yet to finish'} its drain")
        elif is_broken:
            self.check("F6", is_away or is_leaving, c.over, lambda: f"{describe()} got no answer from a running gateway")
        if not is_running or c.is_done or c.texts:
            promise = None if is_away or is_leaving or self.table.may_have_lost_its_lease(c.gateway, c.over) else self.owed_by(c)
            if promise and c.status == 503 and self.table.may_refuse(c):
                self.refused_in_time(c)
            elif promise and c.code in REFUSALS and c.status != 200 and self.is_stalled(c.sent, c.over):
                self.void[promise] += 1
            elif promise and (c.status == 200 or c.code in REFUSALS):
                self.check(promise, c.status == 200, c.over, lambda: f"{describe()} was refused without need",
                           lambda: self.excuses.needless_refusal(c, promise))

    def refused_in_time(self, c):
        self.figures["slowest refusal of an ID, ms"] = max(self.figures["slowest refusal of an ID, ms"], round(1000 * (c.over - c.sent)))
        self.in_time("I2", c.sent, c.sent + REFUSAL, c.over, lambda: f"{self.name(c)} took {c.over - c.sent:.3f} s")

    def has_streams(self, gateway, start, end):
        return any(c.gateway == gateway and c.texts and c.texts[0][0] < start and c.texts[-1][0] > end + 0.1 and not c.paused for c in self.long_conns)

    def owed_by(self, c, despite=None):
        """The promise, if any, by which this request had to be served."""
        end = c.head or c.over
        faults = [f for f in self.near(c.sent, end) if f is not despite]
        if c.is_over_limit:
            return None  # L2 and L3 ask why.
        if c.after and not (grounds.VERSION_GONE and "model has changed" in c.message):
            return "R6"
        if promise := self.company.shield(c, faults):
            return promise
        if getattr(self.fleet, "full", False) and c.sent < self.of["healed"][0].at + RECOVERY:
            return "T1" if hasattr(self.fleet, "hogs") and not c.is_hog and all(f.kind in ("overload", "start") for f in faults) else None
        if not faults:
            return "F3"
        if all(f.kind == "secret" for f in faults):
            return "D6"
        faults = [f for f in faults if f.kind != "secret"]
        if all(f.kind == "drain" for f in faults) and len(self.near(c.sent, end, 0.5)) <= 1:
            return "D4"
        if all(map(self.is_of_the_list, faults)):
            return "F7" if all(f.kind != "cut" for f in faults) else None
        if all(self.spares_workers_of(f, c.gateway) for f in faults) and not any(map(self.is_of_the_list, faults)):
            return "R7" if not c.id else "I1" if any(f.replicas for f in faults) else "R8"
        is_steady = all(f.kind in ("kill", "power", "freeze") and f.all <= self.workers and (f.start < c.sent - 3 and f.end > end + 1 or f.end < c.sent - 3) for f in faults)
        lost = {node for f in faults if f.end > c.sent for node in f.nodes}
        if is_steady and self.have_both_stages(self.company.workers_of(c) - lost):
            return "F10"

    def timing(self, c):
        if c.timeout and not self.is_away(c.gateway, c.sent, c.sent + c.timeout + PROMPT) and c.over > c.sent + c.timeout:
            deadline = c.sent + c.timeout
            self.figures["slowest deadline, ms"] = max(self.figures["slowest deadline, ms"], round(1000 * (c.over - deadline)))
            self.in_time("P2", c.sent, deadline + PROMPT, c.over, lambda: f"{self.name(c)} ended {c.over - deadline:.3f} s after its deadline")
        limit = c.sent + max(5, 1 + 0.025 * c.answer.prompt_tokens / 1000)
        if c.is_stream and not self.is_away(c.gateway, c.sent, limit) and not self.excuses.may_run_on(c, limit):
            self.in_time("P5", c.sent, limit, c.head or c.over, lambda: f"{self.name(c)} had no token or error for {(c.head or c.over) - c.sent:.3f} s")
            first = c.events[0][0] if c.events else c.over
            # A resume has its status at once, and `pauses` judges its wait beside a fault.
            may_wait = c.after and (self.near(c.sent, first) or self.company.is_paused_for_limit(c, first))
            if c.status == 200 and not c.answer.stops and not may_wait:
                self.in_time("P5", c.sent, limit, first, lambda: f"{self.name(c)} had a status, but no token for {first - c.sent:.3f} s")

    def pauses(self, c):
        """A resume waits as its stream would have, so its wait for a token is a pause too."""
        times = [c.head] * bool(c.after and c.status == 200) + [event[0] for event in c.texts]
        if not c.is_stream or not times or c.paused or c.answer.stops:
            return
        times.append(c.over)
        gaps = [(a, b) for a, b in itertools.pairwise(times) if b - a > 0.5 and not self.company.is_paused_for_limit(c, b)]
        is_full = getattr(self.fleet, "full", False)
        self.checked["F4"] += not gaps and not self.near(c.sent, c.over)
        self.checked["D2"] += not gaps and any(f.kind == "drain" and f.all <= self.workers for f in self.near(times[0], c.over, 0))
        self.checked["U6"] += not gaps and any(f.kind == "disk" for f in self.near(times[0], c.over, 0))
        for a, b in gaps:
            if not self.is_away(c.gateway, a, b):
                self.figures["longest pause, ms"] = max(self.figures["longest pause, ms"], round(1000 * (b - a)))
            faults, describe = self.near(a, b), lambda: f"{self.name(c)} paused from {a:.3f} for {b - a:.3f} s"
            if promise := self.company.shield(c, faults):
                self.in_time(promise, a, a + 0.5, b, describe)
            if is_full and a < self.of["healed"][0].at + RECOVERY:
                continue
            if faults and all(f.kind == "disk" for f in faults):
                self.in_time("U6", a, a + 0.5, b, describe)
            elif faults and all(f.kind == "drain" for f in faults):
                self.in_time("D2", a, a + 0.5, b, describe)
            elif faults and all(self.spares_workers_of(f, c.gateway) and f.replicas for f in faults) and len(self.by_id[c.key]) == 1:
                back = max([a] + [end for start, end in self.table.outages[c.gateway] if start <= b and end >= a and not c.is_unlogged])
                self.in_time("I1", back, back + 0.5, b, describe)
            elif not self.near(b - 0.5, b):
                self.in_time("F4", b - 0.5, b - 0.001, b, describe, lambda: self.excuses.paused_beside_retries(c, a, b))

    def silence(self, c):
        if c.is_stream and c.status == 200 and not c.paused:
            for a, b in itertools.pairwise(sorted([c.head, c.over, *c.pings, *(event[0] for event in c.texts)])):
                if b - a > 1 and not self.is_away(c.gateway, a, b):
                    self.in_time("A9", a + SILENCE - 1, a + SILENCE, b, lambda: f"{self.name(c)} was silent from {a:.3f} for {b - a:.3f} s")

    def after_a_cancel(self, c):
        """C3, whichever nodes are lost."""
        confirmed = [k for k in self.cancels_by_id[c.key] if k.status == 200 and k.end < c.sent and (c.head or c.over) < k.end + MEMORY]
        if not confirmed or not c.status:
            return
        cancel = confirmed[0]
        deaths = self.deaths(cancel.sent, c.head, self.gateways | self.replicas)
        describe = lambda: f"{self.name(c)} was served, though {cancel.gateway} confirmed its cancel at {cancel.end:.3f}" + "".join(
            f"; {life.node} died at {life.end:.2f}" for life in deaths)
        is_served = c.status == 200 and (bool(c.texts) or c.is_done)
        self.check("C3", not is_served, c.sent, describe)
        if deaths:
            self.check("D4" if all(life.how == "drained" for life in deaths) else "S3", not is_served, c.sent, describe)
        if any(self.life(life.node, c.head) for life in deaths):
            self.check("S2", not is_served, c.sent, describe)

    def under_a_known_id(self, c):
        for o in self.by_id[c.key]:
            if not (o.status == 200 and o.body != c.body and o.head < c.sent and c.head):
                continue
            # A request has ended once its gateway has died, or has been silent for its lease.
            silences = [(a, b) for a, b in self.table.silences[o.gateway] if a < o.over and b > o.head]
            ended = min([o.over, *(life.end for life in self.lives[o.gateway] if life.end > o.sent and life.start < o.head)]
                        + [a + self.fleet.lease * 0.9 - 1 for a, _ in silences if self.table.may_have_lost_its_lease(o.gateway, o.over)])
            if c.head > ended + MEMORY:
                continue
            if any(p.body == c.body and p.status == 200 and p.conn < c.conn for p in self.by_id[c.key]):
                continue
            describe = lambda: f"{self.name(c)} was served, though {self.name(o)} had another body"
            self.check("R3", c.status != 200, c.sent, describe)
            if any(self.life(life.node, c.head) for life in self.deaths(o.head, c.head, self.gateways | self.replicas)):
                self.check("S2", c.status != 200, c.sent, describe)
            return

    def resumed(self, c):
        """R6. To be generated again, a hundred tokens take two seconds."""
        earlier = [o for o in self.by_id[c.key] if o.conn < c.conn and o.texts]
        if not c.after or c.is_foreign or c.start < 100 * WIDTH or not earlier or not c.is_stream or c.timeout:
            return
        last, end = earlier[-1], c.events[0][0] if c.events else c.over
        is_cut_off = lambda f: f.kind == "cut" and f.nodes == [last.gateway] != [c.gateway]
        is_lost = self.is_away(last.gateway, last.sent, c.sent) or any(map(is_cut_off, self.near(c.sent, c.sent, 0)))
        heard = last.head if last.paused else last.texts[-1][0]
        if not is_lost or c.sent > heard + 29 or self.is_away(c.gateway, c.sent - 1, end):
            return
        faults = self.near(heard, end, 3)
        if all(self.spares_workers_of(f, None) or is_cut_off(f) for f in faults) and not getattr(self.fleet, "full", False) and not self.is_leaving(c.gateway, c.sent - 1, end):
            if c.code in REFUSALS and c.status != 200 and not self.table.may_refuse(c) and not self.is_stalled(c.sent, end):
                self.check("R6", False, c.sent, lambda: f"{self.name(c)} could not resume at token {c.start // WIDTH}")
            elif c.status == 200 or end - c.sent > 2:
                self.in_time("R6", c.sent, c.sent + 2, end, lambda: f"{self.name(c)} took {end - c.sent:.3f} s to resume at token {c.start // WIDTH}")

    def logged(self, c: SimpleNamespace) -> None:
        """I7 and I8. With no table, only an unlogged answer goes on. No other is unlogged, and none is served twice."""
        if c.is_unlogged and not c.id and self.is_stalled(c.sent, c.head):
            self.void["I7"] += 1
        elif c.is_unlogged:
            self.check("I7", not c.id and self.table.is_out_of_reach(c.gateway, c.sent, c.head), c.sent, lambda: f"{self.name(c)} was unlogged without need")
        elif any(o.is_unlogged for o in self.by_id[c.key]):
            self.check("I7", c.status != 200, c.sent, lambda: f"{self.name(c)} was served under an unlogged answer's ID")
        elif c.is_stream and c.texts and not c.paused and c.tenant not in self.fleet.limits and self.fleet.profile != "instant":
            for start, end, is_frozen in self.table.lapses(c.gateway):
                if not is_frozen and c.head < start < c.over and not self.is_away(c.gateway, start - 1, end) and not self.is_stalled(start, start + 1):
                    late = [event[0] for event in c.texts if start + 1 < event[0] < end]
                    self.check("I8", not late, start, lambda: f"{self.name(c)} got a token at {late[0]:.3f}, which no table can have had")

    # Several

    def cancel(self, k):
        name = f"the cancel of {k.id} at {k.gateway} (sent {k.sent:.3f}, {k.status or k.how} at {k.end:.3f})"
        self.figures["cancels"] += 1
        is_away = self.is_away(k.gateway, k.sent, min(k.end, k.sent + PROMPT))
        if not is_away and not k.status and self.has_streams(k.gateway, k.sent, k.end):
            self.check("D3", False, k.sent, lambda: f"{name} was not taken, though that gateway was still streaming")
        if not is_away and (k.status or not self.is_leaving(k.gateway, k.sent, k.end)):
            self.figures["slowest reply to a cancel, ms"] = max(self.figures["slowest reply to a cancel, ms"], round(1000 * (k.end - k.sent)))
            self.in_time("C1", k.sent, k.sent + PROMPT, k.end, lambda: f"{name} took {k.end - k.sent:.3f} s")
            if k.status != 200 and self.is_stalled(k.sent, k.end):
                self.void["C4"] += 1
            else:
                self.check("C4", k.status == 200 or (k.status == 503 and self.table.may_not_confirm(k)), k.sent, lambda: f"{name} failed without cause: {k.text}")
        for c in self.by_id[k.tenant, k.id]:
            is_in_reach = c.gateway == k.gateway or not is_away and self.table.can_pass_on(k.gateway, c.gateway, k.sent, k.end)
            is_told = k.status == 200 or (k.status == 503 and is_in_reach and c.head and c.head < k.sent)
            # A request that is still on its way has until the 200 to arrive.
            start = max(k.sent, c.sent) if not is_away else max(k.end, c.sent)
            if not is_told or c.sent > k.end or c.over <= k.sent or not self.is_reading(c, start, start + PROMPT):
                continue
            for f in sorted(self.near(start, c.over, 0), key=lambda f: f.start):
                if f.kind == "freeze" and c.gateway in f.nodes and f.start <= start + PROMPT:
                    start = max(start, f.end)
            if self.is_away(c.gateway, start + 0.001, start + PROMPT) and c.over > start + PROMPT:
                continue
            late = sum(event[0] > start + PROMPT for event in c.texts)
            if not late and not c.texts and self.is_away(c.gateway, c.sent, c.sent + 0.01):
                continue  # It may have been waiting for its client's TCP to try again.
            describe = lambda: f"{self.name(c)} went on for {c.over - start:.3f} s, with {late} late events, after {name}"
            self.figures["slowest cancel, ms"] = max(self.figures["slowest cancel, ms"], round(1000 * (c.over - start)))
            for promise in ["P2"] + ["C2"] * (k.status == 200) + ["C5"] * (k.name != k.id and not self.near(k.sent, c.over)):
                self.in_time(promise, start, start + PROMPT, c.over, describe)

    def nothing_is_lost(self) -> None:
        """S1. A client that keeps trying gets all of its answer, unless the run ends as it is reading."""
        last = {insisted.conn for insisted in self.of["insisted"]}
        for c in (c for c in self.conns if c.conn in last):
            self.check("S1", not c.code, c.sent, lambda: f"an answer was lost: {self.name(c)} was its last of {len(self.twins(c))} tries")

    def busy_in_time(self):
        refused = [c for c in self.conns if c.code == "busy" and not self.is_away(c.gateway, c.sent, c.over) and not self.is_stalled(c.sent, c.over)]
        late = [c for c in refused if c.over - c.sent > 2]
        if refused:
            self.check("P5", len(late) <= math.ceil(len(refused) / 100), refused[0].sent, lambda: f"{len(late)} of {len(refused)} were late with busy, as {self.name(late[0])}")

    def cached_tokens(self):
        """T4. The last page that is said to be cached must be one that this tenant had by then sent or been sent, under this salt."""
        owners = defaultdict(list)
        for c in self.conns:
            if not c.is_hog:
                # Before its first token, it may have been prefilled by any version of its model.
                for state in (state for answer in ([c.answer] if self.fleet.sampled else self.answers[c.body]) for state in answer.states[15::16]):
                    owners[c.tenant, c.answer.body.get("cache_salt"), state].append(c)
        for c in self.conns:
            for cached in (event[4] for event in c.events if event[1] == "usage" and not c.is_hog):
                page = cached // 16 * 16
                is_own = page == 0 or (page <= c.answer.prompt_tokens and any(
                    o is not c and o.sent <= c.over for o in owners[c.tenant, c.answer.body.get("cache_salt"), c.answer.states[page - 1]]))
                self.check("T4", is_own, c.over, lambda: f"{self.name(c)} had {cached} cached tokens that were not its tenant's")

    def total(self, counter):
        """Over every life of every node."""
        return int(sum({(s.node, s.life): getattr(s, counter, 0) for s in self.of["sample"]}.values()))

    def host_memory(self):
        """H1 and H2. Prompts that share nothing are sent again, and more of them must be cached than all the pools can hold."""
        self.figures["pages loaded"] = self.total("host_pages_loaded_total")
        for recall in self.of["recall"]:
            cached = sum(event[4] for c in self.conns if c.conn in recall.conns for event in c.events if event[1] == "usage")
            self.figures["tokens recalled"], room = cached, 16 * self.fleet.pages * len(self.workers)
            self.check("H1", cached > room and self.figures["pages loaded"], recall.at, lambda: f"{cached} tokens were cached, and the pools alone hold {room}")
        for s in self.of["sample"]:
            if s.node in self.workers and getattr(self.fleet, "host_pages", 0):
                self.check("H2", sum(s.host_pages.values()) == self.fleet.host_pages, s.at, lambda: f"{s.node} has {s.host_pages} in host memory")

    def remembered_prefixes(self):
        """H3 and H4. Tokenizing that a stranger is spared would show in its timing."""
        self.figures["tokens remembered"] = self.total("remembered_prefix_tokens_total")
        for spared in self.of["spared"]:
            self.check("H3", spared.own, spared.at, lambda: "a long prompt that came again was tokenized again")
            self.check("H4", not spared.others, spared.at, lambda: f"{spared.others} tokens were taken from another tenant's or salt's prompts")

    def leases(self):
        """I3. A gateway that cannot renew its lease stops before the table may give it up."""
        lease = self.fleet.lease
        for gateway, (start, end, is_frozen) in ((name, lapse) for name in self.gateways for lapse in self.table.lapses(name)):
            life = self.life(gateway, start)
            if not life or life.ready_at > start or end - start < lease:
                continue
            streams = [c for c in self.conns if c.gateway == gateway and c.texts and c.texts[0][0] < start < c.over and c.is_stream and not c.paused]
            if is_frozen:
                # Each of its threads may have been stopped in the middle of one write.
                late = {c.conn: [event[0] for event in c.texts if event[0] > end - 0.01] for c in streams}
                sockets = {"shared" if c.http2 else c.conn for c in streams if late[c.conn]}
                for c in streams:
                    is_right = not late[c.conn] or late[c.conn][-1] - late[c.conn][0] < 0.01 and len(sockets) <= self.fleet.threads
                    self.check("I3", is_right, end, lambda: f"{self.name(c)} got {len(late[c.conn])} events from a gateway that had been paused past its lease")
            elif not self.is_away(gateway, start, min(start + lease, life.end - 0.01)):
                for c in streams:
                    self.in_time("I3", start + 0.9 * lease, start + 0.9 * lease + PROMPT, c.over, lambda: f"{self.name(c)} outlived a lease last renewed before {start:.3f}")
            else:
                continue
            limit = (end if is_frozen else start + lease) + SETTLE
            self.check("I3", life.end <= limit, limit, lambda: f"{gateway} runs on without a lease")

    def new_tables(self):
        """I4 and I5. The first table is the new fleet's."""
        for before, founded in itertools.pairwise(self.table.founded.values()):
            lost = next((order.start for order in self.table.discards if before < order.start < founded), None)
            self.figures["new tables"] += 1
            if not self.check("I4", lost is not None, founded, lambda: "a new table was founded, though no operator had asked for one"):
                continue
            cancels_from, ids_from = (order.start if (order := self.table.lifted(founded, wanted)) else math.inf for wanted in (False, True))
            for k in self.cancels:
                if founded < k.sent and k.end < min(lost + self.fleet.lease, cancels_from):
                    self.check("I5", k.status != 200, k.sent, lambda: f"a new table confirmed the cancel of {k.id}")
            for c in self.conns:
                if c.id and not c.is_made_up and founded < c.sent and c.head and c.head < min(lost + NEW_TABLE, ids_from):
                    self.check("I5", c.status != 200, c.sent, lambda: f"a new table served {self.name(c)}")

    def restarts(self):
        """A replica or a gateway that starts is ready within 10 s of the last fault, with no operator."""
        for life in (life for name in self.replicas | self.gateways for life in self.lives[name]):
            until = min(life.ready_at, life.end, self.of["end"][0].at)
            calm = max([life.start] + [f.healed for f in self.faults if f.start <= until and f.healed >= life.start])
            self.check("I4" if life.node in self.replicas else "F14", until < calm + RECOVERY, calm, lambda: f"{life.node} was not ready until {until:.3f}")

    def nodes(self):
        healed = self.of["healed"][0].at
        for rule in self.of["rule"]:
            self.check(rule.rule, rule.status == rule.wanted, rule.at, lambda: f"{rule.request} got {rule.status}, not {rule.wanted}")
        for name in self.fleet.nodes:
            for life in self.lives[name]:
                is_due = name in self.gateways and self.table.may_have_lost_its_lease(name, life.end - 0.3)
                self.check("F5", life.how != "died" or is_due, min(life.end, healed), lambda: f"{name} ended by itself, with the code {life.code}")
        for log in self.of["log"]:
            self.check("F5", not log.panics, 0, lambda: f"{log.node}: {log.panics[0]}")
            self.check("T5", not log.leaks, 0, lambda: f"{log.node}: {log.leaks[0]}")
        self.checked["F9"] += 1
        for f in self.faults:
            self.figures["faults"] += f.kind != "start"
            if f.kind == "drain":
                life = self.life(f.nodes[0], f.start)
                is_right = life.how == "drained" and f.health != 200 and life.end < f.start + self.fleet.drain_timeout + self.fleet.drain_delay + 3
                self.check("D1", is_right and (life.code == 0 or f.start < life.start + 0.2), f.start, lambda: f"{life.node} was told to drain: health {f.health}, {life.how} at {life.end} with {life.code}")
        for listed in self.of["listed"]:
            missing = [name for name in self.survivors if not any(f"/{name}" in key for key in listed.keys)]
            self.check("F8", not missing, listed.at, lambda: f"etcd lacks {missing}")
        for s in self.of["sample"]:
            if not self.near(s.at, s.at + 1) and not self.is_stalled(s.at - 1, s.at + 1):
                self.check("F14", s.ready, s.at, lambda: f"{s.node} is not ready")
            if s.node in self.gateways and hasattr(self.fleet, "hogs"):
                seconds = [[c.code == "busy" for c in self.conns if c.gateway == s.node and s.at - back < c.over < s.at - back + 1] for back in (1, 2)]
                if all(sum(second) > 5 + len(second) / 10 for second in seconds):
                    self.check("M3", s.workers_wanted >= 0, s.at, lambda: f"{s.node} wants {s.workers_wanted} workers while it refuses over a tenth")
        if self.fleet.scenario == "calm":
            fresh = [c for c in self.conns if c.is_stream and len(self.by_id[c.key]) == 1 and not c.paused and not c.answer.stops]
            gaps = [b[0] - a[0] if len(b[2]) == WIDTH else 0 for c in fresh for a, b in itertools.pairwise(c.texts)]
            self.check("A8", sum(gap < 0.005 for gap in gaps) <= len(gaps) / 10, 0, lambda: "over a tenth of the gaps between tokens are under 5 ms")

    def pools(self):
        idle, end, last = self.of["idle"][0].at, self.of["end"][0].at, {}
        for s in self.of["sample"]:
            before, last[s.node] = last.get(s.node), s
            if s.node not in self.workers or self.fleet.stand_in:
                continue
            self.check("M1", sum(s.pages.values()) == self.fleet.pages, s.at, lambda: f"{s.node} has {s.pages}")
            used = sum(s.pages[state] for state in ("receiving", "live", "quarantined"))
            self.figures["fullest pool, %"] = max(self.figures["fullest pool, %"], round(100 * used / self.fleet.pages))
            grew = lambda series: getattr(s, series) - (getattr(before, series) if before and before.life == s.life else 0)
            since = before.at if before else 0
            self.figures["stale writes refused"] += int(grew("stale_writes_refused_total"))
            self.figures["seal failures"] += int(grew("seal_failures_total"))
            self.check("M2", not grew("seal_failures_total") or self.excuses.may_break_seals(s.at + 1), s.at, lambda: f"{s.node} counts {s.seal_failures_total} failed seals")
            has_cause = any(f.kind in ("nic", "freeze") and s.node in f.nodes for f in self.near(since, s.at + 1, 1)) or self.is_stalled(since - 1, s.at + 1)
            self.check("F5", not grew("nic_restarts_total") or has_cause, s.at, lambda: f"{s.node} lost its NIC without cause")
            self.check("P3", s.quarantine_oldest_seconds < 60 or self.near(s.at - 60, s.at, 0), s.at, lambda: f"{s.node} has had pages in quarantine for {s.quarantine_oldest_seconds} s")
            if s.at > idle + 1.5:
                self.check("C6", not s.streams, s.at, lambda: f"{s.node} steps {s.streams} streams, {s.at - idle:.1f} s after the last client left")
        for name in self.survivors:
            s = last.get(name)
            if not self.check("F6", s and s.at > end - 5, end, lambda: f"{name} does not answer on its admin port"):
                continue
            held = {gauge: getattr(s, gauge) for gauge in HELD if getattr(s, gauge, 0)}
            self.check("C6", not held, s.at, lambda: f"{name} has {held}, {s.at - idle:.0f} s after the last client left")
            if name not in self.workers or self.fleet.stand_in:
                continue
            for promise in ["P3"] + ["F11"] * any(f.kind == "nic" and name in f.nodes for f in self.faults):
                is_back = not any(s.pages[state] for state in ("receiving", "live", "quarantined"))
                self.check(promise, is_back, s.at, lambda: f"{name} has {s.pages}, {s.at - idle:.0f} s after the last client left")
        self.figures["void seconds"] = len({int(stall.end) for stall in self.stalls})
        self.figures["seconds"] = round(end)


if __name__ == "__main__":
    records = load(sys.argv[1])
    judge = Judge(records)
    caught = lies.try_all(records, judge, Judge) if "--lies" in sys.argv else {}
    json.dump({"checked": judge.checked, "broken": judge.broken, "known": judge.known, "void": judge.void, "figures": judge.figures, "lies": caught}, sys.stdout)
