# Gateways left on the list

**Found by** a tester.

**How it showed.** A new host's worker could not get its port. `baton up` killed the host's gateways, and the healthy fleet answered cancels with 503. And a gateway that drained while etcd restarted gave up after 0.1 s, and was waited for after the next cold start.

**Cause.** A gateway's record has no lease, so every way out has to retire it. `baton up` drained only on SIGTERM. A drain tried each endpoint once, and once more, which takes no time if the dial is refused.

**Fix.** With `--etcd`, `baton up` drains however it ends, but for SIGINT. A drain tries etcd for all of its 8 s, and warns if that was not enough.

The tester also found that a gateway which is listed in a file and has never called makes every cancel 503. That stays: it may be serving behind a firewall, and a 200 would be a guess. The docs now say so, and to start a gateway before listing it.

**Test.** `cargo test --test end_to_end -- whose_start_fails though_etcd_restarts`.

**Cost.** A failed `baton up --etcd` takes as long as a drain. While etcd is down, a gateway's exit takes 8 s more.
