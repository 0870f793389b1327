# Shards, and what a token costs one

## The problem

At the target, 12 million tokens a second go through the table. A token takes 16.4 bytes in an entry, so that is 200 MB/s to each replica's disk, and one thread applies them all.

## The options

| | Why not |
|---|---|
| One log, applied by several threads | One leader would still send 800 MB/s to its four followers |
| Shards that share one lease | A cancel's proof is that no lease holds the ID. It would have to be read across shards |
| **Each shard is a whole table, with its own leases** | Chosen. A gateway renews one lease a second in each, and stops at the earliest |

The shards are inside `Client`, so a gateway names replicas by their place in one list, and knows no more. A replica states its shard with each heartbeat, and a gateway with another list exits.
Shards divide commands but not messages, so a gateway that has several gathers for up to 16 ms, and not 8.
The number of shards cannot change without a new table.

## A token's cost

`table_speed` decodes and applies one shard's load: 50,000 streams at 100 gateways, 1.5 million tokens and 5,000 requests a second.
These are the thread's CPU times, in two alternating runs of each, with the `quick` profile. The machine was a virtual EPYC with a load of over 100 on its 32 cores, so every miss went to memory, and all figures are high.

| | ns a token |
|---|---|
| Decode an append, and apply it | 482, 556 |
| Decode 32, and prefetch their records | 413, 537 |
| **Also prefetch the end of each log** | **200, 193** |
| Adding 4 bytes to each of as many bare vectors | 23 to 50 |

The first prefetch gains little by itself, since the store to the log still waits alone. A request's open, first append, ending and close took 8.5 µs together.
Those runs were of 20 s of table time. One of 100 s, with 550,000 records, took 269 ns a token and 13.6 µs a request, beside 56 ns for bare vectors. That is 48% of a core. No run had a quiet machine.

**The roofline.** A stream is touched once in 33 ms, so its record and its log's end are in no cache, and nor are their pages' addresses. The bare vectors show what one such miss costs when misses overlap freely.
A token here has four or five lines of record and one of log, and `perf` puts most of its time in those two prefetches. So it is four to eight times that floor.

**[Built since](id-table-snapshots.md).** The last few tokens could wait in the lease's slot, which lies beside its gateway's other slots. Then only one append in eight would touch the record and the log.
Every reader of a log, and the snapshot, would have to join two pieces. Huge pages for the records would also help.

## In the gateway

A run is found by its index, and keeps its buffers. Its tokens are encoded only when a batch leaves, so those that wait merge into one append. An outcome lists only the appends that lost.
Two allocations serve a whole batch.
