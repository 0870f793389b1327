# Brief queues, cache hits, and a small model's decodes

Three small changes of policy, after [the run at full size](where-the-time-goes.md). Figures are from `baton sim`, with the fake model's own worker, before it became an engine. Semicolons part three seeds. No token was wrong.

## A brief queue packs no streams

A gateway packed streams as soon as prompts had queued for one review, and gave the workers back over minutes. Now a gateway that has 20 workers or more of a grid waits until the queue has lasted 2 s, and lends passes meanwhile.
The runs below waited in a full mesh too, as 9e257a58 did. Of them only `$ZONE` is a grid.

    FLEET="--prefill 5 --decode 20 --duration 100 --warmup 20 --drain 10"
    ZONE="--zones 3 --gateways 6 --prefill 70 --decode 281 --pages 31250 --model-shares 70,20,8,2 --rate 2500 --duration 20 --warmup 10 --drain 3 --zone-failure lost"

| Seeds 8221 to 8223 | At once | After 0.5 s | **After 2 s** | At once, and idle prefill soon gives workers back |
|---|---|---|---|---|
| `$ZONE`: median ITL, ms | 32.1; 32.1; 32.5 | 24.6 in each | 24.6 in each | not run |
| … ITL at p99 | 41.7 in each | 36.1; 39.7; 34.0 | 33.5 in each | |
| … TTFT at p99 | 586; 602; 541 | 651; 696; 635 | 651; 696; 635 | |
| Mooncake at 160: median ITL | 48.6 in each | 48.1; 48.1; 48.6 | 40.7; 40.7; 48.1 | 48.6 in each |
| azure-code at 1,150: good, % | 99.82; 99.78; 99.80 | 99.95; 99.95; 99.96 | 100 in each | 99.82; 99.78; 99.80 |
| `--mix bursty --rate 450`: good, % | 97.91; 100; 100 | 96.53; 100; 100 | 97.26; 100; 100 | 97.91; 100; 100 |
| … with seed 6101 | 99.15 | 98.84 | **98.11** | not run |

So it costs up to a point where bursts of 2 s ask for more than the fleet has. On 2 + 8 it cost azure-code at 390 a little (98.92% and 98.80%, one run each), so small fleets do not wait.
Up to two requests in each run of `$ZONE` failed, with and without it. That was not traced.

**In a full mesh the wait parted the gateways.** A burst of 2.5 s ended just as two gateways' waits did, 0.2 s apart. One packed onto 1 worker and the other onto 13, and they still differed 70 s later.
Only 53 of 100 next turns then found their decode. So a full mesh packs at once, as it did. Nothing brings two lines together but a minute's calm, and neighbours in a grid can differ in the same way. That was not measured.

## Cache hits are preferred among long prompts

A prompt that misses the cache more than most must leave slack for the others. That held only while a gateway was shedding load.

| Good, % | Only in overload | For every prompt |
|---|---|---|
| Three copies of the agents' trace on 5 + 19 with host memory, for 600 s, seed 6101 | 93.38, with 87.6% cached | 95.65, with 89.2% |
| Mooncake at 75 on 2 + 8, seeds 8221 to 8223 | 99.72; 99.70; 99.69 | 99.54; 99.55; 99.60 |

**For every prompt, it broke fairness.** In three of the simulator's tests, a modest tenant's cold prompts of 7,000 or 8,000 tokens were refused beside a flood. So it now holds from 40,000 tokens, and in overload as before.
The agents' row was not run again with that rule. Their mean prompt has 103,000 tokens.

## A small model has fewer decodes at each gateway

Each gateway used 48 decodes of every model. Models now divide the 48 by their sizes, and each has at least 8. With 72 gateways and 84 decodes in three zones, a decode serves 11 gateways, and not 42.
`--gateways 9 --zones 3 --prefill 30 --decode 120 --model-shares 70,20,8,2 --rate 2400` stayed 100% good in one run of 40 s, with 38.4% cached for 38.9%. It was not run near its limit, and frames were not counted.

## All of it, on ten machines

This is 0c8cd705 and 9e257a58, which also gathers [commits for longer](a-gateways-main-thread.md). The seeds are 8241 to 8243.

| Good, % (and of long prompts) | Before | After |
|---|---|---|
| Mooncake at 75 | 99.66 (99.31); 99.67 (99.34); 99.62 (99.21) | 99.68 (99.32); 99.79 (99.55); 99.70 (99.36) |
| `peak` at 250 | 98.97 (97.80); cut off by a time limit; 99.17 (98.70) | 98.59 (98.08); 99.93 (99.71); 99.22 (97.73) |
| azure-code at 390 | 99.03; 98.83; 98.89 | 98.93; 98.90; 98.85 |
