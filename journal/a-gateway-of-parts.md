# A gateway of parts, and a protocol with no model in it

## The problem

`Gateway` was one struct of 22 fields and 64 methods, spread over seven files that imported each other in a circle. A request's
state was a handful of flags, and `update` took it out of its map so that a closure could touch everything. Two bugs that an
independent check found came straight from that shape. A retry skipped admission, because "has a log" also meant "is being moved". And
a stream whose worker forgot it hung for good, because no one place listed what each state was waiting for.

The gateway also knew the fake model: its words, its page size, and what a pass costs. No real engine could have stood behind it.

## What we built

The protocol came first, so that the worker could be rebuilt beside the gateway. It carries token ids, block hashes, tickets and
measured load. A worker says what it is and what it can do, and the gateway asks for no more.

| Part | Owns | Knows nothing of |
|---|---|---|
| `admission` | what each tenant holds of this gateway | requests |
| `request` | one enum of seven states, its log and its readers | other requests |
| `router` | links to workers, their load, health and roles | requests, clients |
| `registry` | who serves each ID | workers, tokens |

`Gateway` only passes each event to the part that it concerns. A request gets the other parts as a `Context` of borrowed references, so
the compiler shows that they never call back. HTTP is [a crate of its own](the-token-path.md).

## Choices inside it

**One way to go on.** After a refusal, a fault, a preemption, a drain or a failed check, the request ends its attempt and starts another on the
prompt and the log so far. A copy of pages is the same attempt with another source. We considered a recovery path for each cause, and did not
build it: the simulator would have had to cover their products.

**A slot in the attempt's id.** A step's frame names attempts, and the id holds the request's place in a table. So a token costs an index and a
comparison, where it cost two hash look-ups. The rest of the id is a serial number, so an old attempt's token finds nothing.

**No timer for each stream.** Resetting one for every token would cost more than the token. A sweep looks at a 25th of the running streams at
each tick. Only requests that are waiting for something else are looked at every time.

**Token ids for a model of words.** The fake tokenizer's id is the hash that the model already used. We expected collisions among the
2^18 words that it can say, and planned a table to resolve them. There are none, and a test says so.

## What went wrong

- We removed the gateway's memory of a refusal after a preemption, because a hog could use it to keep everyone off a worker. That exposed a livelock
  in tiny pools which the pause had been hiding: streams preempted each other for ever, each taking the pages that had been freed for another. It showed in
  about one simulator seed in 20,000. The pages now go to the stream that they were freed for, and a stream makes a token before it gives way to another.
- Three budgets were first shared by all tenants: moves in a tick, prompts on their way to workers, and the memory of refusals. An independent check
  starved a bystander through each of them. The lesson was the door's own: [whatever is bounded needs a payer](the-http-door.md).
- A retry copied its whole log under the gateway's lock, and hashed it to check `Last-Event-ID`. With one answer of 260,000 tokens, 300 connections
  made others' cancels take 3 to 4 s. The log is now moved, and digests are kept every 4,096 tokens.
