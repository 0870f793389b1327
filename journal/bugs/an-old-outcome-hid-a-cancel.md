# An old outcome hid a cancel

**Found by** seed 3000210000120 of the simulator. It fails at b867a9ef too.

**How it showed.** A request that was cancelled while its gateway was frozen ended 1.5 s after the thaw, with `unavailable` and no token.

**The cause.** The table had had no leader for 6 s, so a replica's word of the cancel was not news. Such a word counted only if the table had answered nothing since the open began.
But the gateway read the request first, and then two outcomes that had lain in its socket.

**The fix.** That word counts if the table has answered nothing in the last 50 ms.

**The test.** `a_cancel_ends_a_request_that_a_waking_gateway_reads_before_an_old_outcome`.
