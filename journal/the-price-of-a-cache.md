# What a cache is worth, and which step a stream joins

## The problem

In chat on 10 + 40 workers the prefills were half idle, and yet a prompt queued for up to 250 ms to reach the worker that might have its prefix. To compute a whole typical prompt takes 10 ms.
Its pages then waited 17.7 ms for a step to begin.

Figures are from `baton sim`, one run each, and no token was wrong. **Times were not measured on real processes**: the machine's host took a quarter of its CPU, and paused it for over 100 ms at a time.

    CHAT="--prefill 10 --decode 40 --pages 40000 --duration 20 --warmup 12 --seed 11"

## The price of a cache

One more token of a pass delays every prompt that comes before its worker is next idle. So it costs its own time, divided by the share of time that prefills are idle. A prompt queues for half of that price of its tokens, and for no longer than it used to.
From 32,768 tokens nothing has changed. A source is now priced only if its queue alone does not rule it out, which replaces the rule of "two, and more if queues are long".

| `$CHAT` | TTFT p50, ms | p99 | Cached, % | Machines in passes |
|---|---|---|---|---|
| 250 ms | 69.1 | 160.8 | 40.5 | 5.45 |
| The whole price | 67.1 | 125.4 | 40.2 | 5.69 |
| **Half of it** | 66.0 | 118.8 | 40.1 | 5.77 |

| At the limit, on 2 + 8: good, % (and cached) | 250 ms | Half of the price |
|---|---|---|
| Mooncake at 78, seed 21 | 99.96 (33.6) | 99.87 (33.4) |
| … at 82, from three other points, seeds 31 to 33 | 99.81; 99.22; 95.80 (34.5; 34.7; 26.9) | 99.69; 99.37; 97.56 (33.8; 35.0; 27.6) |
| azure-code at 390, seed 22 | 98.99 | 99.37 |
| azure-conv at 272, seed 24 | 96.90 | 96.96 |
| `peak` at 255, seed 23 | 100.00 (55.2) | 99.99 (55.0) |

Tests then showed three faults, whose mends all go back towards the old price. Both tables are from before them.

- **The share of busy time is an average over seconds**, so in a burst a cache still looked cheap. A queue now raises the price at once.
- **A cheap cache made lending cheap too.** Queues then stayed just at the length at which roles change, and two gateways drew different lines. So a prompt waits as long as it did before it goes to a lender.
- With a least price of 2 ms, a prompt of 400 tokens left its cache for one other prompt's pass. It is 5 ms.

## Aiming at a step

A decode's frames show when its steps end. A prompt of under 4,096 tokens goes to the decode whose next step follows its pages soonest, among those that are nearly as light as the lightest. It does not aim while steps are near their limit, or while it favours a cache.
The pages are expected after the pass, 4 ms and three round trips, which the gateway measures.

A stream that is away from its connection's others costs a write for each token. So a shared connection aims only among the workers that it uses most.

| TTFT p50, ms (and cached, %) | No aim | Among 2 | **Among 3** | Among all |
|---|---|---|---|---|
| `$CHAT`, with no shared connections, and a fixed lag of 5 ms | 66.0 (40.1) | | | **54.8** (40.2) |
| 5 + 20, with 100 streams to a connection, seed 12 | 66.6 (44.0) | 64.8 (43.1) | **62.5** (43.8) | |
| A grid of 24 + 96 in three zones, with links of 1 ms, a light load and one connection to each of 8 gateways, seed 13 | 71.2 (36.3) | | **67.1** (35.3) | |
| TCP segments of a real fleet of 3 + 10, beside one with no aim | | +2% | +5% | |

The simulator's clients share no connections, so the middle rows gave each request one at random. On real processes a prototype that chose among four gained 7 ms, for 7% more CPU.

**We expected 6 ms from a choice of two.** We believe that the rest is lost because the gateway does not know how much of a short prompt is cached, and so when its pass will end.
With everything, `$CHAT` has a TTFT of 58.4 ms and 116.7 at p99, and 40.0% cached. With 100 streams to a connection it has 63.0 and 116.2, against 67.6 and 120.8 with no aim.
At the limit, Mooncake with seed 31 is 99.73% good, azure-code 99.48%, azure-conv 96.97% and `peak` 100%. That run of `peak` had a median TTFT of 234 ms, against 163 before and 140 with the first price, which was not traced.

Nothing was run with vLLM, whose passes have a longer overhead than 4 ms. There the aim may be no better than chance.
