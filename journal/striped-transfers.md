# Striped transfers, and the copies around the cipher

## The problem

A transfer kept to one connection, and so to one core at each end. Alone, 100 encrypted pages of 1 MiB took 30 to 44 ms, where Mooncake with four threads took 20 in plaintext.
We also copied each encrypted byte three times: from the pool to a buffer, across the gaps between records, and from a buffer to the pool.

The limit is a plain `send` and `recv`, at 0.35 to 0.55 CPU seconds a GB here, and AES-GCM at both ends, which is 0.10 with AVX-512. So it is 0.45 to 0.65, by how busy the memory is.

## Stripes

A transfer waits at up to eight connections, and each takes its next batch when it is free. Fixed shares would make it as slow as its slowest stripe. The NIC already counted arrivals
by position, and took a permit for each piece, so neither the fence nor the wire changed. The drain fence needs an `End` behind all writes, and keeps to one connection.

A transfer ends, and is unpinned, only when no connection reads it. A connection that closes breaks the transfers whose bytes it had, and no others.

**Pacing had to learn of stripes.** It takes an acknowledgement to show that all earlier bytes have left the link, which is false of flows that share it. On a modelled link, stripes made a page seem
to take 1.52 to 1.58 times as long as it did, and admission uses that figure. Now they share one window, and none overtakes another. The figure is within 1% again.

**The link's window grew only every 20 ms.** After 6 s of quiet a transfer took 26.6 ms, against 10.5 with no pause. Now it grows whenever the bytes have doubled. On the second machine that gave
26.6; 26.5; 25.7 ms after the pause, against 19.0; 23.2; 23.2.

## What each change gains

The first machine is an EPYC with AVX-512. Its eight cores were reserved, but the other 24 were busy, and runs of one build differ by a fifth. The second is a quiet and slower EPYC.
Each cell is one encrypted transfer of 100 MiB, by the example `scattered`: ms, and CPU seconds a GB.

| Each on top of the last | First machine | Second machine |
|---|---|---|
| a02975e4 | 31, 0.57; 30, 0.54 | 37, 0.71; 56, 1.02; 41, 0.77 |
| stripes | 11.6, 0.72; 12.3, 0.74 | **16, 1.09; 18, 1.18; 18, 1.14** |
| `aws-lc-rs` in place of `ring` | 10.7, 0.65; 10.9, 0.66 | 20, 1.36; 24, 1.65; 22, 1.51 |
| encrypt from the pool, and close no gaps | **10.4, 0.62; 11.0, 0.57** | 19, 1.21; 23, 1.49; 23, 1.48 |

A striped byte costs more CPU than one on a lone connection did, and about what it always cost with four transfers at once.

**We guessed that `aws-lc-rs` would be no slower anywhere, and the second machine showed otherwise.** It has vector AES only for AVX-512, and `ring` only for AVX2. On the first machine 65,000 bytes take it
3.2 µs, or 12.3 with AVX-512 masked, and `ring` 6.8. We did not record the second machine's flags, and infer that it lacks AVX-512. `aes_gcm.rs` now chooses by the processor. That has not been timed on
the second machine, where it should do no worse than the row for stripes. With `ring` the first copy stays, since it works only in place. The new library adds about 80 CPU seconds to a clean build.

## What lost

Commit 7e2eabab has these, behind variables of the environment. The figures are CPU seconds a GB.

| | First machine | Second machine |
|---|---|---|
| as built | 0.57; 0.69; 0.68; 0.66 | 1.21; 1.49; 1.48 |
| decrypt straight into the pool | 0.61; 0.61; 0.64; 0.61 | 1.06; 1.40; 1.34 |
| copy to the pool with non-temporal stores | 0.54; 0.69; 0.64; 0.60 | 1.22; 1.31; 1.43 |
| four stripes | 0.59; 0.60; 0.63; 0.62 | 1.06; 1.47; 1.33 |
| write 128 KiB at a time, not 384 | 0.67; 0.69; 0.69; 0.70 | |

**The third copy stays.** Removing it saves about 8%, since most of its cost is writing cold memory, which the cipher would do in its place. And a changed record would be in the pool before its tag
was checked. That could be made safe, but `docs/security.md` promises that it does not happen.

Non-temporal stores gain about 5%, and would take a small transfer out of the cache just before its seals are checked, which we did not time. Four stripes are as fast as eight when both ends share eight cores.
On 16 they took 16; 23; 22 ms, against 13; 14; 15. Larger reads and writes, a higher low-water mark, and prefetching changed nothing that we could see.

## Beside the peers

[The results](results-before-the-one-worker.md#pages-over-tcp) have the first machine's figures for 1 MiB. We wanted a lone encrypted transfer to cost at most 0.7 s a GB. That comparison ran at a load average of 80, and gave 0.70 to 0.72.
Nine runs at other times gave 0.57 to 0.71. On the second machine nothing that striped came near it: Mooncake with four threads took 21; 21; 19 ms at 1.03; 1.03; 0.96 in plaintext.
Four of its transfers moved 4.7; 4.7; 5.4 GB/s there, and four of ours in plaintext 12.0; 11.6; 13.0.

| 100 pages alone on the first machine, ms | a02975e4 | Now | Mooncake, 4 threads | NIXL |
|---|---|---|---|---|
| 64 KiB | 3.2; 2.2; 2.1 | 1.1; 1.0; 1.0 | 6.5; 6.0; 8.2 | 4.1; 3.7; 4.0 |
| 5 MiB | 140; 179; 152 | 47; 48; 50 | 59; 91; 68 | 129; 172; 158 |

Through the API, with the `instant` profile and one prompt of 100 pages of 1 MiB at a time, the first token's median fell from 49; 52; 55 ms to 27; 27; 28.

**Small pages nearly got worse.** We first gathered them in a second buffer, which halved their rate, so `fill_records` is back. Pages of 1 KiB still cost a tenth more,
all of it in the sender's copy, which had not changed. We suppose that the compiler had moved its cache misses further apart. `Batch::copy` now prefetches its pages. Side by side on one crowded core, the new build then
cost 2.13; 1.92; 1.97; 2.06 s a GB, and a02975e4 2.23; 2.02; 2.03; 2.31. With pages of 8 KiB, the smallest that get records of their own, a lone transfer cost 1.48; 1.28; 1.35 against 1.24; 1.17; 1.34, and four at once cost the same as before.

## On slow links

`tools/links/rig.sh` ran 1 + 2 workers with pages of 128 KiB and prompts of 1,024 tokens, behind links of 500 Mbit/s. Each cell is the share of good requests, and the first token at p50 and p99 in ms, for each seed.

| | a02975e4 | Striped |
|---|---|---|
| 4 requests a second | 100%, 243, 586; 100%, 253, 639; 100%, 283, 664 | 100%, 202, 477; 100%, 200, 598; 100%, 237, 632 |
| the same, with queues of 30 packets | 100%, 256, 545; 100%, 257, 664 | 100%, 208, 508; 100%, 198, 573 |
| 10 a second, which is too many | 72%, 594, 811 | 73%, 774, 934 |
| 3 a second, and one decode has 60 Mbit/s | 91%, 224, 1,155; 93%, 219, 1,155 | 92%, 189, 1,221; 93%, 196, 1,221 |

In one short run at 1 Gbit/s the new build refused 2 of 26 requests, and the old none. The same run with an old prefill, and with old decodes, refused none, and every token was right.

A pair of workers that moves large transfers now keeps eight connections, which it used to need only for eight transfers at once. Each has a buffer of 256 KiB in the NIC.

## Tests

| Sabotage | What fails |
|---|---|
| `Closed` does not wait for copies | `a_striped_ticket_closes_without_its_stalled_stripe_and_after_the_copies_of_the_rest`, five times in five |
| Later pieces of a page are copied without a permit | The same, and the older test of one stalled sender |
| A permit is held while waiting for the socket | Both of those |
| A transfer ends while a stripe still reads it, or goes on after a stripe has lost bytes | `a_transfer_ends_once_when_no_stripe_reads_it_and_no_loss_goes_untold` |

Nine chaos scenarios ran for 15 s each on 2 + 2 workers and four cores, with pages of 128 KiB. No token was wrong, and eight passed. `prefill-crash` paused two requests for 315 ms, where 200 are allowed.
With that seed, a02975e4 paused them for 281; 293; 238 ms, and this build for 169; 209; 375. So stripes are not the cause, and we have not found what is.

The example `page_path` is gone, since `scattered` and `tools/peers` measure the same.
