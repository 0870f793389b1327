# A starved gateway let an old cancel end a reused ID

**Found by** [the outside check](what-the-outside-check-still-finds.md#with-the-durable-table), once, on two shared cores.

**How it showed.** A cancel lay in a frozen gateway for 101 s. It was read 1.4 s after the thaw, and ended a later use of its ID.

**The cause.** A gateway took itself to have read all that had waited once 0.8 s had passed, however little it had run.

**The fix.** Each socket already knew how long a cancel may have lain in it, but said only whether that was over 30 s. It now gives the time. A cancel that by its socket may be a minute old, and that may have met a pause which began as long ago, is old however late it is read.

**Not chosen.** We had meant to count the 0.8 s by ticks. That would make it rarer, but the ticks are of another thread than the one that reads the socket. Using only the socket's time would have been simpler. But over HTTP/2 that can be 20 s too long, so every short pause would have shortened some cancels' minutes.

**The test.** `so_does_one_that_a_starved_gateway_reads_long_after_that_pause`. It gives the client the socket's time, so no test covers the way from the socket. The outside check's scenario was not run again.
