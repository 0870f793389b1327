# A worker's own dial hides a firewall

**Found by** an independent check of the fixes to roles and shares.

**How it showed.** A firewall blocked the NICs' ports, and the decode started 7 s before the prefill. It and the gateway passed `/health`, and every request got `busy`. That breaks F14.

**The cause.** A worker that is alone for 5 s dials its own NIC, and then counts as reached for life.

**It is open.** No fix has been tried. Leaving out the dial is not enough, since a request that it serves alone reaches its NIC too. The NIC must tell its own sender from another, and gateways must be told which has reached it. That changes a message.

**The test.** `a_nic_that_only_its_own_worker_has_reached_is_dialled_by_the_next_to_come` is expected to fail.
