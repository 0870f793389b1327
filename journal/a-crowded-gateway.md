# Keeping a crowded gateway quick to cancel

Every promise but P2 held at full size on the first try. P2 broke again and again, each time because a gateway's
one thread, or its machine, had too much to do. [The runs](the-first-full-size-runs.md#every-attempt) have the figures.

## Three patches

**With no fault, 3 cancels took up to 232 ms.** All were in second 62, on two machines. Just then each gateway's
hash table of IDs was due to double, and a later run had a slow cancel there too. We did not profile it. The table is now
a tree, which never stops to grow. The wait for a silent gateway also went from 130 ms and a tick to exactly 110 ms.
Less would refuse every cancel on a network with 50 ms of delay each way.

**With a tenth of the machines cut off, cancels took up to 529 ms.** A gateway lost hundreds of links at once,
looked through its 6,000 requests for each, and then tried to route them all on every tick. Now links that go
together cost one look, and 128 requests move in a tick. The same cut then gave 125 and 127 ms, though with 102 gateways
and not 60, so not all of that is the fix.

**In a surge, 29 cancels took up to 316 ms.** Admission asked only whether workers had room, and never whether the
gateway had. A fixed cap on streams would be wrong on any other processor, so a gateway measures how late its ticks are.
Above 15 ms, with 2,000 requests open, it answered busy. The next run still had 3 late, up to 293 ms. By their own
clocks the gateways had answered every call within 200 ms, so we suspected the load generator, which shares their cores.

## Where the time went

We stopped guessing. A build with probes stamped each cancel when HTTP/2 accepted it, when its task began and when it
was answered, and the client added its own two times. The load was a quarter of the fleet, with a slightly harder surge
for each gateway and more cancels, which brought the failure out in 70 s:

    host.sh … load 10000 --seed 1 --threads 4 --duration 70 --warmup 20 --extra 30..60=peak:1 --extra 30..60=doomed:0.05

| A late cancel, in ms | to be accepted | for its task to start | for the other gateways | back to the client |
|---|---|---|---|---|
| 224 | 14 | 34 | 108 | 66 |
| 205 | 27 | 33 | 118 | 24 |

Starting a task took 34 ms, and that is the whole story. At 9,000 streams the thread was saturated, so each link's task
found several steps waiting and took them all. One round of the scheduler took 35 ms, and a cancel needs six: in, start,
send, hear, answer, out. The gateway's own histogram covered only the middle two. And its measure of lag read 15 to 20 ms,
because a tick that is due every 20 ms is only 15 ms late when it comes every 35.

## Options

All on the same 15 machines, one run each, of about 33,600 timings:

| | Late | Slowest | Cancel route, p99 | Good | Gateway's CPU a token |
|---|---|---|---|---|---|
| as it was | **6** (and 10 on other machines) | 227 ms | 113 ms | 97.39% | 3.66 µs |
| tokens wait their turn | 0 | 199 ms | 39 ms | 97.68% | 3.61 µs |
| **and busy at 5 ms of lag** | 0 | 115 ms | 46 ms | 97.42% | 3.43 µs |
| the same, on a later commit | 0 | 105 ms | 32 ms | 97.55% | 3.67 µs |

[Steps now wait in an inbox](../crates/gateway/src/inbox.rs), and a turn takes 512 tokens before the sockets are served
again. The work is the same, but the queue is now in front of the tokens and not of everything. Starting a task takes 0 to 6 ms.
It is in the state machine and counts tokens, not time, so the simulator runs it too.

The queue's age is also the honest measure of lag that we lacked. With turns alone the 199 ms was 49 in and 137 out: the
load generator, on the same saturated machine, was behind in its reading. Refusing at 5 ms keeps a machine off that edge,
and refused 1,300 more requests of 810,000. At full size the surge's slowest cancel went from 293 ms to 142 and 155.

**What it costs was more than that run showed.** A gateway on a slow machine now refuses requests that it could have served:

| Load 1.0, with no fault | Requests a second for each gateway | Busy, before | Busy, at 5 ms |
|---|---|---|---|
| the whole fleet, 102 gateways | 390 | not counted | about 0.03% |
| the whole fleet, 78 gateways | 510 | 0.002% | 0.7%, all on 14 of their 26 machines |
| a quarter of it, 15 gateways | 670 | not counted | 0.5% |
| a tenth of it, 6 gateways | 670 | none | 2.9%, all on one of their two machines |

Before and after were on different machines. In the last row, the one that refused had 0.7 of a core stolen by its host, and its
load generator ran 20 ms late at p99. We kept 5 ms, because P2 is a promise and goodput is not, and at 15 ms the margin was 1 ms. A
value in between was not tried, and is the first thing to try.

## The bound that undid it

A queue needs a bound, and ours was age: what had waited 250 ms went ahead regardless. So just when a gateway was furthest
behind, it stopped taking turns. No run with the model's time got there. [The audit](the-first-audit.md) did, with no model time and
1,500 long answers at one gateway, which is too few to count as crowded.

| `tools/audit/run saturated` | Late cancels | First token, p99 |
|---|---|---|
| what is 250 ms old goes ahead (0632926), three runs | 1, 1 and 6, up to 318 ms | 0.4 s |
| no bound at all | none outside the checker's own stalls | 2.7 s |
| **turns four times as long, and busy, while it is behind** (cbe0832) | none | 0.5 s |

Refusing is what bounds the queue now, since the streams that were admitted must end. A limit of two million tokens' work
remains as a last resort. And a transfer's patience now runs by how far the inbox has been read, or a first token that was
waiting there would be taken for a failed transfer. We did not build the other cure, which is to stop reading the links. It would
move the queue into TCP, where pings and tickets would wait behind it.

## Not built, and wrong guesses

**A thread or a port for cancels** would not help a cancel that comes on the same HTTP/2 connection as the streams.

**Moving a stream after 250 ms of silence**, to ride out the network's stalls. The new path is too likely
to be stalled as well, and every short stall would become thousands of prefills.

**Wrong guess:** that a tenth of the fleet would predict the whole. A tenth scored 96% and a quarter 98% before the whole scored 99.6%,
because one stalled path is a large share of a small fleet.

**Wrong guess:** that the gateway was innocent because its own clock said so. Our plan was to give the generator cores of its
own, which would have passed the test and left the fault.

**Wrong guess:** that TCP's 200 ms timer was to blame here too. It was [elsewhere](a-lost-packet.md).
