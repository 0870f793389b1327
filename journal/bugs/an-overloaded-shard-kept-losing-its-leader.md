# An overloaded shard kept losing its leader

**Found by** a run of one shard at an eighth of the target.

**How it showed.** It had dozens of elections a minute, and committed far fewer tokens than its threads could apply.

**The cause.** A busy thread is often later than an election timeout, and each election made every gateway send its commands again.

**The fix.** Replicas wait longer for each other the busier their log is, and gateways merge tokens while the table is behind. [A busy shard](../a-busy-shard.md#overload) has the runs.

**The tests.** `a_busy_table_keeps_its_leader_though_threads_are_late_and_soon_replaces_a_dead_one` and `tokens_merge_while_it_is_asked_for_more_appends_than_it_can_commit`.
