# Cancels: a request outlived its cancel's 200 by a second

**Found by** an independent check of clients' histories.

**How it showed.** One gateway's packets to the replicas were 700 ms late. A request waited there for its open, and ended up to a second after its cancel had got 200 elsewhere.

**The cause.** The table tells only holders of a cancel, so a slow open looks its ID up. It was refused for an unanswered lookup only if a link had broken. Otherwise the outcomes of earlier commands showed the table to be in reach.

**The fix.** An open waits only while its own last lookup is answered within three checks, which are 20 ms apart. Lookups have rounds, so that a late answer to an earlier one counts for nothing. The case for broken links is gone.

**The cost.** A gateway whose round trip to every replica is over 60 ms refuses requests with an ID whose opens take over 120 ms.

**The test** is `a_cancel_ends_a_request_in_time_at_a_gateway_whose_calls_are_slow`, which failed before. On real processes the last of 190 requests then ended after 0.17 s.
