# Links are a resource

## The problem

With each worker behind a link of 400 Mbit/s and pages of 16 KiB, the fleet served 78 good requests a second when offered 80, and 24 when offered 160. At full size,
twice the load took it from 40,000 a second to 8,000. Admission counted passes, steps and pages, and never links. `Sent` meant handed to the kernel, so the backlog sat in
socket buffers where nobody could see it. After 500 ms the gateway sent everything again, and a retry could not be refused.

Two prototypes each mended a part. One admitted on the sender's measured rate, and told a slow path from a slow link by a factor of four from the median. It had no
fairness on the link, and refused a giant prompt on an idle fleet. The other gave each decode worker a window at the gateway, and took 10 s to find its level.

## The design

There is one queue, and it is where admission can see it. Three layers each do one thing.

1. **The sender paces itself** ([`pacing.rs`](../crates/transport/src/send/pacing.rs)). The NIC acknowledges the bytes that it has read, as an RDMA NIC would. The sender keeps a
   measured rate times the base round trip, and 20 ms more, in flight. The rest waits in the pool, earliest deadline first, where a cancel still stops it.
2. **The link is a second queue** ([`backlog.rs`](../crates/policy/src/prefill/backlog.rs)). It is the same `Queue` and the same `Admission` as for passes, with pages for work and the measured
   time of a page for the pace. So deadlines, tenants' shares, the preference for cache hits and the rule that an idle machine takes anything all came with no new code.
3. **The gateway has a window for each worker** ([`window.rs`](../crates/gateway/src/router/window.rs)), for what no sender can measure: a receiver that is short of CPU, or a NIC that holds its
   writes. It has no limit until something goes wrong. It replaced the flag for suspects and the slow start after an ejection, which are both "one at a time, and then twice as many".

**A slow path needs no threshold to be told from a slow link.** A machine's own link is first in, first out. Once later bytes have been acknowledged, by any NIC, earlier ones have left it,
and count only against their own connection. This is RACK's rule for loss, put to another use. A link that many workers share needs nothing more: each sender sees the delay and slows down.

The router sees a worker's link as it sees its passes. Roles do not: a change of role frees step time, and a decoding worker's link is just as free as it is. So when links are short,
decoding workers lend, no role changes, and no stream moves by choice.

## What it gave

`tools/links/rig.sh`, on virtual machines of 4 cores, one run each as the design was built. [the-second-benchmarks.md](the-second-benchmarks.md) has the final runs.

| Links, roles, load | Before | The first version, `3544e6c` | With all that follows, `5e8827e` |
|---|---|---|---|
| 400 Mbit/s, fixed, 1.0 | 17 to 30 good a second | 131 | 136 |
| 400 Mbit/s, fixed, 2.0 | | 170 | 170 |
| 400 Mbit/s, 2.0 | 15 to 51 | 220; 218 | 220 |
| 200 Mbit/s, 1.0 | 18% good | 99.3; 98.0%, and of long prompts 62; 47% | 99.0%, and 66% |
| two of ten at 40 Mbit/s, 0.7 | 86% | 99.98; 100% | 99.85% |
| all workers on one core, 4.0: good, of the admitted | | 95.0; 90.8% | 98.8% |

A tenant that asked for five times what the links could carry left two small ones 100% good, under both `--roles` (simulated).

## What the first version got wrong

The rig's own speeds hid two faults, which the simulator showed at others. Both came from taking the median path for the link.

| `baton sim`, good | The first version | The link counts all paths' bytes, and a very slow one has a smaller window |
|---|---|---|
| fast links, 40 ms each way at each end | **0.5%** | 99.8% |
| 256-byte pages on 4 Mbit/s, load 2.0 | 45 a second, and 29% of the admitted late | 163, and 1% |

An acknowledgement after every read cost 1 MiB pages 12% of their throughput (57 requests a second, against 65). One at the end of a packet, or every 2 ms, costs nothing that we can
measure (54 to 62, against 55 to 67). It needs no timer, because a sender never stops in mid-packet.

## Receivers' links

At 200 Mbit/s the receivers' links are nine tenths full too, and a long prompt that shares one is late. So a decode worker reports the pages that it is waiting for, and the router
passes over one whose queue is far longer than the shortest. How far was a real trade-off. On the rig, at load 1.0 with one seed:

| Passed over when its queue is longer by | Good, % | Of long prompts |
|---|---|---|
| 250 ms, in fixed steps | 92.0 | 51 |
| 250 ms | 98.1 | 52 |
| 500 ms | 98.6 | 59 |
| **1 s, the first-token objective** | 99.0 | 69 |
| never | 98.4 | 52 |

**We first chose the worst row, from the simulator**, where it took long prompts from 40% to 83%. Those runs had small pools, and so little cache to lose. On the rig it parted conversations
from their pages, 18% more pages crossed, and the longer queues parted more. Letting a stream accept 20 ms slower tokens for its cache, and not 5, gained nothing.

## Long prompts

In overload short prompts keep the link's queue at their own deadline, and a long one cannot be in time behind it. A shorter queue is just as busy. So while long prompts are admitted less
often than the rest, the others get only part of their time. Simulated at load 2.0 on 400 Mbit/s, two seeds:

| Their part | Good a second | Long prompts good, % (all: 70; 65) |
|---|---|---|
| all | 204; 206 | 19; 16 |
| 0.7 | 204; 206 | 51; 36 |
| **half** | 203; 201 | 52; 43 |
| 0.35 | 203; 203 | 55; 47 |

Three traces in overload on fast links were unchanged, within 1%. On a link so slow that a long prompt alone needs its whole limit, as at 80 Mbit/s with 16 KiB pages, hardly any is good.

## Forecasts are wrong when the CPU is short

With all ten workers on one core, 3 to 6% of the admitted began late: a pass or a send waits for the core, and no pace predicts that. We did not try to model it. The margin that the gateway
leaves now grows by 10 ms for each late first token, and shrinks by that for every 200 on time ([`delivery.rs`](../crates/gateway/src/router/delivery.rs)).

| At four times the load, one run each | Began late, % | Good a second |
|---|---|---|
| no feedback | 3.9; 3.3 | 214; 241 |
| 200 ms more slack on a lender | 2.6 | 197 |
| no lending | 5.7 | 177 |
| **feedback** | 1.3; 0.7 | 225; 242 |

On the traces, where under 0.1% are late, it does nothing. A running 90th percentile in place of the slowest recent delivery was no better, and was left out.

## A refusal is work too

On half a core, goodput still fell at four times the load. Each refusal by prefill had cost a reservation, a prompt on the wire and a quarantine, and there were seven for each request admitted. So in overload
a gateway asks workers only one and a half times for each request that they admit, and refuses the rest itself. Six machines each ran both, in alternating order:

| Half a core, load 4.0, good a second | | | | | | |
|---|---|---|---|---|---|---|
| asking for every request | 120 | 67 | 124 | 89 | 137 | 117 |
| **throttled** | 142 | 120 | 122 | 126 | 124 | 142 |

That is a gain in four of six, and at load 2.0 there was none. Where the model's time is what is short it costs up to 3% (Azure's conversations at 600 a second, simulated: 301 to 306, against 311 to 315).
The top is still not flat there: load 2.0 gives 150 to 160. Our first version earned offers only from requests, so a gateway that had gone quiet refused the next one. The simulator failed dozens of seeds on that.

## Wrong guesses

- **That a failure should close the window, as a timeout does in TCP.** With pages being spoilt on the only decode worker, the audit's new requests got `busy`. A broken seal is no sign of a shortage. Lateness now refuses, and failure only steers.
- **That patience which follows delivery should back off as well.** With bits being flipped, twice the slowest delivery was doubled three times, and a stream waited 16 s for pages that were lost.
- **That `Sent` should mean acknowledged.** With 20 ms in flight the two hardly differ, and a page is free sooner if it means left.
- **That a sender should leave half of a slow path for other senders.** It refused long prompts that would have been in time.
- **That the drop to 90% at 200 Mbit/s was the new margin's doing.** It was as bad with the margin off.

## A refusal that waited its turn

With every worker frozen for 1.5 s, 12,000 streams lost theirs at once. New requests were reviewed behind them, so `busy` took up to 2.9 s, in four runs of four. A refusal that is due now goes first.
