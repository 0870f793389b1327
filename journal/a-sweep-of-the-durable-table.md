# A sweep of the durable table

**The problem.** Only 16,000 seeds had run since the table got a disk, and about one in a thousand failed.

## What ran

Fresh seeds from 88,000,000 on within each of 24 kinds, in blocks of 100, at idle priority on a busy machine. The disks' kind had three times its share, and two of the table's had twice. The goal of 300,000 is not met.

| Build | Seeds | Failed |
|---|---|---|
| 79065967 | 35,900 | 12 |
| Two builds with some of the fixes below | 30,900 | 14 |
| cdd32cc1 | 15,200 | 2 |
| d27fedfb | 6,400 | 1 |

**Speed.** A core runs 21 of the plainest seeds a second, and 2 to 7 of the others. The profile is flat: `memmove` has 7%, the allocator about 12%, and no function of ours over 3.1%.
Most of the named ones are the replicas', which write an entry every 50 ms of an idle world. Nothing cheap was found, and nothing was changed.

## Seed 6,000,007,022

It once said that a delivered token was not on a majority of the disks. Of eleven commits of that hour, it does so on 89b41244 alone. There, one entry appended token 14 and then cancelled the ID, which drops the log.
The ledger looked at the table only after each entry, and so never saw the token. With the ledger of abea1df3, that build has the same 7,800 lines of events, and passes. No token was lost.

## What failed

None lost a token, spliced an answer or served a cancelled ID. The one second text was the judge's mistake.

| Seeds | How it showed | Cause | Fix |
|---|---|---|---|
| 10,088,000,848 | `cancelled`, 82 s after the cancel | A gateway with no lease cannot date a lookup, and took a lagging replica's for news | It only refuses |
| 3,000,088,069,475 and two more | `unavailable` beside a healthy table | A replica that had been cut off for a minute still knew an old cancel | Its word counts only while the table answers nothing |
| 4,000,088,044,504, 6,088,062,253 and three more, of which two were not traced | A request ended up to 270 ms after its cancel | Its gateway had no lease yet. It ignored cancels that were passed on, and its one lookup could leave before it had links | It refuses on such a cancel, and repeats the lookup until it has a lease |
| 4,088,087,201 | A request ended 470 ms after its cancel's 200 | Its open was slow, so it was no holder yet, and it had asked only once whether its ID was cancelled | It asks every 100 ms |
| 4,000,088,091,954 and 4,000,088,105,996 | No leader until a full disk was mended | That replica kept restarting, and each new life ended every campaign. On slow disks none was quick enough | A campaign ends only if it has that replica's vote |
| 3,000,088,035,879 and one more | A stream ended 35 s after its last token, for want of workers | Their minute counted from when that token was made, and the table had committed it much later | It counts from the commit |
| 4,000,088,038,929 and two more | `busy` from an idle fleet | A request that became unlogged had spent its TTFT on the table, so prefill refused it as late | That wait counts only against its limit |
| 13,088,054,325 | An error after 5.04 s | A first token that may be late has a second for its commit. One that had come in time got that too | It gets 150 ms |
| 4,000,088,041,682 and two more | A replica filled its own disk | [A backlog](bugs/a-backlog-filled-a-small-disk.md) | |
| 4,000,088,066,714 | A resume got `unavailable` after 4.8 s | The table had no room for its next token | Open. It is the known issue of a resume that finds no room |
| 4,000,088,083,732 and 4,000,088,083,783 | A resume paused for 42 s. The cancel of an unlogged answer got `busy` | Disks of 256 KiB. The judge takes every answer to have its reservation, and every served ID a record | Both pass on 79065967, whose rules leave less in reserve. [A resume now reserves again](bugs/a-resume-had-no-reservation.md), and the cancel is open |
| 500,088,102,263 | A cancel got 503, 0.38 s after a zone's loss | Four elections, with round trips of a third of their timeout | Open, and known |

In four more, the simulator demanded what the contract does not:

| Seed | What the judge or the operator had wrong |
|---|---|
| 3,000,088,002,205 | A frozen gateway read a request after its cancel's minute, and rightly made a new answer. The judge allowed that only for a duplicate, and not for the first connection |
| 6,088,000,698 | A resume was read after its cancel's minute. The answer was gone and the ID was free, so it got `expired`. No ending could have passed |
| 12,088,064,313 | The only replica that a gateway could reach was restarted. The judge looked only at whether it was cut off from a leader |
| 4,000,088,069,701 | The operator trusted four replicas while one's disk hung. They rightly waited for it. The operator now waits too, as for one that is frozen |

The judge has also become stricter: an answer must not go on where another reading of it has ended.

## Correlated events on real processes

Twelve events ran with an engine that samples, at 60 requests a second, with the tables in memory, on a build with most of those fixes. None lost an answer, or gave a second text, a second bill, a served cancel or a wrong token.
Three ran at once on six cores of a busy machine, and nearly all of their seconds were void. Eleven then ran one or two at a time, with the load ending 15 s after the event:

| Event | It was over after | The last refusal or 503 |
|---|---|---|
| Every replica is killed, or stopped, alone or with a gateway | 1.2 to 1.6 s | 1 s |
| The same, and a decode 10 s later | 13.2 s | 1 s |
| Every gateway, every worker, or every node is killed | 1.4 to 1.9 s | 1 to 2 s |
| Every machine loses power for 10 s | 11.6 s | 12 s |
| The network, or every process, stops for 10 s | 10.1 s | 10 to 12 s |

These had 1 to 42 void seconds each, so only the pause of the network is a valid timing. A stop of every node with SIGTERM was not repeated.

## With views and tails

These ran on dd9c7720, with the tests' profile on a very busy machine.

**Seeds.** 8,000 fresh seeds of the replicas' own simulation passed. So did 700 of the table's kind and 250 that use IDs again. Of 900 of the disks' kind, 4,000,099,000,020 failed, with a lease that was lost "without cause".
Its gateway was cut off from every replica for 7.5 s of a 10 s lease, and its last renewal before that was waiting for syncs of 300 ms. So it rightly stopped. The judge does not allow for slow disks there, and was not changed.

| The four that were open | Now |
|---|---|
| 4,000,088,066,714 and 500,088,102,263 | They pass, though their causes remain |
| 4,000,088,083,732 | It fails later, where [P5 and the judge disagree](bugs/a-resume-had-no-reservation.md) |
| 4,000,088,083,783 | It still fails. To confirm that cancel with no room, each lease would have to keep its last few unlogged endings. That is one more mechanism, for a `busy` that the manual allows |

**The twelve events** ran again, with the fake model, since the stand-in for a sampling engine no longer speaks the workers' protocol. None lost an answer, or gave a second text, a second bill, a served cancel or a wrong token.
Refusals ended 1 to 2 s after a kill, 10 to 11 s after a pause of 10 s, and 32 s after every node had SIGTERM. After the power cut the last came at 68 s, which was not traced. The runs had 3 to 63 void seconds each, so they prove little about time.
A blip of the network ended none of 191 streams, with no void second. A resume after a restart of `baton up` was served.
