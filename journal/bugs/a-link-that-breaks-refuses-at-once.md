# A link that breaks refuses requests at once

`baton chaos bit-flips` breaks each of a gateway's links to the replicas about five times a second, and allows 11 refusals in about 1,100 requests. With 14b02db1 it had 0 in each of four runs. Once tokens waited for the table, it had 20 to 65.

The refusals of one gateway all ended in the same millisecond, some after a wait of only 20 ms. A silent link stays in reach for 85 ms, but a broken one was out of reach at once.
So an instant in which two or three links were being dialled again refused every request that had no token yet, or made it unlogged.

A link that breaks now counts as a heartbeat with no answer, until another is answered. The test is `links_that_break_leave_the_table_in_reach_for_as_long_as_silent_ones_would`.
Six runs then had 2 to 25 refusals, on four cores of a machine that was far busier than before. Some of those came after the last flip.
