# Two followers raced for a stream again and again

**Found by** the simulator's first sweep of answers in the table: about one seed in a hundred of those that trouble gateways.

**How it showed.** Two gateways read an answer whose writer had died. It then gained about one token in each of 0.5, 1, 2, 4 and 8 s.

**The cause.** Both began a run after the same wait, and asked the decode for the stream. The first had it, appended a token, and lost the stream to the second, so it followed.
Its append won, so the second followed too. Each then took the other for the writer, and both doubled their waits alike, so they met again.

**The fix.** Only the table ends a run. A gateway that loses its stream keeps its run, watches the log, and then prefills. So every race has one winner.

**The test.** `followers_that_race_for_a_stream_leave_it_to_one_of_them`.
