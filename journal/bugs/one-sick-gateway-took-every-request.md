# One sick gateway took every request

**Found by** a stress test of 14b02db1, with three gateways behind the shipped HAProxy.

**How it showed.** One gateway's renderer was killed, and 430 of the fleet's 443 first tries failed. One gateway was cut off from the ID table alone, and 376 of 383 did. Killing that gateway, the larger fault, cost 1 of 470.

**The cause.** It refused at once, so it had the fewest connections, and `leastconn` preferred it. It passed every check: none looked at the renderer, and `/health/zone` failed only if a whole zone was out of reach too.
Each check had been written for one failure. None asked whether another gateway would do better.

**The fix.** A gateway has a fitness: how many models it can serve, and whether it reaches the table. It steps aside while another is fitter, and stays if all lack the same.

- It probes each model's renderers five times a second. Silence for 0.8 s, or a closed port, counts as having none.
- `/health/zone` fails with no table, whatever the zones. That needs nobody's word, so it also works in a zone that is cut off.
- A gateway that lacks something asks a few others for their fitness. `/in-service` fails if one is fitter. It is Kubernetes' probe, and now the proxies' fallback too.

| Option | Why not |
|---|---|
| Only add the renderer and the table to the checks | A cause that all share would empty the rotation. A Service has no fallback, so a lost table would stop the requests that need none. Slow probes in an overload would stop everything |
| A third list of servers in each proxy | It does nothing for Kubernetes, and cannot tell a gateway that lacks one model from a fleet that does |
| Let the proxy eject a gateway for its 503s | Clients can cause those, and so could take a gateway out. nginx's file already refuses to count failures for that reason |
| Random balancing | A third of the requests still failed, in the stress test |
| Compare fitness through the table or etcd | The sick gateway may be the one that cannot reach them, and then cannot tell a lost table from its own cut |

**After.** Each figure is one run of that test, on a machine so loaded that all its seconds were void for timing. Only the counts mean anything.

| The first gateway's | First tries that failed, from 1 s after |
|---|---|
| renderer is killed | 3 of 448 |
| renderer is frozen | 5 of 461 |
| renderer is killed with it, as a control | 2 of 467 |

**The tests.** `proxies/sick_gateways.rs` has a dead renderer, a hung one, a cut from the table and a full usage log, each at one gateway and then at both, behind HAProxy and nginx and at Kubernetes' probe.
Before the fix, the first three failed with one sick gateway. The usage log failed with two, since both left the Service.
Envoy 1.40 has no such test, and was run once, as three gateways lost their renderers in turn. 2 s after each of the first two, 30 of 30 requests reached a sound gateway. After the third, all 30 got a gateway's own answer.

**What is left.**

- A renderer that answers probes, and hangs only in its renders, is not noticed. Its requests wait before they are refused, so it does not attract more than its share.
- Under Kubernetes, a zone that is cut off hears of no fitter gateway, and stays in the Service until its nodes are given up.
- If every gateway is cut off from everything at once, each takes the cause for its own. None could serve a request anyway.
- A gateway with no table still gets its share of cancels, and answers them with 503.
