# Dead replicas that looked like a table

**Found by** the simulator's seeds 500000003300 and 500000005197.

**How it showed.** One replica restarted, and another was cut off for almost 10 s. The survivors gave the table up a second apart, and the new one came over 12 s after the restart.

**The cause.** No table is founded while a majority of another's voters have called in the last 2 s. The first survivor's old process still counted, though the second had long heard its successor.

**The fix.** Such a process counts for only 1 s once a replica of its own table hears another in its place. That replica gives the table up after as long.

**Another option.** A replica could say that it is giving up. But it drops its links as it does, so the message may be lost.

**The tests.** Both seeds, in `seeds_that_once_failed_pass`, and `a_keeper_is_forgotten_sooner_only_if_its_own_table_hears_its_successor`.

**The cost.** Where two lists of replicas overlap, a voter of the old one that is silent for 1 s, and not 2 s, no longer holds a new table back.
