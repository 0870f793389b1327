# Results of earlier versions

These sections stood in [the results](../docs/results.md) until 9cd13199. They are moved here whole, since they compare past versions, or give a figure that a later run replaced.
"Now" is 1073c16. A figure marked † is from before that, and was not measured again. Figures parted by semicolons are separate runs.
The first three rows under overload, the soak and the costs of a token on 2 + 8 are of 1073c16, but for its last small fix. The rest of its figures came before its last fixes to silent workers and to cancels.
[The last measurements](the-last-measurements.md) has each run's commit and seed.

## What fails

[The known issues](../docs/known-issues.md) list every bug that is open now. These are what the runs on this page met.

- **From about twenty times a gateway's rated load, cancels are late**, and from six over HTTP/1.1. Below that they are on time, but goodput falls as refusals take the CPU.
- **When many tenants overload very small pools, equal shares cost up to a quarter of the goodput**, and streams pause for up to 3 s.
- **At full size, a surge pauses some streams for 4 s** as it begins. [A fix](a-silent-worker-is-not-a-dead-one.md) cut a like pause on one machine from 7 s to 1.3 at most, but has not run at full size.
- **After [a zone's loss](results-before-the-one-worker.md#a-lost-zone), neither 300 real workers on one machine nor a simulated fleet of 93 for agents was 99% good again.**
- After some faults, streams [pause for seconds](results-before-the-one-worker.md#at-full-size). [The audit](the-fourth-audit.md) has its own findings.

## What a token and a long prompt cost

The builds took turns on a quiet machine of 32 cores, with thin link-time optimization and seeds 84621 to 84623. The last column is [the build with a profile](../docs/deploying.md#building).
The fleet's figure now includes the ID table's three replicas, which take about a tenth of a core.

    STREAMS="--pages 40000 --duration 42 --warmup 22 --drain 2"
    LONG="--http2 --profile instant --trace long.jsonl --drain 1"    # from tools/scale/long-trace.py

| `baton bench …` | | 1d4374e | f7aa530 | … with a profile |
|---|---|---|---|---|
| `$STREAMS --http2 --prefill 10 --decode 40`, on 8 cores | the gateway's CPU, µs a token | 5.4; 5.1; 5.0 | 4.4; 3.8; 3.9 | 4.1; 3.5; 3.5 |
| | the fleet's | 8.9; 8.5; 8.1 | 8.4; 7.2; 7.5 | 7.9; 6.6; 6.8 |
| | first token at p50, ms, median run | 65 | **70** | **70** |
| `--http2 --gateways 6 --prefill 60 --decode 240 --threads 8 --streams-per-connection 2000 --duration 30 --warmup 20 --drain 1` | the gateways' CPU, µs a token | 8.6; 8.2; 7.8 | 5.6; 5.1; 4.8 | 4.7; 4.5; 4.5 |
| | the fleet's | 13.6; 12.4; 11.9 | 10.7; 9.4; 8.8 | 8.6; 8.4; 8.2 |
| `$STREAMS --prefill 4 --decode 16`, on 8 cores | the gateway's CPU, µs a token | 18.9; 17.4; 17.6 | 15.0; 13.7; 14.8 | 15.4; 13.6; 14.2 |
| | the fleet's | 22.8; 20.8; 21.1 | 19.7; 17.7; 19.2 | 20.0; 17.3; 18.1 |
| `$LONG --prefill 1 --decode 2 --rate 100 --duration 20 --warmup 5`, on 8 cores | the gateway's CPU, µs a token | 448; 425; 415 | 237; 203; 242 | 208; 200; 203 |
| | the fleet's | 906; 838; 804 | 625; 578; 677 | 551; 505; 529 |
| `$LONG --threads 8 --prefill 6 --decode 8 --rate 3000 --duration 7 --warmup 3`, with `BATON_THREADS=8` | good requests a second | 704; 678; 690 | 1,517; 1,970; 2,028 | 2,101; 2,341; 2,203 |

A gateway on one core has a rated load of about 3,000 short requests a second. This is fifteen times that, in turns on such a machine:

| `tools/scale/flood.sh 45000 --http2` | 1d4374e | dbc5c41 |
|---|---|---|
| Good requests a second | 0; 0; 0 | 3,590; 4,910; 4,306 |
| Slowest cancel | 8.0; 8.0; 5.2 s | 82; 154; 121 ms |

Over HTTP/1.1, in runs that were cut to 10 s, and begin with no connection open:

| `tools/scale/flood.sh` | | 1d4374e | f7aa530 |
|---|---|---|---|
| `18000` | good requests a second | 13; 58; 16 | 4,201; 6,195; 5,806 |
| | slowest cancel | 3.4; 2.2; 3.4 s | **459; 321; 244 ms** |
| `27000` | good requests a second | | **33; 0; 1,017** |
| | slowest cancel | | **10; 5.2; 3.7 s** |

With vLLM, a turn that adds 1,000 tokens to 100,000 is rendered in 50; 51; 53 ms through a gateway, where vLLM alone takes 269; 287; 269. That is `cargo xtask measure-renders`, on three busy cores.

## What the ID table costs

At 9aedf6d, on a quiet machine of 32 cores, five replicas committed 787,000; 841,000; 1,062,000 commands a second, with the leader's thread full. A request takes three.

    cargo run --release -p baton-ids --example replicas -- --rate 1100000 --seconds 8

## The ID table

Three or five replicas and 50 gateways shared four cores with other work, on encrypted links. [The journal](id-table-replicas.md#speed) has every run.

| `cargo run --release -p baton-ids --example replicas --` | |
|---|---|
| `--replicas 3 --seconds 5 --rate 1200000` | 584,000; 714,000; 976,000 commands a second. A request takes three |
| `--rate 30000 --fault kill`, 20 times | The longest wait was 64 ms at the median, and 85 at worst |
| `--rate 30000 --fault freeze`, 20 times | 64 ms, and 81 |

## What the last fixes cost

The main job costs what it did. The two versions took turns on a quiet machine, three times each, and no request failed:

    taskset -c 0-7 baton bench --http2 --prefill 4 --decode 16 --pages 60000 --load 1 --duration 42 --warmup 22 --drain 2 --seed 901

| | 1073c16 | e1c0698 |
|---|---|---|
| Good requests a second | 205.3; 204.2; 204.9 | 205.3; 205.2; 205.2 |
| … the whole fleet's CPU for a token, µs | 8.3; 7.6; 7.5 | 7.9; 8.0; 7.8 |
| With `--load 3`: good a second | 286.6; 278.6; 288.9 | 286.6; 287.3; 284.8 |
| … longest pause, ms | 144; 87; 142 | 244; 339; 339 |
| With `--extra 10..42=fixed:1`: good a second | 288.9; 291.8; 292.9 | 287.0; 290.0; 288.6 |
| … longest pause, ms | 121; 141; 147 | 345; 347; 347 |
| With `--pages 3000`: good a second | 91.3; 96.2; 91.3 | 97.9; 98.5; 104.2 |
| … first token at p99, s | 0.6; 0.6; 0.6 | 1.4; 1.2; 1.3 |
| … CPU for a token, µs | 22.0; 19.8; 18.9 | 25.1; 25.6; 25.1 |

On those small pools a request now [tries for longer](bugs/a-throttle-that-kept-itself-going.md) before it is refused. With `--extra`, 65 to 77% of long prompts are good, where 84 to 87% were.
Equal shares cost up to 3% of goodput in these overloads, and slow the streams of tenants that are over theirs. Each fix's file in [the journal](bugs/README.md) has its own cost.

With vLLM, goodput is level too. These are the fleets and loads of `cargo xtask measure-gateway`, with seed 901, on six cores each, in turns on a quiet machine:

| | 1073c16 | 21f92dc |
|---|---|---|
| One client: tokens a second | 14.9; 14.9; 15.1 | 13.7; 14.2; 15.1 |
| … median time to first token, ms | 712; 698; 727 | 935; 764; 808 |
| Eight clients: tokens a second | 60.7; 59.5; 61.6 | 58.1; 59.8; 59.9 |
| … `busy`, of 64 requests | 0; 0; 0 | 8; 4; 12 |
| Overload: answered, of 180 requests | 37; 35; 38 | 39; 39; 44 |

A lone first token comes about 0.1 s later, and a few requests that used to be served are refused. Neither was traced to one fix.

## Overload

![Good requests a second against those offered, for each thing that can run short](../docs/flat-top.svg)

Goodput stays level up to four times the load when steps, passes, pages or links run short. With ten workers on half a core it is level up to three times, and **at four it fell by two fifths**, since too many were admitted.
Each point is one run of 70 s on 4 cores. [The data](../docs/flat-top.csv), and [the setups](the-second-benchmarks.md#whatever-runs-short).

    tools/links/rig.sh --link 400mbit --load 2    # 16 KiB pages; it needs root

| Each worker's link, on 2 + 8 | The previous version | Now |
|---|---|---|
| 400 Mbit/s at load 2.0: good a second | 47; 45; 18 | 197; 206; 191 |
| … requests that failed | 3,071; 2,919; 3,249 | 0; 0; 0 |
| … longest pause, s | 8.8; 7.3; 1.4 | 0.09; 0.07; 0.18 |
| 200 Mbit/s at load 1.0: good, % | 18 † | 98.4; 98.4; 98.9, but only two thirds of long prompts |

## Goodput on public traces

Ten workers, started as 2 + 8 with default settings, for 300 s.

    baton bench --trace azure-conv.jsonl --rate 254.4 --http2 --drain 10s

| | Requests a second | Good, % | Highest with 99% good † | … of the first version, with fixed roles † | [An ideal server](../docs/workload.md#the-ceiling) |
|---|---|---|---|---|---|
| Mooncake's conversations | 72 | 99.99; 99.93; 99.72 | 75 | 21 | 89 |
| Azure's conversations | 254 | 100; 100; 100 | 265 | 160 | 341 |
| Azure's code | 346 | 99.66; 99.67; 99.60 | 360 | 34 | 507 |
| `peak`, for which 2 + 8 was chosen | 240 | 99.66; 99.81; 100 | 240 | 240 | 296 |

![Each workload's highest rate †, as a share of its ceiling](ceiling.svg)

The best fixed split for each trace does about as well, but needs the traffic to be known beforehand. [The earlier runs](the-second-benchmarks.md).

## Half an hour of faults

    baton chaos soak-bad-links

[A run](the-last-measurements.md#at-the-end-of-the-round) with random faults, slow links and flipped bits kept all five promises and got every page back. Memory and open files were flat in the last third. 87% of requests were good, and 0.06% failed.

## A gateway, and the cost of a token

One gateway before 25 + 100 workers carried 560,000 tokens a second, 100% good in three runs. With half of its CPU taken away, no cancel was late in nine runs, and 38 to 100% of requests were good.
When a gateway is killed, its streams go on at another within 130 ms †.

    taskset -c 0-7 baton bench --http2 --duration 42 --warmup 22 --drain 0

| On 2 + 8 unless said | The previous version | Now |
|---|---|---|
| The whole fleet's CPU for a token, µs | 8.2; 6.9; 7.0 | 11.0; 7.8; 10.1 |
| 1 MiB pages between one pair of workers, encrypted, GB/s | 5.5; 5.2; 5.1 | 5.3; 4.8; 5.1 |

That host was busy, and only the second pair ran quietly. Beside [the first version](the-last-measurements.md#at-the-end-of-the-round), which encrypted nothing, a token costs 7% more over HTTP/2, and **34% more over HTTP/1.1**.

## Agents and large fleets

These are simulated, with default settings but for those shown. Each figure is one seed's. The three commits differ in where a refused stream goes, and 0f9d15fe has no rule for a prompt that is about to be failed.

    AGENTS="--trace claude-code-262k.jsonl --duration 900 --warmup 400"
    HOST="--host-pages 1500000 --modelled-page-bytes 1100000 --link 400gbit"
    BIG="--gateways 4 --prefill 20 --decode 80"

| `baton sim --drain 20 …` | Commit | `--seed` | Good, % | Of long prompts | Cached, % |
|---|---|---|---|---|---|
| `$AGENTS $HOST --prefill 2 --decode 7` | 1d5373e7 | 5101 | 99.51 | the same | 93 |
| `$AGENTS $HOST --prefill 2 --decode 6` | 1d5373e7 | 4105 | **96.29** | the same | 90 |
| `$AGENTS --prefill 3 --decode 11` | 1d5373e7 | 5101 | 99.51 | the same | 75 |
| `--trace azure-conv.jsonl --rate 272` | 7c1c5b7d | 5101 to 5103 | 99.51; 99.46; 99.49 | 100 | 0 |
| `--trace azure-code.jsonl --rate 390` | 7c1c5b7d | 5101 to 5103 | 99.22; 99.36; 99.17 | none | 0 |
| `--trace mooncake-conversation.jsonl --rate 75` | 7c1c5b7d | 5101 | 99.56 | 99.11 | 34 |
| `--mix agents --rate 500` | 0f9d15fe | 1 | 100 | 100 | 94 |
| `--mix peak --rate 250` | 0f9d15fe | 1; 2 | 99.92; 99.06 | 99.69; **96.91** | 59; 60 |
| `$BIG --rate 2600`, which is `peak` | 0f9d15fe | 4101 | **97.06** | **86.43** | 53 |
| `$BIG --phase mooncake-conversation.jsonl:12031:156 --copies 10 --rate 750` | 0f9d15fe | 4102 | 99.35 | 99.12 | 34 |

Ten copies of the agents' trace (`$AGENTS $HOST --copies 10 --gateways 4 --prefill 20 --decode 70 --seed 5101`) were 99.90% good, with 91% cached. That was [a quicker build](large-fleets-near-their-limit.md) of the code just after 0f9d15fe, which **checks no token**.

Each of these is one run at ef8a0c1, on a seed that nothing was tuned to.

| `baton sim …` | Good, % | Of long prompts | Cached, % |
|---|---|---|---|
| `$AGENTS $HOST --prefill 2 --decode 7 --skip 2700 --drain 20 --seed 4103`, the hour's last quarter | 99.46 | the same | 92 |
| `--trace claude-code.jsonl --duration 900 --warmup 400 $HOST --max-model-len 1048576 --prefill 4 --decode 14 --drain 100 --seed 4114` | 99.48 | the same | 91 |
| … with `--decode 12 --seed 4106` | **97.20** | the same | 90 |
