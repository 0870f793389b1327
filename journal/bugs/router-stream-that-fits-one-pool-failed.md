# Router: a stream that only one pool could hold failed when that worker restarted

**Found by** the simulator's seed 2250000266.

**How it showed.** A stream began on a model's last worker. A second came back with a smaller pool, and the first restarted. The stream ended after a minute, and its resume got `too_large`.

**The cause.** With two workers listed, neither may do both stages. But both ends of a transfer must hold the whole sequence, so no pair could serve it.

**The fix.** For an answer that has begun, a worker whose pool cannot hold it no more counts than one with other weights. The last that is left does both stages, of that answer alone. The simulator's check of the stages says the same.

**The test.** `a_stream_that_fits_only_one_pool_outlives_a_restart_of_that_worker`.

**Still open:** a request that needs every page of the last worker's pool. Its last page must cross under a ticket, so it needs one page more than there is.
To advertise one page fewer would refuse, in every fleet, what two workers serve today, and a vLLM's pool is not ours to enlarge. So it waits for a second worker.
