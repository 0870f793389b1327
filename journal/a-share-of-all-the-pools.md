# A share of all the pools

**How it showed.** A benchmark on small pools left [some long streams with no token](a-stream-that-gave-way-for-ever.md) for as long as the load lasted, though their tenants had less than an equal share of the fleet.

**The cause.** Shares were counted at each worker. Among twenty tenants, a stream of half a pool is far over an equal share of any one of sixteen pools, and within one of them all. So every worker refused it.

**The fix.** When a decode refuses a stream of over a quarter of a pool as over its share, the gateway names that stream to all its decodes, four times a second until it ends (`router/long_streams.rs`).
Each checks that the tenant's named streams are within an equal share of all the pools. If so, each counts a part of them as that tenant's, which then gets less everywhere else (`worker/src/room.rs`).
Such a stream has shorter ones preempted for it, first those of tenants over a share, and no new request has it preempted.

    baton sim --prefill 4 --decode 16 --pages 3000 --load 1 --duration 42 --warmup 5s --drain 2 --seed 901

| Seeds 901 to 912 | Before | After | With [the throttle mended](a-throttle-that-kept-itself-going.md) too |
|---|---|---|---|
| Runs with a pause of over 2 s | 6 | 2 | 3 |
| Good requests | 30 to 33% | 30 to 33% | 34 to 39% |
| Streams preempted | 82 to 528 | 82 to 1,083 | 388 to 1,885 |

The middle column is of a first version, with one such stream for each tenant. Its two long pauses were traced to streams of 1,500 and 1,900 pages, among over 40 tenants with 48,000 pages. Those are over an equal share, and the promise lets them be paused while their pages are needed.
The third in the last column is of a stream of over 1,300 pages, where a share was about 1,200. Each worker counts the tenants for itself, so one that close to its share comes and goes.

**The tests.** `cargo test -p baton-sim -- half_a_pool two_such_streams`. `long_streams_in_every_pool_keep_nobody_out` checks that hogs gain nothing by it.

**The cost.** One more message, sent only while there is such a stream. The short streams that make room pause while they move, and there are several times as many preemptions.
It applies to the fake model's workers. A gateway names up to 128 streams, and beyond that one for each tenant, up to 256.
