# A gateway was ready before it was in service

**Found by** one failure of `a_table_that_is_not_yet_confirmed_takes_no_gateway_out`, which had passed in the two runs before.

**How it showed.** Just after its start, a gateway passed `/health/zone` and then failed `/in-service`.

**The cause**, by reading. The first asks whether it is ready now. The second asked whether a tick had yet seen it ready. The failure was not reproduced.

**The fix.** The second also passes if it is ready now. The test is unchanged.

## The same race, the other way

A gateway that lost its workers within a tick of becoming ready left the Service again, since the tick never saw it ready. `a_gateway_stays_in_the_service_for_cancels_while_it_has_no_worker` showed that
in at least one of five runs on a busy machine. Now whichever check sees a gateway ready notes it.
