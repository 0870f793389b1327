# Room for a long stream in a full pool

## The problem

At full size with pools 98% full, 7 of 4.2 million first tokens took over 5 s, and one took 69 s. Nothing was refused
or lost, and P5 is judged at p99, so no test failed. We saw it in the report's maximum.

A request that has been admitted never fails for want of room: if it loses its pages, it asks again every few
milliseconds. It outranks new requests, but only at the moment of asking. A long one needs a thousand pages at once,
and short new prompts took each page as it came free.

## Options

| Option | |
|---|---|
| Queue it at a decode node | Exact, but decode would need a queue, with its own bounds and aborts, and the request would be tied to one node. |
| Evict short streams for it | Several streams would pause for the sake of one. |
| **Refuse new requests for 200 ms after refusing it** | One field. Its gateway's retries keep the door shut, and when they stop, it opens by itself. |

Only the last was built. It shuts the door at every node that the request tries, and not only at the one that will take it.

## Figures

| 16,000 pages, load 1.0 | Before | After |
|---|---|---|
| Full size, one run each: slowest first token | 69 s | 2.5 s |
| … good | 86.8% | 87.2% |
| 2 + 8 nodes, three seeds: good | 82.2, 82.2, 83.0% | 82.7, 82.0, 82.5% |
| … pools full | 98.7% | 98.7% |
| … with three decode nodes killed: longest pause | 1,090, 864, 733 ms | 682, 736, 1,106 ms |

It costs nothing that we can measure. The two runs at full size differ in other commits and in their machines too.

**Wrong guess:** that a small fleet would show it, if nodes were killed under it. It showed no difference. At full size the
problem was one request in 600,000.

**Not cured:** a *new* long prompt still gets busy when pools are full, and only 3 to 5% of those over 8,192 tokens are good.
Saving room for them too would refuse a dozen short ones for each. That is a choice for an operator, and there is no setting for it.
