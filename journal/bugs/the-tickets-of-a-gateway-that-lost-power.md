# The tickets of a gateway that lost power

**Found by** the simulator's seed 700000022098.

**How it showed.** For 20 s an idle decode with eight pages refused everything, and resumes got `unavailable` four times each.

**The cause.** A gateway lost power just after it had been granted two tickets. The worker had nothing more to send it, so its kernel never found the link dead, and the pages waited for the tickets' lease.

**A wrong guess.** It looked like a resume that finds a full pool, which may be refused. But no stream was running.

**The fix.** A gateway that runs pings any worker that has been quiet, so a worker that has sent one nothing for 2 s knows that it is frozen or lost. When the worker refuses another gateway, it takes that one's tickets back, as if they were preempted.
They are fenced as after any cancel. A worker in front of a vLLM reports its load ten times a second while it has work, so its kernel finds out in 5 s.

**Another option.** The worker could send something, and let its kernel give up. That takes 6 s, which is longer than a resume may wait, and it misses a frozen gateway.

**The test.** `the_tickets_of_a_gateway_that_has_lost_power_keep_no_other_request_out`.

**The cost.** A gateway that is frozen for over 2 s beside a full worker begins those transfers again. Each reply costs a worker one lookup.
