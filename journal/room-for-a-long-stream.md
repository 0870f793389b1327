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

## A stream that is over its tenant's share

If a hog's waiting stream shut the door, any tenant could keep all the others out. So when fairness came, room was saved only for a
stream that leaves its tenant within its share. An independent check (`tools/audit/run no-room`) then saw streams of 56% of a pool pause for
25.4 s, among three tenants' short requests. Round 1's longest pause there was 2.2 s.

A part of that was a mistake: the stream also waited behind its own tenant's new requests. It now keeps those out, and no others
(3a612ff). The pause was then 18.6 s, and 24.2 s with elastic roles, in one run each on a busy machine: hardly better. **The rest is the price of fairness.** The stream fits only if the other
two tenants are held to 22% of the pool each, and each is promised a third. We thought of taking turns with tenants that have lately been over their
share, and did not build it: a burst would be enough to get a modest tenant refused.

## With shared pages and moves

`baton chaos long-prompts --seed 1` starts 120 answers of 4,096 tokens on each decode node, under peak load 1.5, in pools of 12,000 pages. Those answers
alone grow to 2.6 times the pool. The machine was busy with other work.

| | Before, one run | Now, two runs |
|---|---|---|
| prompts of 30,000 tokens admitted | 0 of 60 | 3, and 1 |
| other prompts admitted | 33.0% | 33.7%, 33.1% |
| longest pause | 17.6 s | 17.1 s, 48.7 s |

So neither helps here. Those answers share nothing, and a move needs room somewhere else. The pause is the wait for other streams to end.

A full pool used to preempt whichever stream needed the next page. It now picks one, so we tried four choices on the same traffic in the simulator (`21d930e`,
removed in `6b7eefd`), with seeds 1 and 2:

| Preempt the stream that is | Good | Longest pause | Preemptions |
|---|---|---|---|
| **shortest** | 15.4, 14.4% | 26, 27 s | 8,837, 8,848 |
| longest | 14.5, 14.0% | 39, 39 s | 3,372, 3,252 |
| newest here | 14.8, 14.1% | 23, 23 s | 7,922, 7,916 |
| oldest here | 14.6, 13.9% | 32, 24 s | 3,743, 3,633 |

None cures it. We kept the shortest, which copies the fewest pages for each move, and always lets the longest finish. A cure would have to set pages aside for
`max_tokens` at admission, and most clients ask for far more than they get.
