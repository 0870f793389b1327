"""Proof that the judge can fail: each lie is put into a true history, and must break its promise once more than the truth does."""
import copy
import math
from collections.abc import Callable, Iterator
from typing import Any

from model import Answer

KINDS = {"at": ["sample", "table"], "sent": ["cancel"]}  # The kinds of record that a time may pick out.


def lies(judge):
    """Yields `(lie, promise, record, change)`, for a record that suits the lie, or None."""
    def conn(wanted):
        return next((("conn", c.conn) for c in judge.conns if not judge.near(c.sent, c.end) and not judge.is_stalled(c.sent - 1, c.end + 3) and wanted(c)), None)

    def texts(record):
        return [event for event in record["events"] if event[1] == "text"]

    def fail(code, status):
        def change(record):
            error = [record["end"], "error", code, "", ["code", "message", "param", "type"]]
            record.update(status=status, events=texts(record)[:2] * (status == 200) + [error])
        return change

    def serve(record):
        answer = judge.answers[record["body"]][0].reach(7)
        record.update(status=200, how="closed", events=[[record["end"], "text", answer.text[:7], "id"]])

    def delay(seconds, first=0):
        def change(record):
            for event in record["events"][first:]:
                event[0] += seconds
            record.update(end=record["end"] + seconds, head=record["head"] + seconds * (first == 0))
        return change

    def hold_until(at: float) -> Callable[[dict[str, Any]], None]:
        """Its status still comes at once."""
        def change(record: dict[str, Any]) -> None:
            head = record["head"]
            delay(at - texts(record)[0][0])(record)
            record.update(head=head)
        return change

    def set_text(index, text):
        return lambda record: texts(record)[index].__setitem__(2, text)

    yield from lies_of_the_table(judge, fail, serve, delay)
    if judge.fleet.sampled:
        yield from lies_of_samples(judge)
        return
    cancelled = {cancel.id for cancel in judge.cancels}
    whole = conn(lambda c: c.is_done and c.is_stream and len(c.texts) > 9 and len(judge.by_id[c.key]) == 1 and not c.timeout and not c.answer.stops and not c.paused
                 and not c.is_batch and c.key[1] not in cancelled and judge.owed_by(c) == "F3")
    # A lie that moves events later must not move them beside a fault or a late control.
    early = conn(lambda c: c.is_done and c.is_stream and len(c.texts) > 9 and not c.paused and not judge.is_away(c.gateway, c.sent, c.end + 15)
                 and not judge.is_stalled(c.sent - 1, c.end + 15))
    yield "a stranger's token", "P1", whole, set_text(4, "xuxuxu ")
    yield "a gap", "P4", whole, lambda record: record["events"].remove(texts(record)[4])
    yield "a duplicate", "P4", whole, lambda record: record["events"].insert(5, texts(record)[3])
    yield "a success that is cut short", "P4", whole, lambda record: record["events"].remove(texts(record)[-1])
    yield "a success with no [DONE]", "A1", whole, lambda record: record["events"].pop()
    yield "a slow first token", "P5", early, delay(6)
    yield "a pause", "F4", whole, delay(0.7, 4)
    yield "a silence", "A9", early, delay(14, 4)
    yield "a needless busy", "F3", whole, fail("busy", 429)
    yield "a stream that fails", "F2" if getattr(judge.fleet, "full", False) else "F1", whole, fail("unavailable", 200)
    yield "a cancel that nobody sent", "C7", whole, fail("cancelled", 200)
    anew = (c for c in judge.conns if c.is_done and c.texts and any(k.end + 65 < c.sent for k in judge.cancels_by_id[c.key][-1:]))
    yield "a cancel that outlasts its minute", "C7", next((("conn", c.conn) for c in anew), None), fail("cancelled", 200)
    yield "a conflict with nothing", "R5", whole, fail("conflict", 409)
    yield "a resume that repeats a token", "R1", conn(lambda c: c.after and c.texts and c.start > 7 and not c.answer.stops), lambda record: texts(record)[0].__setitem__(2, "bababa " + texts(record)[0][2])
    is_served = lambda c: not (judge.is_away(c.gateway, c.sent, c.end) or judge.is_leaving(c.gateway, c.sent, c.end) or judge.is_stalled(c.sent, c.over))
    troubled = (c for c in judge.conns if c.after and c.is_done and c.is_stream and judge.near(c.sent, c.head) and is_served(c))
    yield "a resume that is refused beside a fault", "R6", next((("conn", c.conn) for c in troubled), None), fail("busy", 429)
    calm = max(it.end for it in judge.faults + judge.conns) + 15
    is_struck = lambda c: any(f.kind not in ("disk", "drain") for f in judge.near(c.head, c.head)) and not getattr(judge.fleet, "full", False)
    struck = (c for c in judge.conns if c.after and c.texts and c.is_stream and not (c.paused or c.answer.stops) and is_struck(c)
              and not judge.company.is_paused_for_limit(c, calm) and not judge.is_stalled(calm - 1, calm + 1))
    yield "a resume whose first token comes long after a fault", "F4", next((("conn", c.conn) for c in struck), None), hold_until(calm)
    yield "a late deadline", "P2", conn(lambda c: c.code == "timeout"), delay(0.25)
    yield "a stream that outlives its cancel", "C2", conn(lambda c: c.code == "cancelled" and c.texts and judge.cancels_by_id[c.key][0].status == 200), delay(0.25, -1)
    yield "a cancel that is forgotten", "C3", conn(lambda c: c.status == 499 and not c.after and not c.answer.stops
                                                   and any(k.status == 200 and c.sent - 50 < k.end < c.sent for k in judge.cancels_by_id[c.key])), serve
    yield "another body that is served", "R3", conn(lambda c: c.code == "conflict" and not c.after and not judge.near(judge.by_id[c.key][0].sent, c.end) and c.sent - 50 < (judge.by_id[c.key][0].head or 0) < c.sent
                                                    and judge.by_id[c.key][0].status == 200), serve
    last = [s for s in judge.of["sample"] if s.node in judge.workers][-1]
    yield "a page that never comes back", "P3", ("at", last.at), lambda record: record.get("pages") and record["pages"].update(quarantined=1, free=record["pages"]["free"] - 1)
    yield "a page that vanishes", "M1", ("at", last.at), lambda record: record.get("pages") and record["pages"].update(free=record["pages"]["free"] - 1)
    yield "a panic", "F5", ("type", "log"), lambda record: record.update(panics=["thread 'main' panicked"])
    yield from lies_of_the_caches(judge, set_text)
    yield from lies_of_the_company(judge, fail, delay)
    if judge.bills:
        yield from lies_of_the_log(judge)


def lies_of_the_company(judge, fail, delay):
    def conn(wanted):
        is_plain = lambda c: c.is_stream and len(c.texts) > 9 and not (c.answer.stops or c.paused or c.code) and not judge.is_away(c.gateway, c.sent, c.end + 4)
        return next((("conn", c.conn) for c in judge.conns if is_plain(c) and wanted(c)), None)

    def splice(first, seed_of):
        """From that event on, it has the answer of other weights."""
        def change(record):
            c = next(c for c in judge.conns if c.conn == record["conn"])
            other, at = Answer(judge.routes[c.body], c.answer.body, seed_of(c)), c.start
            for index, event in enumerate(event for event in record["events"] if event[1] == "text"):
                start, at = at, at + len(event[2])
                event[2] = other.reach(at).text[start:at] if index >= first else event[2]
        return change

    def over_limit(record):
        fail("busy", 429)(record)
        record["events"][-1][3] = f"This tenant is at its limit of {judge.fleet.limits[record['tenant']]} tokens a minute."

    def is_shielded(c, promise):
        spans = ((c.sent, c.head), (c.texts[0][0], c.texts[0][0]), (c.sent, c.end + 1))
        return is_timed(c) and all(judge.company.shield(c, judge.near(*span)) == promise for span in spans)

    is_timed = lambda c: not judge.is_stalled(c.sent - 1, c.end + 5)
    other_version = lambda c: next(it.seed for it in judge.answers[c.body] if it is not c.answer)
    if judge.fleet.models:
        yield "another model's answer", "N1", conn(lambda c: len(judge.answers[c.body]) == 1), splice(0, lambda c: c.answer.seed ^ 1)
        yield "another model's name", "N1", conn(lambda c: True), lambda record: record["labels"][0].__setitem__(0, "baton-fake")
        yield "an answer that changes its version", "N2", conn(lambda c: len(judge.answers[c.body]) > 1), splice(5, other_version)
        yield "a resume by another version", "N2", conn(lambda c: len(judge.answers[c.body]) > 1 and c.after), splice(0, other_version)
    for promise, cause in (("N3", "another model's trouble"), ("B3", "batch work")):
        shielded = conn(lambda c: is_shielded(c, promise))
        yield f"busy for {cause}", promise, shielded, fail("busy", 429)
        yield f"a pause for {cause}", promise, shielded, delay(0.7, 4)
    batch = conn(lambda c: c.is_batch and not judge.is_leaving(c.gateway, c.sent, c.end))
    yield "a batch stream that fails", "B1", batch, fail("unavailable", 200)
    yield "batch work that is called interactive", "B2", batch, lambda record: record["labels"][0].__setitem__(1, "default")
    if any(f.how == "weights" for f in judge.faults):
        yield "weights that count for too little", "B4", ("type", "fleet"), lambda record: record["weights"].update(hog3=4)
    if any(c.is_over_limit for c in judge.conns) and not getattr(judge.fleet, "full", False):
        yield "twice the limit", "L1", ("type", "fleet"), lambda record: record["limits"].update(capped=record["limits"]["capped"] // 2)
        yield "a resume that is over the limit", "L2", conn(lambda c: c.tenant == "capped" and c.after), over_limit
        yield "a refusal far under the limit", "L3", conn(lambda c: c.tenant == "modest" and not c.after), over_limit
    for loss in judge.of["zone"][:1] if not judge.fleet.models else ():
        is_outside = lambda c: judge.fleet.zones[c.gateway] != loss.zone and not c.after and is_timed(c) and judge.company.is_only(loss, judge.by_id[c.key][0].sent, c.end + 4)
        yield "pages that cross zones", "Z1", ("type", "sample"), lambda record: record["page_bytes_total"].update(across_zones=record["page_bytes_total"].get("within_a_zone", 0) / 10)
        yield "a gap on a resume from a lost zone", "Z2", conn(lambda c: c.after and loss.start < c.sent < loss.end), lambda record: record["events"].remove(
            next(event for event in record["events"] if event[1] == "text"))
        yield "a long pause for a lost zone", "Z3", conn(lambda c: loss.start < c.sent < loss.end and is_outside(c)), delay(3.2, 4)
        yield "busy long after a zone's loss", "Z4", conn(lambda c: loss.start + 11 < c.sent < loss.end and is_outside(c)), fail("busy", 429)


def lies_of_the_log(judge):
    def entry(wanted):
        return next((("connection", it.connection) for c, it in judge.bills.pairs if len(c.texts) > 9 and not c.answer.stops and wanted(c, it)), None)

    def add(start, end):
        def change(record):
            record["spans"] = [[record["spans"][0][0] + start, record["spans"][0][1] + end]]
            record["answer_tokens"] += end - start
        return change

    def lose(*events):
        return lambda record: record.update(type="lost") if record["event"] in events else None

    is_alone = lambda c: len(judge.by_id[c.key]) == 1
    is_safe = lambda c: judge.bills.killed_at(c) == math.inf
    has_twin = lambda c: any(o is not c and o.gateway == c.gateway and o.texts and o.sent < c.over and c.sent < o.over for o in judge.by_id[c.key])
    whole = entry(lambda c, _: c.is_done and is_alone(c) and is_safe(c))
    yield "a token that is not logged", "U1", whole, add(0, -1)
    yield "a token too many in the log", "U2", entry(lambda c, _: c.code == "cancelled" and is_alone(c)), add(0, 1)
    yield "a lost last line", "U1", whole, lose("end")
    yield "a duplicate that is not logged", "U1", entry(lambda c, _: has_twin(c) and is_safe(c) and all(o.how == "whole" for o in judge.by_id[c.key])), lose("first", "progress", "end")
    yield "a line under another tenant", "U2", whole, lambda record: record.update(tenant="hog2")
    yield "a line under another class", "U2", whole, lambda record: record.update(kind={"batch": "interactive"}.get(record["kind"], "batch"))
    yield "a killed gateway that loses over 10 s", "U3", entry(lambda c, it: it.event == "progress" and c.texts[9][0] < judge.bills.killed_at(c) - 11), lose("progress")
    yield "a resume that is billed as a new answer", "U4", entry(lambda c, it: c.after and any(
        other.answer == it.answer and 0 < it.lines[0].at - other.at < 50 for other in judge.bills.entries)), lambda record: record.update(answer="new")
    is_read = lambda c: c.code or c.is_done or c.how == "broken" and not c.paused and not judge.is_stalled(c.end - 1, c.end + 1)
    lost = (it for it in judge.bills.entries if getattr(it, "outcome", None) == "gateway_lost" and all(map(is_read, judge.by_id.get((it.tenant, it.id), ()))))
    yield "a dead gateway's bill for tokens that nobody got", "U2", next((("connection", it.connection) for it in lost), None), add(40000, 40000)
    yield "a wrong sum", "U5", ("type", "bill"), lambda record: record["rows"][0].update(replayed_tokens=record["rows"][0]["replayed_tokens"] + 1)
    yield "a lost first line", "U7", whole, lose("first")
    if any(f.kind == "disk" for f in judge.faults):
        yield "a request that is served with a full buffer", "U6", ("type", "rule"), lambda record: record.update(status=200)


def lies_of_the_caches(judge, set_text):
    def usage(events):
        return next((event for event in events if event[1] == "usage"), None)

    def conn(wanted):
        return next((("conn", c.conn) for c in judge.conns if c.texts and usage(c.events) and c.answer.prompt_tokens > 500 and wanted(c, usage(c.events)[4])), None)

    def set_cached(share):
        return lambda record: usage(record["events"]).__setitem__(4, int(share * usage(record["events"])[2]))

    def is_first_copy(c, is_same_tenant):
        scope = lambda it: (it.tenant, it.answer.body.get("cache_salt"))
        scopes = {scope(o) for o in judge.conns if o is not c and o.sent <= c.over and o.answer.ids[:16] == c.answer.ids[:16]}
        return scopes and scope(c) not in scopes and any(tenant == c.tenant for tenant, _ in scopes) == is_same_tenant

    if judge.of["recall"] or judge.of["spared"]:
        yield "a wrong token after a cached prefix", "P1", conn(lambda c, cached: cached > 400 and any(f.kind != "overload" for f in judge.near(c.sent, c.over))), set_text(0, "xuxuxu ")
        yield "another tenant's cached tokens", "T4", conn(lambda c, _: c.tenant == "eve" and is_first_copy(c, False)), set_cached(0.5)
    for recall in judge.of["recall"]:
        yield "host memory that adds nothing", "H1", ("type", "recall"), lambda record: record.update(conns=record["conns"][:15])
        seen = next(s for s in judge.of["sample"] if s.node in judge.workers and s.at > recall.at)
        yield "a page that vanishes from host memory", "H2", ("at", seen.at), lambda record: record.get("host_pages") and record["host_pages"].update(cached=record["host_pages"]["cached"] - 1)
    if judge.of["spared"]:
        yield "another salt's cached tokens", "T4", conn(lambda c, _: is_first_copy(c, True)), set_cached(0.5)
        is_new = lambda c: not any(o is not c and o.sent <= c.over and o.answer.ids[:c.answer.prompt_tokens - 32] == c.answer.ids[:-32] for o in judge.conns)
        yield "cached tokens beyond an edit", "T4", conn(lambda c, cached: 0 < cached < c.answer.prompt_tokens - 500 and is_new(c)), set_cached(1)
        yield "a gateway that remembers nothing", "H3", ("type", "spared"), lambda record: record.update(own=0)
        yield "a stranger who is spared tokenizing", "H4", ("type", "spared"), lambda record: record.update(others=4096)


def lies_of_the_table(judge, fail, serve, delay):
    """Each is told beside the fault that might seem to excuse it."""
    table = judge.table

    def conn(wanted):
        return next((("conn", c.conn) for c in judge.conns if wanted(c) and not judge.is_stalled(c.sent - 1, c.end + 3)), None)

    def cancel(wanted):
        return next((("sent", k.sent) for k in judge.cancels if wanted(k) and not judge.is_stalled(k.sent - 1, k.end + 1)), None)

    def is_beside(it, nodes):
        faults = judge.near(it.sent, it.end)
        return judge.near(it.sent, it.sent, 0) and all(f.kind != "drain" and set(f.nodes) <= nodes - {it.gateway} and judge.spares_workers_of(f, it.gateway) for f in faults)

    def is_plain(c):
        return c.is_done and c.is_stream and not c.after and not judge.is_away(c.gateway, c.sent, c.end) and not table.may_have_lost_its_lease(c.gateway, c.end)

    def is_sure(k):
        return k.status == 200 and not table.may_not_confirm(k) and not judge.is_away(k.gateway, k.sent, k.end + 1)

    def was_lost(c, since, nodes):
        return since < c.sent < since + 50 and not c.after and not c.answer.stops and judge.deaths(since, c.sent, nodes)

    def stream_on(record):
        """Half a second more of the true answer."""
        c = next(c for c in judge.conns if c.conn == record["conn"])
        at = c.start + sum(len(event[2]) for event in c.texts)
        text = c.answer.reach(at + 14).text
        record["events"] = c.texts + [[c.over + late, "text", text[start:start + 7], "id"] for late, start in ((0.3, at), (0.5, at + 7))]
        record.update(end=c.over + 0.5, how="closed")

    def stream_with_no_table(record):
        start = next(start for start, _, _ in table.lapses(record["gateway"]) if start > record["head"])
        [event for event in record["events"] if event[1] == "text" and event[0] < start + 1][-1][0] = start + 1.5

    refuse, doubt = fail("unavailable", 503), lambda record: record.update(status=503)
    for what, nodes, promise in (("gateway", judge.gateways, "R8"), ("replica", judge.replicas, "I1")):
        yield f"an ID that is refused beside a lost {what}", promise, conn(lambda c, nodes=nodes, promise=promise: c.id and is_plain(c) and is_beside(c, nodes) and judge.owed_by(c) == promise and not table.may_refuse(c)), refuse
        yield f"a needless 503 beside a lost {what}", "C4", cancel(lambda k, nodes=nodes: is_beside(k, nodes) and is_sure(k)), doubt
    for what, nodes in (("a gateway", judge.gateways), ("a replica", judge.replicas)):
        yield f"a cancel that is lost with {what}", "C3", conn(lambda c, nodes=nodes: c.status in (499, 503) and any(
            k.status == 200 and was_lost(c, k.end, nodes) for k in judge.cancels_by_id[c.key])), serve
        yield f"an ID that is lost with {what}", "R3", conn(lambda c, nodes=nodes: c.code == "conflict" and not c.is_made_up and any(
            o.is_done and not o.paused and o.body != c.body and was_lost(c, o.over, nodes) for o in judge.by_id[c.key][:1])), serve
    is_cut_off = lambda c: any(a < c.sent and c.over < b for a, b in table.blackouts[c.gateway])
    yield "no ID, and no answer without the table", "R7", conn(lambda c: not c.id and is_plain(c) and is_cut_off(c) and judge.owed_by(c) == "R7"), refuse
    is_refused = lambda c: (c.status == 503 and table.may_refuse(c) and judge.owed_by(c) and not judge.is_away(c.gateway, c.sent, c.end + 1)
                            and not judge.is_leaving(c.gateway, c.sent, c.end + 1) and not table.may_have_lost_its_lease(c.gateway, c.end + 1) and c.is_stream
                            and c.over - c.sent < 0.15 and not any(c.sent - 1 < f.start < c.end + 1 for f in table.faults))
    yield "a slow refusal", "I2", conn(is_refused), delay(0.2)
    yield "a 503 after the lease has ended", "C4", cancel(lambda k: is_sure(k) and any(
        c.life and c.life.how != "drained" and c.life.end <= min(c.end + 0.05, k.sent) for c in judge.by_id[k.tenant, k.id])), doubt
    yield "a 200 while a gateway that is cut off streams on", "C2", cancel(lambda k: k.status == 503 and not judge.is_away(k.gateway, k.sent, k.end) and any(
        c.gateway != k.gateway and c.texts and not c.paused and c.head < k.sent < c.texts[-1][0] - 1.5 and not judge.is_away(c.gateway, k.sent, c.over - 0.1)
        for c in judge.by_id[k.tenant, k.id])), lambda record: record.update(status=200)
    lapses = [(name, *lapse) for name in judge.gateways for lapse in table.lapses(name) if lapse[1] - lapse[0] > judge.fleet.lease]
    is_held = lambda c, name, start: c.gateway == name and c.is_stream and c.texts and c.texts[0][0] < start and not c.paused and not c.answer.stops and c.answer.limit > 5000
    yield "a write after a pause past the lease", "I3", conn(lambda c: any(
        is_frozen and is_held(c, name, start) and c.over > end - 0.01 for name, start, end, is_frozen in lapses)), stream_on
    yield "a stream that outlives its gateway's lease", "I3", conn(lambda c: c.code == "unavailable" and any(
        not is_frozen and is_held(c, name, start) and start < c.over < end for name, start, end, is_frozen in lapses)), delay(2, -1)
    later = list(table.founded.values())[1:]
    is_restricted = lambda it: any(at < it.sent and it.end < min([at + 3] + [order.start for order in table.confirms if order.end > at - 1]) for at in later)
    yield "a new table that confirms a cancel", "I5", cancel(lambda k: k.status == 503 and is_restricted(k)), lambda record: record.update(status=200)
    yield "a new table that serves an ID", "I5", conn(lambda c: c.id and not c.is_made_up and c.status == 503 and is_restricted(c)), serve
    seen = judge.of["table"][-1]
    yield "a table that founds itself", "I4", ("at", seen.at), lambda record: record.update(table="another")
    is_calm = lambda c: is_plain(c) and not judge.near(c.sent, c.over)
    yield "an answer that is unlogged without need", "I7", conn(lambda c: not c.id and is_calm(c)), lambda record: record["headers"].update({"x-baton-resumable": "false"})
    yield "an unlogged answer that is retried", "I7", conn(lambda c: c.code == "expired" and not c.after and not c.answer.stops), serve
    yield "an answer that expires too soon", "R9", conn(lambda c: c.id and is_calm(c)), fail("expired", 409)
    waits = lambda c, longer: any(not is_frozen and c.head < start < c.over - longer and start + longer < end for start, end, is_frozen in table.lapses(c.gateway))
    is_logged = lambda c: c.is_stream and c.texts and not (c.is_unlogged or c.paused or c.answer.stops or judge.is_away(c.gateway, c.sent, c.end + 3))
    yield "a token that no table has", "I8", conn(lambda c: is_logged(c) and waits(c, 2)), stream_with_no_table
    yield "a gateway that exits with a good lease", "F5", ("type", "life"), lambda record: record.update(how="died", code=1) if record["node"] in judge.gateways and record["end"] is None else None


def lies_of_samples(judge: Any) -> Iterator[tuple]:
    def conn(wanted):
        return next((("conn", c.conn) for c in judge.conns if c.is_stream and len(c.texts) > 9 and wanted(c)), None)

    def redraw(first):
        """From that event on, it has another sample of its prompt."""
        def change(record):
            c = next(c for c in judge.conns if c.conn == record["conn"])
            other, at = judge.samples.kind(judge.routes[c.body], c.answer.body), c.start
            while not other.finish and len(other.text) < len(c.answer.text):
                other.take(other.choices()[0])
            for index, event in enumerate(event for event in record.get("events", ()) if event[1] == "text"):
                start, at = at, at + len(event[2])
                event[2] = other.text[start:at] if index >= first else event[2]
        return change

    def lose(record):
        if record["type"] == "conn":
            record.update(status=503, events=[[record["end"], "error", "unavailable", "", ["code", "message", "param", "type"]]])

    is_retry = lambda c: any(o.conn < c.conn and o.texts and o.answer is c.answer for o in judge.twins(c))
    last = {insisted.conn for insisted in judge.of["insisted"]}
    yield "two samples that are spliced in one stream", "P4", conn(lambda c: len(judge.twins(c)) == 1), redraw(5)
    yield "a resume from another sample", "R1", conn(lambda c: c.after), redraw(0)
    yield "an ID with two whole texts", "R1", conn(lambda c: not c.after and is_retry(c)), redraw(0)
    yield "an answer that is lost beside a fault", "S1", conn(lambda c: c.conn in last and is_retry(c) and judge.near(c.sent, c.head)), lose


def try_all(records, truth, judge):
    """Whether each lie was caught, or None if this history has no place for it."""
    caught = {}
    for lie, promise, target, change in lies(truth):
        caught[lie] = None
        if target:
            field, value = target
            doctored = [copy.deepcopy(record) if record.get(field) == value and record["type"] in KINDS.get(field, [record["type"]]) else record for record in records]
            for record, original in zip(doctored, records):
                if record is not original:
                    change(record)
            caught[lie] = len(judge(doctored, truth.answers).broken[promise]) > len(truth.broken.get(promise, ()))
    return caught
