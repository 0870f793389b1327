# A client that waited at a gateway with no lease

**Found by** the simulator's seeds 12041003550 and 12041003568.

**How it showed.** A client resumed at a gateway that had been frozen for longer than its lease. When that one woke and exited, the answer had been forgotten.

**The cause.** Grace lasted only while a silent gateway had a lease. After that, only the IDs that it held were kept. But a frozen process still accepts connections.

**The fix.** A lease that runs out begins 30 minutes of grace for every sampled answer. A gateway that restarts in place or is retired gives its lease back, and so begins none.

**The test.** `a_sampled_answer_is_kept_for_a_client_that_waits_at_a_gateway_with_no_lease`.

**The cost.** A gateway that dies for good makes grace last about 40 minutes, not 13. The table still gives it up at 6 million IDs.
