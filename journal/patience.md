# How long a request waits

## The problem

With every write held for 10 s, a new request waited 10 s for its first token, where the promise is 5. At the other end, a healthy transfer of 4 GB was taken
for a dead node, and tried again until the request failed a minute later. Both came from fixed timers, tuned on pages of 256 bytes.

## Two clocks

A *worker* is given up on after a silence, and never after a duration. Each wait counts from the last word about the attempt, and a worker that is computing
or sending says so several times a second. A silence is also measured on a clock that stops while the gateway itself is paused, and leaves out the time that
messages have waited in its own inbox. Without those two, a gateway that was short of CPU moved every stream it had.

A *client* has a limit that nothing extends, unless the worker has declared that it may overrun: a real engine, or large pages. At first any
progress extended it, and an independent check showed a slow prefill node holding a request for 5.3 s.

## Busy or unavailable

The promises give busy 2 s and a first token 5 s, so a request that waits 3 s can no longer be told busy.

| Option | With writes held for 10 s |
|---|---|
| Refuse at 2 s whatever has no first token | fails every long prompt that is within its objective |
| Wait 5 s for all, then `unavailable` | keeps the promise, and every client waits 5 s to learn what we knew after one |
| **Decide at 1.8 s** | a request whose first attempt is on its way stays, and any other is told busy |

One that stays and still has no token at 4.8 s gets `unavailable`. The limit belongs to each connection and not to the request, so a retry has its own.

In three runs of `baton chaos pause`, the longest wait for a first token or a refusal was 1.82 s each time. With fixed roles it was 2.88 s.
