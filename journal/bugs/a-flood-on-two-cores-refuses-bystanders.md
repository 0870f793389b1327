# A flood on two cores refuses bystanders

**Found by** CI, once its Rust tests had a lane of twelve cores. `unread_replays_fail_no_bystander` had 3 requests of 174 end with `unavailable`.

That fleet alone took 9 s of CPU in 4 s, beside the attack's sender. Before the lanes, it could use any of 32 cores. These runs had the whole fleet and the attack on two cores:

    taskset -c A,B baton chaos unread-replays --roles=fixed --untimed --seed=1 --duration=4s --prefill=1 --decode=2

| Build | Runs with a refusal |
|---|---|
| 14b02db1, as a release build | 1 of 24 |
| With the table on disk | 3 of 24; 1 of 42; and 1 of 42 with two fleets on the same cores |
| The same, with a gateway's own gaps of over 60 ms not counted as the table's silence | 0 of 42; and 2 of 42 with two fleets |

**A wrong guess** was that the gateway itself waits for a core. The last row shows no gain, and that change also kept a gateway that is always slow from noticing a lost table. It was dropped.

**The cause** is not traced. Starved replicas are likely, since the manual says that 0.1 s of that looks like silence. These runs are too few to show whether it has become commoner. A request with no token is now refused whenever the table is out of reach, and not only while its own open waits, which would make it so.

**It is open.** The test is unchanged, and so can fail CI. We gave it its lane to itself, and undid that: an independent check did not uphold it, since a failing fault test would lose its competing load while the cause is unknown. First pin the replicas to cores of their own, and see whether the refusals go.
