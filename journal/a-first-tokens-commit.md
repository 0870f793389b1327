# A first token's commit

**The problem.** [At full size](the-target-on-one-worker.md#where-the-time-goes) a first token took 128 ms, where the limit is 42. It waited 27 ms for its commit, and 21 ms were in no traced stage.

**First tokens now leave for the table in an extra batch, which gains 8 ms in the simulator. What that costs in CPU on a quiet machine was not measured.**
The host took 42 to 57% of our cores' time throughout, so a first token took 150 ms or more in every real run, and like runs differed by tens of ms. Only the simulator's times and a few counts are of use here. No token was wrong.

## What a first token waits for

This is read from the code, and was not timed over real links. [Traces](../docs/metrics.md#traces) now have each row, and `full-size times` adds them up over the same requests. The 21 ms were partly a difference of medians, which do not add.

| Span | Links crossed, one way | A busy gateway's naps, of up to 2 ms | Other waits |
|---|---|---|---|
| In none | 2 | | The generator's timer rounds up to 1 ms, and it then makes the prompt. Its clock runs from when the request was due |
| `render`, `route` | 0, or 2 to ask the directory | 1. Traces used to hide it | |
| `reserve` | 2 | 1, and a whole one if the link is short | |
| `prefill` | 2 | 1 | The queue and the pass |
| `transfer` | 4 after a pass of under 10 ms, whose early pull waits for its end | 1 | Half a step, and a step |
| `batch` | | 1 | Up to 16 ms for the next batch |
| `commit`, without its replication | 2 | 1 | A busy leader gathers proposals for up to 4 ms, and naps for up to 1 |
| Its replication | 2 | | The rest of a sync in flight, and one sync. The leader's runs beside its followers' |
| `write` | | | The client's thread wakes. A first token needs no permit |

The ID's open runs beside the prefill, and the beginning is in the first token's append, so neither adds a commit. No batch waits for an earlier one's outcome. Links between nodes have `TCP_NODELAY`.
So over round trips of 2 ms, a first token has 14 ms of links, about 6 of naps and 8 of waiting for its batch.

## An extra batch

A prototype sent the whole next batch early. That gained 6 to 11 ms, for 2 to 14% more CPU, and up to 18% more at a gateway with eight shards. We believe that its shards fell out of step, so that each one's commits had their own writes to clients.
So the extra batch has only first tokens, and the regular ones keep their pace. It leaves at once, unless a batch has left in the last 4 ms. A table that is 40 ms behind gets none, and batch work asks for none.

    baton sim --prefill 3 --decode 12 --pages 40000 --duration 30 --warmup 15 --drain 1 --seed 9311    # and 9312, 9313

| Simulated, with 240 first tokens a second on one shard | TTFT at p50, ms | At p99 | Batches a second, at most |
|---|---|---|---|
| No extra batch | 72.2; 70.1; 71.2 | 165; 156; 160 | 62 |
| 8 ms after the last | 66.6; 64.8; 66.0 | 158; 148; 157 | 125 |
| **4 ms** | **63.7; 62.5; 63.2** | 156; 145; 153 | 250 |
| 2 ms | 63.0; 61.4; 62.7 | 155; 144; 157 | 500 |

All were 100% good, and gaps at p99 grew by 1.5 to 2 ms. At the limit of 2 + 8 workers, with 240 and 255 requests a second and two seeds, all runs were 99.99% good or better, with it and without.
At full size a gateway has about 22 first tokens a second for each shard, so a leader gets up to a third more batches, and no more tokens.

**Short answers lost.** With only its first token early, an answer's mean gap grows by 8 ms over its length. So the ending of one with up to 16 tokens leaves early too.

    baton sim --seed 9316 --mix fixed --input-tokens 16 --output-tokens N --prefill 6 --decode 2 --roles fixed --rate RATE --duration 6 --warmup 3 --drain 2

| Simulated, with steps of 48.6 ms: good, % (and too slow) | 3 tokens, at 6,000 a second | 4 tokens, at 4,400 |
|---|---|---|
| No extra batch | 96.45 (0) | 99.86 (0) |
| First tokens | 86.02 (1,836) | 99.19 (90) |
| And short answers' endings | 96.41 (0) | 99.81 (0) |

**On starved cores it may cost goodput.** Of six pairs of real runs that had it with first tokens alone, five were less good with it, by 5 to 68 points, and one was a point better. Many of the misses that we looked at were pauses of half a second, of which one spoils every open stream. Whether that was chance is not known.

## What was not changed

| Option | What is known |
|---|---|
| Naps only off a first token's path | A busy gateway has some request on that path in nearly every round, so this is the same as no naps. Those gained 5 to 6 ms in a prototype, for 4 to 7% more CPU |
| Naps of 1 ms | It should gain half of that, for much less than half of the CPU. The host's stalls hid both |
| An early pull that waits for nothing | It would save three crossings and a nap, or 4 ms over such links. On loopback a prototype gained 0 to 1 ms, for 2 to 4% more CPU. Our runs through relays were too noisy |
| A log that is filled with zeros in advance, so that a sync changes no size | On a disk that others kept busy, a synced write of 4 KiB took 3.1 ms in place, and 7.7 ms appended (medians of 1,000). It doubles the writes, and changes what a torn log looks like. Build it if `replicate` is large on real machines |

## The table since 0.2.0

Its log's frames are now padded to 4 KiB, and it keeps beginnings and bills. That costs little or nothing. Both fleets ran side by side, with seeds 9321 to 9323 and no usage log, so bills were not timed.

    baton bench --http2 --prefill 2 --decode 6 --pages 40000 --threads 1 --duration 22 --warmup 10 --drain 1

| | 4f8149b0 | 7bb57f4c |
|---|---|---|
| The replicas' CPU, µs a token | 8.62; 8.47; 8.51 | 8.74; 8.41; 9.27 |
| What they wrote, kB a second | 1,715; 1,848; 1,738 | 1,456; 1,538; 1,476 |
| TTFT at p50, ms | 153; 151; 160 | 148; 146; 156 |

Padding writes less, probably since a frame no longer shares a page with the last one. The time of a commit by itself was not compared.
