# Results before the one worker

This was [the page of results](../docs/results.md) until the mock model moved behind vLLM's worker. Its figures for the mock model are of a worker that was deleted after 1958a289.
"Today" is before that change, and before [the first run on a GPU](the-first-run-on-a-gpu.md).

Except [with vLLM](#with-vllm), **the model is fake**: it sleeps instead of computing, so these figures measure the system around a model. Unless a figure says otherwise, each of its tokens was checked, and none was wrong.

A request is *good* if it is [correct and on time](../docs/workload.md#the-objective). "2 + 8" means two prefill workers and eight decode workers. Figures parted by semicolons are separate runs, and those in bold miss a goal.
**Every figure is of the last release (0e5492c2), or of the earlier commit that is named.** Today's routing and admission differ, and [can cost about a point](goodput-after-the-fixes-to-roles.md) of good requests in a fleet at its limit.
[The main job's CPU](what-the-fixes-cost-on-the-main-job.md) is unchanged within the noise. [The known issues](../docs/known-issues.md) say what still fails.

## The main job

This is `peak` on 2 + 8, in the first version (a686986), the first release (1d4374e) and 1e5bc5b4, shortly before the last release. Each is its default release build, under its own load generator.
They took turns on a machine of 32 EPYC cores, with twelve fleets at once on two or three cores each. The seeds are 730911 to 730913, in that order. [Every run, and what ran beside what](the-main-job-in-three-versions.md).

    taskset -c CORES baton bench FLAGS --duration 300 --warmup 120 --drain 10 --seed SEED

| `FLAGS` | | a686986 | 1d4374e | 1e5bc5b4 |
|---|---|---|---|---|
| `--http2 --rate 240` | good requests a second | 223.5; 226.7; 226.5 | 223.4; 228.1; 227.3 | 223.5; 228.1; 227.3 |
| | good, % | 100; 99.36; 99.68 | 100; 99.91; 100 | 100; 99.92; 100 |
| | good, % of long prompts | 100; 99.40; 99.70 | 100; 99.70; 100 | 100; 99.70; 100 |
| | first token at p99, ms | 207; 281; 218 | 200; 799; 623 | 203; 725; 602 |
| | the fleet's CPU, µs a token | 6.64; 6.79; 6.41 | 8.64; 9.64; 9.37 | 9.48; 10.19; 9.76 |
| `--rate 240`, over HTTP/1.1 | good requests a second | 223.4; 226.4; 226.2 | 223.4; 228.0; 227.0 | 223.4; 227.7; 226.4 |
| | good, % | 100; 99.27; 99.60 | 100; 99.90; 99.91 | 100; 99.74; 99.65 |
| | good, % of long prompts | 100; **98.51**; **98.82** | 100; 99.40; 100 | 100; 99.40; **98.82** |
| | first token at p99, ms | 209; 305; 212 | 210; 856; 893 | 205; 668; 856 |
| | the fleet's CPU, µs a token | 13.94; 14.20; 13.56 | 16.69; 17.47; 17.51 | 16.79; 16.73; 16.19 |
| `--http2 --rate 250` | good requests a second | 230.3; 229.7; 233.1 | 231.7; 235.2; 236.3 | 231.3; 235.9; 236.5 |
| | good, % | 99.79; **96.46**; **98.63** | 100; **98.62**; 99.89 | 100; **98.96**; 99.95 |
| | good, % of long prompts | 100; **97.01**; **98.68** | 100; **97.29**; 99.67 | 100; **97.02**; 99.34 |
| | first token at p99, ms | 262; 496; 397 | 664; 885; 844 | 750; 901; 864 |
| | the fleet's CPU, µs a token | 6.68; 7.14; 6.73 | 9.77; 10.62; 10.25 | 10.77; 10.66; 10.72 |
| `--http2 --load 3` | good requests a second | 231.6; 236.0; 236.0 | 256.3; 255.9; 258.9 | 258.8; 260.0; 262.7 |
| | good, % of long prompts | 49.70; 51.55; 45.35 | 45.33; 45.40; 43.11 | 46.15; 45.67; 44.56 |
| | first token at p99, ms | 766; 774; 770 | 1,028; 1,040; 1,028 | 1,028; 1,032; 1,024 |
| | the fleet's CPU, µs a token | 9.10; 8.92; 8.71 | 14.39; 14.84; 14.56 | 12.38; 12.19; 12.09 |

Over HTTP/2, each version is 99% good on every seed at 240 requests a second, and none is at 250. At 240 a token costs 1.04 times what it did in the first release, and **1.47 times** what it did in the first version, which had no encryption and no ID table.

## What a commit costs

[The ID table](../docs/id-table.md) has each token on disk before it is delivered. That costs about 2 µs of CPU and 6 ms for a token. This is a2ae61bc beside 14b02db1, whose table had no disk, both built with `--profile quick`.
Six fleets of 2 + 8 ran at once on a virtual machine of 32 EPYC cores, with five cores each. They shared one disk, which syncs in 0.3 ms when idle. The seeds are 842171 to 842173. [Every run, by role](what-a-commit-costs.md).

    taskset -c CORES baton bench FLAGS --duration 300 --warmup 120 --drain 10 --seed SEED
    tools/scale/commit-cost.py main SEED OLD_BATON NEW_BATON    # all six, with the commit time

| `FLAGS` | | 14b02db1 | a2ae61bc | … with `--sampled` |
|---|---|---|---|---|
| `--load 1.0` | good, % | 100; 100; 100 | 100; 100; 100 | 100; 100; 100 |
| | the fleet's CPU, µs a token | 23.8; 23.2; 23.8 | 26.3; 25.2; 25.8 | 26.1; 25.1; 25.7 |
| | first token at p50, ms | 69; 68; 69 | 74; 73; 74 | 74; 73; 74 |
| | first token at p99, ms | 159; 158; 158 | 166; 163; 165 | 165; 163; 167 |
| | gap at p99, ms | 37; 37; 37 | 44; 43; 44 | 44; 43; 44 |
| | mean commit time, ms | | 6.1; 6.0; 6.1 | 6.1; 6.0; 6.1 |
| `--http2 --rate 240` | good, % | 100; 100; 100 | 100; 100; 100 | 100; 100; 100 |
| | good, % of long prompts | 100; 100; 100 | 100; 100; 100 | 100; 100; 99.71 |
| | the fleet's CPU, µs a token | 13.1; 12.4; 13.2 | 15.2; 14.6; 15.1 | 15.8; 14.5; 15.1 |
| | first token at p99, ms | 573; 627; 586 | 578; 627; 594 | 651; 651; 655 |
| | gap at p99, ms | 50; 50; 49 | 54; 54; 53 | 54; 54; 53 |
| | mean commit time, ms | | 6.6; 6.5; 6.5 | 6.7; 6.5; 6.5 |

99% of commits took under 20 ms. A slower disk, or a network between the replicas, [adds to that](where-the-time-goes.md). In runs of 40 s on a less steady host, e87bebae took 2 to 6.6 µs more than 14b02db1.

With `--sampled`, a zone was lost among 300 workers twelve times, at 100 or about 220 requests a second, which is at most 5% of load 1.0. All 3,796 resumed streams went on, none got a second text, and the longest pause was 1.8 s.
That is `tools/scale/commit-cost.py zone`, at a2ae61bc with seeds 842191 to 842193, and at e87bebae with 842291 to 842293.

## What a token and a long prompt cost

At f7aa530, on a quiet machine of 32 cores, with thin link-time optimization and seeds 84621 to 84623. The fleet's CPU includes the ID table's three replicas, which take about a tenth of a core.

    STREAMS="--pages 40000 --duration 42 --warmup 22 --drain 2"
    LONG="--http2 --profile instant --trace long.jsonl --drain 1"    # from tools/scale/long-trace.py

| `baton bench …` | | A plain build | [Built with a profile](../docs/deploying.md#building) |
|---|---|---|---|
| `$STREAMS --http2 --prefill 10 --decode 40`, on 8 cores | the gateway's CPU, µs a token | 4.4; 3.8; 3.9 | 4.1; 3.5; 3.5 |
| | the fleet's | 8.4; 7.2; 7.5 | 7.9; 6.6; 6.8 |
| | first token at p50, ms, median run | 70 | 70 |
| `--http2 --gateways 6 --prefill 60 --decode 240 --threads 8 --streams-per-connection 2000 --duration 30 --warmup 20 --drain 1` | the gateways' CPU, µs a token | 5.6; 5.1; 4.8 | 4.7; 4.5; 4.5 |
| | the fleet's | 10.7; 9.4; 8.8 | 8.6; 8.4; 8.2 |
| `$STREAMS --prefill 4 --decode 16`, on 8 cores | the gateway's CPU, µs a token | 15.0; 13.7; 14.8 | 15.4; 13.6; 14.2 |
| | the fleet's | 19.7; 17.7; 19.2 | 20.0; 17.3; 18.1 |
| `$LONG --prefill 1 --decode 2 --rate 100 --duration 20 --warmup 5`, on 8 cores | the gateway's CPU, µs a token | 237; 203; 242 | 208; 200; 203 |
| | the fleet's | 625; 578; 677 | 551; 505; 529 |
| `$LONG --threads 8 --prefill 6 --decode 8 --rate 3000 --duration 7 --warmup 3`, with `BATON_THREADS=8` | good requests a second | 1,517; 1,970; 2,028 | 2,101; 2,341; 2,203 |

### Beside the peers

These are the newest builds on PyPI in January 2027, which does not have SGLang 1.0's `sgl-router`. They took turns on four cores, over HTTP/1.1 on 2 + 8, and every request was good.

    baton bench --load 0.5 --decode 8 --duration 36 --warmup 20 --drain 1    # for a peer, add --url URL --model MODEL --no-check --pids FILE

| CPU, µs a token | The gateway, router or frontend | With its workers |
|---|---|---|
| Baton at 89e7647, with no profile | 15.7; 13.7; 15.4 | 25; 22; 24 |
| SGLang's gateway (`smg`) 1.13.0, with `--upstream-http2`, before trivial workers | 43; 50; 47 | 59; 69; 65 |
| NVIDIA Dynamo 1.9.0.dev20270107, with its mock workers and replies over QUIC | 62; 62; 63 | 96; 96; 97 |

**They do different work.** Baton moves and checks every page, encrypts its links, keeps a log of each answer, and commits each ID to a replicated table. The peers did none of that here, and routed by round robin.
But Dynamo ran a chat template and a tokenizer library, where Baton's fake model splits at spaces. SGLang's gateway only passed on its workers' events.

## Overload

![Good requests a second against those offered, for each thing that can run short](../docs/flat-top.svg)

Goodput stays level up to four times the load when steps, passes, pages or links run short. With ten workers on half a core it is level up to three times, and **at four it fell by two fifths**, since too many were admitted.
Each point of [the data](../docs/flat-top.csv) is one run of 70 s on 4 cores, from before 1073c16.

| Short of | How: `peak` traffic on 2 + 8, with |
|---|---|
| steps | default settings |
| passes | one prefill worker, and fixed roles |
| pages | pools of 10,000 pages |
| links | 400 Mbit/s for each worker, and pages of 16 KiB |
| CPU | all ten workers on half of one core, and pages of 16 KiB |

    tools/links/curves.sh links "this version" >> docs/flat-top.csv    # one curve; it needs root
    baton bench curves docs/flat-top.csv > docs/flat-top.svg

When many tenants overload very small pools, equal shares cost up to a quarter of the goodput, and streams pause for up to 3 s.

### A flooded gateway

A gateway on one core has [a rated load](../docs/api.md#when-they-hold) of about 3,000 short requests a second. These ran on a quiet machine of 32 cores. The runs over HTTP/1.1 last 10 s, and begin with no connection open.

| `tools/scale/flood.sh …` | Times its rated load | Commit | Good requests a second | Slowest cancel |
|---|---|---|---|---|
| `45000 --http2` | 15 | dbc5c41 | 3,590; 4,910; 4,306 | 82; 154; 121 ms |
| `18000` | 6 | f7aa530 | 4,201; 6,195; 5,806 | **459; 321; 244 ms** |
| `27000` | 9 | f7aa530 | **33; 0; 1,017** | **10; 5.2; 3.7 s** |

## Goodput on public traces

Ten real workers, started as 2 + 8 with default settings, for 300 s, shortly before 1073c16.

    baton bench --trace azure-conv.jsonl --rate 254.4 --http2 --drain 10s

| | Requests a second | Good, % | [An ideal server's](../docs/workload.md#the-ceiling) requests a second |
|---|---|---|---|
| Mooncake's conversations | 72 | 99.99; 99.93; 99.72 | 89 |
| Azure's conversations | 254 | 100; 100; 100 | 341 |
| Azure's code | 346 | 99.66; 99.67; 99.60 | 507 |
| `peak`, for which 2 + 8 was chosen | 240 | 99.66; 99.81; 100 | 296 |

## Agents and large fleets

These are simulated at a2f56eab, before the last release, with default settings but for those shown. Each figure is one seed's.

    AGENTS="--trace claude-code-262k.jsonl --duration 900 --warmup 400"
    HOST="--host-pages 1500000 --modelled-page-bytes 1100000 --link 400gbit"
    BIG="--gateways 4 --prefill 20 --decode 80"

| `baton sim --drain 20 …` | `--seed` | Good, % | Of long prompts | Cached, % |
|---|---|---|---|---|
| `$AGENTS $HOST --prefill 2 --decode 7` | 6101 to 6103 | 99.59; 99.56; 99.62 | the same | 93 |
| … with `--skip 2700`, the hour's last quarter | 6101 | 99.41 | the same | 92 |
| `$AGENTS $HOST --prefill 2 --decode 6` | 6101 | **96.44** | the same | 90 |
| `$AGENTS --prefill 3 --decode 11` | 6101 to 6103 | 99.48; 99.28; 99.55 | the same | 75 |
| `--trace azure-conv.jsonl --rate 272` | 6101 to 6103 | 99.46; 99.47; 99.47 | 100 | 0 |
| `--trace azure-code.jsonl --rate 390` | 6101 to 6103 | 99.48; 99.41; 99.29 | none | 0 |
| `--trace mooncake-conversation.jsonl --rate 75` | 6101 to 6103 | 99.36; 99.61; 99.38 | **98.96**; 99.29; 99.11 | 34 |
| `--mix agents --rate 500` | 6101 | **98.94** | 99.29 | 94 |
| `--mix peak --rate 250` | 6101 to 6103 | 99.21; 99.96; 99.16 | **97.80**; 99.72; **98.23** | 58 to 61 |
| `$BIG --mix peak --rate 2500` | 6101; 4101 | 100.00; 100.00 | 100 | 61 |
| `$BIG --mix peak --rate 2600` | 6101 | 99.28 | **98.77** | 60 |
| `$BIG --phase mooncake-conversation.jsonl:12031:156 --copies 10 --rate 750` | 6101, just before that commit; 6102 | 99.38; 99.02 | 99.15; **98.80** | 34 |

[The journal](peak-on-100-machines.md) accounts for the machines at 2,600, and compares these with 1d4374e.

Ten copies of the agents' trace (`$AGENTS $HOST --copies 10 --gateways 4 --prefill 20 --decode 70 --seed 5101`) were 99.90% good, with 91% cached. That was [a quicker build](large-fleets-near-their-limit.md) of the code just after 0f9d15fe, which **checks no token**.

The whole trace has contexts of up to a million tokens. Each of these is one run at ef8a0c1.

| `baton sim …` | Good, % | Cached, % |
|---|---|---|
| `--trace claude-code.jsonl --duration 900 --warmup 400 $HOST --max-model-len 1048576 --prefill 4 --decode 14 --drain 100 --seed 4114` | 99.48 | 91 |
| … with `--decode 12 --seed 4106` | **97.20** | 90 |

**On real processes, the first row missed 99%.** These two runs of a2f56eab shared four cores, and none of their 11 million tokens was wrong. In each, 2.3% of the seconds were void.
Both fleets [stalled at the same moment](peak-on-100-machines.md#the-agents-trace-on-real-processes), and nearly all the failures came then.

    baton bench $AGENTS --prefill 2 --decode 7 --host-pages 1500000 --drain 20 --http2 --control-port 7999

| | Good, % | Failed, of 7,387 | Longest pause, s | Cached, % |
|---|---|---|---|---|
| No fault, with seed 6101 | **94.12** | 58 | 7.7 | 93 |
| Four workers killed, each while writes were up to 200 ms late for 30 s, with seed 6102 | **92.44** | 73 | 8.7 | 92 |

## Several models

Four [models](../docs/models.md) share load 1.0, which is 1,600 requests a second, on 100 workers behind two gateways. All processes and the load generator share eight cores. Every token is checked, and none was wrong.
A cell has the share of that model's requests that were good, in one run. The model in italics was overloaded, or had lost all its workers.

| `tools/scale/models.sh` | 70%, on 68 workers | 20%, on 20 | 8%, on 9 | 2%, on 3 |
|---|---|---|---|---|
| `calm 0 9101 300` | 100.00% | 100.00% | 100.00% | 100.00% |
| `overload 0 9102 80`: twice its load | *66.96%* | 99.99% | 100.00% | 100.00% |
| `overload 3 9103 80`: 11 times its load | 99.95% | 100.00% | 100.00% | *18.83%* |
| `loss 0 9104 80` | *0%* | 100.00% | 100.00% | 100.00% |

The first overload nearly filled the cores, and 9 of its 2,021 cancels and deadlines took over 200 ms, the slowest 306. It had no control. In a second run, which had one, none of 2,189 was late.

## A lost zone

One of three zones is killed at load 1.0. The goal is 99% good within 60 s, with no failed stream and no pause over 3 s. For agents' traffic it is 10 minutes. **Only the smallest fleet met it**, and all ran before today's backups.

    baton bench --zones 3 --gateways 6 --prefill N --decode M --http2 --warmup 25 --duration 90 --drain 3 --zone-failure killed

| Fleet | 99% good after | Longest pause, s | Streams that failed |
|---|---|---|---|
| 12 + 48 on 8 cores (6b3211dc) | 1 s, but long prompts were 98.4% good | 1.7 | 0 of 2,440 |
| 60 + 240 on 14 machines (9cd13199), before backups were mended | **never**: 67% good over 70 s | **74** | **most of 16,598** |
| Simulated: two copies of the agents' trace on 6 + 21, and the zone loses power (9cd13199) | 87 s | **16** | 0 |
| … three copies on 9 + 31 (a9fc033c) | 229 s | **14** | 0 |
| … seven copies on 18 + 75 (before 0bba0ed5) | **never**: 90% good over 660 s | **15** | 0 |

The fleet of 60 + 240 used [the rig for many machines](../tools/scale/README.md), as did [a larger and later one](#at-full-size).

## Half an hour of faults

    baton chaos soak-bad-links

Shortly before 1073c16, a run with random faults, slow links and flipped bits kept all five promises and got every page back. Memory and open files were flat in the last third. 87% of requests were good, and 0.06% failed.

## Pages over TCP

    tools/peers/compare.sh --prepare
    SECONDS_EACH=1 taskset -c 0-7 tools/peers/compare.sh 1048576

A transfer is 100 scattered pages of 1 MiB, on loopback. These are three runs in turns, on eight reserved cores of a busy EPYC with AVX-512. Only the first row encrypts, and none includes seals.

| | One transfer alone, ms | Its CPU at both ends, s a GB | Four at once, GB/s |
|---|---|---|---|
| **Baton** | 12.5; 12.3; 12.3 | 0.71; 0.72; 0.70 | 10.1; 9.8; 9.8 |
| Baton, `--insecure-plaintext-pages` | 7.7; 7.4; 7.8 | 0.48; 0.46; 0.47 | 14.6; 16.1; 15.4 |
| Mooncake 0.3.15 | 60; 64; 41 | 0.92; 0.95; 0.69 | 2.5; 2.0; 2.3 |
| Mooncake, with 4 I/O threads | 23; 22; 20 | 1.00; 0.98; 0.89 | 4.9; 5.2; 5.2 |
| NIXL 1.6.0 | 27; 35; 30 | 0.73; 0.82; 0.77 | 3.1; 3.0; 3.0 |
| NIXL, with 4 threads | 25; 24; 29 | 0.74; 0.71; 0.83 | 3.1; 3.1; 2.9 |

Without AVX-512 the cipher takes twice as long. On a second machine, the first row took 1.1 s of CPU a GB or more.

## The ID table

One shard has five replicas, each on a virtual machine of 3 cores that lost up to a quarter of its time to the hypervisor. Four processes load it as gateways would. Each row is one run of dd9c7720, built with the tests' profile. [Every run](id-table-snapshots.md#the-runs).

    cargo run --release -p baton-ids --example streams -- --ids A,B,C,D,E --secret-file FILE --gateways 12 --streams N

| `--streams` | Requests and tokens a second | Refused, % | Cancels with 503, % | Commit p50, ms |
|---|---|---|---|---|
| 600 | 2,700 and 860,000 | 0 | 0.2 | 26 |
| 1200, until the table is half full | 5,300 and 1,690,000 | 0.3 | 15 | 43 |
| 1200, after that | 4,600 and 1,470,000 | 14 | 100 | 394 |

At the first load, power was cut on one replica, on three and on all five. None of 235,252 confirmed answers and cancels was lost. After a loss of all five, streams paused for 10 to 13 s.

## At full size

The target is 5,400 workers in three zones, with 40,000 chat requests a second for four models, 3,000 of agents, and batch work. **Every goal below was missed, and over 5% of every run was void**, so no promise about time is proven at this size.
No token was wrong, missing or repeated, of over 17 billion, and every page came back.

The nodes were real processes with 128-byte pages, on virtual machines that they shared with the load generators and with the tunnels between them. The first row is of 79065967 with `--sampled`, 96 gateways and 16 shards, on 1,590 cores.
The rest are of db338148, whose ID table had no disk, with 72 gateways on 751 cores.
Each row is one run. [How to repeat it](../tools/scale/README.md), [where the time goes](where-the-time-goes.md), and [the earlier runs](the-new-target.md).

| `full-size fleet.toml run HOST …` | Goal | Chat good, % | Agents good, % | Agents' tokens cached, % | Longest pause, s | Void, % |
|---|---|---|---|---|---|---|
| **The whole target:** `peak --duration 600 --seed 8503` | 99% for 900 s | **95.6** | **91.0** | 85 | 104 | 20 |
| **Half of the load, on 2,808 workers:** `peak --duration 330 --seed 9306` | the same | **98.4** | **98.0** | 83 | 12 | 13 |
| … then `surge`, from its start until 5 s after | no pause over 1 s | 88.7 | 48.2 | | **8.6** | 16 |
| … `failures` | the five promises | 91.2 | 83.4 | 76 | 11 | 13 |
| … `every-day`, with the same build before and after | 99%, no failed stream, and hits within five points | **89.1** | **48.1** | **63** | 74 | 16 |
| … `zone`, in the 110 s without the zone and the table's leader | chat 99% within 60 s | **74.2** | 39.8 | | **82** | 17 |
| … and in the 50 s after it is back | | 94.9 | 77.1 | | 3.1 | 11 |

- At the whole target, TTFT was 130 ms at p50 and 1,073 at p99 for chat, and a token cost 27 µs of CPU. Most misses were at gateways whose machines lost time to their hypervisor.
- At half, one machine of gateways was void throughout. Without its clients, that peak was 99.5% good for chat and 99.0% for agents.
- **Some cancels were late in every run, also in seconds that were not void.** In `failures`, 18 of 68,795 chat streams ended late. In `zone`, 2,552 of 52,763 did, and first tokens were late too.
- A restarted worker has lost its cache, and `every-day` restarts them all within three minutes. 165 streams failed while its gateways were upgraded.
- After the zone's loss, 83,719 streams resumed and 1,074 failed. One of the 72 load generators gave no result, and the run was too short to show whether agents recover within ten minutes.

The first target, of 2,500 workers with 40,000 chat requests a second in one zone, was 100% good at 255b9bd. It has not run since the ID table was added.

## With vLLM

vLLM 0.32 on CPU, with a model of 135 million parameters, on a busy machine. Nothing has run on a GPU. The baseline is vllm-router with NIXL over TCP. Each ratio is the median of three runs.

    cargo xtask measure-vllm; cargo xtask measure-gateway

| Baton / baseline | The connector alone | The whole system, with `--ttft-objective 10s` |
|---|---|---|
| One client: time to first token | 1.05 | 1.06 |
| … tokens a second | 0.99 | 0.94 |
| Eight clients: time to first token | 0.97 | 0.82 |
| … tokens a second | 1.06 | 1.22, for a reason that we have not found |

The connectors differ by less than the runs do, but [not under faults](../docs/vllm.md#beside-nixl). Of the whole system's 216 timed texts, 215 equalled the baseline's, and one showed a bug that is fixed.
The next table is of one run each, with two decodes and the default objectives. Its texts were not compared.

| | The baseline | The whole system |
|---|---|---|
| 180 requests, at four times what can be served | All answered, with a median of 24 s to the first token | 63 answered, each begun within 4.6 s, and 117 `busy` |
| 40 requests, and a decode is killed | 2 streams break, and 15 requests get a 502 | All complete, with a pause of 1.1 s at most |

A turn that adds 1,000 tokens to a conversation of 100,000 is rendered in 50; 51; 53 ms through a gateway, where vLLM alone takes 269; 287; 269. That is `cargo xtask measure-renders`, on three busy cores.

### A second tier with vLLM

    cargo xtask measure-tier

Four conversations of 1,600 tokens take turns on two prefills and a decode, whose blocks hold one. These are the median times to the first token in each of three runs, on four busy cores.

| | Tier off | Tier on | On / off |
|---|---|---|---|
| The first turn | 6.1, 5.6, 4.1 s | 6.6, 5.7, 6.5 s | 1.09, 1.02, 1.57 |
| The second | 5.9, 3.8, 4.4 s | 0.40, 0.48, 0.50 s | 0.07, 0.13, 0.11 |
| The third, after the busier prefill has drained | 4.9, 4.4, 5.2 s | 0.85, 0.81, 0.49 s | 0.17, 0.18, 0.09 |

### Each route beside one plain vLLM

    cargo xtask measure-routes

Each request adds a short message to a history that the server has seen, of 2 messages or of 200, and gets up to 16 tokens. Baton has one prefill and one decode.
They and the plain vLLM 0.32 shared three cores of a busy machine, with no GPU. These are medians of seven turns each, in milliseconds, as Baton / vLLM. Every text was the same from both.

| Route | Short: first text | Short: end | Long: first text | Long: end |
|---|---|---|---|---|
| chat | 143 / 76 | 917 / 767 | 267 / 180 | 1,286 / 1,287 |
| chat, tools | 162 / 78 | 647 / 588 | 333 / 197 | 1,509 / 1,329 |
| chat, 20 logprobs | 157 / 84 | 761 / 649 | 274 / 192 | 1,312 / 1,185 |
| chat, n of 4 | 243 / 129 | 984 / 1,071 | 480 / 232 | 2,136 / 1,922 |
| completions | 139 / 76 | 737 / 705 | 246 / 112 | 1,494 / 1,126 |
| responses | 157 / 72 | 613 / 569 | 316 / 254 | 1,435 / 1,326 |
| messages | 131 / 70 | 721 / 659 | 285 / 199 | 1,543 / 1,428 |
| count_tokens | | 7 / 4 | | 22 / 18 |
| tokenize | | 6 / 5 | | 20 / 19 |

A first token takes a transfer and one step more than on one vLLM, because decode makes it. A step takes 50 to 80 ms here.

With a tool offered, Baton's first text takes 0.94 (short) and 1.08 (long) of its time with none, with `--rounds 25 --routes chat 'chat, tools'`. That model's template leaves tools out of the prompt.

## Features beside the peers

Their columns are from their own documentation, in January 2027. A dash means that we found nothing there.

| | Baton | vLLM and its router | Dynamo 1.7 | SGLang 1.0 and its gateway |
|---|---|---|---|---|
| [Anthropic's API, and streamed tool calls](../docs/agents.md) | yes, in [listed formats](../docs/tool-calls.md#formats) | yes | yes | yes |
| [Several models](../docs/models.md) | yes | yes | yes | yes |
| [A cache in host memory](../docs/settings.md#host-memory) | yes | yes, and on disk | the engine's | yes, and on disk |
| [Batch work and weights](../docs/batch.md) | yes | priorities | classes | classes |
| [Limits of tokens a minute](../docs/token-limits.md) | yes | – | – | yes |
| [Pages stay in their zone](../docs/zones.md) | yes | – | experimental | – |
| A stream outlives its worker | yes | – | yes | no |
| [LoRA and images](../docs/model-support.md#images) | yes | yes | yes | yes |
| RDMA straight to a GPU | **no** | yes | yes | yes |
