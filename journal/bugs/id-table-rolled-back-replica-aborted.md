# ID table: an empty replica of 0.2.0 aborted with `UnknownRules(4)`

**Found by** an independent check of the ID table.

**Symptom.** The changelog's way back failed in 12 of 40 tries, and again at each restart until the disk was emptied once more.

**Cause.** The leader returns to rules 3 when it hears the replica's hello. But the copy comes from a follower, which might not have applied that far. So entries of rules 4 followed the copy. The copy itself could also hold state that 0.2.0 does not read.

**Fix.** A donor gives a copy only if its table follows rules that the taker's hello names. For a taker of an earlier release it must also have applied what its leader last reported, since a table that is far behind may be from before the rules rose.

**Cost.** Such a copy begins a commit later, and not at all while the leader cannot hear the taker.

**Test.** `a_replica_that_is_rolled_back_gets_no_copy_from_before_the_rules_went_back`.
