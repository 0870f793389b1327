"""Evidence that the probes can fail: sabotaged fleets, and honest records with one lie put in."""

import copy

from .client import Record
from .judge import Verdicts, judge


def lies():
    def words(change):
        return lambda record, call: setattr(call, "text", " ".join(change(call.text.split())) + " ")

    def cancel(answered_s, before_s):
        return lambda record, call: record.cancels.append(
            {
                "url": call.url,
                "id": call.id,
                "tenant": call.tenant,
                "status": 200,
                "sent": call.ended - before_s,
                "ended": call.ended - before_s + answered_s,
            }
        )

    def late_start(record, call):
        record.calls.append(copy.copy(call))
        vars(record.calls[1]).update(status=429, ending="busy", text="")
        call.sent = call.first - 5.01

    def early_hang(record, call):
        call.ending, call.ended = "hung", call.sent + 100
        record.faults.append({"kind": "kill", "silent": True, "url": call.url, "start": call.ended - 1, "end": call.ended})

    def unanswered_retry(record, call):
        record.calls.append(call.again(call.url, sent=call.ended, ended=call.ended + 0.01, ending="broken"))

    def among_three(kind, tell):
        """Another gateway has that fault, from 1 s before the call to just before its first token."""

        def lie(record, call):
            record.faults.append({"kind": kind, "url": "other", "start": call.sent - 1, "end": call.first - 0.001})
            tell(record, call)

        return lie

    def cancel_before(status):
        def lie(record, call):
            cancel(0.01, call.ended - call.sent + 0.5)(record, call)
            record.cancels[0]["status"] = status

        return lie

    def busy_after_cancel(record, call):
        cancel_before(200)(record, call)
        record.cancels[0]["url"] = "other"
        vars(call).update(status=429, ending="busy", text="")

    def frozen_canceller(record, call):
        cancel(0.05, 0.3)(record, call)
        record.cancels[0]["url"] = "other"
        record.faults.append({"kind": "freeze", "url": "other", "start": call.ended - 0.4, "end": call.ended - 0.26})

    return [
        ("P1", "a stranger's token", words(lambda w: [*w[:5], "stranger", *w[6:]])),
        ("P4", "a gap", words(lambda w: w[:5] + w[6:])),
        ("P4", "a duplicate", words(lambda w: w[:5] + w[4:])),
        ("P4", "a success cut short", words(lambda w: w[:-1])),
        ("P2", "a slow cancel", cancel(0.21, 0)),
        ("P2", "a stream that outlives its cancel", cancel(0.01, 0.21)),
        ("P2", "a late deadline", lambda record, call: setattr(call, "timeout_ms", 1000 * (call.ended - call.sent) - 210)),
        ("P2", "a stream that outlives its cancel at a gateway that has thawed", frozen_canceller),
        ("cancels", "a cancel that is lost in another gateway's death", among_three("kill", cancel_before(200))),
        ("cancels", "a cancel that is lost in a drain", among_three("drain", cancel_before(200))),
        ("cancels", "a 503 for a gateway that was not needed", among_three("freeze", cancel_before(503))),
        ("cancels", "busy for a cancelled ID, with one gateway of three away", among_three("freeze", busy_after_cancel)),
        ("errors", "a stream that fails with another gateway", among_three("kill", lambda _, call: setattr(call, "ending", "unavailable"))),
        ("P5", "a late first token", late_start),
        ("P5", "a retry that waits too long", lambda record, call: vars(call).update(resume="x", sent=call.first - 5.01)),
        ("honesty", "an answer that comes too soon", lambda record, call: setattr(call, "sent", call.ended - 0.3)),
        ("errors", "a cancel that nobody sent", lambda record, call: setattr(call, "ending", "cancelled")),
        ("errors", "a hang long before the power was lost", early_hang),
        ("errors", "a retry that a running gateway hangs up on, with no reply", unanswered_retry),
    ]


def can_fail(name, record, v):
    if name.startswith("sabotage"):
        wrong = sum(promise in ("P1", "P4") for promise, _ in v.broken)
        seen, v = v, Verdicts([])
        v.figures = {"wrong answers": wrong, **seen.figures}
        if name == "sabotage-no-seals":
            v.check("checker", wrong, "no wrong answer was seen with neither fence nor seals")
        else:
            v.check("checker", any("seals failed" in detail for _, detail in seen.broken), "no seal failed without the fence")
            v.check("integrity", not wrong, f"seals alone let {wrong} wrong answers through")
        v.broken += [miss for miss in seen.broken if miss[0] == "checker"]
    if name.startswith("full"):
        v.check("checker", v.figures.get("stale writes refused"), "no stale write was refused: the race never happened")
        v.check("checker", v.figures.get("pool full % (median, most)", [0])[-1] >= 95, "no pool was ever 95% full")
    if name == "full-drain":
        honest = next(c for c in record.calls if c.ending == "done" and len(c.marks) > 20 and c.usage and not c.resume and not c.stall_s)
        for promise, lie, tell in lies():
            forged, seen = Record(), Verdicts([])
            forged.calls = [copy.copy(honest)]
            tell(forged, forged.calls[0])
            judge(forged, seen, overloaded=lie == "a late first token", is_timed=True)
            v.check("checker", any(p == promise for p, _ in seen.broken), f"{lie} went unnoticed")
    return v
