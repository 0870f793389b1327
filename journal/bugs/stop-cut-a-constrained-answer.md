# `stop` cut an answer that then broke its `regex`, with 200

**Found by** a comparison of the manual with the promises of an earlier release.

**How it showed.** With the `regex` `yes please\.` and the `stop` ` pl`, a client got `yes` and `finish_reason: "stop"`, just as if the answer were whole. So with a `choice` and a `grammar`.

**The cause.** The engine knows nothing of `stop`, and the gateway checked only JSON after one.

**The fix.** What `stop` leaves is checked like any content, and is served if it keeps to its constraint. Only the engine can read a `grammar` or a structural tag, so at first a text of theirs that `stop` cut was always `invalid_answer`.

That also failed a cut text which its `grammar` happens to allow, which 0.2.0 served. So the ending of such an answer now waits for a renderer, which follows the content through the grammar in [a trial's process](../../python/baton_kv/trials.py).

| Other options | Why not |
|---|---|
| Ask the engine | The cut may lie within a token, it takes a new message, and a replay has no engine. A replay has just been rendered |
| Mask a `stop` string where the grammar may not end | It changes the answer |
| Compile the grammar in the gateway | It can crash the process that does |
| A 400 for `stop` beside a `grammar` | It refuses the answers in which that never matches |

**The cost.** Such an ending comes one trial later, at each resume too. With no renderer it waits for a minute, and is then `unavailable`. No other answer makes the call.

**What stays.** Content beside a call is not all of the grammar's text, and a text does not show which tokens spelled it. Those still fail, as does any with a renderer of 0.2.0.

**The tests.** `text_that_stop_cuts_is_served_only_if_it_is_known_to_keep_to_its_constraint`, `the_ending_of_a_text_that_stop_cuts_under_a_grammar_waits_for_its_verdict`, and on vLLM `test_text_that_stop_cuts_is_served_if_its_grammar_may_end_there`.
