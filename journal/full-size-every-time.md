# Full size, every time

## The problem

[Round 1](the-first-full-size-runs.md) served the whole fleet at 99.30% good once, and at 95.0% and 93.7% on other machines. Gateways on the slow ones shed load.
We expected to climb through the sizes again with the new gateway, and find what grew. Its first run at full size was 100% good, so the work was in the failures and the shift.

## Every run that was started

Machines have 8 cores unless the number of cores says otherwise. A gateway machine has two gateways and its load generator.

| Prefill + decode | Commit | Gateway + worker machines | Run | Good, % | What happened |
|---|---|---|---|---|---|
| 77 + 308 | about b1ca344 | 4 + 4 | 70 s | 100 | |
| 72 + 288 | the same | 4 + 5 | the bad day | 89.4 | P2 broken for the remote clients, which [found BBR](a-lost-packet.md#round-2-no-packet-lost-and-still-200-ms). Pauses of 8.5 s, which [found a stalled move](roles-in-a-grid.md#a-move-that-stalls) |
| full | the same | 28 + 20 | | | No load was sent: its starting time had passed |
| full | d9b5851 | 28 + 20 | 75 s | 100.00 | 8.53 µs a token |
| full | 5b59f46 | 18 + 13 | 300 s, seed 325972 | **98.40** | P2 broken: the slowest took 329 ms. 7.37 µs a token |
| 110 + 440 | 5b59f46 | 4 + 3 | 79 s and 40 s | | The trials of priorities, below |
| full | 5b59f46 | 31 + 17 | 300 s, seed 269471 | 99.98 | |
| full | 5b59f46 | 31 + 17 | 300 s, seed 304507, fixed roles | 100.00 | |
| full | 5b59f46 | 31 + 17 | 300 s, seed 240121 | 100.00 | |
| 50 + 200 | 4f3c386 | 6 + 6 | the shift | 97.18 | Void: `host.sh` sent half of the trace's lines, at twice the speed |
| 50 + 200 | 4f3c386 | 3 + 2 | `peak` | | Stopped after its links and messages were read |
| full | 2937ba9 | 36 + 21 | the bad day, seed 1 | 93.07 | P2 broken for the remote clients |
| full | 2937ba9 | 36 + 20 | 80 s, 16,000 pages | 98.62 | |
| 50 + 200 | several | 6 of 4 cores + 3 | the shift, four times, and two with logging | | Below |
| full | ab456fc | 36 + 21 | the bad day, seed 1 | 81.34 | P2 broken for the remote clients, and on the slowed machine |

The three that count are of one commit, and came in a row. The run on 250 cores was of the same commit, just before them. Changes to roles, the scheduler and the gateway's memory came after.

## A slow machine is a thread that waits

On 250 cores, a gateway's main thread ran for 41% of the time and waited for a core for 38%, on machines that were 70% busy. We took that for bad scheduling, and tried
to buy it back. These are the main thread's shares on three machines, for 10 s each, at 2,300 requests a second a machine.

| | Waiting for a core, % |
|---|---|
| two gateways a machine | 14, 15, 33 |
| their other threads at nice 10 | 14, 12, 29 |
| the main thread at nice −15 | 12, 11, 21 |
| the other threads under `SCHED_BATCH` | 25, 21, 36 |
| four gateways a machine | 25, 12, 35 |

No gain was worth a privilege. We suppose that the wait is mostly the host waking an idle virtual core. So we moved machines from the workers, which had room, to the gateways.

## A load that cannot pass 100%

In its second lap the shift refused an eighth of Mooncake's prompts, while 64 workers decoded with full pools and the rest were half idle. The simulator had not shown it,
since 300 s of 250 workers take it half an hour and we had run only parts.

A fleet whose prompts queue packs its streams to 100%, and recruits at 105%. But a worker reports what it has admitted, and a full pool is 100%. So the load could never ask for more.
Now a worker that has refused a stream in the last 300 ms counts as more than it reports.

| At 3,275 a second, one run each, in two pairs with a seed each | Good, % | Of long prompts | Decoding from 184 s |
|---|---|---|---|
| before | 98.00 | 86.39 | 64 to 66 |
| × 1.25, after `Busy` or `NoRoom` | 97.47 | 84.65 | 64 |
| × 1.25, after `OverShare` too | 99.96 | 99.94 | 88 to 93 |
| **× 1.1, likewise** (ab456fc) | 100.00 | 99.97 | 86 to 91 |

The second row was the right idea and changed nothing. Logging the refusals showed that a full worker tells a lone tenant `OverShare`. All but the first were quick builds, from before the rebase that made ab456fc.

On ten simulated machines, at [the rates that we quote](the-second-benchmarks.md), five workloads stayed over 99% good. Azure's conversations were 98.24 and 99.10% for two seeds, and had been 99.06 and 98.19.

## Nodes die together

A stream that had lost its decode node often chose a prefill node on the same dead machine, whose idle link had not been missed. Now the loss of one silent node puts
every link that has been as quiet in doubt, until it answers a ping (a03b2bd). That needs no notion of a host.

In `baton sim --seed 1 --gateways 24 --prefill 100 --decode 100 --rate 600 --duration 12 --warmup 6 --drain 2 --failure host-loss` the longest pause fell from 1,235 ms to 704.
**At full size it did not help**: 1.8 s before, and 2.1 s after, on slower machines and with a new bound on moves. We have not found what the rest is.

## The remote clients

The first bad day ran one gateway machine's clients on one other machine. In the cut they fanned out to 68 gateways, and were late, while those gateways' own clients were not. We blamed that one machine's
tunnel, without having measured it. An independent check accepted six machines as no less strict, provided that each had one thread, that a probe could explain a late cancel and never excuse it, and that both runs were reported.

With six, no cancel that was answered in the cut was late. In the surge many were, and the probes put that on the gateway machine's tunnel, as the check had warned. Doubling that machine's load through its tunnel may be more than these machines can test.

## What is left

- **P2 on a gateway machine that is slow and then halved.** Its main threads had a quarter of a core each. A gateway sheds new requests, but cannot shed the streams that it has.
- **The second surge was 46% good, and the first 88%.** Gateways gave up 3,506 to 6,490 attempts each in 10 s, against at most 256. We suppose that slow transfers were taken for broken ones and that their retries slowed the rest, since patience does not
  grow with the fleet's delivery time. But the machines and the commit both changed.
  Side by side on one machine, with 36 + 144 nodes, they did alike: 97.0 and 97.5% good through a surge, and pauses of 242 and 147 ms through held writes. That is one run, with no tunnel.
- A pause of 8 s came back in the second run's held writes. We had mended one cause, so there is another.
- After the held writes, 2% of requests are not good for 20 s or more, with no refusal and no pause. They are probably streams that stay packed at 50 ms a token.
