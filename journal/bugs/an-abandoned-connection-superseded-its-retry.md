# An abandoned connection superseded its retry

**Found by** a lead from an independent check of resumes, and what was left of [the bug with `n` over 1](a-dead-connection-superseded-its-resume.md).

**How it showed.** A gateway was cut off from the workers for 0.8 s. Its client left that connection open, and asked another gateway after 0.3 s. In 12 of 12 tries the later connection ended `superseded`, with one choice.
With several choices, simultaneous duplicates could both fail if they were not being read. So could a resume at a gateway whose clock was behind.

**The cause.** A first choice gave way to whichever rival was delivering. That is the one that began last, which need not be the one that came last. Later choices had another rule, so the two could disagree.

**The fix.** One rule for every choice: the earlier connection gives way, and the later takes the stream back at once. A rival says how long ago its latest client came, which needs no clocks to agree. Clients that have gone do not count.
All of a connection's choices must agree, and ages are uncertain by a round trip. So with several choices, the wall clocks decide unless the ages differ by over 100 ms more than that. Beside a gateway of 0e5492c2 the old rules hold.

**Other options.** Wall clocks alone would have made a resume with one choice depend on them, which it never did. Ending a failed choice's siblings in the gateway is not needed, since each gives way by itself.

**The tests.** Those of `tools/sim/tests/sampling/duplicates.rs`. Three of the four fail with the old rule. `of_two_duplicates_with_several_choices_one_completes` now gives its connections their times, as the HTTP server does.

**The cost.** About 80 bytes for each request, and one more field in a reply. A resume with several choices no longer pauses for a second.

**What is left.** With one choice, the earlier can win if the two came within a round trip. With several, it can if they came within 100 ms and the clocks are wrong by more than the time between them.
Both can fail only if the clocks are wrong by over 100 ms, and the two came that 100 ms apart to within a round trip. A request that lay unread in a paused gateway's socket counts as having come when it was read.

**Still open,** as a known issue: `one_duplicate_completes_though_the_clocks_are_wrong_and_they_come_100_ms_apart`.
