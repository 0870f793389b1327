# A worker between two models

**Found by** seed 703210000186 of the simulator. It fails at b867a9ef too.

**How it showed.** One worker was given both stages of a request, though another of its model had just welcomed the gateway. The answer would have been right.

**The cause.** A worker whose welcome names another model than the list does leaves its router at once, and joins the right one at the next tick. For up to 20 ms, that model's other worker passed for its last.

**The fix.** That router is told at once that it lacks a link. Dealing the list again for each welcome would cost a large fleet too much.

**The test.** `a_worker_is_not_its_models_last_once_another_has_welcomed_the_gateway`.
