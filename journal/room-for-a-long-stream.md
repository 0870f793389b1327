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

## New long prompts, with elastic roles

With short chats among unshared jobs of 25,000 tokens that keep the pools 95% full, 99% of the jobs had been good with fixed roles, and 95% were with elastic ones.

**Wrong guess:** that short prompts took each page first, so that the cure was to hold pages back for long ones. Our first workloads had smaller pools, and there elastic roles were *better*
(99.3% against the first version's 96.0%, on real processes), because a ninth worker brings a ninth pool. The loss appears only when the jobs also keep prefill busy. Then:

- Full pools recruited one of the two prefill workers. The other could not keep up, and the rest was lent in passes of a few milliseconds, 2 ms of each being overhead.
- Lending stretched every token from 41 ms to 45. By Little's law a stream then holds its pages a tenth longer, which undid the ninth pool.

The workloads are 160 requests a second from 50 Zipf tenants. *Large* has default pools, and jobs of 3,600 tokens out among chats of 50. *Small* has 72,000 pages, and 6 jobs a second of 1,800 out among chats of 150.
Each cell is % good of the jobs, and of all, in `baton sim`, one seed. The switches are in 2134bb5.

| | Large, 7.7 jobs a second | Large, 8 | Small |
|---|---|---|---|
| fixed roles | 98.5, 99.3 | 98.2, 98.8 | 93.4, 99.7 |
| elastic, before | 95.9, 99.8 | 91.2, 99.6 | 95.9, 99.9 |
| count a full pool as less demand for workers | | 90.0, 99.5 | 94.5, 99.8 |
| … and let a long prompt wait longer for room | | | 94.5, 99.8 |
| keep a prefill worker that has enough to do | | 91.3, 99.4 | 95.1, 99.8 |
| no loans from a full pool | | 92.6, 94.9 | 96.1, 97.7 |
| … and never a ninth decode worker | | 97.2, 97.9 | 91.7, 99.3 |
| loans from a full pool only to gain 500 ms | | 91.1, 99.6 | 94.9, 99.9 |
| **such loans only to gain 750 ms, and keep a prefill worker that has enough to do** | **100, 100** | **95.4, 99.8** | 94.5, 99.8 |

Neither half does anything alone. Refusing all loans helps the jobs most, but refuses over six chats for each job that it saves. In the last row the pools were 95.1%, 98.5% and 95.0% full.
It costs the small pools 1.4 points of their jobs. There a job is 2% of a pool, so at 95% full it often fits nowhere.
