# A healthy gateway stepped aside

**Found by** an independent reading of [the rule for stalls](../a-gateway-that-stalls.md), before any release had it.

**How it showed.** With no fault, one of two gateways had 100 to 900 streams. It failed every check of `/health/zone`, while its main thread waited for a core 1% of the time at most.

**The cause.** The shell noted when its next tick was due before it had sent the table's batch, so that time was always now. The ordinary wait for the next tick then counted as a stall.

**The fix.** A tick is due at the earliest time that the shell has asked its driver for, which is what the timer is set to.

**What it spoiled.** The first runs of `tools/scale/stalls.py` were flattered, since their loaded gateway left whether or not it was stopped.

**The test** is `a_gateway_that_only_has_streams_stays_beside_an_idle_one`.
