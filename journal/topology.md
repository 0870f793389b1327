# Mesh, cells or grid

## The problem

With 64 gateways, 500 prefill and 2,000 decode nodes, a full mesh is a million connections between prefill
and NICs. It also scatters each decode step over every gateway, so that a frame carries a token or two, and
tokens are the cost of this system. Cells cure both, but a conversation's next turn may enter another cell.

## Options

All three were built (`27c595e`, chosen with `BATON_TRIAL=topology=N`, removed in `e5c9995`), and simulated
at full size at `f063c25`, with one seed and at half load, to fit one machine:

    baton sim --seed 7 --gateways 64 --prefill 500 --decode 2000 --load 0.5 --duration 30 --warmup 20 --drain 2

| | mesh | 16 cells | **grid** |
|---|---|---|---|
| Most links: gateway | 2,626 | 283 | 689 |
| prefill | 1,810, and still growing | 129 | 198 |
| decode, and its NIC | 65 and 272 | 5 and 33 | 3 and 35 |
| Tokens in a frame | 1.1 | 13.3 | 26.7 |
| Streams on a decode node: fewest, median, most | 58, 68, 116 | 65, 70, 75 | 60, 70, 85 |
| Prompt tokens found in the cache | 47.3% | 36.5% | 47.3% |
| First token, p99 | 128 ms | 134 ms | 128 ms |
| Good | 100% | 100% | 100% |

What one failure touches follows from the shape, and was not simulated for all three:

| Lost | mesh | cells | grid |
|---|---|---|---|
| a decode node | a few streams at all 64 gateways | 4 gateways | 2 gateways |
| a prefill node | every gateway has to notice | 4 gateways | every gateway has to notice |
| a gateway | nothing | a quarter of a cell's entrances | 62 decode nodes are left with one gateway |

## The choice

The grid. It finds as much of the cache as the mesh, and has 24 times fewer frames. The runs are short, so many
second turns had not come yet, and the cells' loss would grow with time.

Rows overlap: a gateway uses its own row and the next. With separate rows, a gateway's traffic could use only
its own decode nodes. With the overlap, load leaks along the chain, and a list that changes by one node moves
few others.

## The bound, and what it costs

With G gateways, P prefill and D decode nodes, a gateway links to every prefill node and every other gateway,
and to about max(48, 2D/G) decode nodes. A prefill node links to every gateway, and to about max(128, 2G) NICs.
So a gateway's links still grow with P. That is the price of one cache for the whole fleet, though a request
[no longer ranks them all](what-grows-with-the-fleet.md). At ten times this size it would be the thing to change, with cells of grids.

One gateway can use only twice its share of decode nodes, so the load balancer in front must spread requests.

## Wrong guesses

We expected the mesh to balance best, since it has the most choice. It was the worst. A gateway hears a decode
node's load only while it has a stream there, so we suppose that most of what it knows is stale.

The grid quarantined 11,436 tickets in this run and the cells 2,734, which means that prefill nodes were refusing
work at half load. At full load the first token's p99 was 696 ms. We took that for a cost of the grid, but the
mesh had it too. Two popular prefixes shared a counter, so one was never seen to be popular, and a whole tenant
went to one machine. No fleet small enough to test quickly could feel that. With `1978e1e` the same p99 is 151 ms.

And we said that a change of the list moves few nodes. That was true of rows. But a node's column was its rank modulo the
number of columns, so on real machines the loss of one shifted them all, and a prefill node's connections rose from 245 to 813.

| Columns | Most NICs that a prefill node is sent to, while 90 nodes leave the list | Why not |
|---|---|---|
| rank modulo their number | from 143 to 825 | |
| a hash of the node | not tried | Nothing would move, but with 36 prefill nodes in each, columns would differ in load by a sixth. |
| **runs of IDs** | from 143 to 290 | |

Runs are as even as ranks, and only the nodes at their ends move. Rows are runs too, within each column and in an unrelated
order. Those figures are [a test's](../crates/cluster/src/topology.rs) arithmetic. On real machines the most connections
after the same loss fell from 813 to 388, with a mean of 255.
