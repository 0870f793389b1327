# Several models in one fleet

## The problem

A gateway had one model's name, tokenizer, router and objective. Two models needed two fleets, which shared no keys, IDs or cancels. With both in one etcd, each gateway counted the other's workers as its own idle ones.
And the fake model had one set of weights, so no test could have seen a leak.

## The design

`Router` and `Admission` stay as they were, and a gateway has one of each for every model. A request's `Context` lends it only its own model's, so no code of a request can reach another's workers.
Each router numbers its links apart, so a step finds its model by a shift. Block names have no model in them: a worker, its cache and its shard of the directory belong to one model, so two models' names never meet.
The gateway's memory of prefixes is shared, and already had the model's name in its keys.

**Who says what a model is.** Only the third of these was built.

| | |
|---|---|
| A file at each gateway | Adding a model would mean changing 200 gateways |
| The member's record alone | A list that is written by hand could disagree with a worker's flags, and nothing would notice |
| The worker's welcome, with the record as a hint | One source of truth, on an authenticated link. It also carries the context, the objective and the renderers |

**One admission, or one for each model.** `db4fa61b` has one for all, where only tenants' shares protect a model. In the simulator, with one tenant that uses both:

| The quiet model | One for all | One for each |
|---|---|---|
| Good requests, beside 300 prompts of 30,000 tokens a second for the other | 86 of 90 | 90 of 90 |
| The longest first token, while the other's prefill is frozen | 491 ms | under 200 ms |

It costs this: limits for each tick, such as that on moves, now hold for each model, so they add up when all models lose workers at once.

**Memory** cannot simply be split equally, since a model with 70% of the traffic would get a quarter. Each model claims half as much again as it has lately held. The first version let a model take an equal share at once,
which could pass the gateway's limit while a flood still held the rest. The second set limits once a tick, and its test showed three models being given the same idle memory. Limits are now set before each admission.

**Versions.** A sampled answer already had an `Origin`, which keeps it to the engine that began it. Now every answer has one. Without that, the first simulated seed with two versions spliced them.
The fake model's digest is of its seed alone, since an answer may still move between sizes of page.

**Finding the name in a body.** With one model nothing is read twice. With several, the first 512 bytes are tried, and then the whole body. The gateway's CPU for a request of one token, in µs, three times in turns on a busy machine:

| Body | `model` comes | One model | Four |
|---|---|---|---|
| 467 bytes | first | 498, 643, 476 | 627, 427, 580 |
| 467 bytes | last | 517, 447, 404 | 499, 428, 444 |
| 656 kB | first | 1,625, 1,505, 1,450 | 1,422, 1,483, 1,581 |
| 656 kB | last | 1,562, 1,461, 1,494 | 1,627, 1,622, 1,810 |

So only the last case shows, at about 12%. One pass would need each dialect's parse split from its tokenizing.

## What the simulator found

Its judge lets neither the faults nor the load of one model excuse anything in the other.

- A gateway that had not yet read its list said 404, which no client retries. It now says `unavailable`, and fails `/health` for up to 5 s until it has met every model.
- In a grid, with a list that named no models, a gateway never met a small model whose decodes were all in other rows: 66 seeds in 7,443. We had guessed that corrections would lead it to every worker. It now dials them all once one entry has proved incomplete.

After that those 7,500 seeds passed. So did 7,500 with troubles of gateways and of the table, before the second fix, and 4,800 worlds with two versions mixed none.

## On real processes

`tools/scale/models.sh` at `e57a048a`, built without LTO, with the whole fleet and its load generator on eight cores. [The results](results-before-the-one-worker.md#several-models) have the shares that were good. Each case ran once.

The overload of the largest model took 6.7 of those cores on average, and its generator ran up to 66 ms late. In that run **9 of 2,021 cancels and deadlines were late**, and the slowest took 306 ms. It had no control, so the cause is not known.
When a model's workers were killed, 125 of its requests got `busy`, and the other 52,259 `unavailable`.

## Tests that changed

The reader in the end-to-end tests asserted that every event's `model` was `baton-fake`. `assert_answered` now compares it with the model that was asked for.
