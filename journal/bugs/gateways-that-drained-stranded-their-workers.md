# Gateways that drained, or were idle, stranded their workers

**Found by** an independent check of the system's limits.

**How it showed.** Six gateways of eight drained in a grid of 200 decodes. The other two refused requests while half of the workers had no stream. Killing the six did no such harm.

**The causes.** A draining gateway went on checking in, so it kept its rows. And a gateway's share of the workers did not depend on its share of the traffic.

**The fix.** A gateway that drains checks in no more. And [each takes twice the decodes that its own streams fill](../../crates/gateway/src/router/need.rs), if that is more than its share.

Counting an idle gateway as gone was not built. On a quiet night the one gateway with a request would link to every worker.

**The tests.** `two_gateways_use_the_workers_of_six_that_are_idle`, and `a_gateway_that_drains_checks_in_no_more`.

**What is left.** Busy gateways choose their further workers without asking each other. If a few of very many carried a whole fleet's load, about one worker in seven (1/e²) would still be in nobody's rows.

On real processes no decode idles now, but two runs on busy cores still refused 7 and 10% of requests, and the control 1%. The drained gateways' long streams each have a whole pool, whose worker looks light and refuses. That is our guess at the cause, and it was not traced.
