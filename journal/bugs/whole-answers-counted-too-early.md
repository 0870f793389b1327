# Whole answers counted against a limit too early

**Found by** an independent check of limits.

**How it showed.** Unstreamed answers gave twice the limit in a minute. A tenant whose unstreamed requests all timed out was refused for tokens that it never got.

**The cause.** The limit counted such an answer as it was made, and the bill when it was sent.

**The fix.** It is only set aside while it is made, which keeps new requests out. It counts and is sent once all of it fits. Pausing the making at the limit, as for streams, would let answers that each have a part block each other for good.

The limit and the bill now count at the same event, but remain two counters: the limit must decide before a write, and the bill may count only after it. They differ by what a connection was given and could not write.

**The test.** `whole_answers_count_when_they_are_sent` and `whole_answers_that_are_never_sent_count_for_nothing`.

**The cost.** Workers finish an admitted whole answer though its tenant is at its limit. One that is larger than the limit is still sent at once, in a minute of its own.
