# A deadline that waited with its request

**Found by** fresh seeds of the simulator, about one in 12,000. One is 700000004605.

**How it showed.** A request with a deadline of 11 ms got its `timeout` after 346 ms. Dozens of other bodies had just come with its ID.

**The cause.** A request is held back until the table has judged the body before it, and those are judged one at a time. Its deadline was set only when it was let go.
The same held for one that waits for its tenant's limit.

**The fix.** A request that is held back has its deadline from its arrival.

**The test.** `a_deadline_holds_while_its_request_waits_behind_other_bodies`.

**The cost.** None.
