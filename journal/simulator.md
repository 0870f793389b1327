# The simulator: knowing that it can fail, and making it big enough

## Can it fail?

Its first 1,000 seeds found one bug, which says little until it is known to catch those that it should.
So we broke the fence in three ways, and ran up to 5,000 seeds on each.

| The break | First failing seed | Seeds that failed |
|---|---|---|
| The NIC reports a ticket closed while a copy is under way | 7 | 20 of the first 129 |
| Arrivals are counted, not tracked by position | 11 | 20 of the first 825 |
| A replaced NIC counts its drain epochs from 1 again (4f2a010 undone) | none | 0 of 5,000 |

The third is a real bug that we had had. It needs a write for one NIC to reach the next *and* to be late
there, but a simulated fault died with its NIC. Once faults outlived their NIC, and one kind of trouble
did both at once (cfca6a0), 19 of 5,000 seeds failed, the first being 58.

The seeds found no wrong token and no lost page. The seven bugs that they did find are all in what a node
believes about another: that it is dead, or draining, or still at the end of a connection. The last of
them showed in 4 seeds of 100,000.

## Failures that were the simulator's own

- A dial whose reply was lost never timed out, as a real one does.
- A NIC fault that was sent through a frozen decode began late, and so outlasted the time of healing.
- The final probes ran into pages that the probe before them had left in quarantine, in a pool of four.
- To excuse a late connection the judge removed it from its record, and the rest then looked superseded.

## One failure that we excused, and then mended

Most early failures were cancels that got 200 while a gateway was missing from the member list. For an
empty list the gateway could tell, and answered 503. For a list that lacked a running gateway it could not,
and at first the judge excused that. A review would not have it: after etcd is wiped, the first list that a
new gateway reads may hold only itself.

Now a prefill node answers a hello with its other callers, and tells those of the new one. A gateway is not
ready, and answers cancels with 503, until one prefill node has done so and the rest have too or have failed.
It costs one list for each new link, and nothing for a request. We left out gateways introducing each other,
and decode nodes introducing them: every gateway calls every prefill node, so either would help only when all
of those are out of reach. That case is still excused.

With introductions ignored, the two tests that set this out by hand fail, but the first 1,000 seeds do not.

## The whole fleet

A plain event queue on one thread took 75 s for 20 s of 50 + 200 nodes, about 5 µs a token. The profile
of a smaller run was flat: reading pages, the gateway's tables and the checker's. The whole fleet has ten
times the tokens.

| Option | |
|---|---|
| Skip the pages' bytes in big runs | It would no longer be the production decode, and no token would be checked. |
| A queue for each machine, with messages between them | The two ends of a connection share state, so the network would have to be written again. |
| Rounds: gather 0.5 ms of inputs, run those nodes at once, then send their outputs in order | The state machines have no I/O, so nothing else changes. A round is only more jitter. |

We took rounds. Seeds use a round of zero, which is the plain queue. At 50 + 200 nodes ten threads gained
little (52 s, with 2 s more of draining), as a round holds too little work. The whole fleet ran 30 s in 8
minutes on 12 threads, using 29 minutes of CPU, on a machine whose load was between 30 and 66 on 32
cores. It was not run on one thread. The default 2 + 8 nodes gain nothing.
