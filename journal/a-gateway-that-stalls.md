# A gateway that stalls steps aside

**The problem.** [At full size](the-target-on-one-worker.md#what-stands-in-the-way) the worst tenth of gateways had most of the misses, on machines that their hypervisor kept waiting. They passed every health check, and so kept their clients.
Most of those misses are pauses. One gap of 500 ms spoils every open stream, and stock clients do not resume, so the only cure is to have few streams there.

**The rule** is in [`stalls/`](../crates/gateway/src/shell/stalls/mod.rs), which has no I/O and no clock. A gateway keeps one number: the share of the last second or so for which its ticks were late or its tokens queued.
Over a quarter, it asks its peers for theirs, in the rounds in which it already compares its fitness.

| | Why |
|---|---|
| It leaves if over two thirds of them have under half of its own | Gateways that slow down together never differ so much |
| One that has left reports 100% for the rest of its spell | It may be calm only for want of load. No other may leave on its account, so they cannot take turns |
| It returns once half of them have two thirds of its worst, and stays for 5 s | Their tokens count as delayed from 50 ms, and they refuse requests only from 150 |
| Otherwise it returns 15 s after its last stall | Stalls come in spells |
| A silent or less fit peer has no say, and with no peer it stays | A dead gateway may be listed for ever |
| The clients' `/in-service` ignores it, and the admin port's does not | The first is a proxy's last resort, for when the calm peer dies. The second is all that Kubernetes has |

A gateway of 0.2.0 gives no number, and counts as calm. It never leaves for a stall, so the rotation cannot empty.

## What we tried

A prototype's figures, in % good, for three seeds each on a calm machine. One gateway of four is stopped for 60% of 8 s in every 20.

| | Stops of 60 ms | Of 150 ms |
|---|---|---|
| 4f8149b0 | 69.7; 99.5; 83.4 | 61.0; 50.2; 44.3 |
| It refuses only after a second behind | 81.7; 99.9; 84.1 | |
| It leaves for 2 s | 96.7; 100; 92.1 | 87.3; 67.6; 68.4 |
| It leaves for 15 s | 98.0; 100; 100 | |
| That, and it refuses only after a second | 97.7; 100; 100 | 96.8; 94.9; 97.5 |

**The second of patience was not built.** Each dip of the queue would renew it, so we expect it to admit too much in a lasting overload. We did not measure that. Beside leaving, it gained nothing with stops of 60 ms.

**A wrong guess: that calm could be a fixed level.** Our first peers said yes or no, at an eighth of the time. On a machine whose hypervisor took half of the CPU, every peer was over that, so a gateway that was four times as bad stayed: 64% good.
A large fleet's machines are like that, so peers now give their number. Another seed, with as much stolen, was then 87% good.

## What it gains

    tools/scale/stalls.py BATON --stop-ms 150 --rate 40 --fleet "--prefill 1 --decode 2 --pages 40000" --threads 1

**These runs had four cores, of which the hypervisor took 37 to 60%.** That cannot carry the script's default load, so most had a sixth or a tenth of it. Each figure is one run, and no token was wrong.
The new build had the `test` profile, and the earlier ones `quick`, which needs less CPU.

| Good, % | Seed | Before | After | Who left |
|---|---|---|---|---|
| Stops of 60 ms, side by side with 4f8149b0 | 8123 | 84.1 | 100 | The one that stalls |
| Of 150 ms, likewise | 8111 | 51.5 | 87.4 | That one, and another for a second |
| … alone | 8141 | | 99.8 | That one |
| … alone, at the default load, which starved the machine | 8112 | | 57.1 | That one, for under half of the time |
| Behind HAProxy, 24 requests a second, in turn with the build before | 8131 | 96.5 | 99.4 | That one, within 2 s |
| … with all four stalling | 8132 | 60.3 | 58.5 | Nobody |
| … with no stops, and 150 a second, which overloads the cores | 8134 | 94.2, and 46.6 with the `test` profile | 68.4; 74.7 | Nobody |
| Behind HAProxy, side by side with 4f8149b0, which starved both: one stalls | 8121 | 37.6 | 18.1 | Nobody |
| … all four stall | 8122 | 24.8 | 16.9 | One, for a second |
| … no stops, and 200 a second | 8124 | 4.8 | 2.3 | Each, for one to four seconds. So each of 4f8149b0's did |

So gateways did not take turns, and none followed another out. **The runs are too noisy to show that overload is no worse.** We believe that the profiles explain the last three rows, since hardly anybody left in them.
Its cost in an overload is the asking: up to nine handshakes a second from each gateway, mostly on a side thread.

**Not run:** the default load on a calm machine, and peers that the leaver's load really overloads, which needs cores for each gateway. Only the state machine's tests have that case.
