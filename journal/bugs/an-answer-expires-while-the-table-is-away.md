# An answer expired while its client could not renew it

**Found by** an independent check of sampled answers, which judged 17,516 calls under 195 faults.

**How it showed.** A stream's connection broke while two of three replicas were paused for 70 s. Its gateway and its decode never failed. The client resumed every second at another gateway, and was at last told that the answer could not be continued. A retry from the start got another text.
The same came of [a paused gateway, or a cut zone](a-pause-past-the-lease-loses-answers.md), and of [refusals before the body was read](refusals-that-never-reached-the-table.md). A retry that ended with 504 renewed the ID and not the log.

**The cause.** One minute did two jobs. It kept other bodies out, which must end on time. It also kept the answer, which must last until its client has had a chance to ask.

**The fix.** After its minute, a sampled answer may have a grace period (`ids/src/grace.rs`). Its own body still finds it, and any other takes the ID at once.

| The table keeps | For |
|---|---|
| every sampled answer | as long as any gateway is silent or the table is new, and a minute more. After a silence it adds TCP's next wait: as long again, up to 120 s |
| those whose gateway's lease ran out | 30 minutes |
| one whose ID a refused request had | a minute |

Each renewal tells a gateway of the period, so its cache, its backups and what it would restore follow it. A worker knows nothing of the table. It keeps every sampled log for 30 minutes more, and those are the first to make room.
A retry that ends for any reason before it owns the answer now reminds the log's nodes.

**Options.**

| | |
|---|---|
| Stop the minute during an outage | That was [an earlier bug](an-id-outlives-its-minute.md), and misses a gateway that is cut off alone |
| Renew the ID for a refusal with no body | Any body could then [keep an ID alive](an-id-that-refusals-kept-alive.md) |
| A gateway reports the retries that it refused, once it is back | The record and the logs have gone by then |
| Always keep sampled answers for longer | In a healthy fleet, the same body would get its old answer after its ID was said to be free |

**A wrong guess.** A new table first counted as trouble only after 3 s, as a silence does. So it dropped the answers that gateways restored at once.

**The tests.** `an_answer_outlives_an_outage_of_the_table_while_its_client_retries`, `retries_that_are_refused_with_their_bodies_unread_keep_their_answer`, and `grace.rs` among the simulator's sampling tests and the table's.

**The cost.** Memory, within the old limits: a busy decode's 32 MiB of logs stay full, and the table gives grace up at 6 million IDs. A killed gateway is silent until its lease ends. Meanwhile an ID that is used again with the same body gets its old answer, or an error if that is lost.

**What is left.** Nothing is kept for more than 30 minutes past its minute. A gateway that is paused for longer looks like a dead one, so no bounded memory could do without such a limit.
