# ID table: a replica panicked on a wrong Raft message, or an entry that it could not apply

**Found by** a review of the code. A fuzzer then made a replica panic in 18 places, 13 of them in the Raft library.

**Symptom.** None was seen in a fleet. But a message with the wrong sender, a kind that only the library's own node may send, or entries with a gap ended its receiver. An entry that could not be decoded ended every replica that applied it, at every start.

**Cause.** Any message went to the library, which trusts its peers. Applying used `expect`.

**Fix.**

- `replica/vetting.rs` drops a message unless its kind is one of the nine that replicas send, its sender and receiver are those of its link, and its numbers and entries are in order. `Consensus::step` drops a vote that was never asked for, and an acknowledgement of entries that were never sent.
- A replica that cannot apply an entry stays up with no vote, keeps its disk, and says why on `/health`. Skipping the entry would give it another table than the others have. Emptying itself would lose the table if all of them did so. One that cannot read a copy gives that up, and says so.
- A command whose lease is missing gets a refusal.

**What stays.** `Records` still panics if a place has no record. No command names a place: only the table's own indexes do, and they change with the record. A refusal there would hide that one replica's table differs from the others'.

**Cost.** One pass over each message's entries.

**Tests.** `no_raft_message_makes_a_replica_panic` and `a_replica_that_cannot_apply_an_entry_stays_up_with_no_vote_and_says_why`, which both failed before. The first has since passed 20,000 further seeds. `no_entry_makes_the_table_panic_or_leak_its_room` now also draws rules, orders, and batches that end a lease between two commands. It has found nothing.
