# A gateway was ready before it was in service

**Found by** one failure of `a_table_that_is_not_yet_confirmed_takes_no_gateway_out`, which had passed in the two runs before.

**How it showed.** Just after its start, a gateway passed `/health/zone` and then failed `/in-service`.

**The cause**, by reading. The first asks whether it is ready now. The second asked whether a tick had yet seen it ready. The failure was not reproduced.

**The fix.** The second also passes if it is ready now. The test is unchanged.
