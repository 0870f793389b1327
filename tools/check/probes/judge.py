"""Checks a record against the promises."""

import collections
import math

import grounds
from model import Answer

from .fleet import pages

# What a probe reports under, beside the five promises.
TOPICS = {
    "streams": "events, ids, endings and usage are as documented",
    "errors": "every error has its shape, its status and a cause",
    "requests": "bodies, headers and limits are taken as documented",
    "http": "HTTP/1.0, 1.1 and h2c work in all their forms",
    "readers": "a slow reader keeps its stream; closing stops the work",
    "retries": "retries, duplicates, conflicts and the memory of IDs",
    "cancels": "the cancel route, and the memory of cancels",
    "tenants": "IDs, cancels and cached prefixes are private",
    "fairness": "a tenant under its share is served, whatever another does",
    "survival": "a dead gateway's stream is resumed, and not made again",
    "attacks": "junk, floods and slow senders harm nobody else",
    "tickets": "forged and replayed writes are refused",
    "integrity": "changed memory gives an error, never a wrong token",
    "honesty": "a request pays its model time, on two machines",
    "metrics": "pages add up, and no seal fails by itself",
    "up": "`baton up` restarts its nodes, and stops them all",
    "checker": "the probes can fail, and met the races that they look for",
}
STATUS = {
    "invalid_request": 400,
    "invalid_api_key": 401,
    "model_not_found": 404,
    "conflict": 409,
    "expired": 409,
    "too_large": 413,
    "busy": 429,
    "cancelled": 499,
    "integrity": 500,
    "unavailable": 503,
    "timeout": 504,
}
PROMPT_S = 0.2
# How long after a fault has ended it may still explain an explicit error. It never excuses a token.
AFTERMATH_S = 3 * bool(grounds.RECOVERING)
# How long a gateway that is back may take to reach the table, and to close what it held.
REUNION_S = 1 * bool(grounds.RECOVERING)
# How long a first token may take, and a later one on average.
SILENCE_S, GAP_S = 5, 0.05
SHARED_TOKENS_MAX = 112


class Verdicts:
    def __init__(self, stalls, starved=()):
        self.stalls, self.starved, self.figures = stalls, starved, {}
        self.checks, self.broken, self.stalled = collections.Counter(), [], []

    def check(self, promise, holds, detail):
        self.checks[promise] += 1
        if not holds:
            self.broken.append((promise, detail))
        return holds

    def stalled_s(self, start, end):
        return sum(max(0, min(end, b) - max(start, a)) for a, b in self.stalls)

    def refused_needlessly(self, start, end, detail):
        """Gateways give up on each other within a cancel's time, so this is set apart if the machine stood still."""
        self.checks["cancels"] += 1
        misses = self.stalled if self.stalled_s(start, end) > 0.05 else self.broken
        misses.append(("cancels", f"{detail}: no gateway that it needed was away"))

    def timed(self, promise, start, end, limit_s, detail):
        """A miss is set apart only if this process itself stood still for at least the time that was missed."""
        if end - start <= limit_s:
            return self.check(promise, True, detail)
        stalled_s = self.stalled_s(start, end)
        detail = f"{detail}: {1000 * (end - start):.0f} ms, while the checker stalled for {1000 * stalled_s:.0f} ms"
        if starved_s := sum(b - a for a, b in self.starved if start < b and a < end):
            detail += f", and gateways' threads waited {1000 * starved_s:.0f} ms for a core"
        self.checks[promise] += 1
        (self.stalled if end - start - stalled_s <= limit_s else self.broken).append((promise, detail))

    def summary(self):
        """In the form of a scenario's verdict."""
        broken = collections.defaultdict(list)
        for promise, detail in self.broken:
            broken[promise].append(detail[-2000:])
        void = collections.Counter(promise for promise, _ in self.stalled)
        return {"checked": self.checks, "broken": broken, "void": void, "figures": self.figures, "lies": {}}


def p99(values):
    return sorted(values)[math.ceil(0.99 * len(values)) - 1]


def faults(record, start, end, url=None, kinds=None, slack_s=AFTERMATH_S):
    """The faults in that time: all of them, or those of one gateway, or with `url` "any", of any gateway."""
    return [
        f
        for f in record.faults
        if f["start"] <= end
        and start <= f["end"] + slack_s
        and (not kinds or f["kind"] in kinds)
        and (not url or f.get("url") == url or url == "any" and f.get("url"))
    ]


def down(record, start, end, url):
    return faults(record, start, end, url, ("kill", "freeze"), slack_s=0)


def running_since(record, start, end, url):
    """P2 and P5 bind a gateway that is running, so a wait that met a frozen or dead one is timed from its return."""
    return max([start, *(math.inf if f.get("silent") else f["end"] for f in down(record, start, end, url) if grounds.RUNNING_GATEWAY)])


def is_out_of_touch(record, start, end, url, holders=()):
    """Whether the ID table, or a gateway that has had the ID (`holders`), could not be reached from `url`.

    No other gateway matters. One that drains closes what it holds.
    """
    lost = {f["url"] for f in faults(record, start, end, "any", slack_s=REUNION_S) if f["kind"] != "drain" or f["url"] == url}
    return lost & {url, *holders, "links"}


def may_refuse(record, start, end, url):
    """Whether a fault explains that a request was turned away. Another gateway's does only if it was needed."""
    return any(f.get("url") in (None, "links") for f in faults(record, start, end)) or is_out_of_touch(record, start, end, url)


def name(call):
    return f"{call.id} at {call.url} ({call.status}, {call.ending}, {call.text.count(' ')} tokens)"


def tokens(call, answer, v):
    words, finish, prompt_tokens = answer.text.split(), answer.finish, answer.prompt_tokens
    got, due = call.text.split(" ")[:-1], words[call.skipped :]
    wrong = next((i for i, word in enumerate(got) if due[i : i + 1] != [word]), None)
    if wrong is None and call.text[-1:] not in " ":
        wrong = len(got)
    # Several right words in the wrong place are a gap or a duplicate. Anything else is not this prompt's.
    misplaced = wrong is not None and " ".join(got[wrong : wrong + 3]) in " ".join(words)
    v.check("P1", wrong is None or misplaced, f"{name(call)}: token {wrong} is wrong")
    v.check("P4", not misplaced, f"{name(call)}: a gap or a duplicate at token {wrong}")
    if call.ending == "done" and wrong is None:
        v.check("P4", len(got) == len(due) and call.finish == finish, f"{name(call)}: should be {len(due)} tokens, {finish}")
        if not call.body.get("stream") or (call.body.get("stream_options") or {}).get("include_usage"):
            usage = call.usage or {}
            counts = [usage.get(f"{k}_tokens") for k in ("prompt", "completion", "total")]
            cached = usage.get("prompt_tokens_details", {}).get("cached_tokens", -1)
            right = counts == [prompt_tokens, len(words), prompt_tokens + len(words)] and 0 <= cached <= prompt_tokens
            v.check("streams", right, f"{name(call)}: usage {usage}")


def model_time(call, answer, v):
    """No answer comes sooner than its own passes and steps allow. A prefix that calls share may have been cached since."""
    cached = max(SHARED_TOKENS_MAX, call.usage["prompt_tokens_details"]["cached_tokens"])
    least_ms = 2 + max(1, answer.prompt_tokens - cached) / 160 + 20.06 * answer.tokens
    began = call.written or call.sent
    v.check("honesty", 1000 * (call.ended - began) >= least_ms, f"{name(call)} took under {least_ms:.0f} ms")


def lost_power(call, cancels, record):
    """A machine that loses power closes no connection. That explains a hang only if nothing was overdue by then."""
    heard = call.marks[-1][2] if call.marks else call.first or call.sent
    whole_s = 0 if call.body.get("stream") else GAP_S * call.body.get("max_tokens", 4096)
    dues = [call.ended, heard + whole_s + SILENCE_S]
    dues += [call.sent + call.timeout_ms / 1000 + PROMPT_S] if call.timeout_ms else []
    dues += [c["sent"] + PROMPT_S for c in cancels if c["status"] == 200 and c["sent"] >= call.sent]
    return grounds.LOST_POWER and any(f.get("silent") for f in faults(record, call.sent, min(dues), call.url, ("kill",), 0))


def is_unlogged(call) -> bool:
    return bool(call.status) and call.headers.get("x-baton-resumable") == "false"


def ending(call, twins, cancels, record, v, has_room):
    v.check("streams", not call.oddities, f"{name(call)}: {call.oddities}")
    if call.status:
        v.check("streams", call.headers.get("x-request-id") == call.id or call.expect, f"{name(call)}: ID not echoed")
    if is_unlogged(call):
        v.check("retries", is_out_of_touch(record, call.sent, call.ended, call.url), f"{name(call)} was unlogged without need")
    if call.status not in (None, 200) and isinstance(call.error, dict):
        right = STATUS.get(call.ending) == call.status and {"message", "type", "param", "code"} <= set(call.error)
        right &= call.status not in (409, 504) or call.headers.get("x-should-retry") == "false"
        right &= call.status != 429 or "retry-after" in call.headers
        v.check("errors", right, f"{name(call)}: {call.error} {call.headers}")
    span = (record, call.sent, call.ended)
    reasons = {
        "done": True,
        "closed": True,
        call.expect: True,
        "cancelled": any(c["sent"] <= call.ended for c in cancels),
        "timeout": call.timeout_ms and call.ended >= call.sent + call.timeout_ms / 1000 - 0.002,
        "expired": grounds.UNLOGGED and any(t is not call and is_unlogged(t) for t in twins),
        "busy": not call.text and (not has_room or may_refuse(*span, call.url)),
        # A stream that has begun outlives every fault but the end of its own gateway's drain.
        "unavailable": grounds.DRAIN_ENDS and faults(*span, call.url, ("drain",), 0) if call.text else may_refuse(*span, call.url),
        "hung": call.ending == "hung" and lost_power(call, cancels, record),
        "broken": faults(*span, call.url, ("kill",), 0.1) or not call.status and faults(*span, call.url, ("drain",), 0.1),
    }
    v.check("errors", call.ending == call.expect or reasons.get(call.ending), f"{name(call)}: no cause for {call.error}")
    if call.timeout_ms and not call.stall_s and not call.expect:
        # A gateway's clock starts when it reads the request.
        read = running_since(record, call.sent, call.first or call.ended, call.url)
        due = running_since(record, read + call.timeout_ms / 1000, call.ended, call.url)
        v.timed("P2", due, call.ended, PROMPT_S, f"deadline of {name(call)}")


def cancel(c, twins, record, v):
    span, what = (record, c["sent"], c["ended"]), f"cancel of {c['id']} at {c['url']} ({c['status']})"
    if not c["status"] and faults(*span, c["url"], ("kill", "drain"), 0.1):
        return
    holders = {call.url for call in twins if call.sent <= c["ended"]} | set(c.get("holders", ()))
    if c["status"] == 503 and not is_out_of_touch(*span, c["url"], holders):
        v.refused_needlessly(c["sent"], c["ended"], what)
    else:
        v.check("cancels", c["status"] in (200, 503) or c["status"] == 429 and not twins and grounds.TOO_MANY_CANCELS, what)
    heard = min(running_since(*span, c["url"]), c["ended"])
    v.timed("P2", heard, c["ended"], PROMPT_S, what)
    for call in twins if c["status"] == 200 else []:
        met = (record, call.sent, call.first or call.ended)
        if call.sent > c["ended"]:
            if call.sent < c["ended"] + 60 and call.status:
                detail = f"{name(call)} came {call.sent - c['ended']:.1f} s after the {what}"
                # The loss of other gateways costs no ID, whoever has had it.
                is_cut_off = is_out_of_touch(*met, call.url)
                is_barred = call.ending in ("cancelled", "timeout", "unavailable") or call.ending == "busy" and is_cut_off
                v.check("cancels", is_barred and not call.text, detail)
                if call.ending == "unavailable" and not is_cut_off:
                    v.refused_needlessly(call.sent, call.ended, detail)
        elif call.ended > c["sent"] and not call.stall_s:
            start = running_since(record, max(heard, call.sent), call.ended, call.url)
            v.timed("P2", start, call.ended, PROMPT_S, f"{name(call)} after the {what}")


def first_token(call, record, v):
    """Every request and every retry, whatever the faults. Only a stream or a refusal shows when its wait ended."""
    heard = call.first or call.ended
    if call.body.get("stream") or call.status == 429:
        is_long = heard - call.sent > SILENCE_S
        limit_s = max(SILENCE_S, 1 + 25e-6 * Answer("chat", call.body).prompt_tokens if is_long else 0)
        v.timed("P5", running_since(record, call.sent, heard, call.url), heard, limit_s, f"the status of {name(call)}")


def overload(record, v, binding):
    heard = [c for c in record.calls if c.status and not down(record, c.sent, c.ended, c.url)]
    busy = [c for c in heard if c.status == 429 and not c.resume]
    busy_retries = [c for c in heard if c.status == 429 and c.resume]
    admitted = [c for c in heard if c.status == 200 and c.body.get("stream") and not c.resume]
    for what, calls, limit_s in ("busy", busy, 2), ("busy for a retry", busy_retries, 2), ("first token", admitted, 5):
        if calls:
            waited_s, call = p99([(c.first - c.sent, i) for i, c in enumerate(calls)])
            v.figures[f"{what} p99 ms"] = round(1000 * waited_s)
            if binding:
                v.timed("P5", calls[call].sent, calls[call].first, limit_s, f"{what} at p99")
    if binding:
        v.check("P5", busy and admitted, "the fleet was not overloaded, or admitted nothing")


def pools(record, v, size):
    full, counters = [], collections.defaultdict(collections.Counter)
    for (_, admin, sample), last in zip(record.pools, by_node_before(record.pools)):
        held = pages(sample)
        v.check(
            "metrics", len(held) == 5 and sum(held.values()) == (size or sum(pages(last or sample).values())), f"{admin}: {held}"
        )
        if sample["baton_generation_tokens_total"]:
            full.append((held["receiving"] + held["live"] + held["quarantined"]) / sum(held.values()))
        for k in "baton_stale_writes_refused_total", "baton_seal_failures_total", "baton_tickets_quarantined_total":
            before, after = last.get(k, 0), sample.get(k, 0)
            counters[k][admin] += after - before if after >= before else after
    v.figures |= {k[6:-6].replace("_", " "): int(sum(n.values())) for k, n in counters.items()}
    if full:
        v.figures["pool full % (median, most)"] = [round(100 * x) for x in (sorted(full)[len(full) // 2], max(full))]
    if record.pools and not any(f["kind"] == "tamper" for f in record.faults):
        v.check("metrics", not v.figures["seal failures"], f"{v.figures['seal failures']} seals failed with no tampering")


def by_node_before(samples):
    last = {}
    for _, admin, sample in samples:
        yield last.get(admin, {})
        last[admin] = sample


def judge(record, v, size=None, overloaded=False, has_room=False, is_timed=False):
    twins, cancels, answers = collections.defaultdict(list), collections.defaultdict(list), {}
    for call in record.calls:
        twins[call.tenant, call.id].append(call)
    for c in record.cancels:
        cancels[c["tenant"], c["id"]].append(c)
        cancel(c, [t for t in twins.get((c["tenant"], c["id"]), []) if not t.expect], record, v)
    for key, calls in twins.items():
        for call in calls:
            if call.text or call.ending == "done":
                if id(call.body) not in answers:
                    answers[id(call.body)] = Answer("chat", call.body).whole()
                tokens(call, answers[id(call.body)], v)
                if is_timed and len(calls) == 1 and call.usage:
                    model_time(call, answers[id(call.body)], v)
            ending(call, calls, cancels[key], record, v, has_room)
            first_token(call, record, v)
    for fault in record.faults:
        if "restarted" in fault:
            v.check("up", fault["restarted"], f"not restarted at the same addresses: {fault}")
    overload(record, v, overloaded)
    pools(record, v, size)
    answered = [
        c["ended"] - c["sent"] for c in record.cancels if c["status"] and not down(record, c["sent"], c["ended"], c["url"])
    ]
    v.figures |= {
        "connections": len(record.calls),
        "tokens": sum(c.text.count(" ") for c in record.calls),
        "resumed": sum(bool(c.resume and c.status == 200) for c in record.calls),
        "faults": len(record.faults),
        "endings": dict(collections.Counter(c.ending for c in record.calls).most_common()),
        "cancels": len(record.cancels),
        "their statuses": dict(collections.Counter(str(c["status"]) for c in record.cancels)),
        "slowest cancel ms": round(1000 * max(answered, default=0)),
        "longest own stall ms": round(1000 * max((b - a for a, b in record.stalls), default=0)),
    }
