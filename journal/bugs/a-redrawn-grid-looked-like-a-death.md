# A redrawn grid looked like a gateway's death

**Found by** an independent check of zones and large fleets.

**How it showed.** In a rolling restart of 120 decode workers, 4 of 19 and 2 of 54 stayed idle for 5 to 31 s before they exited. That broke D1.

**The cause.** Each change of the list redraws the grid, and a gateway hung up on the workers that had left its rows. A worker cannot tell that from a death, and so stays 30 s for that gateway's clients.
The workers of streams that a gateway had taken over were left in the same way.

**The fix.** A gateway keeps such a link until its last log there has expired, and then says goodbye. Meanwhile a draining worker hears from it, as from any gateway, and exits at once.
None of 106 drains now took over 0.8 s.

A goodbye at once would be simpler. But if that gateway then died or drained, the worker would have a sampled answer's last copy, and would exit with it. Over a link that is kept, it sees the death, or is told to stay.

**The cost.** Such a link lasts 65 s after its last stream. Links to caches give way to it. A gateway that is past its limit of 900 links even so, as after a large zone's loss, hangs up as before, and a drain within the next 30 s then waits.

**The test.** `a_worker_that_leaves_the_gateways_rows_is_told_goodbye_once_its_logs_have_expired`.

**Still open** past the limit of links. Keeping the link would break that limit, and an early goodbye could lose an answer, where the wait loses only time. `a_gateway_that_is_past_its_limit_of_links_says_goodbye_too` is expected to fail.
