# A grant that came late

**Found by** reading, and then shown in the model. No run of real processes has shown it.

**How it showed.** A gateway was granted an ID while its link to one home was down, and then turned its request away. On its next link it told that home of the grant.
That word was slow, and meanwhile a second body was granted the ID with that home's vote. The home then forgot the second body, and voted for a retry of the first. **One ID was served with two bodies.**
It takes two slow links as well as the broken one, and no random walk had come upon it.

**The cause.** Word of a grant made a home forget any other claim, as one that could never be granted. That is so only while the granted claim is open, and it may have been closed by the time that the word arrives.

**The fix.** A home still records the granted body. But it keeps the claim that this displaces until that one is closed, and votes for neither meanwhile, as it does [beside an ended request](a-minute-that-was-only-guessed.md).
If the displaced claim was served, its ID is remembered like any other.

**The test.** `cargo test -p baton-registry late_word_of_a_grant`.

**The cost.** Such a home refuses the granted body's retries until it hears that the other claim is closed. That is one trip, unless the other's gateway [is paused or cut off](../../docs/known-issues.md).
