# The fourth audit

Streams had gained a standby, and the registry had new rules for gateways that the list has lost. So an independent check read those changes, probed them on real processes, and made one more full pass:
every part of `tools/audit` and every scenario of `baton chaos` but the soaks, once under each `--roles`. It ran on 24 cores of a virtual machine of 32.
It led to one more fix, so a second check [repeated it](#the-last-pass). **Neither pass was clean.**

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

The 40 scenario runs outside that crowd ended every stream within 60 ms. The whole machine did not stall: the five runs on other cores at those moments had generators at most 8 ms behind.
So the shared cores are the likely cause. But these scenarios have no control, and none was run again, so they stand as failures.

## What the probes found

**A cancel got 200 while its stream went on, with no partition.** Gateway G streams, and the list shrinks to a prefill node P, with or without the other gateway C. Then C and P restart.
C confirms cancels at once, and G finds it only at its next dial, which backs off to 500 ms.

| Commit | C was dead for | Streams that ended over 200 ms after their cancel | |
|---|---|---|---|
| 19df46d | a second | **27 of 240**, by up to 465 ms | None of 240 with the decode node on the list too. [Mended in 43d997c](a-gateway-that-nobody-knows.md#a-dead-gateway-is-still-dialled) |
| 1106bed | a second | 0 of 360 | |
| 1106bed | over a minute, with only P listed | **20 of 240**, by up to 480 ms | None of 240 with C listed too. 82a5931 is its mend |
| 82a5931 | a second; over a minute | 0 of 360; 0 of 240 | The same scripts, run by the second check. [But see below](#what-the-mends-leave) |

The other probes ran on a busy machine.

| Probe | Result |
|---|---|
| At 19df46d, a decode node is frozen for 0.5 to 2.3 s amid drains and held writes, and another node fails meanwhile. 100 s under each fence | 178 faults, 9,382 connections, and 3,690 answers with `stop`. Nothing was broken, and no stream was left stepping |
| At 19df46d or 297bc26, the whole loopback is choked for up to 4 s at a time, and drops 250,000 packets | No wrong token, gap, hang or lost page in 10,553 connections. The clients lost packets too, so its 820 late timings prove nothing. One connection was reset, for a reason that we did not find |
| Likewise, a gateway starts beside a frozen one, which has cancels waiting when it wakes | All 60 streams ended within 3 ms of the thaw |
| At 1106bed, pools of 8 pages, slow writes, and prompts that end on a page's edge | At least 77 preemptions, and no hang. A request that fills a pool exactly is served |

It also checked [the changes to the tests](changes-to-the-tests.md#after-28a413f). It did not repeat [the third audit's](the-third-audit.md) checks with vLLM.

## The last pass

At 82a5931, with the same seed, on the same machine. No run or batch of parts shared its cores with another. A sleeper on every core was the control, and none ever woke 50 ms late.

| | Cores | Passed |
|---|---|---|
| 53 parts | five at once, on 6 | **105 of 106** |
| The seven parts that need several cores | 8 each | **12 of 14** |
| 47 scenarios | 3 to 8 each | 94 of 94 |

The parts had 199,258 connections, 45 million tokens and 1,373 faults, and no timing was excused by a stall. The scenarios checked 289 million tokens. None was wrong, and every cancelled stream of theirs ended within 93 ms.
The nine runs that had failed all passed, `overload-3x` with 85% of its best goodput. Nothing was changed for them, so that does not undo those failures.

**`saturated` broke P2 under both roles: one cancel in each took 261 and 368 ms.** It came on a new connection, 160 and 60 ms after a drained gateway was back, while 1,500 clients were reconnecting to it.
The gateway's threads waited 288 and 404 ms for a core meanwhile, but the control was on time, so this is Baton's. Its log has the request for only 8 ms or less, so the wait was probably to be accepted.
In the pass before, the gateway had come back about a second sooner. A probe then sent a cancel every 25 ms for 1.5 s after each of twelve restarts under that flood. It is older than 82a5931, and **it is not mended**.

| Commit | Restarts with a late cancel | Late cancels | The slowest, ms |
|---|---|---|---|
| 1106bed | 9 of 12 | 87 of 691 | 512 |
| 82a5931 | 8 of 12 | 62 of 696, all sent in the first 0.3 s | 415 |

**`intruder` did not finish, with elastic roles.** The gateway that it starts as an intruder had exited, before it greeted any node. The part then stopped its fleet, which broke 45 connections and a cancel.
It throws that gateway's messages away, so the cause is not known. It is probably the part's own: it picks a free port and lets go of it. Of 11,051 starts made in that way, three exited, each because its port had been taken.

## What the mends leave

**At 82a5931 a cancel could still get 200 up to half a second before its stream ended, with no node cut off from another.** G dialled on every tick only if its own list showed that it had been lost.
Each row is eight trials of 30 streams, on real processes. In each, C and P are killed, and started again.

| The list | Streams that ended over 200 ms after their cancel | |
|---|---|---|
| A real etcd is down for 7 to 11 s, and comes back empty just before C and P | **7 of 240**, by up to 268 ms | None of 240 if etcd keeps its data |
| The same, but it is down for 3 s, and is back 1.5 s before them | 0 of 240 | None of 240 with its data either |
| G's file stays whole, as if etcd were out of its reach, and C's has only P, or C and P | **34 of 240**, by up to 397 ms | 10 of 120 at 1106bed |
| It names only workers, and the decode node restarts too | **37 of 240**, by up to 491 ms | 10 of 120 at 1106bed. These streams were waiting for a worker, and had no more tokens |

All ended as `cancelled`. [2a2ef5a is the mend](a-gateway-that-nobody-knows.md#a-dead-gateway-is-still-dialled), and has had no full pass.
On a build of it without link-time optimisation, the three probes that had failed and the two earlier ones found none of 1,320 streams late, and the slowest took 89 ms. Eight parts and five scenarios, chiefly of restarts, ran once with elastic roles, and passed.

## On four machines

Three machines each had a gateway and 1 + 2 workers, and the fourth sent 80 requests a second for 60 s, with seed 530718264. One was cut off for 11 s, one was paused for 5 s, and one lost power.

| Commit | During the cut, the client reached | Result |
|---|---|---|
| f07e541 | two gateways | **P2 was broken 165 times, and P5 255 times.** Probably these were calls to the gateway that it could not reach, which those promises do not bind. The record is lost, so that is unverified |
| 1106bed | all three | The second check judged the record against the log of faults, and nothing was broken. 7,967 connections, 1,091 resumes and 302,932 tokens. The slowest cancel at a running gateway took 118 ms |

The gateway that was cut off answered all 36 of its cancels with a 503, and nearly every request with `unavailable`. 17 connections to the machine that lost power hung until their clients gave up. Every pool was clean before a second load began, which left no record.
[The two layouts do not test quite the same thing](changes-to-the-tests.md#the-last-check).
