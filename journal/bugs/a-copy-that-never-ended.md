# A replica's copy never ended

**Found by** an independent check of zones.

**How it showed.** At 3 Mbit/s, a table of 1.7 MB was not copied after 76 s and 27 MB. It now takes 5 s and 1.9 MB.

**The cause.** A piece of 256 KB was asked for again after 400 ms, and both sides gave up after 1 s, or 512 MiB of log.

**The fix.** Pieces are sized to add 40 to 80 ms to a round trip. One is asked for again only while its donor's hellos arrive without it. A taker's hello names its copy, so the donor holds that and all keep the log for it, through 15 s of silence. The log's bound grows with the table.
A copy-on-write table would free the donor, but under load it would copy gigabytes at once on Raft's thread.
The new random test first failed 27 of 800 seeds. It had been written with the fixed bound on the log, as the older tests have it, and so showed the bug itself.

**The test.** `a_copy_ends_on_a_slow_link` and `a_copy_goes_on_after_each_stall`.

**The cost.** Up to 256 bytes more of log for each ID while a replica is behind. A donor whose taker dies is unready for 15 s. Raft's messages are 32 KB, and not 256; the effect on speed was not measured.
