# A chaos test that missed its aim

**Found by** runs of `writes_for_an_old_incarnation_are_refused` on a starved machine.

**How it showed.** "fault hit BROKEN": no write was refused for its incarnation. No promise was broken.

**The causes.** The scenario gave decode 650 ms to restart before prefill woke. And it always killed the first decode, though busy gateways often sent the whole burst to the other.

**The fix.** Each freeze lasts as long as before, and then until its event, for up to 5 s more: prefill's until the new decode is ready, and the gateway's until a write is refused. Of two decodes, the one with more open tickets is killed, so both lose their NIC beforehand.
The traffic, the seed and the verdicts are the same.

| On one core, beside three busy loops and other work | Runs that hit |
|---|---|
| Before | 2 of 16 |
| Waiting for the events, which was our first guess | 2 of 6 |
| Also aiming the kill | 10 of 10 |

**What is left.** Beside sixteen loops, one run of six still missed, and four had requests that got `unavailable`. That second failure is the one that [18 of 30 chaos tests had on shared cores](../id-table-gaps.md#starved-replicas), and has another cause.
The starved ID table elected a leader ten times in those six runs. Of 55 such failures, 30 came after 126 to 196 ms, which is a request's wait for the table. The rest took 2 to 6 s, as their gateway was frozen.

**The cost.** On a starved machine, each freeze can last 5 s longer.
