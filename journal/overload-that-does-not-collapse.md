# Overload that does not collapse

## The problem

Past its limit the fleet served fewer requests than at it. With elastic roles and nothing else, `agents` fell from 480 good a second to 340 when offered 832. The cause is what
admission chose: prompts that missed the cache took the time of several that hit, and their pages pushed out the prefixes that the others needed.

## What we tried

All in the simulator, at `1394ebf`, one run each. A gateway counts the fleet as overloaded when it has refused 15% of its last hundred requests or so, and then *rations* new ones.

| Rationing | Effect, in good requests a second | |
|---|---|---|
| A prompt that mostly misses the cache needs 700 ms more slack than one that hits | `agents` at 832: from 340 to between 433 and 466. Mooncake at 204: from 83 to 95 | kept |
| A long prompt's allowance is what it needs, 8 µs a token, and not the objective's 25 | long prompts no longer get in where several short ones were refused | kept |
| No lent time | `peak` at 480: from 229 to 262 | kept |
| One try at prefill, and not three | fewer pages reserved and dropped | kept |
| One try at all times | Mooncake near its limit: from 71 to 51 | dropped |

The first rule starved long prompts: on `peak` at 720, 3% of them were served. So they are spared from rationing while they are admitted less than four fifths as often as
the rest, which brought that to 44%. A tenant under its share is never rationed, or a hog could have everyone rationed by being refused.

## The margin

Prefill used to admit a prompt if its pages would leave 350 ms before the first token was due. That is a third of a short prompt's second, and too little for pages of megabytes. The gateway now
measures how long a first token takes after prefill has finished, and allows a third more, plus 30 ms for the client.

We also considered reserving decode's pages only after prefill, which wastes none on prompts that are refused. But pages could then not leave while later chunks are computed, and a
prompt could be computed and find no place. Instead a gateway remembers for 15 ms that a worker refused a prompt of some length, so in a surge most refusals reserve nothing.

On real processes, at two and three times six workloads' rates, [no run fell under 96% of the rate itself](the-second-benchmarks.md#in-overload).
