# What fresh seeds still find

**Found by** about 130,000 fresh seeds of the simulator. Its judge allows none of these, so each seed fails.

| Seeds | What happens | Why it stays |
|---|---|---|
| 16041001694, 16041002959, 712041000355 | Two gateways take a parked log, and the table is lost. The one that has clients ends the answer | It cannot tell whether the other won. [The decode could name that one](a-rival-that-was-back-and-not-yet-listed.md), which would help only if no gateway is lost |
| 12061000176, 13061001695, 16061000153 | A resume waits for over a minute at a frozen gateway, and its sampled answer is forgotten | The table had never heard of that gateway, or only a lost table had. So nothing began any grace, and the ID's minute was over |
| 502041000682 | A stream loses its holder to a cut, and goes on without one. Its zone dies 0.2 s after the cut has healed | The dial had yet to get through. To wait for a holder would stop every such stream for as long as a cut lasts |
| 503041000892, 810000004316 | A replica restarts, and the other two are cut off from each other. There is no leader until that heals | Both voters live, so [the table is kept](a-table-dropped-with-a-healthy-majority.md). The new replica would have to relay Raft's messages. `a_table_serves_though_its_voters_reach_each_other_only_through_a_new_replica` |
| 503041001058, until it drifted | A gateway is away for a new table's first minute, and another body takes a running stream's ID. The stream ends with `conflict` | A record has one body. A stream that went on without one could not be cancelled. `a_stream_outlives_the_reuse_of_an_id_that_a_new_table_had_forgotten` |
