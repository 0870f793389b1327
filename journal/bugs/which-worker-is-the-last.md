# Too many workers counted as the last

**Found by** a review of the simulator's judge against [the rules of the model](../../docs/workload.md), and an independent check of operators' tools.

**How it showed.** Only a model's last worker may do both stages of an attempt. But so did any version's last, and one whose peers were healthy and only not linked.
A stray worker with other weights answered 40 of 40 requests after its gateway restarted, and while one of the proper pair drained.

**The cause.** A gateway counted the workers with each set of weights that were answering at that instant.

**The fix.** For a new answer, a worker is the last only if the gateway calls every listed worker of the model, and each other is dead, draining, silent, or has had no link for 500 ms.
If no other worker has ever reached its NIC, it has never had a peer. Two listed workers that the gateway has not met then outnumber it, as two with other weights do.

The judge holds a request's first attempt to the model's last worker, and no longer excuses a link that has only just broken.

**What is left.** A worker still does both stages beside a healthy one in these cases.

| Case | Why it stays |
|---|---|
| The answer has begun, and no other worker that the gateway calls has its weights | No other in reach could go on with it, and it would be lost |
| The others are paused, cut off from that gateway, or off the list and out of reach | No gateway can tell those from dead ones |

The judge sees neither the list nor whether an answer has begun. So it counts only a version's workers for every later attempt, and not those that a gateway has chosen to hang up on.

**The cost.** Two lone workers with different weights serve no new request, as in 0e5492c2. Nor does the one survivor of a fleet that is too large for a gateway to call all of it, until the dead leave the list.
A stream can pause for 500 ms more when its other worker's link breaks or falls silent.

**The tests.** `a_versions_last_worker_does_both_stages_only_of_its_own_answers`, `a_worker_is_not_the_last_while_anothers_link_has_only_just_broken`, `nor_while_some_are_listed_that_this_gateway_does_not_call`
and `a_new_gateway_that_reaches_one_worker_of_three_uses_it_only_if_it_has_had_a_peer`.

**Still open,** as a known issue: `the_one_survivor_of_a_large_fleet_serves_while_the_dead_are_listed`.
