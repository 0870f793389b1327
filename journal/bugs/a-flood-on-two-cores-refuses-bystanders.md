# A flood on two cores refuses bystanders

**Found by** CI, once its Rust tests had a lane of twelve cores. `unread_replays_fail_no_bystander` had 3 requests of 174 end with `unavailable`.

    taskset -c A,B baton chaos unread-replays --roles=fixed --untimed --seed=1 --duration=4s --prefill=1 --decode=2

**The trace.** A temporary build logged each heartbeat as the gateway queued it, as a replica read it and as the answer came, with each thread's time from `/proc/thread-self/schedstat`.
In all nine failures, the gateway's thread had waited 70 to 146 ms for a core since that heartbeat, and had run for 6 to 34 ms. The heartbeat or its answer was still waiting for that same thread.
In one, the heartbeat left after the refusal, and two replicas read it within 2 ms.

**The cause.** A replica counted as out of reach 75 ms after its heartbeat was queued, by the clock. A starved thread takes longer than that for one round of its run queue.

**Wrong guesses.** We blamed starved replicas. We also tried not counting the gateway's own gaps of over 60 ms, which gained nothing: a starved thread runs every 20 to 40 ms, and each time for another task.

**The fix.** Silence is counted by ticks, as Raft counts it. While a heartbeat is unanswered the gateway asks for a tick every 10 ms, and no tick counts for over 15 ms. A tick comes once in a round,
so the table is given up only after four rounds. A gateway that is always slow still gives it up. The cost is that one whose rounds take over 15 ms refuses later than 150 ms, by five rounds at most.

| Build, with four such fleets on each pair of cores of a busy machine | Runs with a refusal |
|---|---|
| Before | 8 of 64 |
| With the fix | 0 of 96 |

**The tests.** That one is unchanged. `a_gateway_that_is_short_of_cpu_gives_the_table_up_only_after_several_rounds` has the rule.
