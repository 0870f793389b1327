# The load generator miscounted, and balanced as no balancer does

**Found by** a tester who read the generator for the causes of [the whole target's](../the-target-on-one-worker.md#what-stands-in-the-way) untraced failures. None of those had a log, so each link below is a guess.

| How it showed | The cause | The fix | The test |
|---|---|---|---|
| 503 batch requests "ended with `unavailable`" | A batch request counted as failed if any try did. An interactive one's failed tries were not counted at all | In both classes, a request that went on is *retried*. A batch request's `failed` and `retried` add up to the old count | `in_either_class_a_failed_try_is_counted_apart_if_a_later_one_is_served` |
| 73 requests got `unavailable` for ten seconds as gateways restarted | Spares had no health checks, and were listed only at the old release's ports | Spares are checked. `full-size` has none, and lists both ports of every gateway | `a_spare_that_fails_its_health_check_is_not_called` |
| 2,590 streams were resumed in an upgrade of gateways | A closed port counted as silence, so the generator hung up on a gateway that was sending its last bytes. Ports that were yet to open also used up the third that may be hung up on | A closed port only gets no new requests, as behind `deploy/haproxy.cfg` | `a_closed_port_keeps_its_streams_and_uses_no_ejection` |
| 32 failed streams could not be traced | Only counts were kept | `--misses` | `a_request_that_fails_is_logged_with_its_gateway_and_its_error` |

No judge of `baton chaos` or the simulator changed: they still count any failed try. A gateway that is silent for 400 ms still loses its streams, where HAProxy waits for seconds.
