# A gateway flooded its decode with echoes

**Found by** a sweep of the simulator, in which seed 512001903480 never ended. No release had it.

**How it showed.** A sampled stream's holder was lost, and a new table formed. One gateway then sent 850,000 echoes for two streams in 0.6 simulated seconds, and more in each tick. It was not run on real processes.

**The cause.** A stream in doubt asked its decode for an echo whenever it was looked at, which each reply does. Since [backups](a-sampled-answer-died-with-its-zone.md) it also needs its holder's word, so the reply left it in doubt. Each tick added one more echo to those that were going round.

**The fix.** A stream asks at most once in 10 ms. To ask only while an echo could help would need each reason for doubt to say so, and the next new one would bring the bug back.

**A wrong guess.** The first test waited for a step that never ends, and passed, since a gateway reads only so many events in a round. It now counts the echoes.

**The test.** `a_stream_that_waits_for_its_holder_under_a_new_table_does_not_flood_its_decode` had 153,344 in 3 s.

**The cost.** A second proof can come a tick later.
