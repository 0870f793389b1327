# A slow copy was taken for a hung engine

**Found by** putting a sleep into the connector's copy. At 3 s a prompt was copied three times, and stalled every decode. At 8 s it was barred as harmful.
No sleep is needed for that: 32,768 tokens of an 8B model took 1.9 s to copy in on a CPU, and 3.9 s to copy out into a new pool.

**The cause.** Copies run on the model's thread, and the worker's only sign of life was a token from that thread. A decode also copied every prompt that had arrived in one step.

**The fix.** A copy that has lasted 0.25 s tells its sidecar each time it has got further, and a sidecar counts the progress of transfers that have lasted 0.5 s. The worker reads both from every rank's sidecar, which is another process.
A copy's progress shows that the engine lives. A transfer's keeps only streams with no token waiting, since it goes on beside a hung engine. Quick ones count for nothing, or a busy worker would never give a stream up.
A decode copies for 0.1 s in each step, shortest prompt first, so its other streams go on.

**What was not chosen.** A longer timeout finds real hangs later, and fails again at a larger prompt. A thread for copies would free the steps wholly. But on a GPU it needs a stream of its own, ordered against the last owner of each block,
and an abort must then wait for it. None of that could be tried on a GPU. With turns, no copy is under way between two steps.

**The tests.** `test_gateway_copies.py`: copies of 10 and 30 s are made once, other streams go on, and a copy that stands still is found. `a_slow_copy_is_waited_for_until_it_stands_still` has the worker alone.

**What stays.** A copy out of vLLM's blocks still ends within its step. One piece of a copy, which is 64 blocks of one layer, must take under about 1.5 s.
