# Router: a stream that only one pool could hold failed when that worker restarted

**Found by** the simulator's seed 2250000266.

**How it showed.** A stream began on a model's last worker. A second came back with a smaller pool, and the first restarted. The stream ended after a minute, and its resume got `too_large`.

**The cause.** With two workers listed, neither may do both stages. But both ends of a transfer must hold the whole sequence, so no pair could serve it.

**What we tried.** The router let the only worker whose pool could hold a begun answer do both stages of it. The test passed, but only after the simulator's check of the stages had been taught the same exception. An independent review refused that: it weakens the rule that makes a leak between stages visible. Both changes are undone.

A draining worker had the same exception, and the check overlooked every draining worker. One now does both stages only if no other with its weights is in service, and the check holds it to that.

Its source now needs room only for what it has so far, which mends that seed. Once it has outgrown every other pool, **no fix is possible** while only a model's last worker may do both stages. The restart lost the pages, so the whole sequence needs a pass and then steps. Each needs all of it in that machine's own pool, and only one machine has such a pool. So this is open.

**The test**, expected to fail, is `a_stream_that_fits_only_one_pool_outlives_a_restart_of_that_worker`.

**Also open:** a request that needs every page of the last worker's pool. Its last page must cross under a ticket, so it needs one page more than there is.
To advertise one page fewer would refuse, in every fleet, what two workers serve today, and a vLLM's pool is not ours to enlarge. So it waits for a second worker.
