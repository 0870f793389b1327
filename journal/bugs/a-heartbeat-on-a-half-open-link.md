# A heartbeat on a half-open link

**Found by** one seed in about 4,000.

**How it showed.** A firewall rejected a gateway's links for half a second, just after it had started. It refused requests for 1.5 s more after that had healed.

**The cause.** Only the replicas' replies were rejected, so only their ends of the links were closed. The gateway sent nothing while a heartbeat was unanswered, and gave the links up after 2 s.

**The fix.** It sends that heartbeat once more after 0.5 s, which finds a closed end at once.

**The test.** Seed 6,077,011,184, in `seeds_that_once_failed_pass`. No scripted world has it.
