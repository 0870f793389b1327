# Floods that no limit counted made every cancel late

**Found by** an independent check of the gateway's HTTP.

**How it showed.** One process pipelined `GET /v1/models` on 200 connections, or sent HTTP/2 pings on them with no key. All of another tenant's cancels were late, with medians of 300 to 550 ms.

**The cause.** Only the routes that generate took a tenant's permit. Any other work had a turn for each connection in each round of the run queue, and a cancel needs about ten rounds.

**The fix.** All work begins with reading, so `http/read_queue/` shares that out. A connection is charged the measured time of all its tasks, and a round gives out turns for 3 ms. Tenants share them by weight, and all connections with no key are one tenant.

- A new connection has eight free reads, to say whose it is.
- A connection that asks for little waits apart from its tenant's others, and goes first. So a health check passes pings.
- A proxy's connection waits with the least busy of its last four tenants. A tenant's cancels count as a tenant.

**Wrong guesses.** A turn that was cut short first joined the queue before it had been charged. And plain fair queueing by finishing times left a health check waiting for 4 to 8 s beside 200 flooding tenants:
their times were all equal, so it came last in a round, which had always been overspent by then. Hence the express list, as in FQ-CoDel.
It then still waited behind the flood's first turns, since h2 had yet to say whose those connections were. So a connection yields once after its free reads.
An allowance for each connection was not built, since ten thousand connections would have ten thousand.

**The tests.** `pings_take_turns` and `pipelined_requests_that_never_wait_take_turns`. With a turn for every connection they count 2,400 writes in ten rounds, where 520 are allowed.
On real processes, no cancel of about 240 was late beside either flood, and the median was 20 ms.

**The cost.** Two looks at the clock and two locks in each poll of a connection's task, and one allocation for each stream. That was not timed. A tenant that uses both lines, and cancels too, has four shares.
Time in the state machine, and in accepting a connection, is not charged.
