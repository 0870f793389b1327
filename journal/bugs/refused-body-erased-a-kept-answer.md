# A refused body erased its ID's kept answer, which then got `expired`

**Found by** an independent check of answers, on real processes.

**How it showed.** An answer was past its first minute in an almost empty table. Another body came under its ID and got `busy`. The first body then got `expired`.

**The cause.** The table buried the old answer when the new body was opened, before any worker had admitted that.

**The fix.** The new body's answer waits in the record as its *successor*, with no log. It takes the old one's place at its first append, or when a hold that was admitted closes. If every hold is refused, it is dropped.
Keeping the old answer aside instead would have given a record two logs, and changed snapshots and views.

**Its cost.** Eight bytes in each record, and the table's rules 4. The old body waits while the successor is undecided, as a third body does.

**What is left.** A body with several choices can still be refused after its first choice has a token, and the kept answer has gone by then. That needs a body to be admitted as one.

**The tests.** `a_body_that_is_refused_leaves_its_ids_kept_answer`, and `a_kept_answer_goes_once_another_body_has_a_token_or_was_admitted` for the other side.
