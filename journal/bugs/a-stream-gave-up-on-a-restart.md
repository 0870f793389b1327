# A stream gave up on a worker that was restarting

**Found by** an independent check of recovery.

**How it showed.** A model's only decode was down for over a minute, as a real engine is while it starts. Its streams ended with `unavailable`, and no other gateway could have done better.

**The cause.** One limit served for workers that are silent, which another gateway may reach, and for workers that are down.

**The fix.** A stream waits for ten minutes if no worker with its weights is silent, and no other weights have replaced them.

**Another option.** Every stream could wait so long. But the clients of a gateway that is cut off would then learn nine minutes later that they can resume elsewhere.

**The test.** `a_stream_waits_for_ten_minutes_for_workers_that_are_down`.

**The cost.** If the workers never come back, clients get pings for ten minutes before their error. So they do behind a firewall that refuses dials.

**Still open.** A minute of silence: `a_stream_outlasts_over_a_minute_with_no_worker`.
