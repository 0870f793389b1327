# A close that waited

**Found by** a tester.

**How it showed.** Two bodies raced for one ID among four or five gateways. If the served one resumed within 0.2 s, it got `conflict` in 1% of tries.
And a gateway that was paused within 0.1 s after an answer kept its ID for the whole pause, well past its minute.

**The cause.** To save a write, a claim's close waited up to 200 ms for another call to travel with. Until it came, a home took the claim for open, and refused every other body.

**The fix.** A close is sent at once.

**The test.** `cargo test -p baton-protocol waits_for_no_other_call`. The simulator never delayed a close, so it could not show this.

**The cost.** Up to one more write to each of an ID's homes for each request. The number of messages is the same. It was not measured.

## What is left

A close still takes a trip to arrive, and a gateway that is cut off or paused before it is sent cannot send it. Both are [known issues](../../docs/known-issues.md).

The same tester saw both bodies of a race refused, which had [another cause](a-race-that-both-lost.md).
