# Goodput after the fixes to roles

The fixes are [a line for each group](bugs/one-line-for-workers-that-differ.md), [pages that stay in their zone](bugs/pages-crossed-small-zones.md), and
[no new streams beside a long prompt](bugs/a-worker-turned-to-decode-in-a-long-prompt.md). Of those, only the last can act in a fleet with one version and one zone.

These are on the simulator's clock, with one run for each seed. Before is 5540278c, and after has those fixes, as of bd071a28.

    AGENTS="--trace claude-code-262k.jsonl --duration 900 --warmup 400 --host-pages 1500000 --prefill 2 --decode 7"
    ZONES="--zones 3 --gateways 3 --prefill 3 --decode 12 --duration 120 --warmup 30"
    MOONCAKE="--trace mooncake-conversation.jsonl"

| `baton sim --drain 20 …` | `--seed` | Good before, % | After | Good a second, before | After |
|---|---|---|---|---|---|
| `--mix peak --rate 250` | 6101 to 6103 | 99.09; 100; 98.93 | 98.74; 100; 99.03 | 246.3; 241.0; 242.8 | 245.4; 241.0; 243.1 |
| `$MOONCAKE --rate 75` | 6101 to 6103 | 99.36; 99.61; 99.38 | 99.53; 99.61; 99.63 | 74.8; 75.0; 74.9 | 75.0; 75.0; 75.0 |
| `$AGENTS --modelled-page-bytes 1100000 --link 400gbit` | 6101 | 99.59 | 99.61 | 14.6 | 14.6 |
| `$AGENTS` | 6101 | 99.80 | 99.78 | 14.7 | 14.7 |
| `$ZONES --mix peak --rate 360` | 6101 | 100 | 100 | 343.9 | 344.0 |
| `$ZONES $MOONCAKE --rate 105` | 6101 | 100 | 100 | 107.4 | 107.3 |
| `$ZONES $MOONCAKE --rate 118` | 6101 | 98.99 | **97.78** | 117.1 | 115.7 |

There are two costs. `peak`'s long prompts were worse with each seed: 97.25, 99.72 and 98.23% good, from 97.80, 100 and 99.12. And the fleet with zones that is past its limit lost 1.2 points.

In the last three rows, 0.05, 1.0 and 10.1% of page bytes crossed zones, where 0.13, 1.2 and 9.4% had. So the fix does not help that last fleet. We suppose that its crossings are of prompts that have a cache, whose price has not changed.
At `--rate 112`, at b4292b3e, that fleet is 99.92% good and 3.5% cross. So it passes Z1's 5% somewhere between those rates, at about its limit.

## After the later fixes

These are [a turn for long prompts](bugs/an-empty-pool-starved-a-long-prompt.md), [a refusal for late batch prompts](bugs/a-long-batch-prompt-kept-its-deadline.md) and [a stricter last worker](bugs/which-worker-is-the-last.md).
Before is bda13351. After is e1937719, less a few unrelated commits that came just before it.

| `baton sim --drain 20 …` | `--seed` | Good before, % | After | Good a second, before | After |
|---|---|---|---|---|---|
| `--mix peak --rate 250` | 6101 to 6103 | 98.77; 100; 98.79 | 99.09; 100; 98.93 | 245.5; 241.0; 242.5 | 246.3; 241.0; 242.8 |
| … `--batch fixed:3 --input-tokens 150000 --output-tokens 50` | 6101 | 99.06 | 99.19 | 246.2 | 246.5 |
| `--load 3 --duration 120 --warmup 60` | 6101 to 6103 | 57.83; 59.67; 57.48 | 56.73; 59.24; 57.47 | 269.6; 268.4; 267.3 | 264.7; 266.3; 267.2 |
| `$MOONCAKE --rate 75` | 6101 | 99.78 | 99.70 | 75.1 | 75.1 |
| `$MOONCAKE --rate 30 --pages 9000` | 6101 | 73.40 | 72.66 | 22.7 | 22.4 |
| `$AGENTS` | 6101 | 99.58 | 99.54 | 14.6 | 14.6 |
| `$ZONES $MOONCAKE --rate 118` | 6101 | 99.62 | 99.43 | 117.9 | 117.6 |

Near the limit, goodput is within 0.4% either way. In overload it is lower by up to 1.8%, in all four runs. We did not find out whether that is chance.

## Why the agents' trace gets more `busy` on real processes

An independent check had 1.3% refused, where the simulator has 0.2 to 0.4%.

Our first guess was that the simulated run has large pages, whose first tokens may overrun their limit. It was wrong: with default pages the simulator refuses fewer.

A run on real processes after the fixes, on four cores that builds and tests shared, was 98.38% good. Of 7,387 requests 105 got `busy`, and **93 of those came within one minute**, while a test suite ran on the same cores.
The other 440 s had 12, and the whole simulated run has 16. In that minute the prefill workers' `baton_pace` averaged 1.036, against 1.008 before it and 1.002 after, and decode workers were in a step or a pass for under 90% of the time.
Nine admitted requests got `unavailable` at the limit on their first token, all in that minute. Only 9 of the run's 900 seconds were void, so the control does not see so mild a shortage of CPU.

A simulator that was patched to slow every worker shows how little it takes. This is `$AGENTS` at b3f6bb44, which has later changes to admission too.

| Workers are slower by | 0 | 2% | 5% |
|---|---|---|---|
| `busy`, of 7,387 | 31 | 44 | 89 |

So nine workers have only a few percent to spare for this trace, and a busy host takes that. This explains our run. The check's refusals were spread over its whole run, on three cores, and the same cause is only likely there. No run has had a quiet machine.
