# A hand-over in pieces

## The problem

[The first hand-over](a-draining-worker-hands-its-cache-on.md) listed a whole cache in one call, and had one batch under way at a time. It [froze its worker](bugs/a-drain-froze-its-worker.md),
[turned the order of eviction round](bugs/a-successor-evicted-the-newest-first.md), and [depended on one gateway](bugs/a-gateways-restart-cut-a-hand-over-short.md) and [its neighbours](bugs/caches-went-to-old-workers-in-a-grid.md).
Its list was also a snapshot. A copy takes up to 20 s, in which most agents have a turn, and those turns' pages came only after the drain.

The limit is the mock model's host memory, which moves a page in 20 µs: 1,000,000 pages in a copy's 20 s.

## The options

| Listing | |
|---|---|
| A cursor that is a page and its generation | Not built. A turn moves that page to the newest end, and the place is lost |
| A stamp on each page | Not built. It takes memory for ever, and a lost cursor is found again only by a walk |
| **A bookmark in the ring, which steps aside when its page leaves** | Kept. With no copy under way it costs a removal one look at an empty list. The successor puts pages in at one too |

| Turns during the copy | |
|---|---|
| One more copy before the drain | Not built. A source of 0.2.0 would freeze once more for it |
| **Each batch begins with what has been used since the last** | Kept. A second bookmark walks the other way, so the copy after the drain has only what is new. Sending a page counts as a use, so the latest batches' names are passed over |

| A successor | |
|---|---|
| Pair old and new workers by their places on the list | Not built. Gateways' lists differ, and a new worker may have any name |
| **Ask the newest on the whole list in turn, and let each say whether it is taken** | Kept. A gateway remembers refusals, so it asks each worker once |

Three batches are under way, so that loading, sending and saving overlap. Each has at most 1,024 pages, since a turn's own loads take turns with them.

## What it gained

On real processes, one run each. The earlier figures are from the reports of the bugs.

| | Before | After |
|---|---|---|
| A stream's longest pause in a drain with 1,500,000 host pages | 441 to 660 ms | 57 ms |
| Cached tokens of the three newest conversations, after six new ones | 0 | 16,000 each |
| Pages handed on beside a gateway's restart, of 250,000 | A third | All, in 6.9 s |
| Seals that failed | 2 or 3 | 0 |

Eight workers with agents' traffic were replaced four at a time, each new one first. Their machine was so short of CPU that no request was good even with no upgrade, so only these counts mean anything.

| | Before | After |
|---|---|---|
| Pages that each successor took | 23,000 to 286,000 | 326,000 to 396,000 |
| Batches that were lost | 45 | 0 |

## What is left

- Hits and goodput in an upgrade have not been measured with this design, nor has each change's own gain.
- A full host memory still takes all of a copy's 20 s, in which its newest 677,000 pages were handed on, on busy cores. Whether a shorter copy would cost hits is not known.
- A cache that has no empty successor is merged into one worker, so `no_turn_is_refused_while_workers_are_restarted_one_at_a_time` still fails. That needs a cache to be split among several, and a sidecar knows no conversations.
