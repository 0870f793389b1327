# Speed beside 0.2.0

**The problem.** The work on the first token, on stalls and on CPU was timed in the simulator, or on machines whose hosts took up to half of the time. Its goals were stated against 4f8149b0, which is 0.2.0.

| Goal | Measured | |
|---|---|---|
| Chat's median first token, at most 0.8 of 0.2.0's | 0.76 to 0.77 | Met |
| Its slowest 1%, at most 0.8 | 0.67 to 0.71 | Met |
| The CPU of its token, at most 1.0 | 1.05 to 1.11 | **Missed**, [mostly in the ID table](#where-the-cpu-went) |
| 97% good while a gateway stops for 60 ms at a time, and 94% for 150 | At worst 98.96% and 98.54% | Met |
| Goodput at the limit no lower | No seed is over 0.1 point lower, and azure-code now passes | Met |
| Overload no worse | Level at twice the load. At four times, 0.6 to 2% lower in the simulator, and level on real processes | **Narrowly missed** |

## The method

A quiet machine of 32 EPYC cores ran the two commits in turn, on the same fresh seeds. Each fleet had cores of its own and its own commit's load generator, and up to six ran at once. Semicolons part seeds. **No token was wrong.**

*As shipped* is `cargo build --release` for 4f8149b0, and [a build with a profile](releases-built-with-a-profile.md) for f11c4327. Later commits changed the router and the gateway. Of those only 7470a4ca was measured, in chat and with stalls.

## Chat

    BATON_THREADS=4 baton bench --http2 --prefill 10 --decode 40 --pages 40000 --duration 42 --warmup 24 --drain 1

Each fleet had six cores, and there were three turns of two seeds: 93311, 93312, 93321, 93322, 93331 and 93332. Every run was 100% good.

| As shipped | 4f8149b0 | f11c4327 |
|---|---|---|
| TTFT at p50, ms | 85.0; 84.5; 86.0; 88.1; 83.5; 84.5 | 64.5; 64.5; 65.3; 67.6; 64.0; 65.3 |
| … at p99 | 184; 178; 186; 185; 180; 180 | 124; 120; 125; 129; 129; 122 |
| Cached, % | 38.5; 39.0; 39.0; 37.3; 39.1; 39.2 | 37.3; 38.6; 38.4; 37.0; 38.2; 38.6 |
| CPU, µs a token | 9.82; 10.05; 10.29; 9.85; 9.69; 9.32 | 10.50; 10.56; 10.87; 10.37; 10.53; 10.39 |
| … the gateway | 3.76; 3.82; 3.96; 3.77; 3.66; 3.53 | 3.99; 3.97; 4.09; 3.97; 3.92; 3.94 |
| … the workers | 4.52; 4.66; 4.77; 4.56; 4.51; 4.32 | 4.37; 4.42; 4.54; 4.37; 4.45; 4.33 |
| … the ID table and the NICs | 1.54; 1.57; 1.56; 1.52; 1.52; 1.47 | 2.14; 2.17; 2.24; 2.03; 2.16; 2.12 |
| The load generator's, besides | 2.00; 2.04; 2.13; 2.03; 1.94; 1.87 | 2.20; 2.20; 2.28; 2.23; 2.18; 2.18 |

| `quick` builds, µs a token | 4f8149b0 | The new one |
|---|---|---|
| f11c4327, beside those runs | 10.76; 10.63; 11.07; 10.96; 10.33; 9.85 | 12.15; 12.06; 12.72; 12.11; 12.13; 11.53 |
| 9c6d5e95, on six other seeds | 10.29; 10.41; 10.16; 10.30; 10.11; 10.03 | 12.39; 11.80; 11.78; 11.07; 10.41; 10.64 |
| 7470a4ca, on three others | 9.81; 9.64; 9.29 | 11.44; 10.27; 10.93 |
| … the ID table | 1.13; 1.12; 1.01 | 1.79; 1.62; 1.61 |
| … the gateway | 3.74; 3.75; 3.54 | 4.46; 4.00; 4.28 |
| … the NICs | 0.36; 0.35; 0.35 | 0.38; 0.35; 0.38 |

In all of those the median first token was 0.75 to 0.78 of 4f8149b0's, and the slowest 1% 0.67 to 0.71.

### Where the CPU went

As shipped, a token costs 0.5 to 1.1 µs more. **The ID table has 0.5 to 0.7 of that**, and the gateway 0.1 to 0.4. The workers need a little less. Without the profile the whole is 1.10 to 1.17 of 4f8149b0's.

We believe that the table pays for [the extra batch](a-first-tokens-commit.md#an-extra-batch). With 800 first tokens a second at one gateway, that can leave 250 times a second, where the regular one leaves 62 times.
The gateway and the load generator may pay for more writes, from it and from [aiming at a step](the-price-of-a-cache.md#aiming-at-a-step). Neither change was timed by itself here.

## The main job

[The manual](../docs/results.md#the-main-job) has its table. With a fifth of those requests, over HTTP/1.1, a token costs 0.96 to 0.98 of 4f8149b0's. **Its cache hits fell by 1.3 to 2.3 points**, which was not traced. [A cache's lower price](the-price-of-a-cache.md) is the likely cause.

## A gateway that stalls

`tools/scale/stalls.py` at its defaults, in `quick` builds on eight cores each, with seeds from 93712.

| Good, % | 4f8149b0 | 7470a4ca |
|---|---|---|
| `--stop-ms 60` | 89.52; 80.72; 87.96 | 100; 100; 98.96 |
| `--stop-ms 150` | 51.84; 52.39; 52.41 | 99.85; 98.54; 100 |
| `--stalling 0` | 100; 100; 100 | 100; 100; 100 |

The gateway that stalled left within two seconds, and stayed out to the end. No other left, and none did without stalls.
**The score omits the streams that were open when the first stall came**, since scoring begins with it. The longest pause was still 0.4 to 0.9 s, against 0.5 to 1.0.

An earlier set does not count: 100; 99.47; 100 against 74.36; 83.03; 64.75, and 100; 98.86; 100 against 44.88; 52.09; 50.55. In its build, 9c6d5e95, a loaded gateway could leave without any stall.

## At the limit, and past it

These are the simulations of [the manual](../docs/results.md#goodput), with seeds 93201 to 93203. Each has one load near its limit. No limit was searched for.

| Good, % | 4f8149b0 | f11c4327 |
|---|---|---|
| `peak` | 99.23; 100; 99.79 | 99.95; 100; 99.78 |
| azure-conv | 99.50; 99.43; 99.42 | 99.49; 99.45; 99.37 |
| azure-code | 98.75; 98.74; 98.77 | 99.11; 99.08; 99.23 |
| Mooncake | 99.79; 99.71; 99.69 | 99.79; 99.82; 99.73 |
| Agents | 99.39; 99.28; 99.28 | 99.44; 99.18; 99.26 |
| … with host memory | 99.47; 99.55; stopped for time | 99.62; 99.59; 99.60 |

| Good a second, short of | Load | 4f8149b0 | f11c4327 |
|---|---|---|---|
| Decode time | 2 | 209.2; 212.4; 210.5 | 205.9; 212.1; 211.5 |
| | 4 | 206.8; 209.3; 205.7 | 203.5; 206.0; 205.6 |
| Prefill time | 2 | 184.5; 189.2; 196.8 | 184.6; 190.9; 196.5 |
| | 4 | 185.9; 186.6; 181.2 | 183.9; 181.9; 184.3 |
| KV cache | 2 | 119.1; 116.3; 117.5 | 118.2; 117.5; 117.5 |
| | 4 | 125.7; 124.0; 126.9 | 121.0; 122.4; 125.5 |
| Bandwidth | 2 | 183.1; 186.0; 182.8 | 182.2; 186.7; 184.1 |
| | 4 | 182.8; 189.2; 189.7 | 184.6; 182.5; 187.2 |
| Real processes, as shipped: `bench --http2 --duration 50 --warmup 25 --drain 2` | 2 | 170.2; 163.1; 169.1 | 169.5; 162.3; 170.1 |
| | 4 | 163.5; 158.1; 155.7 | 158.1; 164.0; 160.6 |

At four times the load, ten of twelve simulated pairs are lower, by about as much as seeds differ. The cause was not found. Short of KV cache, 7bb57f4c had 123.4; 124.7; 123.6, so some of it may be older than the work on speed.
The real fleets had one gateway and CPU to spare, so they say nothing of gateways that step aside in an overload.

## Chat beside agents

26 of the target's workers had their share of its load, on four cores, as shipped. The seeds were 93500 to 93502.

    BATON_THREADS=3 baton up --prefill 5 --decode 21 --sampled --page-bytes 128 --host-pages 1500000 --state-dir state
    baton bench --state-dir state --sampled --http2 --streams-per-connection 2000 --duration 196 --warmup 130 --drain 1 --threads 1 …
    chat      --rate 193
    agents    --trace claude-code-262k.jsonl --end-early

| | 4f8149b0 | f11c4327 |
|---|---|---|
| Chat, 100% good: TTFT at p50, ms | 85.5; 86.0; 86.5 | 73.2; 73.2; 73.2 |
| … cached, % | 56.6; 57.0; 57.0 | 56.2; 56.6; 56.8 |
| Agents, 99.7% good: TTFT at p50, ms | 151; 182; 142 | 150; 138; 150 |
| … cached, % | 87.9; 88.0; 88.1 | 87.6; 87.8; 87.9 |
| The mean gap between tokens, ms | 35.9; 36.2; 36.2 | 36.6; 36.3; 36.3 |
| The workers' CPU, cores | 0.73; 0.71; 0.70 | 0.64; 0.64; 0.64 |

**Agents gained nothing here, and steps are as long as they were.** This fleet has no stalls, which is where [their hits were won](where-agents-hits-go.md#stalls).
