# What grows with the fleet

## The problem

The gateway was rebuilt on fleets of up to 125 workers. At full size it has 500 prefill nodes, 167 decode nodes and 23 other gateways.
We read it for anything that is done for a request, a step or a tick and looks at all of those, and then profiled the simulator:

    baton sim --seed 1 --gateways 24 --prefill 500 --decode 2000 --duration 10 --warmup 6 --drain 0

| For each | It looked at | Now |
|---|---|---|
| request | every prefill node, to rank it, and every column | one group of at most about 96, and its candidates' columns |
| request with no route | every prefill node, for each candidate | one group |
| claim | every gateway, several times over | its three homes, from a table |
| introduction | every gateway | nothing, unless it names a stranger |
| lost link | every open request | nothing, unless the link had work |
| review, ten times a second | the whole list of members | its own links |
| link that once carried a long prompt | kept up to 256 KiB | 32 KiB |

**None of that was costing much yet, which we had not expected.** Building the heap of ranks fell from 276 samples to 45, and the view of the gateways
from 200 to none, but the gateways' code had about 8,500 in all, and the total did not move beyond the noise of a shared machine.
Tokens and the registry's tables of IDs are most of it, and neither grows. The changes are for the next factor of ten. The last row is arithmetic.

## Ranking without looking at everyone

Every gateway must reach the same prefill node for a prefix, and each node must get an equal share. Only the last of these was built.

| Option | |
|---|---|
| Rendezvous hashing among the next 64 nodes on a ring | A node's share is a sum of 64 gaps, so shares would differ by an eighth. |
| Multi-probe consistent hashing | Even in a large fleet, but not with two nodes, and it would change every small fleet's routes. |
| **A group by the ID's low bits, drawn in proportion to its size, and rendezvous within it** | Shares are equal. Up to 96 prefill nodes it is what we had. |

The price is that a change of the groups' sizes moves a few prefixes between them. When 20 of 500 nodes go, 6.0% of prefixes move, where
4% must (`cargo test -p baton-gateway spread_evenly -- --nocapture`). In the run above, 39.9% of prompt tokens were cached before and 40.0% after.

## Losing a host

The grid had one column for each 128 decode nodes. So 2,000 had 16, and after the loss of 80 they had 15, and every boundary moved.
The number is now a power of two. These are from [a test's](../crates/cluster/src/topology.rs) arithmetic.

| New links, as a share of the old | gateway to decode | prefill to NIC |
|---|---|---|
| 20 prefill and 80 decode nodes lost, before | 21% | 30% |
| now | 10% | 9% |
| one gateway of 24 lost | 14 to 27% | none |

No running stream moves for that. Two simulated failures at full size, with `--duration 11 --warmup 6 --drain 1`, one run each:

| `--failure` | Good | | Most links: gateway, prefill, decode, NIC |
|---|---|---|---|
| none | | | 713, 150, 13, 33 |
| `gateway-loss` | 100.00% | 6,058 streams were adopted and none was moved. 31 of 191,649 requests ended on a broken connection | 897, 150, 33, 33 |
| `host-loss` | 99.99% | 8,247 streams moved. **The longest pause was 1.36 s** | 731, 243, 12, 58 |

We aim at 1 s. A silent decode node is given up after 0.6 s. We suppose that a stream then sometimes picks a prefill node of the same host, whose
idle link has not been missed yet, and waits half a second more. Pinging every idle link when one falls silent [cured that in the simulator](full-size-every-time.md#nodes-die-together).

## What still grows

- A gateway has a link to every prefill node and every other gateway. It looks at each in every tick, and pings one that has been idle for 1.5 s.
  Ticks and reviews were about 1.5% of its samples, and pings 134 of the 10,300 messages that it sends in a second.
- A cancel's messages do not grow, but the gateway that takes it and its homes each go through a list of the gateways.
- A link is found in a B-tree, in logarithmic time.
- A prompt that would wait looks at all of its gateway's decode nodes for a lender. That is twice the gateway's share, whatever the fleet's size.
