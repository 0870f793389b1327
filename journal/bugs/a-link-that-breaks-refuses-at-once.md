# A link that breaks refuses requests at once

`baton chaos bit-flips` breaks each of a gateway's links to the replicas about five times a second, and allows 11 refusals in about 1,100 requests. With 14b02db1 it had 0 in each of four runs. Once tokens waited for the table, it had 20 to 65.

The refusals of one gateway all ended in the same millisecond, some after a wait of only 20 ms. A silent link stays in reach for 85 ms, but a broken one was out of reach at once.
So an instant in which two or three links were being dialled again refused every request that had no token yet, or made it unlogged.

A link that breaks now counts as a heartbeat with no answer, until another is answered. The test is `links_that_break_leave_the_table_in_reach_for_as_long_as_silent_ones_would`.
Six runs then had 2 to 25 refusals, on four cores of a machine that was far busier than before. Some of those came after the last flip.

**That may not be all of it.** In three alternate runs on that busy machine, 14b02db1 had 0, 29 and 3 refusals, and this version 20, 30 and 0. A request with no token is still refused in any instant when heartbeats are late,
even if its open has committed, or it has itself waited only 8 ms. 14b02db1 refused one only after its own open had waited 120 ms.
