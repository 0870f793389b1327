# Overload, and how it is judged

`baton chaos overload-3x` and `overload-10x` found faults in the system, and some in themselves.

**The collapse.** Overload fills prefill right up to its deadlines. Those kept 130 ms of the first-token objective for
what follows, which was a little short, so nearly every admitted request was a little late. Goodput fell to one request a
second in the worst 10 s. `AFTER_PREFILL` is now 350 ms (45b0b33).

**One thread of writes.** The gateway wrote every HTTP/1.1 token on its one thread. Short of CPU, it took 7.7 s over a
cancel and never caught up. The writes now have [threads of their own](the-token-path.md) (f063c25).

**Shedding on lag.** Admission asked whether the workers had room, and never whether the gateway had. With 2,000 requests
open and its ticks over 15 ms late, a gateway then answered busy (175fa72). In a surge on the whole fleet, late cancels went
from 29 to 3. That is [one run each](a-crowded-gateway.md), and P2 was still broken until tokens were made to wait their turn.

**The yardstick for goodput.** The surge's worst 10 s must reach 80% of the best. The 80% never changed, but "best" did:

| Best | What came of it |
|---|---|
| The run's own best 10 s | It failed. That best, 332 a second, was an empty batch filling, which no fleet could sustain. |
| The model's 240 a second (d9d469a) | Too lenient, a second reader found: the fleet sustains more. |
| The best after the surge's first 10 s, and at least 240 (b474bf7) | `overload-3x` failed, with 233 against 295. But the batch takes some 20 s to fill. |
| The same, after the first third (06017a6) | That is 30 s, which leaves out more than the filling. |
| The same, after the first 20 s (d55366a) | It is the one in use. |

The run also grew from 60 s to 180 s (d9d469a), because a 30 s surge ends before prefill's cache is full, and so
before memory can level off.

**The test timed its own queue.** `overload-10x` still broke P2 in two of three quiet runs, at up to 207 and 259 ms.
One client thread sent and read the whole surge. Now four do (15361cd).

A second reader found that the old test was wrong and the new one is as strict, from one run of each (`--duration 60s
--seed 1`, on 6 cores): both sent the same 53,123 requests, with the same IDs and times due, and no limit changed.
In the old one the surge's thread was 93% busy and saw streams end up to 172.5 ms after a cancel, while the same gateway
took at most 1.6 ms for the test's other thread (12 cancels) and 15.9 ms for a separate probe (62). In the new one each
thread was 26% busy and saw at most 10.0 ms, the probe saw 9.7 ms (37), and the slowest of all cancels and deadlines took 45.1 ms.

Neither run broke P2, so the two failures were not themselves reproduced. Both failed the memory check, being only 60 s long.

## Memory that crept

Once a stream took half the memory, `overload-3x` failed its check of 10% growth. We guessed that the table of remembered IDs was
still filling. But open requests were level from 20 s into the surge and IDs from 60 s, and the gateway went on growing. So we
changed only how memory is allocated. One run of each, `--seed 1`, the gateway's peak MiB by thirds of the surge:

| | | |
|---|---|---|
| as it was | 64, 82, 95 | failed |
| as it was, with a surge twice as long | 85, 103, 108 | passed: the creep slows down |
| jemalloc, preloaded | 66, 80, 87 | passed |
| mimalloc, without huge pages | 70, 83, 90 | passed, and every role was larger |
| **prompts and logs copied to their final size, not shrunk in place** | 59, 73, 80 | passed |

A log that is shrunk in place sits for a minute in the middle of a larger hole. The copy is two lines and uses the least memory, so
we took it. It passes with little to spare. The growth that was left [turned out to be live](memory-in-a-long-run.md#overload).
