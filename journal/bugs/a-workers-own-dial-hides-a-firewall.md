# A worker's own dial hides a firewall

**Found by** an independent check of the fixes to roles and shares.

**How it showed.** A firewall blocked the NICs' ports, and the decode started 7 s before the prefill. It and the gateway passed `/health`, and every request got `busy`. That breaks F14.

**The cause.** A worker that is alone for 5 s dials its own NIC, and then counts as reached for life.

A request that it served alone did the same, so leaving out the dial would not have been enough.

**The fix.** A sender names its pool in a connection's terms, so a NIC can tell its own worker's from another. A worker that has reached only itself goes on saying that it is unreached, with a new field.
That is enough while it works alone. A second worker is asked to dial it as soon as it has said its welcome.

**The cost.** When the second worker comes, `/health` fails for the moment that its dial takes. A greeting over TCP has one more round trip.
A sender of 0e5492c2 greets without terms, so a connection that ends before them counts as another's. A worker's own can do that, if its first transfer is cancelled within that round trip.

**The tests.** `a_nic_that_only_its_own_worker_has_reached_is_dialled_by_the_next_to_come` and `a_nic_tells_its_own_workers_sender_from_another`. No test has a worker dial itself over RDMA.

**Mended later.** A connection that ended before its terms counted as another worker's, for the sake of senders of 0e5492c2, which no node accepts any more. It now counts as nobody's. `a_connection_that_ends_before_its_terms_is_not_taken_for_anothers` was a known issue, and passes.
