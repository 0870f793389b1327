# Finding the rated load

## The problem

`gateway-starved` and `rated-load-2x` must begin with a gateway whose one core is 65% busy. They played their first 20 s at one rate after another, until one kept it 63 to 72% busy, and then started afresh at that rate.
In [three runs of eight](the-third-audit.md#what-the-second-pass-found) that proved nothing: twice the real run was only 55 or 57% busy, and once the search did not settle.

## Why the search and the run differed

We suspected the traffic, but a trial already had the run's own seed, fleet and requests. So we played one trial eight times in a row, at 170 requests a second with seed 36516465, on six cores of a busy virtual machine.
The gateway was **74, 76, 86, 65, 71, 69, 69 and 66% busy**. The same work costs up to a third more in one run than in another, probably because of the host's other cores. The search stopped at its first lucky trial, and the run was a new draw.
It also corrected by the whole of its last miss, and so chased that noise.

## The options

| | |
|---|---|
| Measure for longer, as the audit suggested | Not built. A run is slow or fast for ten seconds and more at a time, and the judged run would still be a new draw |
| Steer the rate during the run | Not built. It changes the workload, so that a seed no longer fixes it, and streams take over 15 s to pile up |
| **Let the trial be the run** | Kept (0d8eb58) |

Every trial is now the whole scenario. At 20 s, before any fault, the search reads how busy the gateway was in the judge's own five seconds. At 65 to 74% the run goes on, and is judged whatever happens next.
Otherwise it is abandoned, and the next starts at a corrected rate. Once there have been misses on both sides, the correction is halved. Only that reading decides, but a wrong answer in an abandoned trial is now an error.

So a judged run cannot begin under 65%, where the judge allows 58.5. It saves 20 s, since the last trial is not played twice. With nine trials at most, the worst case is as long as before.

It can still give up. In a rough model, with noise of 9% as above, rated loads of 80 to 300 a second, and a cost that grows as the rate or as its power of 0.55:

| Of 10,000 searches for each case | The run is too light | It gives up |
|---|---|---|
| Before | 5 to 19% | 0.8 to 4.0% |
| Now, but with whole corrections | 0 | 0.4 to 2.8% |
| Now | 0 | 0.3 to 1.7% |

With noise of 13% it gives up in 2 to 6%. That is an error, and never a verdict.

## The runs

    taskset -c 16-21 baton chaos gateway-starved --roles fixed    # and so on

Quick builds, on six cores of a machine with a load average of 12 to 30. The first eight are of 666dc1b with this change, and the last four of e8e44bf. Seeds were fresh, and no run is left out.
**All twelve passed**, with no void second, late timing, failed request or wrong token.

| Scenario | Roles | HTTP | Seed | Busy in each trial, % | Rate | Busy in the fault, % | Slowest cancel, ms | Took, s |
|---|---|---|---|---|---|---|---|---|
| `gateway-starved` | fixed | 1.1 | 2440941388 | 37, 64, **70** | 206 | 50 | 44 | 129 |
| `rated-load-2x` | fixed | 1.1 | 3744189154 | 37, **71** | 186 | 98 | 29 | 107 |
| `gateway-starved` | elastic | 1.1 | 2049944907 | 39, **71** | 177 | 49 | 39 | 107 |
| `rated-load-2x` | elastic | 1.1 | 3105696650 | 47, 56, 76, **71** | 175 | 97 | 32 | 148 |
| `gateway-starved` | fixed | 2 | 968657602 | 15, 49, 76, **70** | 651 | 50 | 33 | 150 |
| `rated-load-2x` | fixed | 2 | 3346193005 | 13, 57, **72** | 647 | 98 | 26 | 129 |
| `gateway-starved` | elastic | 2 | 3995099360 | 14, **69** | 504 | 50 | 39 | 109 |
| `rated-load-2x` | elastic | 2 | 2638396625 | 19, 42, 75, 75, **68** | 571 | 98 | 26 | 170 |
| `gateway-starved` | fixed | 1.1 | 3376956252 | 37, 74, **69** | 181 | 49 | 39 | 128 |
| `rated-load-2x` | fixed | 1.1 | 941639300 | 45, **74** | 153 | 98 | 32 | 107 |
| `gateway-starved` | elastic | 1.1 | 180629548 | 41, **68** | 170 | 49 | 41 | 108 |
| `rated-load-2x` | elastic | 1.1 | 2825015204 | 33, 84, 64, 89, **70** | 175 | 97 | 31 | 169 |

The old search ran once here too, with seed 36516465, and passed. It took about 130 s for two trials, where the new one takes 107.
