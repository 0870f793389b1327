# A rival that was only young

**Found by** a tester. [The fix for races](a-race-that-both-lost.md) caused it.

**How it showed.** An ID was used again after its minute, with another body. For the new request's first second, a resume of the old body got `busy` at the ID's homes, where R3 demands `conflict`.

**The cause.** That fix told a resume to try again while another body's claim was under a second old, since that claim might be about to lose. This was a guess: an event id may be of any age, and a home is not told of a grant.

**The fix.** The guess is deleted, and the simulator's judge, which had been changed to allow it, is [as it was](../changes-to-the-tests.md#a-resume-beside-a-body-that-lost).

**The test.** `a_resume_gets_conflict_however_young_the_body_that_has_its_id`.

**The cost.** The older bug is back, as [a known issue](../../docs/known-issues.md). If a client sends a second body with an ID, a resume of the first can get `conflict` until the second's refusal has reached that gateway. With no fault that is 110 ms at most, and a trip. No wrong token is sent.

**What is left to try.** The resume could wait until the other claim is decided. That was designed and not built. A home hears of a close but never of a grant, so the wait could end only on a timer, unless grants were announced.
A request that waits so must also be charged for its memory, and hear its cancel within 200 ms though a claim of its own is still to come.
