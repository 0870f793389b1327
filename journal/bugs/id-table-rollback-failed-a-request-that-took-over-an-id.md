# ID table: a request that took over an ID got 503 if a replica was rolled back

**Found by** an independent check of the ID table.

**Symptom.** Another body had opened an ID that was past its minute. A replica was rolled back during its prefill. It got 503 after 4.8 s, and its retry `conflict`.

**Cause.** The return to rules 3 dropped the record's successor, under its holder.

**Fix.** The successor takes the ID, as it would have done at its open under rules 3. Dropping it had been meant to match a copy at 0.2.0 from before that entry, and [there is no such copy now](id-table-rolled-back-replica-aborted.md).

**Cost.** If that request is then refused, the ID's earlier answer is gone, as in 0.2.0.

**Test.** `when_the_rules_go_back_no_outcome_depends_on_what_an_old_replica_lacks`, which used to demand that the holder's append lose.
