# A gateway that reached one replica showed no trouble

**Found by** an independent check of the operator's tools.

**How it showed.** Two of a gateway's three `--ids` were mistyped. It passed `/health`, logged nothing, and `baton status` passed. Once the third replica was killed, it refused every request with an ID.

**The cause.** A gateway needs only one replica, and reported only whether it had the table.

**The fix.** A place in its list where no replica of its table has answered for 3 s is a trouble, which is logged, counted in `baton_troubles`, and named by `baton status`.
Comparing lists in `baton status` would have missed a firewall, and would have blamed two names for one address. `/health` still passes, or one lost replica would fail every gateway's.

**The cost.** While a replica is down, `baton status` has a second line about it, and after a minute `BatonNodeInTrouble` fires for every gateway.

**What is left.** Two different names for one replica count as two replicas: `a_gateway_that_lists_one_replica_under_two_names_has_a_trouble`.

**The test.** `a_replica_that_a_gateway_cannot_reach_is_a_trouble_until_it_can`.
