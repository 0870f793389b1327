# The first benchmarks

These are of the version with fixed roles and a gateway of one thread, up to `a686986`. [docs/results.md](../docs/results.md) has the present ones.

Apart from [the first runs](#the-baseline), everything here was measured on a virtual machine of 32 cores
(AMD EPYC) that ran nothing else, over loopback. Each figure is given for all three runs, each with a fresh
seed, and runs of Baton alternated with those it is compared with. Independent fleets ran side by side,
pinned to different cores from each other and, except under `baton chaos`, from the load generators. Unless
it says otherwise a fleet is 1 gateway, 2 prefill and 8 decode machines. Every token of Baton's was checked,
and none was wrong. [workload.md](../docs/workload.md) describes the traffic.

| | must reach | aim | measured | commit | verdict |
|---|---|---|---|---|---|
| [highest load with 99% good](#goodput) | 1.35 | 1.45 | 1.5 in all three runs (in two of three at `27090ed`) | `c491821` | aim met |
| [CPU per token](#cost), HTTP/1.1 | 1/6 of Dynamo's | 1.25 × the floor | 17.4; 17.1; 15.8 µs: 1/5.3 of Dynamo's over QUIC, 2.5 × the floor | `c491821` | **missed** |
| the same, HTTP/2 | 1 × the floor | 0.3 × | 7.1; 7.1; 6.7 µs: 1.03; 1.03; 0.97 × | `c491821` | **missed** by 3% in two runs of three |
| [requests a second](#requests-a-second) | 10 × Dynamo's | 2 × SGLang's gateway | 30,791; 31,701; 28,364: 21 × Dynamo's, and 2.4 × an earlier run of SGLang's | `c491821` | met, and the aim against that earlier run |
| [time added to the first token](#time-added-to-the-first-token), p99 | 10 ms | 2 ms | 3.7; 4.0; 3.4 ms, with few streams open | `27026ae` | only a lower bound |
| [memory per stream](#cost), pools aside | 40 KiB | 16 KiB | 27.5; 27.7; 28.2 KiB, leaving out prefill | `c491821` | met, but not the aim |
| [prefix hits](#prefix-hits), of one unlimited cache's | 85% | 95% | 97 to 98%, also with 8 prefill | `27026ae` | aim met |
| [page transfer](#page-transfer), unencrypted, of a plain TCP copy's bytes for each core | 70% | 85% | 87; 81; 88% | `1c9f0e5` | met |
| [longest pause when a decode machine is killed](#a-decode-machine-killed) | 1 s | 500 ms | 548; 373; 356 ms, and no failure | `3db1c8a` | met, and the aim twice |

Ratios to peers are between medians. SGLang's gateway, and Dynamo with replies over TCP, were not run again: their
figures are from the runs beside `3db1c8a`. Outside the table, [long prompts](#other-traffic) fill prefill early, and
[ten times the load](#overload) failed its test five times before the test's client was mended.

## Goodput

`baton bench --load LOAD --drain 20`: 300 s of `peak` over HTTP/1.1, scored from 120 s. Each fleet had three
cores, or two at load 1.0. No request failed, and no promise was broken.

| load | good at `c491821`, % | of prompts over 8,192 tokens, % | good a second | first token p99, ms | good at `27090ed`, % | good at `baseline`, % |
|---|---|---|---|---|---|---|
| 1.0 | 100; 100; 100 | 100; 100; 100 | 157; 158; 152 | 160; 158; 157 | 100; 100; 100 | 100; 100; 100 |
| 1.35 | 100; 100; 100 | 100; 100; 100 | 210; 207; 213 | 186; 183; 182 | 100; 99.78; 100 | 77.3; 76.9; 79.8 |
| 1.45 | 100; 100; 100 | 100; 100; 100 | 226; 220; 223 | 197; 199; 190 | 100; 99.30; 100 | 71.6; 67.4; 69.3 † |
| **1.5** | 99.87; 99.47; 99.74 | 100; 99.43; 100 | 234; 235; 234 | 213; 254; 217 | **98.81**; 99.57; 100 | 63.4; 65.9; 65.2 † |

† From the runs beside `3db1c8a`.

The model's own time caps the load near 1.5, so there is little to spare there: 54, 230 and 110 requests were told
that the fleet was busy, and one run at `27090ed` fell short of 99%. Load 1.55 was last run at `3db1c8a`, where
97.49, 94.54 and 98.96% were good. The baseline has no prefix cache, and stops at about 160 a second.

During the second run at `27090ed` the virtual machine's host was busy: its cores waited 550 s in all, against
1 and 34 s in the other two, and at most 6 s at `c491821`. That run is the worst in most figures below too.

The chart shows the earlier runs, of `3db1c8a` and the baseline beside it, and not the table's.

![Share good against load, at 3db1c8a](goodput.svg)

## Cost

The runs at load 1.0 above, and the same with `--http2`. CPU is that of all the servers' processes. Memory is
their growth in resident anonymous memory since idle, divided by the open streams.

| | µs a token | KiB a stream |
|---|---|---|
| `c491821`, HTTP/1.1 | 17.41; 17.09; 15.84 | 130; 130; 134 |
| … gateway | 14.37; 13.96; 12.91 | 20.2; 20.4; 20.7 |
| … decode | 1.70; 1.75; 1.63 | 6.3; 6.3; 6.3 |
| … NIC | 0.54; 0.54; 0.51 | 1.1; 1.1; 1.1 |
| … prefill, with its pool | 0.81; 0.83; 0.79 | 103; 102; 105 |
| `c491821`, HTTP/2 | 7.11; 7.05; 6.67 | 131; 131; 133 |
| … gateway | 4.03; 3.97; 3.81 | 21.9; 21.9; 22.2 |
| … decode | 1.74; 1.75; 1.62 | 6.2; 6.3; 6.3 |
| … NIC | 0.51; 0.50; 0.47 | 1.1; 1.1; 1.1 |
| … prefill, with its pool | 0.83; 0.84; 0.77 | 102; 102; 103 |
| `baseline`, HTTP/1.1 | 22.79; 20.00; 18.94 | 85; 84; 83 |
| `baseline`, HTTP/2 | 19.33; 16.99; 16.06 | 44; 44; 44 |
| NVIDIA Dynamo 1.6.1, replies over QUIC | 90.9; 80.8; 90.2 | 330; 321; 324 |
| the floor, six runs | median 6.88, from 6.27 to 8.33 | |
| earlier: `27090ed`, HTTP/1.1 | 16.21; 18.31; 16.74 | 132; 129; 136 |
| `27090ed`, HTTP/2 | 6.60; 8.60; 6.95 | 128; 131; 130 |
| Dynamo over QUIC, beside those | 98.7; 85.0; 135.0 | 316; 321; 317 |
| the floor, beside those | median 6.67, from 6.48 to 10.02 | |
| earlier still: Dynamo over TCP, beside `3db1c8a` | 129; 126; 123 | 373; 371; 381 |

The floor is a C program that only sends 200 bytes to each of 4,000 loopback connections in turn. Dynamo had
2 prefill and 8 decode workers at 33 ms a token, on 11 cores, for 140 s scored from 70 s. QUIC is its cheaper
setting. At most 0.1% of Baton's gaps were under 5 ms, so tokens were not held back.

- **CPU has not improved since `3db1c8a`**, whose medians were 19.1 and 7.6 µs. The floor, the baseline and Dynamo were
  all cheaper this time too, and the ratios are a little worse: 1/5.3 of Dynamo's against 1/5.5, and over HTTP/2
  1.03 × the floor against 0.98. At `27090ed` they were 1/5.9 and 1.04 ×, so these differences are within the noise.
- **HTTP/1.1** needs a write for every token, which is the floor, and the gateway spends twice that. A token costs
  less at a higher load: 15.1, 14.9 and 14.1 µs at 1.45, on three cores.
- **HTTP/2** cannot reach its aim through the gateway alone: the other roles already cost over 0.4 × the floor.
- **Memory.** Prefill's pool is its prefix cache. It is anonymous memory and fills up whatever the number of
  streams, so `baton bench` counts it, and the first table leaves prefill out. The baseline's prefill, with no cache, held
  3 to 4 KiB a stream, which would put Baton at about 31. The gateway's share includes the answers that it
  remembers for retries. Since `3db1c8a` it has fallen from 33.5 KiB, while decode's and the NIC's have each
  risen by about 0.5.

## Requests a second

With no model time, 1,000 tokens in and 256 out, and servers on 12 cores.

```sh
taskset -c 0-11 baton up --state-dir fleet --profile instant --gateways 5 --prefill 3 --decode 4 &
taskset -c 12-31 baton bench --state-dir fleet --mix fixed --concurrency 1024 --threads 12 \
    --duration 10 --warmup 3 --drain 0
```

| | requests a second |
|---|---|
| Baton at `c491821` | 30,791; 31,701; 28,364 |
| `baseline` | 7,342; 8,581; 8,724 |
| NVIDIA Dynamo 1.6.1, replies over QUIC | 1,192; 1,457; 1,610 |
| earlier: Baton at `27090ed` | 31,610; **14,298**; 31,965 |
| `baseline`, beside those | 7,514; 8,462; 5,838 |
| Dynamo, beside those | 1,474; 1,606; 942 |
| earlier still: SGLang's gateway 1.13.0, workers sending 64 tokens a chunk, beside `3db1c8a` | 13,327; 12,496; 12,663 |
| Baton at `27026ae` with 2 prefill machines, as the peers have | 18,610; 22,771 (one run's output was lost) |
| SGLang's gateway, beside those | 13,623; 14,629; 13,293 |

That is 3.6 × the baseline and 21 × Dynamo. The 14,298 is the run whose [host was busy](#goodput), as it also was
for the 5,838 and the 942. No request of Baton's failed, and 99.5% or more were good at `c491821`.

A node does its work on one thread, so the counts matter, and ours were the best of five tried. With one
gateway, 2 prefill and 8 decode machines, `f063c25` served 9,786, 11,534 and 11,662 on under four cores.
The peers had 2 prefill and 4 decode workers, and no other counts were tried for them.

## Time added to the first token

A client cannot see how long a request waited for the model, so this takes the model away, or makes its time
known. At `27026ae`, with `baton bench --duration 25 --warmup 3 --drain 2` and:

| flags | what is left | p99, ms |
|---|---|---|
| `--profile instant` | the whole wait, for `peak`'s prompts at load 1.0 | 3.7; 4.0; 3.4 |
| `--profile instant --mix fixed --output-tokens 1` | the same for 1,000 tokens | 3.3; 3.2; 2.9 |
| `--mix fixed --output-tokens 1 --concurrency 1` | the wait on an idle fleet, less the model's 28.4 ms | 1.8; 1.7; 1.3 |

The first two count from when a request was due, and the generator's own timer was about 2 ms late at p99.
None of the three has the 1,600 open streams of real load 1.0, so they leave out any wait behind a gateway
that is writing a step's tokens. They are a lower bound on what a loaded fleet adds.

## Prefix hits

`baton bench --duration 170 --warmup 70 --drain 10 --http2 --ideal-cache`, at `27026ae`, in percent of
prompt tokens.

| | hit | one unlimited cache | ratio |
|---|---|---|---|
| 2 prefill | 55.1; 56.4; 56.6 | 56.6; 57.6; 57.9 | 97; 98; 98% |
| `--gateways 4 --prefill 8 --decode 32` | 54.7; 56.0; 55.6 | 56.4; 57.5; 57.0 | 97; 97; 98% |

## Other traffic

The same command and commit, at load 1.0 unless it says otherwise. No request failed: a miss was late or busy.

| flags | good, % | good without the busiest tenant, % | hit, % | unlimited cache, % |
|---|---|---|---|---|
| `--mix agents` | 100; 100; 100 | 100; 100; 100 | 93; 93; 93 | 94 |
| `--mix bursty` | 96.4; 98.6; 100 | 98.6; 99.4; 100 | 54; 56; 56 | 55 to 58 |
| `--mix flood` | 69.0; 68.5; 69.4 | 100; 100; 99.7 | 47; 47; 47 | 57 |
| `--mix documents` | 80.5; 91.0; 77.0 | 95.1; 97.6; 92.1 | 88; 89; 86 | 98 |
| `--trace conversation_trace.jsonl --load 0.15` | 97.1; 96.6; 97.4 | | 23; 21; 24 | 37 |
| the same, `--load 0.2` | 71.8; 71.3; 73.7 | | 21; 21; 21 | 37 |
| the same, `--load 0.25` | 57.0; 57.4; 56.9 | | 23; 24; 23 | 38 |

The trace is Kimi's chat traffic, from the FAST'25 release of [Mooncake](https://github.com/kvcache-ai/Mooncake).
Its prompts average 12,000 tokens, so two prefill machines finish about 22 a second whatever is offered.
**None of these three loads reached 99% good**, and nor did `documents`. In both, hits fall well short of an
unlimited cache's, and every miss is prefill's time. These runs do not say how much of that is the size of
two caches, and how much is routing.

## Page transfer

See [the-page-path.md](the-page-path.md#what-it-cost-in-the-end).

## A decode machine killed

`baton bench --duration 75 --warmup 55 --drain 5` at `27026ae`, with `kill -9` of one decode process about a
minute in. No request failed or was busy, and all were good. The longest pause in any stream was 310, 308 and
318 ms over HTTP/1.1, and 291, 315 and 300 ms with `--http2`.

At `3db1c8a`, over HTTP/1.1, it was 548, 373 and 356 ms. Again none failed or was busy, and 99.48%, 100% and
100% were good. The fleet had two cores each time.

## Overload

The current results are in [chaos-runs.md](chaos-runs.md#results). These are earlier runs, with the failures among them.
Fleet and clients shared five cores for the first, and six for the second. No request failed, and no busy reply
took over 800 ms.

| `baton chaos …` | commit | good requests a second in the surge | verdict |
|---|---|---|---|
| `overload-3x` | `27026ae` | 270; 269; 268 | passed three times |
| `overload-10x` | `27026ae` | 274; 276; 275 | **broke P2 twice**, and passed once |
| `overload-10x` | `3db1c8a` | 270; 268; 270 | **broke P2 three times**, and flat memory once |
| `overload-10x`, sent from four threads | `35c5b71` | 278; 275; 275 | passed three times |

At `27026ae`, 1 of 977 and 4 of 1,029 streams that were told to end took over 200 ms, the slowest 207 and 259 ms.
At `3db1c8a` it was 8 of 1,096, 11 of 1,153 and 8 of 1,067, the slowest 271, 299 and 265 ms, while the cancel
route answered within 137 ms. In the first of those, memory grew from 336 to 350 MiB late in the surge.

In those runs one client thread sent and read the whole surge, and
[its own queue was timed as the fleet's](overload.md). The servers' code is the same at `35c5b71`,
where the slowest streams took 31, 47 and 44 ms to end. Nothing explains the one failure of flat memory, which did
not recur.

Memory has since been judged more strictly, which `overload-3x` failed until `83008c7`.

## What the peers leave out

Dynamo ran its real frontend with its own mock workers (`python -m dynamo.mocker`, disaggregated, with fixed
timing, round-robin routing, no prefix cache, and jemalloc). SGLang's gateway (`smg launch --pd-disaggregation`)
is only a router, and ran in front of trivial hyper servers. Both were driven and measured by
`baton bench --url URL --model MODEL --no-check --pids FILE`.

Neither moves the bytes of any page, nor ties its tokens to the prompt, so their answers cannot be checked. On the
other hand Dynamo runs a real tokenizer and chat template, where Baton splits at spaces, and both are built
for far more than this one job.

## The baseline

The tag `baseline` (`b22dfb8`) is the first commit that did the whole job, before any work on speed.
These runs shared a virtual machine of 32 cores with several compilers.

| `baton bench …` (2 prefill + 8 decode, load 1.0, 300 s) | good | first token p99 | CPU per token | memory per stream |
|---|---|---|---|---|
| with no flags | 100.00% | 561 ms | 19.3 µs | 125 KiB |
| `--http2` | 100.00% | 330 ms | 18.2 µs | 72 KiB |
| `--page-bytes 65536 --pages 20000 --prefill 1 --decode 2 --load 0.5 --duration 60` | 98.31% | 216 ms | 112 µs | |

No token was wrong. During the warm-up of the first two, which ran side by side, the whole machine stalled
for a second or two, load generators included. Five and four cancels took over 200 ms then, and 36 of the
second run's busy replies over 2 s, so both runs report P2 as broken, and the second P5.

