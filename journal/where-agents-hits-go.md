# Where agents' cache hits go

## The problem

[At full size](the-target-on-one-worker.md) agents had 86.5% of their tokens cached, and 86.1% in the third eighth. The trace allows 94%.

We logged each turn's route beside that of the last prompt with its prefix, in `baton sim`. Each figure is of one run, and no token was wrong. The grids are small ones, from a build in which a gateway wants 4 decodes and not 48.
**No large grid was run, so what follows shows what can lose hits, and not how much each cause lost on those machines.**

| `claude-code-262k` | Cached, % | One unlimited cache |
|---|---|---|
| The trace alone, from a cold start: seconds 400 to 900 | | 94.0 |
| … seconds 120 to 200, about as that eighth was scored | | **88.9** |
| 5 + 21 in a full mesh, seconds 200 to 400 | 92.3 | 92.3 |
| … in a grid of ten gateways, beside 193 chat requests a second, seconds 150 to 240 | 89.7 | 90.0 |
| 9 + 27 in a grid, of which one zone is stopped for 80 ms in every 100, seconds 50 to 100 | **74.5** | 82.5 |

- **Five of the eighth's eight points were its cold start.**
- **A calm grid loses almost nothing**, until host memory is full, which it never was here. Turns that come after a pause of over 100 s are 8.4 points, and after 300 s 2.2.
- The landmarks miss 0.14 points. To record and ask for all of them gains nothing.
- **Stalls lose the rest**, and the machines at full size lost 8% of their time to their hypervisor. The whole target's run was also from before [decodes kept conversations](all-of-host-memory.md).

## Stalls

1. **A turn gave the directory and the dial 50 ms together**, though to give up costs a second of passes. It waited for all of three hubs, and dialled nobody until the last had answered.
   Now the deepest landmark that is known settles it, the dial begins at once, and the wait is an eighth of the time that is allowed for the prompt's tokens, from 50 to 500 ms. A stream in mid-answer still waits for 50.
2. **A holder that had stalled twice was avoided, and its conversations were computed again.** Health comes before any price. Now a healthy source fetches the prefix from it, and keeps the conversation from then on.
   A fetch that takes too long is given up for a pass, as any is.

| The last row's fleet | Cached, % | Points lost: the directory did not answer | … the turn left its holder | Good, % |
|---|---|---|---|---|
| Before | 74.5 | 1.4 | 6.7 | 99.51 |
| With 1 | 75.8 | 0.02 | 6.9 | 99.67 |

The same fleet as a full mesh went from **74.1% cached to 83.0%** with both changes and [the new price](the-price-of-a-cache.md), which is all that one cache would find. It was 98.53% good before and 98.70% after, and its TTFT at p99 fell from 3.9 s to 3.4.

The first costs a turn whose holder has just died up to 450 ms more, until its dial or its hub is given up.

## Not built: both ends keep a conversation

A turn with 770 new pages sends, loads and saves about 10,000. In a full mesh, a prototype that kept each conversation at both ends, and priced the pages that a route moves again, sent 25 to 37% fewer and saved the workers 3 to 7% of their CPU. Neither half gained by itself.

In a large grid a turn's gateway can use about one decode in 80, so the second copy would hardly ever be at the turn's decode, and every page must cross anyway. It would only halve how long host memory keeps a conversation, which the pauses above price at several points.
