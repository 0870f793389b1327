# Opens that waited for a slow table

**Found by** the simulator's seeds with slow and hung disks. A table that is in reach is waited for, and three things went wrong in that wait.

| How it showed | The fix | The test |
|---|---|---|
| A request whose ID had been cancelled, with a 200, stayed open for 0.5 to 4 s while syncs were slow or there was no leader. P2 allows 200 ms | An open that has waited for 60 ms asks every replica whether its ID is cancelled. That needs no disk and no leader. If the replica's time is old, the request is only refused | `a_cancelled_id_is_refused_in_time_by_a_table_that_is_slow` |
| While most disks hung, heartbeats were answered, so a request with no ID was refused where it could be served unlogged | A table that has answered no command for 3 s is out of reach. The request is then too late for `busy`, and is not refused for that | `a_table_whose_disks_all_hang_counts_as_out_of_reach` |
| That refusal was `busy`, after 4 s. P5 allows `busy` 2 s | It is `unavailable`. Only a refusal at once is `busy` | The seeds from 4,000,000,000,000 |

**Wrong guess.** The first fix made every refusal by a slow table `unavailable`. But the same error also turned a flood away at once, which must be `busy`. They are now two errors.

The lookup first came after 120 ms. Two seeds in 2,000 then lost the table just as it left, and the refusal came at 214 and 225 ms.
