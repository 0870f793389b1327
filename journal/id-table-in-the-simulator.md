# The simulator and the ID table

The table, the replicas and the four steps of a takeover had each been checked alone. The simulator runs them together, with real gateways and workers.
[What changed in its tests](id-table-tests-in-the-simulator.md) is listed apart.

## Two seeds that failed at 1d4374e

| Seed | What happened | Cause |
|---|---|---|
| 23457494322 | A cancel got 503, though both other gateways answered it within 16 ms | Flipped bits broke its gateway's links from 21 ms after its start, and etcd was wiped at 242 ms. Gateways wrote their records again only every 5 s. Until then its view was, it seems, incomplete, and the registry confirmed nothing. That is read from the code, and was not shown by a change. It went with the registry |
| 23457126930 | A resume got `unavailable` after 4.8 s, though a decode had its log | Two duplicates ran as two streams. One's gateway died, and its client resumed at the other's, about 270 tokens ahead of the stream there. It waited for that one to catch up. This would have outlived the registry. A reader that is ahead now makes its gateway swap, and take the answer over if it loses |

## Decisions

**The table is there before time zero.** Founding takes 0.2 s, and many seeds last 0.5 s. Shifting every script would have changed every scripted test's times. So the world runs the replicas alone, and then calls that moment zero.

**The judge works out when the table may be silent, and does not ask it.** Asking would excuse every outage that a bug causes. It takes the faults, and which replica led when each came. A minority of followers excuses nothing.

**A sampled token is half hash and half chance.** Comparing readers finds a splice only if another reader has had the start of the second sample. With the hash, one reader is enough.

**A leader's log is checked when it is elected.** The first plan was to let a vote before catching up show as the library's own panic about a committed entry. 3,000 seeds found none, and nor did 200 once there was a fault made for it. Probably the false leader, which has no quorum, steps down before it overwrites anything.
The check finds it within those 200.

## What the seeds and the old tests found

| Found by | Bug |
|---|---|
| A third of all seeds | A gateway refused every request at once until its first lease, for some milliseconds. An open now waits its 140 ms |
| Seeds | A running stream that had to reconnect under a new table ended at once, though a confirmation was seconds away. It now waits |
| A seed | A dead gateway's detach, which had waited at a frozen decode, ended the only connection as `superseded`. Now only a lost swap does |
| Two old tests | A resume gave up on a decode that was paused for 0.8 s, and could not generate 400 tokens again in time |
| An old expected failure | A gateway swapped before it had a token to deliver, and so made the last owner's log useless |
| Two seeds | With two survivors of five, a new table took 20 s, since the second's wait began again when the first gave up |
| A seed | Of two streams of one deterministic answer, the table went on naming one that had ended. A resume then generated 316 tokens again. Such streams now keep swapping |
| A seed | A new table was told of a later owner whose client had gone, and every remaining reader got `superseded`. That now counts as a lost swap. The table's test of it, `a_stream_that_is_restored_after_its_id_was_used_again_ends`, now expects `Replaced` |
| A seed | No table was founded for 68 s, though four replicas of five were connected. Each left it to a lower ordinal, and the lowest was cut off from all but one. Now they take turns |
| A seed, once the judge asked that a rival be served | A sampled stream that was detached as the table was lost ended as `superseded`, and its rival was refused, so no duplicate completed. It now waits |
| A seed | Not the table's: for a minute after a worker was back, a request that fitted no decode got `unavailable` and not `too_large` |

## Wrong guesses in the judge

- A duplicate of a made-up ID may be sent before the first token, when no real client has that ID. The table rightly makes it wait.
- One ID can have two whole answers: a gateway takes the stream over and finishes it, and then dies with the table. A minute later the first owner goes on. Nothing is spliced, and that is the contract's exception.
- A replica that was cut off may give up a lost table long after the loss.

## Cost

Replicas tick every 5 ms, and most of a seed's time is idle. On four cores of a busy machine, 1,000 ordinary seeds took 2.5 s at 1d4374e and 10 s with replicas. 1,000 of the table's take about 50 s.

## What is left

About 100,000 seeds were run while this was being mended, on several builds, and far fewer on any one. None had a false 200 or a spliced answer. The aim of 300,000 on one build was not met: that takes 4 to 14 hours of one core, by the kind of seed.

One kind of seed still fails, as 37000000085 did, and is a known issue. A duplicate's swap wins, its gateway is cut off before it hears so, and the first connection is superseded by one that never gets a token.
The loser could take the answer back once the winner is silent. That was not tried.
