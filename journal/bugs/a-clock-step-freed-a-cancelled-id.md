# A step of the clock freed a cancelled ID

**Found by** an independent check of operations. Another found the form with a pause.

**How it showed.** A restarted `baton up` served an ID 6 s after its cancel's 200, once the wall clock had stepped forward. So did one whose predecessor was suspended while its nodes served on.

**The cause.** The date of `last-run` was taken for the end of the last run.

**The fix.** The file is empty while a run lasts. Once its nodes have exited, it gets the time since boot and the boot's ID. Any other text costs the whole minute. The first plan was to write that time at each poll, which proves nothing of a suspended supervisor's nodes.

**The test.** `a_run_is_recent_though_the_wall_clock_has_stepped_since_it_ended_or_was_killed`.

**The cost.** After SIGKILL or a reboot, clients' IDs are refused for 61 s, however long ago that was.
