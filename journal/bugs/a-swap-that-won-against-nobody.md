# A swap that won against nobody

**Found by** an independent check of clients' histories, with an engine that samples.

**How it showed.** Gateway B took an answer over from A and ended it, while A's client stayed. A was cut off from the table for 64 s, or the table was lost. A then went on, so one ID had two endings, each with status 200.

**The cause.** A gateway that is detached lets a swap decide, since its rival may never have swapped. But A's own report had put its old version into an empty record, so that swap could only win.

**The fix.** A win counts if the record is unbroken since the last proof that nobody else had the log. The decode's echo is that proof, and now carries when it was sent, and not a table's name.
Without it, the answer ends with an error if the gateway was away for a rival's whole minute. After a shorter absence the rival's record is still there, or its gateway restores it.

**A wrong guess.** The first version also failed any unproven win after a detach. The simulator then lost both of two duplicates whenever the second's swap was lost with the table, and every answer whose decode restarted then.
A cannot tell that from a rival that won and died with the table. So that case stayed open at first: it takes a lost majority, a dead gateway, and a client that reads on from its first connection.

A second independent check found that the fix failed every paused stream after a minute's outage, since those have no stream to echo behind. They now ask for their own parked log, whose count of takeovers is the same proof.
It also lost a stream whose decode paused just as the table returned. A stream now echoes every 5 s of an outage, and only a minute since its last proof counts.

**The tests.** `a_stream_does_not_go_on_once_its_rivals_minute_may_be_over`, `a_stream_outlives_its_decode_just_as_the_table_returns_from_a_long_outage` and `paused_answers_outlive_an_outage_of_the_table_of_over_a_minute`.

**The cost.** An answer fails if its gateway has reached neither the table nor its stream for a minute, and its decode cannot then vouch for the log.

## A rival that died with the table

A can tell the two cases apart after all, if it knows whether any gateway is missing. Each renewal now lists the gateways, and A compares the lost table's list with the new one's (`roster.rs`).
A win is in doubt only if a rival is known to have had the log, the record has been broken since, and a gateway is missing.

The first version then ended the answer. Seeds 12000000020 and 712000000043 failed it: the rival had adopted the running stream, so its whole ending lay on the decode. In that case A now drops its own log, and takes the decode's.
A rival that took a parked log, or A's own, began a stream that nobody can find. That answer ends with an error, even if the rival delivered nothing.

**The tests.** `a_stream_does_not_go_on_once_its_rival_has_died_with_the_table`, `a_stream_gets_the_ending_of_a_rival_that_has_died_with_the_table`, and for the other side `a_stream_goes_on_if_its_rival_never_won_and_has_reached_the_new_table`.

**Still open.** If the decode is lost too before it tells A, no live process has any trace of the rival. A sees just what it sees in `a_stream_with_no_rival_outlives_the_table_its_decode_and_another_gateway_together`, so any rule that ends the one loses the other.
Nor does A learn that a rival moved the stream that it had adopted. The decode could say so, and does not yet.
