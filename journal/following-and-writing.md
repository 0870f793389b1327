# A request follows its answer's log, or writes it

This is the gateway's half of one rule: a token is delivered only once the ID table has it on disk, and whoever commits the next token owns the answer.

## The problem

At `14b02db1` an answer's tokens were only in the memory of its gateway, its decode and one backup. The table said who owned the answer, and could forget that.
Each way in which those copies could be lost or could disagree had a mechanism: swaps, searches, reminders, homes, arrivals, a retry cache, goodbyes and signed event ids.
They took 27 files, most of them `impl Request` blocks that shared its fields, and 17 known losses remained.

## The design

[`Commits`](../crates/gateway/src/request/commits/mod.rs) has the role and the committed length, and decides what is next from the time and the table's words. It calls nothing, so its tests are tables of inputs.
[`table.rs`](../crates/gateway/src/request/table.rs) carries its steps out. Attempts, moves and hedges are as they were, and no longer know of the table.

| Question | Options | Chosen, and why |
|---|---|---|
| What proves that a decode's stream goes on from the log? | The sealed log, which the decode kept and gateways opened. The stream's name in the table's hint. The name of the last block that the stream began from | The block's name. It is a chained hash of tenant, prompt and log that the decode had already, so it needs no cipher. The hint alone is proof only if it was read together with the log's last token, and reads come from replicas of any age |
| How does a request become unlogged? | Change its key inside the gateway. Submit it again | Submit it again. The ID is in the response's head, its envelope, its usage line and the key of each choice, and choices would have had to agree on changing. The price is a second, cached prefill for those that were in flight, and a cap on `cached_tokens` that the second try carries over |
| When does a follower take over? | By the table's `idle_for` at every read. By its own clock | `idle_for` only at the open, and then its own clock, while the table commits. With the first, a gateway that had just lost a paused stream would see a long idle time and take it straight back |
| What ends a run? | A lost append, or a decode that has given the stream to another. Only a lost append | Only the table: see the wrong guesses |
| Does a waiting writer notice that another has gone on? | Only at its next append. It reads | It reads while it has no stream: once a second, or after a quarter of the time for which it may have had a rival. At every tick, a lost zone's 130,000 resumes would make 6 million reads a second while they wait for workers. With no reads, a request that found no worker would hang beside a finished answer |
| When does a retry get its status? | With the first token that it can read. Once workers admit it | At once if the answer has a writer or an ending, and otherwise on admission. A stream that has begun is never refused, so hanging up and resuming would have been a way past admission |
| How many duplicates at one gateway? | Eight, and the oldest gives way. Any number. A bound | 256, and then `busy`. Several events walk all of a request's clients, so any number would be quadratic |
| How far has a killed gateway written? | What it handed to its clients' threads. A shared counter. A message | A message for every 8 tokens, and only with a usage log. The first would bill a stalled reader for what it was never sent, and the second costs a cache miss for each token on two cores |
| How is that billed? | A line under the dead connection's name. A new kind of line | An ordinary line with an empty span. The rule for summing already counts every place before a span as written, so the line is idempotent, and earlier releases sum it |

A refused retry no longer renews its answer. The answer stays for up to 30 minutes anyway, and after that its retry gets `expired`, never a second text.

## Wrong guesses

- **That a prefill which does not wait for the table is harmless.** A vLLM's worker ended an orphan as soon as any reservation had its key, so every retry without an event id would have ended the stream that it was about to adopt. Only a reservation that goes on from a log does so now.
- **That an open's length settles every resume.** A resume that joins a request whose open is already in flight could be judged by a length from before its last token. Each such client now causes a later open.
- **That a writer whose stream is taken should give up its run**, as the plan had it. The simulator found a livelock in about 1% of its gateway seeds. Two followers of a dead writer began at the same tick. The first adopted the stream and appended, the second took the stream from it, and then the first one's append won. So one had lost its stream and the other its append, both followed, both doubled their wait alike, and they met again: one token in 0.5, 1, 2, 4 and 8 s. Jitter would have made that rarer. Now only the table ends a run, so every race has one winner. A writer that loses its stream watches the log for one wait, and then takes the stream back only if nobody is running it.
- **That it should then always wait.** If its own append won, the rival had dropped the stream, and nobody wrote for one more wait: a pause of 540 ms. A commit now ends that wait.
- **That a stopping gateway should end its streams on their decodes.** The table then shows no writer and the decode no fault, so an overloaded gateway refused their resumes as new requests. It now leaves them running, as a killed one does, which also spares their prefills.

## Numbers

All are from single runs on a machine whose load was about 90, with test builds.

| What | Result | How |
|---|---|---|
| Lines | 6,647 removed and 2,036 added | The first commit, of 118 files |
| A commit | 2 to 4 ms | `commit_time_seconds` under `baton up` |
| Two followers' pause when their writer is killed | 0.26 s | Real processes. Under 0.5 s in 100 seeds of a scripted test whose links lag |
| A killed gateway's bill | 113 of the 120 tokens that it had sent | Real processes |

The gateway's CPU time for a token has not been compared with that of `14b02db1`.
