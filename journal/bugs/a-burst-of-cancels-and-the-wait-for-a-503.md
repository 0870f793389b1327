# A burst of cancels got 503, and a silent gateway's 503 came late

**Found by** a review of [the cancels' window](cancels-waited-behind-new-requests.md), and an independent check of the promises.

**How it showed.** Of 3,000 cancels at once, many got 503 from an idle table 25 ms away. On a noisy machine, a 503 for a silent gateway took 218 ms.

**The causes.** A tenant had 512 cancels for each round trip, however much room the table had. And a cancel waited 140 ms for its holder, which only a slow table needs.

**The fixes.** For 100 ms after the window first fills, it may double with each round trip, to 2,048. It grows only as far as would give a wait of 50 ms if all of the last wait had been a queue.
The wait for a holder is 110 ms and as long as the table's first answer took, up to the old 140.

**What stays.** At 45 ms a burst has two round trips, so most of it would have to leave before anything is known of the table's load. Twenty gateways that did so would queue 60,000 commands before other tenants' cancels.
Subtracting the shortest round trip does not help, since the queue of other gateways' floods looks the same. So a far table stays a known issue.

**The tests.** `one_tenants_burst_of_cancels_is_confirmed_by_a_table_that_has_room` was an expected failure. The other is `a_silent_holder_is_given_up_sooner_beside_a_quick_table`.

**The cost.** A burst can queue 50 ms of work at the leader, once. A holder that takes 110 to 140 ms now gets its cancel a 503. A machine that stalls for over 85 ms still makes that 503 late.
