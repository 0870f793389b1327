# The limit and the bill are two counts

**Found by** a review of the design. [A later fix](one-count-for-the-bill-and-the-limit.md) made them one.

**How it showed.** A client that cut off a long unstreamed answer was billed nothing, and its tenant was refused for a minute. The same went for what a stalled stream had been given when its client hung up.

**The cause.** The limit counted what it let a connection have, and the bill what that had written.

**The fix.** The limit must decide before the write, so it still counts first. Each connection now says how far it got, and when an answer's last client has gone, the rest is given back, in the seconds in which it counted ([`charges.rs`](../../crates/gateway/src/quotas/charges.rs)).
A retry counts those tokens anew. Both counts read one place, the renderer's cursor.

**Why not the bill's own receipts.** The bill counts a piece at its last byte, and an unstreamed answer at its very end, so that nobody pays for what never came. With that count, a client that left one byte unread would pass any limit.
So the limit counts a piece at its first byte. An unstreamed answer that is cut off counts as far as it was written, which is at least its first 64 KiB, and is not billed. That is the known issue of tokens that a client got and is not billed for.

**The tests.** `a_whole_answer_that_is_cut_off_counts_no_more_than_in_the_bill` and `what_a_stalled_client_was_never_sent_does_not_count` failed before. The first now gives no window, since with one its answer raced with its reset.
`a_whole_answer_that_is_cut_off_just_before_its_end_still_counts` guards the other side.

**The cost.** A lookup for each delivery of a limited tenant, which was not timed. Other gateways hear of what is given back with the next report. A tenant can have tokens made and never read them, as it could before by hanging up on an unstreamed answer.
