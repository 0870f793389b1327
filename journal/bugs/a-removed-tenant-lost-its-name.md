# A tenant that was just removed lost its name in the usage log

**Found by** an independent check of the usage log, from reading.

**How it showed.** It was never seen on real processes. A line would have had a pseudonym, which nobody can bill.

**The cause.** A request's tenant is named a moment after its key is looked up, and the file of keys may change in between.

**The fix.** The names of the file before are kept too.

**The test.** `a_tenant_that_is_removed_just_after_its_key_was_looked_up_keeps_its_name`.

**The cost.** The memory of one more list of tenants.
