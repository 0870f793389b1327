# In a grid, caches went to old workers

**Found by** [upgrading](rows-that-shift-in-an-upgrade.md) 675 workers on real machines.

**How it showed.** Hundreds of copies ended after their source had gone.

**The cause.** We read three causes in the code, and have no trace from those machines. A gateway chose only among its neighbours, and few new workers are among those. It did not know whom other gateways had chosen. And it hung up on a source that left its rows, which that took for a refusal.

**The fix.** A gateway dials any worker that was listed after the source, and keeps both links. A worker that has lately taken a cache refuses another, unless nobody else is left. A draining hub sends a late entry back, and a hub redirects one that was on its way.

**The tests.** `a_cache_goes_to_a_new_worker_in_other_gateways_rows_before_an_old_one_in_its_own` fails if successors come only from a gateway's neighbours. It tests one gateway's choice.

No test of a fleet shows this bug. `every_worker_of_a_grid_finds_a_successor_of_its_own_when_all_drain_at_once` has the same hits either way, with pools of 5,500 to 13,000 pages and 8 to 64 gateways. Half of its workers are new at once, so we believe that any gateway's rows have enough. The fix is unproven at the size that showed the bug.
