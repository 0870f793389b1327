# Cancels: a request outlived its cancel's 200 by a second

**Found by** an independent check of clients' histories.

**How it showed.** One gateway's packets to the replicas were 700 ms late. A request waited there for its open, and ended up to a second after its cancel had got 200 elsewhere.

**The cause.** The table tells only holders of a cancel, so a slow open looks its ID up. It was refused for an unanswered lookup only if a link had broken. Otherwise the outcomes of earlier commands showed the table to be in reach.

**The fix.** An open waits only while one of its own lookups, sent within the last eight checks, has been answered. Checks are 20 ms apart. A lookup names its check, so that a late answer counts for no more than it is worth.

**A first try** gave each lookup only 60 ms, which also replaced the case for broken links. An independent check then showed a gateway with round trips of 60 to 110 ms refusing up to 95% of requests, while it stayed in the rotation.
`a_gateway_that_is_near_enough_to_stay_in_the_rotation_refuses_no_request` guards that. The limit went from 120 ms to 160, and the test of this bug from 150 to 165, of the promised 200.

**The cost.** A gateway whose round trip to every replica is over 100 ms refuses requests with an ID whose opens take over 160 ms.

**The test** is `a_cancel_ends_a_request_in_time_at_a_gateway_whose_calls_are_slow`, which failed before.
