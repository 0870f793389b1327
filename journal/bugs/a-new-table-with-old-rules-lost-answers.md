# A new table with the old rules lost answers

**Found by** an independent check of [the grace period](an-answer-expires-while-the-table-is-away.md).

**How it showed.** With one replica of 0e5492c2, two others restarted. Clients retried every 2 s, and 6 of 6 got another text, or were told that their answers were lost.

**The cause.** Under that release's rules a new table refuses retries for 61 s, and renews none. So every answer that had ended expired before its first retry was served.

**The fix.** While such a table refuses IDs, each gateway reports its sampled answers again every 15 s, with a whole minute. Every release's rules take that.

**Options.** Only the IDs that are retried need it. But a gateway that is refused cannot ask a replica of 0e5492c2 whether an answer has begun.

**The test.** `an_answer_outlives_a_new_table_that_has_a_replica_of_the_last_release`.

**The cost.** In such a fleet, those IDs keep other bodies out for up to two minutes more, and stay cancelled for as long if their gateway missed the cancel.

**What is left, and why.** `an_answer_has_its_grace_beside_a_replica_of_the_last_release`. A replica of 0e5492c2 drops a record after its minute whatever an entry says, and all replicas must agree. Only a report renews it, and a gateway that is paused or cut off sends none.
