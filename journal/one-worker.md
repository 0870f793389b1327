# One worker, with shared pages

## The problem

Prefill and decode were two programs, each with its own store of pages, and pages went one way. A stream could be moved only by computing it again.
With 1 MiB pages no request was good, because every token copied and hashed a whole page three times on the one thread.

## A page without a pin is a weak reference

[The first cache on decode](a-cache-on-decode.md) was taken out partly because it put reference counts and eviction into the pool. They are back, but
the pool knows no hashes. It has one more state, *cached*, and a count of pins. A `Page` already had a generation, so whoever remembers one without a pin
finds out at `pin` whether it is still there. The prefix cache's table and parked streams both work that way, and neither is told of an eviction.

Jobs and the sender take pins of their own. The alternative was to keep a cancelled request alive until its threads had finished, which needs a
"cancelled, but still in use" state in every part. We did not build that. With separate pins a cancel only releases, and the exhaustive check of
the source is under 10,000 states.

## Checksums that a step can afford

| | A step reads | A step hashes | A changed filler byte is noticed |
|---|---|---|---|
| before | two whole pages | three | at the next read |
| now | 16 states | those, and the slot that it writes | only if the page is sent on |

Both checksums of a page are sums over its slots, so adding a token reads nothing. A seal is made from the sums, which lets a stream be moved from any
token with no pass over its bytes. The seal says how many slots it covers, because the source has often made a token more than its gateway has seen.

Cached pages have their states checked whenever they are reused. Without that, a pass would go on from a changed last state and seal wrong pages under
right names, and a decode worker that held the prefix itself would never see the bad one.

| Three runs each, on a machine that was busy with other work | Before | Now |
|---|---|---|
| 32,000 tokens with 2 MiB pages, on fresh 1 + 1 nodes of 4,200 pages | 503 after 61 s | right at the first attempt, after 8.3, 7.1 and 8.3 s |
| … the fourth such prompt, when both pools have been touched (two runs) | | 3.1 and 2.9 s |
| 1 MiB pages, 100 tokens in and 256 out, 20 requests a second | 0% good | 100% in each |

    baton bench --prefill 1 --decode 1 --page-bytes 1048576 --pages 6000 --mix fixed --input-tokens 100 --output-tokens 256 --duration 40s

## How much decode should cache

**Wrong guess:** that the whole pool could be cache, since idle pages cost nothing. They cost memory, which is touched only when first used. `baton chaos
overload-10x` failed on flat memory, with the eight decode workers at 52, 134, 199 and 264 MiB, and 2,000 of them would have needed every pool in full. With a budget they were at 42, 82, 96 and 103 MiB.

| `baton sim --seed 7 --duration 150s`, with a cache of | 0 pages | **16,384** | the pool |
|---|---|---|---|
| prompt pages that were not sent | 30.9% | 34.3% | 37.4% |

Most of the gain is from streams that share a system prompt while they run. The budget is not a cap: it only has the pool evict before it touches new memory.
A cap would throw away a dead gateway's parked streams at the very moment when they are wanted. Fetching prefixes from decode workers would make a larger
budget worth its memory.

## What it costs

With 256-byte pages, the workers and NICs together take as much CPU as before, and no less: 3.75 µs a token against 3.69, side by side on `peak` (and 4.53 against
4.39, and 5.48 against 5.73, under other loads on the machine). That now includes encryption, a log of every stream, and naming and evicting pages on decode, which
together use up what the NIC saves. A profile is flat, and mostly cache misses and wake-ups. Prefetching in separate loops, and half as many lines, changed nothing on decode
that we could measure (2.36 µs both ways).

## Still open: a pause with 64 KiB pages

With `--page-bytes 65536 --http2 --seed 1`, `baton chaos cancel-race`, `pool-full` and `pause` passed. `prefill-crash` kept every promise, and failed its
limit on a pause: 263 ms beyond the model's time, where 200 are allowed. The machine's 32 cores had a load average of over 20.

We suspected the first use of the pool's memory. A prompt of 24,000 tokens had its first token after 283 and 311 ms on a fresh fleet, and after 232 to 256 ms in five of
six later requests. So we had threads touch 128 MiB ahead of the pool (`0e78f43`, removed in `24d7cab`). At a load average of 67 that gave 265, 287 and 284 ms, against 341, 279 and 278
without it, and the scenario failed again, by more (537 ms). That shows nothing either way. It needs a quiet machine.
