# The fourth audit

Streams had gained a standby, and the registry had new rules for gateways that the list has lost. So an independent check read those changes, probed them on real processes, and made one more full pass:
every part of `tools/audit` and every scenario of `baton chaos` but the soaks, once under each `--roles`. It ran on 24 cores of a virtual machine of 32. **It was not clean.**

## A pass that was stopped

One was begun at f07e541, with seed 588596882, and stopped because the product changed. Ten runs passed, four were interrupted, and one failed: `gateway-starved` with fixed roles gave up its search for the rated load
after nine tries, and so gave no verdict. Its records are lost.

That check also found the API page untrue. It said that a cancel is remembered "unless the gateways that remember the cancel die". With one home restarted and another frozen, 11 of 27 cancelled IDs were served.
The promise allows that, and the page now says so.

## The pass

At 1106bed, with seed 576877441, which was drawn beforehand. Each run, or batch of parts, had a loopback of its own.

| | Cores | Passed |
|---|---|---|
| 53 parts | five at once, on 8 | 106 of 106 |
| The seven parts that need several cores | 8 each | 14 of 14 |
| The overloads, and shortages of CPU or of every link | 6 or 8 each | **15 of 16** |
| The attacks | 8 or 5 each. `health-flood` shared its cores for part of its runs | 24 of 24 |
| The other 27 scenarios | nine at once, on 14 | **46 of 54** |

The parts had 200,067 connections, 51 million tokens and 1,369 faults. Their slowest cancel took 179 ms, in `saturated`, and no timing was excused by a stall. The scenarios checked 288 million tokens, and none was wrong.

**`overload-3x` failed with elastic roles, on goodput.** Its worst 10 s had 244 good requests a second, and its best 307. That is 79.5%, and 80 are wanted. P1 to P5 held, and it had eight quiet cores.
Almost every admitted request was good, so it is admission that swung: about 260 a second for most of the surge, and over 300 in its last 10 s. We have not found why.

**Eight runs broke P2.** All were among the last 54, which were crowded onto shared cores to finish in time. That was the check's mistake.

| Scenario | Late, with elastic roles; with fixed | The slowest, ms | When |
|---|---|---|---|
| `decode-limp` | 2 of 236; 1 of 236 | 427; 215 | These five, in four separate fleets, came within a second of each other. Seven runs' generators were over 40 ms behind then |
| `decode-corrupt` | 1 of 237; none | 202 | The same |
| `gateway-failover` | 1 of 342; none | 231 | The same |
| `pool-full` | 15 of 12,996; 12 of 12,883 | 884; 854 | In 45 s when the heaviest scenarios ran together, and up to eight generators were behind |
| `stalled-moves` | 4 of 313; 2 of 311 | 244; 302 | The same |

The 40 scenario runs outside that crowd ended every stream within 60 ms. So the machine is the likely cause. But these scenarios have no control, and none was run again, so they stand as failures.

## What the probes found

**A cancel got 200 while its stream went on, with no partition.** Gateway G streams, and the list shrinks to a prefill node P, with or without the other gateway C. Then C and P restart.
C confirms cancels at once, and G finds it only at its next dial, which backs off to 500 ms.

| Commit | C was dead for | Streams that ended over 200 ms after their cancel | |
|---|---|---|---|
| 19df46d | a second | **27 of 240**, by up to 465 ms | None of 240 with the decode node on the list too. [Mended in 43d997c](a-gateway-that-nobody-knows.md#a-dead-gateway-is-still-dialled) |
| 1106bed | a second | 0 of 360 | |
| 1106bed | over a minute, with only P listed | **20 of 240**, by up to 480 ms | None of 240 with C listed too. 82a5931 is its mend. The check read that and tried its test, but ran it on no real processes |

The other probes ran on a busy machine.

| Probe | Result |
|---|---|
| At 19df46d, a decode node is frozen for 0.5 to 2.3 s amid drains and held writes, and another node fails meanwhile. 100 s under each fence | 178 faults, 9,382 connections, and 3,690 answers with `stop`. Nothing was broken, and no stream was left stepping |
| At 19df46d or 297bc26, the whole loopback is choked for up to 4 s at a time, and drops 250,000 packets | No wrong token, gap, hang or lost page in 10,553 connections. The clients lost packets too, so its 820 late timings prove nothing. One connection was reset, for a reason that we did not find |
| Likewise, a gateway starts beside a frozen one, which has cancels waiting when it wakes | All 60 streams ended within 3 ms of the thaw |
| At 1106bed, pools of 8 pages, slow writes, and prompts that end on a page's edge | At least 77 preemptions, and no hang. A request that fills a pool exactly is served |

It also checked [the changes to the tests](changes-to-the-tests.md#after-28a413f). It did not repeat [the third audit's](the-third-audit.md) checks with vLLM.
