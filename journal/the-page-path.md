# A page path for large pages

## The problem

Real pages are megabytes. In round 1 one thread of prefill filled a page, hashed it, copied it to a buffer and wrote that to a
socket, at 1.5 GB/s. One thread of the NIC read it to a buffer, copied it to the pool, and also answered pings. So a prompt of
32,000 tokens with 2 MiB pages had ten healthy NICs replaced, and never got an answer. And pages were not encrypted.

## Decisions

**The same tasks, on other threads.** A connection is one task whatever the page size. Below 8 KiB it runs on the main thread, and
from there up on one of 8 that [start when needed](../crates/transport/src/threads.rs). A job of 256 KiB or less runs inline. We
reasoned those two limits from the cost of a wake-up, and did not search for the best. An idle worker has one thread and its NIC
two, of which one only answers pings.

**A permit for each piece, not for each page.** Reading straight into the pool makes the copy as slow as the sender. With one permit
a page, a sender that froze in mid-page would keep its ticket open, and its pages in quarantine. A timer could break the
connection, but would hit the other transfers on it. So [the receiver](../crates/transport/src/receive.rs) takes a permit only when
bytes are waiting, reads without blocking, and gives it back. The table gained one method, `release`, and the argument is the same.

**Encrypted bytes pass through a buffer.** Decrypting in the pool would save a copy, but would put unauthenticated bytes there, and
needs a reference to memory that another process can write. Pages use the links' records unchanged. Each end states its page size
and whether it encrypts, in a message that is always encrypted.

**A cancel waits for the batch that is leaving.** The rest of a page cannot be left out, because the connection carries others. It
cannot be padded either, because the NIC would count the page as arrived. The wait is 256 KiB or one page, or the 600 ms after
which a stalled connection is closed. We did not try `sendfile` or `MSG_ZEROCOPY`: the kernel would read a page after the call
had returned, so unpinning it would need an acknowledgement from the NIC.

**Jobs copy too.** Filling and checking go through a buffer that stays in the cache, so what was checked is what is used, and the
simulator's memory serves unchanged. Hashing cold memory in place ran at 12.2 GB/s, and through the buffer at 8.8. That is 4% of a
transfer's CPU.

**The fake model was the slowest part.** Its filler ran at 4.7 GB/s as compiled for any x86-64, at 9.8 with AVX2 and at 48 with
AVX-512. `pulp` now chooses at run time.

## What it reaches

All of this ran on 8 cores of a 32-core virtual machine that others were using, at load averages from 35 to 120. CPU time is the
steadier figure, and even that moves by a third. [The last section](#what-it-cost-in-the-end) has the commands.

GB for each core-second, both ends together, with 64 KiB pages:

| | | of the copy |
|---|---|---|
| a plain TCP copy of cold memory | 1.42; 2.03; 1.72 | |
| unencrypted | 1.23; 1.64; 1.52 | 87; 81; 88% |
| encrypted | 0.76; 0.81; 0.86 | 53; 40; 50% |
| round 1 | 1.18; 1.22; 1.32 | 83; 60; 77% |

We had to reach 70%, and aimed for 85%. Round 1's row is its prefill and NIC processes, serving 100 cached prompts of 64 pages in
turn. An earlier measurement, by other means, had put it at 52%. So by this yardstick the gain on one core is only about a fifth.
The larger gain is that there are now more cores.

One worker's rate, with 1 MiB pages and fresh prompts. The receiver, the gateway and the client share its 8 cores:

| | GB/s | cores that it got |
|---|---|---|
| round 1 | 1.11; 1.05; 1.19 | 1.2; 1.3; 1.3 |
| unencrypted | 5.74; 5.15; 8.01 | 4.9; 4.3; 6.6 |
| encrypted | 3.27; 3.09; 5.40 | 4.8; 3.9; 7.2 |

We had to reach 4.5 GB/s, and aimed for 9. No run had all 8 cores, and none reached the aim. Three more runs, on a machine that was no
quieter, gave 7.56, 5.62 and 8.29 GB/s unencrypted, 2.72, 3.87 and 3.30 encrypted, and 1.30, 1.09 and 1.17 for round 1. With only
the sender pinned to those cores, and the rest on 16 others that were as busy, six runs gave 3.89 to 8.02.

## What we tried

GB for each core-second as above, medians of seven runs:

| Congestion control, and `TCP_NOTSENT_LOWAT` | the copy | unencrypted | encrypted |
|---|---|---|---|
| BBR, the machine's default | 1.47 | 1.33 | 0.85 |
| BBR, 256 KiB | 1.56 | 1.33 | 0.83 |
| CUBIC | 1.74 | 1.67 | 0.94 |
| CUBIC, 128 KiB | 1.93 | 1.70 | 1.00 |
| CUBIC, 512 KiB | 2.06 | 1.60 | 1.04 |

We kept the low-water mark, which lets the stall timer see a slow connection's progress. We left the congestion control to the
operator: what is best on loopback says little about a real network.

| One worker's rate, unencrypted, at load averages of 48 to 73 | GB/s |
|---|---|
| 4 connections to a NIC | 5.93; 3.42; 4.93 |
| **8 connections** | 7.70; 5.13; 5.17 |
| 8 connections, CUBIC | 7.95; 5.89; 6.81 |
| 4, and a low-water mark of 4 MB | 5.52; 3.64; 3.85 |
| 4, and passes of 8 MiB, so that pages might leave while still in the cache | 5.95; 4.85; 4.97 |

Two guesses were wrong. Non-temporal stores wrote cold memory no faster than `memcpy` (13.7 against 13.8 GB/s). And
`MADV_POPULATE_WRITE` made a page's first use no cheaper (0.86 against 0.87 GB for each core-second).

That first use is the largest cost in a fresh fleet. It ran at 1 GB/s here, and at times at 0.25. Four prompts of 32,000 tokens with
2 MiB pages, one after another on new pools of 4,200, took 8.6, 12.7, 4.6 and 2.5 s. Each got a 200, and no NIC was replaced.

## A failure that we could not repeat

`baton chaos bad-network --page-bytes 65536 --prefill 2 --decode 2 --duration 20s --seed 1` failed once under each fence, in two runs
side by side on the busy machine: 26 and 27 of 819 requests got `unavailable`. No token was wrong and no seal failed. A minute
later `prefill-freeze` paused streams for 1,060 and 1,090 ms, where 1 s is allowed. Later runs of the same build passed, also
when short of cores, and also beside processes that touched 24 GB of new memory.

The likeliest cause is ours. While a fault is on, the NIC applies writes on one thread with its table locked, and paid for each
page's first use there. Once transfers time out, `break-on-refusal` breaks their neighbours too. Now the socket's thread touches
the page first, and faults share a page's bytes where they had copied them up to three times. **We have not shown that this was the
cause.**

## What it cost in the end

Three runs each, on loopback, on 8 cores of a busy virtual machine (AMD EPYC, with AVX-512).

Moving 64 KiB pages from one pool to another, with nothing computed:

    taskset -c 0-7 cargo run --release -p baton-transport --example page_path

| | GB for each core-second, both ends together | of a plain TCP copy |
|---|---|---|
| unencrypted | 1.23; 1.64; 1.52 | 87; 81; 88% |
| encrypted | 0.76; 0.81; 0.86 | 53; 40; 50% |

One prefill worker filling and sending 1 MiB pages, and one decode worker checking them. A request is 64 pages, so GB/s is
goodput × 0.067:

    taskset -c 0-7 baton bench --profile instant --prefill 1 --decode 1 --page-bytes 1048576 --pages 2000 \
        --mix fixed --input-tokens 1024 --output-tokens 1 --concurrency 12 --duration 12 --warmup 6 --drain 1 \
        --up-arg=--insecure-plaintext-pages

| | GB/s | CPU of the whole fleet, in core-seconds a GB |
|---|---|---|
| unencrypted | 5.74; 5.15; 8.01, and on a quieter day 6.98; 6.67; 7.91 | 0.86; 0.84; 0.83 |
| encrypted | 3.27; 3.09; 5.40 | 1.46; 1.25; 1.34 |

With the default 256-byte pages, encryption is about 1% of a fleet's CPU. A new pool is slower until each page has been used once,
because the kernel must first find and clear the memory: about 1 GB for each core-second here.

On loopback in a virtual machine, CUBIC moved about a quarter more unencrypted bytes for each core-second than BBR.
