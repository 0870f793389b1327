# Revoke or drain

Decided by measurement. Revoke is the default, and drain stays for NICs that cannot revoke.

## The problem

A quarantined page needs proof that no write can still land on it. *Revoke* closes one ticket at the
receiver, which takes a NIC with a key for each transfer. *Drain* needs only a NIC that can check a
connection's epoch: it waits for the sender's last write and, if the sender is silent for a second,
closes the whole epoch, with every innocent transfer in it. Both are safe. The question was what drain costs.

## The figures

`baton chaos SCENARIO --fence FENCE --seed 1`: 60 s on 2 prefill + 8 decode, with the same traffic for
both fences. One run of each, from the set in [chaos-runs.md](chaos-runs.md). Each cell is revoke / drain.

| Scenario | Page-seconds in quarantine | Mean time to reclaim, ms | Transfers broken | First token p99, ms | CPU per token, µs |
|---|---|---|---|---|---|
| `bad-network` | 9.6 / 1,419 | 1.6 / 232 | 0 / 13 | 303 / 342 | 32.6 / 33.0 |
| `cancel-race` | 93 / 83,382 | 0.2 / 167 | 0 / 126 | 274 / 282 | 65.7 / 67.2 |
| `pool-full` | 27 / 8,562 | 0.2 / 82 | 0 / 428 | 782 / 774 | 32.0 / 32.5 |
| `pause` | 84 / 34,415 | 0.4 / 633 | 0 / 746 | 9,633 / 9,633 | 16.7 / 16.7 |
| `prefill-crash` | 10 / 1,613 | 1.1 / 177 | 0 / 0 | 129 / 126 | 18.1 / 18.5 |
| `prefill-freeze` | 2.2 / 9,941 | 0.2 / 780 | 0 / 0 | 509 / 516 | 19.3 / 19.2 |
| `decode-crash` | 0.2 / 0.2 | 0.1 / 0.3 | 0 / 0 | 116 / 115 | 17.1 / 17.1 |
| `random` | 1,533 / 45,659 | 4.4 / 124 | 24 / 1,106 | 1,753 / 1,507 | 29.7 / 30.5 |
| `overload-10x` (180 s) | 28,280 / 22,651 | 0.8 / 4.2 | 0 / 6,467 | 1,417 / 2,572 | 17.5 / 15.2 |

A broken transfer is one closed under a request that still wanted it. `random` kills NICs, which
breaks transfers under either fence. The CPU figures include the injected faults' own timers.

## The choice

Where writes are late or a sender stops (the first six rows), revoke has pages back over a hundred times
sooner, because it waits for nobody. And drain breaks bystanders: 746 in the pause, against none.

Clients hardly see it. Short of overload, first-token p99 differs by about 15% at most, in either direction, and
CPU by 3%. A broken transfer is simply done again, and drain's worst moment in `random`, 5,671 pages in
quarantine on one machine, would be 2% of a full-sized pool. So drain is a fair fallback and not a trap. It is
about seventy lines in `transport/src/fence.rs`, plus prefill's end marker, and it serves EFA and UCX, which have
no per-transfer keys. It stays, and every scenario runs under both.

## What we had wrong

We expected drain to break transfers only when a sender had stopped. It also broke 126 in `cancel-race`,
428 in `pool-full` and 6,467 in `overload-10x`, where none had. The cause is an attempt that ends while it
is still reserving: no sender ever hears of that ticket, so none ends it, and a second later its whole epoch is closed.

To confirm it, we had the gateway tell decode that it had given such a ticket to nobody, and decode end it at the NIC. With
`--fence drain --seed 1`, one run of each, broken transfers went from 1,071 to none in `cancel-race`, and from 8 to none in
`pool-full`. We did not keep it. A page would be freed on a gateway's word, which neither the safety argument nor the
exhaustive check covers, and all that it saves is some retries under the fallback fence.

Drain also leaves less evidence. Its late writes land harmlessly on quarantined pages, so
`baton_stale_writes_refused_total` can stay at zero through a real race. Under drain, `baton chaos` accepts
quarantined tickets as proof that a delay hit something.
