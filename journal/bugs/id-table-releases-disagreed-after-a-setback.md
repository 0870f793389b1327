# ID table: replicas of two releases disagreed after a setback, and a retry got a second text

**Found by** an independent check of the ID table.

**Symptom.** Within the 61 s after a table had gone back, one replica was rolled back to 0.2.0 and came to lead. It served a retry that the other four applied as `Restricted`. Once it was lost, the next retry got another text.

**Cause.** An open consulted `Head::setback` under rules 3 too. A copy at 0.2.0 has no such field.

**Fix.** An entry under rules 3 clears it. Ignoring it would not do: when the rules rose again, a replica that had copied from 0.2.0 would lack it. The exemption for a holder now needs rules 4 too.

**Cost.** A rollback ends the trouble that the setback reported, and the answers from before it are served during the rest of the wait. Other IDs still wait.

**Test.** `when_the_rules_go_back_no_outcome_depends_on_a_setback`.
