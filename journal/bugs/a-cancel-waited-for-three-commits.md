# Cancels: 503 from a leader that is 15 ms away

**Found by** an independent check of clients' histories.

**How it showed.** The leader's links had 15 ms of delay each way. Every cancel through a gateway other than its stream's got 503.

**The cause.** Such a cancel asked, heard that it must wait for the holder, rested for half as long again, and asked once more. With a round trip of R to the leader and to its followers, that is 5 R, and it has 140 ms.

**The fix.** The leader already tells the holder before any commit, so the close is on its way after one R. A cancel now asks again every 20 ms without waiting for its answer, and the first to follow the close confirms it. That is 3 R, and at most 20 ms more. With slow disks and near gateways it is one commit in place of two.
A tenant with 32 cancels on their way asks as before, so a flood gets no larger. Each ask names the cancel's age, so that the last does not lengthen its minute.

| Option | |
|---|---|
| Ask again at once, when the answer comes | 4 R, and still two commits |
| The table confirms a waiting cancel as its last holder closes | It saves the 20 ms, but needs new rules, a new reply and a field in snapshots |

**What is left.** The time at which a slow leader resigns does not yet follow from this.

**The test** is `a_cancel_takes_one_commit_after_its_holder_has_heard_of_it`, which failed before.
