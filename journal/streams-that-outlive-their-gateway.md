# Streams that outlive their gateway

## The problem

A gateway held the only copy of each answer's tokens. When it died, a resume at another gateway generated the whole answer again before it could send the next
token. At peak that took up to 47 s, and 115 s in `baton chaos gateway-failover`, whose answers are longer.

## The options

| | Cost while nothing fails | A resume needs |
|---|---|---|
| Generate again | none | as long as the answer has taken |
| Copy each log to a second gateway | a message for every step to every gateway that has a copy | one prefill of the prompt and the log |
| Put the tokens in the event id | ids grow with the answer | the same, and trust in the client |
| **The worker keeps the stream** | 4 bytes a token on the worker | one round trip |

We built only the last. A second copy adds a third or so to the gateway's cheapest path, by our estimate, to pay for a rare event. It also ends in
a wave of prefill just when the fleet has lost a machine. The worker already has the tokens and the pages.

When a gateway's link drops, the worker takes its streams out of the batch and *parks* them: the log, and weak references to the pages, which are
ordinary cache. Each event id holds 32 bits of the worker's id, so any gateway knows whom to ask with no look-up. If the pages are
still there the stream goes on. If not, the log is prefilled. If the worker has died too, the answer is generated again as before, and the id's digest
shows whether it came out the same.

In three runs of `baton chaos gateway-failover`, the longest pause was 125, 130 and 125 ms, and no client was refused.

## What made it harder

**A moved stream's worker never saw its first tokens**, and must not: decode gets a sequence only as pages, which is what makes a late write visible.
So the gateway gives the worker that part of the log encrypted under a key for gateways, and the worker hands it back unread. It also names the workers
that ran the request's passes, since those may never run its steps.

**Taking a stream over is not a refusal.** The worker first told the old gateway that the stream was preempted. That gateway then kept all tenants
away from the worker for a moment, and moved the request with the priority of a running one. A tenant with 60 short streams, resumed at a second
gateway in a loop, had 56 of a bystander's 60 requests refused. An adoption now has its own message, and the old connection asks again as a new request.

**But it was only half new.** It asked with the lowest priority, and with the deadline of its first token, which had long passed. So prefill refused it whenever
it had any queue. It also counted as admitted, and so never gave up. An independent check saw such a connection hang for 68 s. The simulator had not, because
it only asked that every request end. It now fails a reader that waits 2 s with no fault and no full pool, and shows this hang in a quarter of a second.

| Option | |
|---|---|
| End the old connection as `superseded` at once | The least code. But a gateway that thaws may adopt for a client that has long gone, and would end the only live connection |
| Make it a new request in full, which ends as `superseded` if it finds no room in 600 ms (a5d9553) | Built first. It has the same flaw, only rarer: see below |
| **Make it a new request in full, which asks again when it is refused** | Each round has a new deadline, as a client's retry would. It never fails for want of room, and never jumps the queue |

For the second we had let the simulator excuse `superseded` whenever the request had a connection at another gateway. An independent check pointed out that the other connection might have ended. With that
excluded, one seed in 45,000 failed (601121 at the time): a partition held an `Adopt` for half a second, its client had given up and gone back to the first gateway, and the late call
robbed it of its stream in a full pool. No gateway knows whether another's client is still there. The excuse is gone again.

**Duplicates that crowd each other out.** A request that learns of another holder ends its attempt before it asks for the log. Two that arrive together both do, and under the drain fence their
pages were then in quarantine for longer than they might wait for room (2 seeds of 120,000). Keeping the attempt until a peer shows tokens would start a pass for every retry of a finished answer.
Holding back the order to prefill until the claim is granted would delay every request while a home is slow. Instead, a request that has given up a reservation may wait for room until `busy` is due.

[What a worker keeps, and for whom](what-a-worker-keeps-for-a-resume.md), was found wanting twice more.
