# `stop` cut an answer that then broke its `regex`, with 200

**Found by** a comparison of the manual with the promises of an earlier release.

**How it showed.** With the `regex` `yes please\.` and the `stop` ` pl`, a client got `yes` and `finish_reason: "stop"`, just as if the answer were whole. So with a `choice` and a `grammar`.

**The cause.** The engine knows nothing of `stop`, and the gateway checked only JSON after one.

**The fix.** What `stop` leaves is checked like any content, and is served if it keeps to its constraint. Only the engine can read a `grammar` or a structural tag, so a text of theirs that `stop` cuts is always `invalid_answer`.

**The cost.** That also fails a cut text which its `grammar` happens to allow, which 0.2.0 served. That is a known issue. The fix is to ask the engine whether the grammar may end at the cut, which may lie within a token, and takes a new message, also for a replay that has no engine. A 400 for `stop` beside a `grammar` would have refused the answers in which it never matches.

**The test.** `text_that_stop_cuts_is_served_only_if_it_is_known_to_keep_to_its_constraint`.
