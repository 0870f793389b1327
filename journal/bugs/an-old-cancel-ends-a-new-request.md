# An old cancel ends a new request

**Found by** an independent check of the ID table, and a review of the design whose leads were then run.

**How it showed.** An ID was used again 65 s after its cancel. The new stream ended as `cancelled`, and the ID was barred for another minute.

| When | The cause |
|---|---|
| A gateway's cut healed | A cancel that had got 503 was still among its commands, with no age |
| A gateway was cut off as it restored to a new table, and came back | Its report said how long the cancel had left when it was queued |
| A follower caught up | It told the holder of each cancel that it applied, and the gateway made that a new cancel |
| A frozen gateway woke | It obeyed a cancel in its socket, though an HTTP/2 reset was right behind it |

**The fix.** [Messages are dated by table time](../the-age-of-a-message.md), which has the other options. A late cancel has the rest of its minute, and word of one ends no later hold.

To drop an unconfirmed cancel at its 503 would have been simpler. But it may be in a socket by then, and a cancel that follows a late 200 must not be dropped.

## A cancel in a frozen gateway's socket

For 0.8 s after a pause of a minute, a cancel counts as made when the pause began. It ends a request from before then, and gets 503.

Over HTTP/1.1 the kernel says when the bytes came, so a new cancel is confirmed as usual. Over HTTP/2 a later ping would hide an old cancel's age, so a new one got that 503 too, until [a later fix](a-new-cancel-was-taken-for-an-old-one.md).
A cancel that was read just before the pause, and had not reached the state machine, counts as old too. No test hits that instant.

The first version also ignored every cancel whose stream had been reset. An independent review showed that a healthy gateway then lost the cancels of a client that waits for no answer, 8 of 8.
A tester showed that it was not reliable either, since a reset behind 40 other streams is read too late. Such a cancel now counts, and after a pause has only the rest of its minute.
So it still ends a request that came within that minute, as any cancel does. If its reset is not seen, the minute counts from the waking, which is a known issue.

A cancel that waits for a minute before it reaches a running gateway, and is not given up, looks new. It is obeyed, and gets its 200.

## A 200 that was a little late

Found by reading. A cancel lasts 61 s, and a 200 was prolonged only if it was written over 0.8 s late. With a table whose clock is 1% fast, that left 59.6 s. The limit is now 0.35 s.

## The check's `cancelled` with no cancel

`host-memory`, with seed 816476, was not this bug. Its request ended 49 ms after it was sent, and had a new random ID, so no earlier cancel could name it.
It ended within 1 ms of when the scenario ends its agents' tasks, and the recorder wrote a cancel down only after its reply. A task that is ended in that wait leaves a cancel that was sent and not recorded.
The recorder now writes it down in any case. The history is gone, so that this happened there is inferred.

**The tests.** `cargo test --workspace --test table ages::`, and the simulator's seeds from 3,000,000,000,000.

**The cost.** About 10 bytes in each batch and entry, a system call for each cancel over HTTP/1.1, and a lock for each HTTP/2 request. None was timed.
