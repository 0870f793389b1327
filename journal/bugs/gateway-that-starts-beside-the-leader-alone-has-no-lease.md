# Gateway: one that starts beside a shard's leader alone gets no lease

**Found by** the simulator's seeds 10410000321 and 4000410000314, at 54c557eb.

**How it showed.** In the first, requests got `unavailable` for 8 s from a gateway whose link to the leader was sound. In the second, a request with no ID was served unlogged.

**Wrong guess.** 0f1e5814 had just changed when a broken link counts as in reach. But the links that mattered had never been up.

**The cause** is one. Each gateway had restarted behind a partition, and reached the leader but not a majority: one replica of three, and two of five. [Only a majority of the addresses chooses a table](gateways-exit-when-one-replica-address-is-reused.md), so it never asked for a lease. A gateway that has its lease needs only the leader, and 0.2.0 needed no more to get one.

**Why it is open.** To believe a lone leader would bring that worse bug back. A reused address can lead to another table's leader, and a lease there would serve cancelled IDs and second texts. A gateway cannot tell the two apart by what a replica says today.
A leader that also named its voters' addresses could be believed, if they were the gateway's own. That needs a new field on the wire, and nodes that spell addresses alike. We have not tried it.

**The tests**, expected to fail, are `a_gateway_that_starts_beside_the_leader_alone_serves_ids` and `a_gateway_that_starts_beside_the_leader_alone_logs_its_answers`. The judge has no excuse for it, so a sweep can still meet it.
