# Gateways that drained, or were idle, stranded their workers

**Found by** an independent check of the system's limits.

**How it showed.** Six gateways of eight drained in a grid of 200 decodes. The other two refused requests while half of the workers had no stream. Killing the six did no such harm.

**The causes.** A draining gateway went on checking in, so it kept its rows. And a gateway's share of the workers did not depend on its share of the traffic.

**The fix.** A gateway that drains checks in no more. And [each takes twice the decodes that its own streams and prompts fill](../../crates/gateway/src/router/need.rs), if that is more than its share.

At first only streams counted. So with mostly prompts at one gateway of six, 28 to 33% got `busy` while 82 of 130 elastic workers idled. Now the time of its passes on decodes counts too, and up to twice over for the prompts that it refuses.

| Simulated, 4 + 130 workers, 6 gateways: refused in the last second | Streams alone | And passes | **And refused prompts** |
|---|---|---|---|
| 500 prompts of 12,000 tokens a second, at one gateway, for 11 s | 232 | 0, and 16 in the one before | 0, as in the two before |
| 200 of 24,000, at one gateway, for 11 s | 111 | 111 | 77 |
| 500 of 24,000, at all six, for 13 s: an overload | 232 | Not run | 232, with no new link |

On real processes, in one run of that case, 157 were refused in the first 10 s and none after, where 142 to 229 had been in each 10 s.

Taking more workers at any refusal was not built: in an overload every gateway would link to every worker. Counting an idle gateway as gone was not built. On a quiet night the one gateway with a request would link to every worker.

**The tests.** `two_gateways_use_the_workers_of_six_that_are_idle`, `one_gateways_prompts_use_the_workers_of_five_that_are_idle`, and `a_gateway_that_drains_checks_in_no_more`.

**What is left.** Busy gateways choose their further workers without asking each other. If a few of very many carried a whole fleet's load, about one worker in seven (1/e²) would still be in nobody's rows. With 8 of 64 and a full fleet, 27 of 1,000 simulated requests were refused, and 2 when all 64 had traffic. That has a row and an expected failure.

In the table's second row, 54 a second were still refused after 17 s, when the gateway had 124 of the 130 decodes. That was not traced.

**The drained gateways' case** still refused 7 and 10% of requests in two runs on busy cores, and its control 1%. We guessed that the long streams' workers look light and refuse. But the simulator refused none with eight such streams.
One run on five quieter cores refused none of 1,567. The same build on one core refused 4%, while the gateway that we looked at used all 200 decodes, and answers took 4.2 s instead of 3. So we believe that those runs lacked CPU.
