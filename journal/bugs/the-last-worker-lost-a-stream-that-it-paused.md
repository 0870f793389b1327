# The last worker lost a stream that it had paused

**Found by** an independent check of the fixes to roles and shares.

**How it showed.** A stream was preempted at its token 740, waited for a minute beside an empty pool, and ended with `unavailable`. That broke F2.

**The cause.** The last worker needs room for a sequence twice. That was checked for the prompt, so a stream could grow too long to be computed again.

**The fix.** A new request must fit with its whole answer. [Since then](the-last-worker-needed-room-for-two-copies.md), only its last page need do so twice.

**The cost.** One that does not gets `unavailable` at its start, even if it would have ended early or never been paused.

**The test.** `the_last_worker_begins_no_stream_that_it_could_not_compute_again`. The answers in `the_last_worker_fences_the_pages_that_it_sends_itself` now have 60 tokens, not 150, so that its pool still admits them.
