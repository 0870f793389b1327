# A 200 that had waited

**Found by** a tester, as a lead, and then shown in a unit test.

**How it showed.** A gateway that was paused with a cancel in hand gave its 200 when it woke. The ID was then barred for less than 60 s after that 200, or not at all.

**The cause.** A cancel is remembered for 61 s from when it is recorded. Nothing checked that the answer left within the spare second.

**The fix.** The client's own thread looks at the clock just before it makes the response. If the cancel began over 0.8 s ago, the answer is 503, and the client sends it again. The streams have ended either way.

**The test.** `cargo test -p baton-gateway waited_through_a_pause`.

**The cost.** A cancel that is already four times too late gets 503 in place of 200.

**What no check can cover.** A response can still be delayed after it has been made, in a socket or on the network. So the minute runs from when the gateway answers, and not from when the client reads.
