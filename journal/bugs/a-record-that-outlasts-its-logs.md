# A record in its grace outlasted its logs

**Found by** an independent check of [the grace period](an-answer-expires-while-the-table-is-away.md).

**How it showed.** 170 s after a zone died, up to 3 of 8 resumes got `unavailable`. And while an idle gateway was dead, an ID whose answer had been read whole got `unavailable` for as long as it was retried, once its nodes had restarted.

**The cause.** The table keeps a lost gateway's open answers for 30 minutes, but their backups followed only the fleet's shorter grace. And the table cannot tell that a log is gone for good.

**The fix.** A sampled backup that expires with no word of its end is kept for 30 minutes more. It is the first to make room, so it costs memory only within the old limit.

**The test.** `the_backup_of_a_lost_gateways_stream_lasts_as_long_as_its_record`.

**What is left.** No fix was built for these:

- `an_id_is_free_after_its_minute_though_its_answer_was_lost_in_its_grace`. To begin anew when no log is found would give a second text to a client that could not retry. To give no grace to an answer that was written whole would do so to one whose last packets were lost. So it stays an error.
- `an_answer_has_its_grace_beside_a_replica_of_the_last_release`. All replicas must apply the same rules, and those of 0e5492c2 have no grace.

That was [taken further later](a-dead-gateway-kept-every-answer.md).
