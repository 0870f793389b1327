# One owner for each ID

Two designs were built and run in the simulator. The winner was then model-checked.

## The problem

Round 1 [sent every cancel to every gateway](retries-and-cancels-across-gateways.md), and answered 200 once all had heard it. So one
silent gateway made every cancel a 503, and a cancel's messages grew with the fleet. It also needed every gateway to know all the
others. The simulator excused a 200 that missed a stranger, and with that excuse taken out, 20 of the first 65,456 seeds failed.

What any replacement must keep: a running stream never fails because gateways lose touch, one gateway of two serves alone, a dead
gateway's clients resume at once, and neither a request nor a cancel waits for etcd or for a worker.

## The candidates

**A lease from one home** (95e1a1b). An ID's home knows its holder. A holder that loses its link to the home stops streaming after
300 ms, so the home may vouch for it after 2.5 s of silence. It is the three-home code with other constants and a lease, and it does
not replace a silent home: that would need the gateways to agree, which is consensus.

**A majority of three homes** (9c8e35b). A claim and a cancel each need two, so they meet in one.

| | Round 1 | Lease | Three homes |
|---|---|---|---|
| seeds that fail, of 20,000, with no excuse for a false 200 | (20 of 65,456) | 480 | 0 |
| … by an `unavailable` that no fault may cause, such as one in mid-stream | | 473 | 0 |
| … by a stream that outlived its cancel or deadline | | 6 | 0 |
| connections that got `unavailable` before a token, of 2.4 million | | 144,746 | 97,181 |
| one of 4 gateways frozen for 20 s: cancels with no 200 | 1,048 of 1,054 | 8 of 802 | 0 of 1,054 |
| … requests that failed, of 9,354 | 0 | 1,283 | 0 |

The first four rows are `baton sim --seeds 20000`, and the last two `baton chaos gateway-silent --duration 40 --seed 1 --baton BINARY`.
The lease's few 503s flatter it: a request whose home was frozen failed before its client could cancel it. With seeds 2 and 3, round 1
gave no 200 to 1,100 of 1,107 and 975 of 982, and three homes gave one to all, from the first moment. Their slowest answers were 61, 52
and 34 ms, against 138, 130 and 138, on a machine with a load average of 45 to 70.

## How it works

Quorums are easy while everyone agrees on the homes. The idea that made the rest simple is **not to agree**. Every promise is between
two gateways:

1. IDs fall into 256 shards. A gateway works out each shard's homes from the gateways that it knows.
2. It sends a home its open claims, and then *delegates*: "you may vouch for me in these shards". A home keeps that when the link
   dies, which is how it speaks for a frozen gateway. A home that has restarted has been delegated nothing, so it vouches for nobody.
3. A gateway tracks who *may* believe that it can vouch: all that it has delegated to, until each confirms a later delegation or
   refuses a dial. At its start that is everyone, because of its earlier life. **A claim is granted when at most one of those lacks it.**
4. A home answers a cancel with the gateways that it cannot vouch for. **A cancel gets 200 when each gateway has been vouched for
   twice, has answered itself, or is dead.** Only those that a home names are asked.
5. A home that gives up a shard hands its tombstones over before it confirms, so the minute's memory survives a change of homes.

Small fleets need no special case. With two gateways at most one can lack a claim, so nothing has to wait. And a cancel cannot get two
vouchers without the other's answer, so it waits for it.

A request that is not yet granted can be missed by a cancel. So it is claimed when it arrives, and is refused if it is not
granted within 160 ms, which keeps P2: as `unavailable` if the gateway is cut off, and as `busy` if its peers are only slow. That is the price of the design: see the limits below.

**Ended IDs** were at first not handed over, which we had listed as a limit. An independent check showed that a plain rolling restart
reaches it: 26 of 48 ended IDs were granted to another body with 3 gateways, and 33 with 5. Now none are (`tools/audit/run restart-3 restart-5`).
They come from the gateway that served them, and not from the old homes as tombstones do, because the promise lasts as long as that
gateway lives. There are far more of them than of open claims, so they go 2,048 to a tick, and no delegation waits for them (d254722).

## What it costs

| Gateways | 4 | 16 | 40 | 100 |
|---|---|---|---|---|
| calls for a cancel (`cargo test -p baton-sim at_most_four -- --nocapture`) | 2.4 | 3.5 | | 4.0 |
| frames between gateways for a request | 2.5 | | 3.9 | 4.5 |
| the directories' CPU for a request, over all gateways | 16 µs | | 43 µs | 43 µs |

A cancel asks everyone only if two of its homes are out of reach, or in the moment when a home has just restarted. The last two rows are
from a throwaway loop, at 4,000 requests a second for 4 gateways and 40,000 otherwise, for 80 s. It held all the gateways' tables on
one thread of a busy machine, so the CPU is on the high side. A claim wakes two homes. The third hears, as all three do of
its end, with the next batch. (The batches have [since gone](a-smaller-registry.md).)

## The model check

`model_check/` runs the real directories under stateright, with one ID, a holder and a
canceller. Any of the holder's messages, and any cancel, may be delayed for ever. A fault is a broken link, a restart, a join or a
departure. No request that came before its cancel may be served after a 200. Nor may a later one, unless a gateway has died since.

| Faults | Fleets | States |
|---|---|---|
| 1 | every order of holder, canceller and a newcomer among 2 to 4 gateways (86), and one fleet of 5 | 14 million |
| 2 | 9 fleets of 2 to 5. A tenth was stopped after four minutes, having found nothing | 56 million |

The tests run eight of the first kind, and four wrong protocols that it must catch. Each of these was wrong at first:

- **A dead holder was cleared too early.** Its refusal came while only one home had the cancel. It restarted, and the other two
  granted the ID. A refusal now counts only if it follows the second home's answer. The model found this on its first run.
- **A home vouched, and died.** A waiting claim then no longer counted it, and was granted. We had seen this and filed it under
  "unless the gateway that remembers it dies". A seed showed that the request had been open *before* its cancel, which that does not
  cover. The model's promise was too weak, and with the stronger one it finds the bug in seven moves (bfea55b).
- **The model let newcomers greet everyone at once**, so no view was ever stale. We noticed because a wrong protocol passed.
- **Gateways forget a departed one at different times.** In between, a home named a gateway that the canceller no longer knew, and
  8 of 200 cancels got 503 (46b8c0e).

The model leaves out the roster, time and quotas. It treats one more case as "a gateway has died": a holder that was dead at the cancel,
when only one home was alive. And it lets a request that follows its cancel through if the canceller had never heard of the holder.

## A gateway that nobody knows yet

The model once let off a request that reached a gateway during its first dials, too. Then one seed in 240,000 did just that
(3000144441). The request came 4 ms after its gateway's start, and waited. The only other gateway, which knew of no other, confirmed the
cancel and exited 24 ms later. The first found itself alone, and served the request.

| Option | |
|---|---|
| Refuse every request until the others know this gateway | The simplest, and not built. A gateway that restarts in a healthy fleet would refuse its first clients, and so would a new fleet, which the simulator rightly counts as a failure with no cause. |
| Have such an *early* claim wait for every other gateway's tombstones | Not enough. The one that confirmed may be off the list and gone before the new one hears of it, or have restarted. The model finds the second in ten moves. |
| **That, and refuse it if any gateway has gone** | Workers are the witnesses. They tell their callers when another hangs up, and tell a new caller if one did in the last second. |

The model now excuses nothing for a request that came before its cancel. It takes the workers' word to be prompt: a gateway would have to
die, restart and answer a hello and a delegation before a worker's one message arrived.

The simulator had also excused a forgotten cancel once its gateway and *any* other had died. Now every gateway that was told of it must have.
That failed one seed in 60,000: two homes died, while the gateway that had the request lived and remembered. It gave the restarted homes
only the tombstones that it kept as a home. It now gives them all that are theirs.

## A gateway that has lost its memory

Seed 7009449 failed through all of round 2. One of two gateways restarts. It greets the other, and is cut off 4 ms later, before the tombstones arrive. One of two may serve alone,
so it then grants an ID that the other remembers as cancelled. The model had excused this as "a gateway has died", but the one that died was not the last to remember.

A replica with no disk must not vote until it has recovered, as in Viewstamped Replication. So **until it has everyone's tombstones, a gateway does not grant on its own word alone**: one
other home must have recorded the claim. That ends after 61 s, when every cancel from before its start has expired. It changes nothing for three gateways with one silent. In a pair, one that restarts beside
a silent partner refuses clients' IDs for a minute. The model no longer excuses the holder's death in a pair.

We first counted only peers whose links were down. The seed still failed, as the link looked up for 500 ms after the cut, and the claim was granted after 160.

The full rule, that a recovering home counts for nobody's quorum, is not built. It would refuse a share of IDs whenever one gateway restarted while another was silent, to cover a cancel that missed a third home too.

## What is assumed

**1. A gateway that is off the list and has been silent for a minute has no clients.** A machine that has vanished and one that is cut
off look the same, so the choice is this or 503 for ever. It is kept weak: a gateway in a minority grants no claims and believes no
homes, so with three or more, one that is cut off can have only streams that began over a minute ago. A gateway that drains is
forgotten only after its goodbye, which it says when its last client has gone.

**2. A gateway that is serving is known to the list, or to a worker or a gateway that the canceller reaches.** Take gateways G and C.
G is streaming. The list loses G, a partition parts G from C and some workers, and all of those restart. Everything that C now sees is
what it would see in a new fleet of one gateway, where it must answer 200. So it answers 200 here too, whatever the protocol.

The simulator has no excuse for this, and 100,000 seeds do not reach it. (A million came near, and [led to more rules](a-gateway-that-nobody-knows.md).) To measure it we made the seeds far worse: 16 kills, drains,
partitions and wrong lists each, 2 to 7 gateways, and half the clients cancelling. We excused only requests that came after their cancel
and a gateway's death.

| | Seeds with a false 200, of 50,000 |
|---|---|
| prefill nodes introduce their callers, as in round 1 | 18 |
| and a new gateway that is unlisted serves only once it has greeted all that it knows | 17 |
| and decode nodes introduce too (**this is what is built**) | 13 |
| that, and workers remember gateways that have hung up | 12 |
| or, a gateway that is alone and unlisted confirms no cancel | 5 |

We expected the workers' memory to matter most. It would also keep a vanished machine alive in every new gateway's mind, so it is left
out. The last rule is left out because the simulator requires a 200 from just such a gateway, as would anyone whose file of members
names only workers. Without that wider excuse, 2 of 20,000 such seeds lost a cancel with the homes that remembered it, which round 1
would have survived and the API allows.

## Limits

The first two now bind only [IDs that clients choose](an-id-that-names-its-gateway.md).

- With three gateways or more, one that is cut off from the rest refuses new requests. Round 1 served them, and said 503 to every cancel.
- IDs with two silent homes get `unavailable` until one answers, refuses a dial or is forgotten: half of all IDs if 2 of 4 gateways are
  silent, and 2.6% if 10 of 100 are. A gateway that starts while two that it knows are silent is not ready.
- A new home learns of ended IDs at up to 100,000 a second from each gateway. Two changes of an ID's homes within that time can lose a `conflict`.
