# A race that both lost

**Found by** a tester.

**How it showed.** Two bodies raced for one ID at two gateways, with no fault. In 20 to 65% of the races both got `conflict`, and neither was served.

**The cause.** A home records the first body that it hears of, and one home's refusal ended a claim that was waiting. Each body could be first at one home. So a claim that was still undecided was taken for a request that had been served.

**The fix.** A home now says `conflict` only of a request that has ended, or that it is serving itself. Of any other claim it says only which body came first.

- A claim gives way at once to a body that two homes have.
- In a tie, as in a pair or among three bodies, the greater digest gives way. It waits for a silent home for half of its 110 ms.
- Otherwise it asks again at each tick, until those 110 ms are over.

What a grant needs has not changed. A home's refusal is no vote, just as if it had been slow to answer.

**The tests.** `cargo test -p baton-registry -p baton-sim race_for_an_id`. With real processes, both bodies were refused in 33 of 450 races among 2, 3 and 5 gateways, and now in none.

**The cost.** One more kind of reply. A tie delays its winner by up to two ticks, or 40 ms. A `conflict` waits for a second home's answer, and takes up to 110 ms if only one home in reach knows of the running request.

**What is left.** A claim that no home has let through in its 110 ms still gets `conflict`, since its rival may be running. So a gateway that is held up in a tie can cost both bodies the race. That is [the known issue](../../docs/known-issues.md) of a refused claim whose close is late.

The winner's resume can also reach a gateway that still has the loser's claim, and get `conflict` there. [A fix for that was undone](a-rival-that-was-only-young.md).
