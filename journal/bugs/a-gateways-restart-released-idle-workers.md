# A gateway's restart turned a quiet fleet to prefill

**Found by** an independent check of [the stable grid](../a-stable-grid.md), before any release had it.

**How it showed.** Three of 30 decodes had been released. A gateway restarted, and then only one to four decoded. The next burst had pauses of 0.3 s.

**The cause.** New workers are released in the same proportion as the known ones. A gateway that had just started took every idle worker with no stage for a new one, so all that it knew were released.

**The fix.** No worker is new until the gateway has met its first list.

**The test** is `a_gateway_that_starts_takes_no_idle_worker_for_a_new_one`, which failed before.
