# Finding a conversation, and keeping one copy of it

## The problem

On the coding agents' trace, 14 machines found 56% of the prompt tokens in a cache, where 94% could be, and refused 8% of the requests. Every miss but a few was a refusal for want of prefill time.

- A turn was placed by a hash of its first unpopular prefix. It left that worker whenever a queue was long or roles changed, and the next turn did not follow it.
- Both ends of a route kept the whole context. So every conversation was cached twice, and once more for each worker that it had strayed to.
- In a grid, the worker with the pages was often in another gateway's rows.

The running streams fill about 5.5 of the 14 pools. From the trace's pauses we estimated that one copy, in all the other pages, would stay for about 50 s and hit 79%.

## The options

| | Messages | |
|---|---|---|
| A hash of an early block, and no state | none | built. It cannot follow a turn that was sent elsewhere |
| A table in each gateway | none | not built. With 200 gateways it has seen one last turn in 200 |
| Workers report what they hold | gateways × workers | not built, for that reason |
| **A directory, sharded over the prefill nodes** | at most 8 for a prompt of 4,096 tokens or more, and none for a shorter one | kept |

Every gateway links to the prefill nodes already, so the directory needs no new link. Its keys are a prompt's block hashes at 2,048 tokens, 4,096 and so on. We did not key it on the first unpopular prefix, since
a system prompt that is too rare to be popular would give all of its conversations one entry. Hashes start from the tenant's secret, and a full shard drops from the tenant with the most entries.

A holder outside the gateway's rows is dialled, and kept for 5 s. It runs the pass and sends the pages on, but gets no stream: its own gateways decide its role, and could never empty it if others kept adding streams.

From 32,768 tokens one end *keeps* the conversation. The pages that the other end gains for the turn are *spare*: they are evicted first, and are not saved to host memory. Only pages that the turn brought are marked,
because a prefix that was there already may belong to another conversation too. Decode marks its pages when the answer ends, so host memory has saved those by then.

## Each by itself

    baton sim --seed 1 --trace claude-code-262k.jsonl --prefill 3 --decode 11 --duration 900 --warmup 400 --drain 20

One run each. All but the first used a build that touches no page's bytes, so they **checked no token**. [The results](results-before-the-one-worker.md#agents-and-large-fleets) have the checked runs.

| 14 machines, no host memory | Good, % | Hits, % | Machines in passes |
|---|---|---|---|
| 1d4374e, with seed 0 | 91.7 | 56 | |
| The directory, and both ends keep a copy | 87.8 | 53 | 7.7 |
| One copy, placed by the hash, and no directory | 93.1 | 55 | 7.6 |
| The directory and one copy, always at decode | 94.9 | 58 | 7.6 |
| **The directory and one copy, dealt to the stages by their idle pages** (`e59a912`) | 99.4 | 79 | 4.2 |

Each row but the first has [the quicker roles](roles-and-refusals.md). The third also has the later rule for a pool's share, with which the last row is 99.2% good and hits 74%.

On Mooncake at 75 a second on 2 + 8, one copy took long prompts from 98.8% good to 99.3%, and hits from 33.4% to 34.8%.
On nine machines with host memory it matters little: 98.2% good with two copies, and 98.5% with one. There memory is plentiful, and the roles were what was wrong.

## Wrong guesses

- **That the directory would gain by itself.** It lost four points. We believe that turns wait for holders that have already evicted them.
- **That decode is the natural keeper**, since it needs the pages last. Most idle pages are on the prefilling workers.
- **That a holder should always run the pass itself.** With no surcharge for that, nine machines were 99.71% good, against 99.73%.

## What is left

Ten copies of the trace on 20 + 70, with host memory and real pages and through four gateways, were only 94.1% good from second 300 to 600, and hit 82% (`9f27a86`, no token checked). Nearly all misses were refusals by prefill.
Streams had been packed until decode's pools were 90% full, and sources refused 9,841 times for want of pages. We believe that this feeds itself: a full holder cannot load its conversation, so that is computed again,
so prompts queue, so streams stay packed. [That was so, and was mended](large-fleets-near-their-limit.md).

A source can fetch only from the request's decode worker. So a holder in other rows whose batch leaves no time for a pass is of no use, and that prompt is computed again.
The directory does not know what has been evicted, or whether pages are in the pool or in host memory.
