# The new target, on real machines

The target is 5,400 workers in three zones, with 40,000 chat and 3,000 agents' requests a second, four models, batch work and no operator.

## What only more machines can answer

This was written before any machine was started. The same scripts had run on one machine first, with eleven network namespaces for hosts.

1. **Was it the fleet or the rig that failed when [a zone of 300 workers was lost](a-zone-is-lost.md#300-workers-again)?** One machine was short of cores and files, since every link went through a relay.
   A twelfth of the target on separate machines needs no relay. It also shows what a host of each kind costs in cores and memory, which sizes the rest.
2. **Does anything that is shared give out at full size?** The ID table's leader takes 130,000 commands a second from 72 gateways, the directory of conversations has 170,000 of them,
   and past 512 prefill workers a gateway dials on demand. None of these has met this load on processes, and the simulator has no CPU. 13 million tokens a second need about 250 cores.
3. **Why does a surge [pause streams for 4 s](the-bad-day-again.md#the-pause-in-a-surge)?** It was only ever seen at full size.
4. **What do an upgrade and a lost zone cost at full size,** where thousands of members change at once and 130,000 streams move together?

## Every run

The machines were virtual, with AMD EPYC cores, and joined by tunnels that use each machine's own cores. None was picked or replaced. The builds had thin link-time optimization, which costs about 7% more CPU.
The clients retry `unavailable` ten times a second, for up to ten seconds. No run had a wrong, missing or repeated token.

| Commit | Cores | Fleet and run | What happened |
|---|---|---|---|
| 9cd13199 | 82 | 60 + 240 at load 1.0, a zone lost, seed 9201 | 67% good, and pauses of 74 s. **It was the fleet, and not the rig** |
| 9cd13199 | 58 | a twelfth of the target for 240 s, seed 9202 | Chat 99.53% good and agents 72.74%. No batch request was admitted |
| 876437cc | 604 | the target for 150 s, on hosts of 8 cores, seed 9301 | **0% good.** [The ID table stayed down](a-table-that-stayed-down.md) |
| 930071d7 | 610 | the same for 80 s, seed 9302 | Chat 68.22% and agents 9.55%, with 37% of seconds void |
| 930071d7 | 610 | chat alone for 44 s, seed 9303 | 68.24%. The workers' tunnels were full |
| 6ca7b8ed | 751 | the target for 900 s, on twice as many hosts of 5 cores, seed 9304 | Chat 63.16% and agents 33.48%, with 30% void. 17,957 chat requests failed, and pauses reached 112 s |
| db338148 | 751 | the same for 240 s, seed 9305 | Chat 82.62% and agents 48.15%, with 32% void |
| db338148 | 751 | half of the target, seed 9306: the peak, a surge, the failures, every day, and a lost zone | [The results](results-before-the-one-worker.md#at-full-size) have them |

Two more runs never began, because their start time had passed when the hosts got the command.

## What each miss was

- **Backups were dropped just when they were needed.** Only 1,170 of about 5,500 were taken after the zone's loss. A gateway with 8,000 streams filled a generation of the store by merely carrying its live logs over, so the dead gateway's went first.
  Gaps then had whole logs sent again, in frames of up to 28 MB. [Both are mended](resumes-after-a-zone-is-lost.md).
- **A gateway's memory held too few agents' streams.** With four models it refused at 290 MB, or about 450 streams, while its cores were a third busy. Batch work may use only half of that memory, and so got none.
  The default now follows the machine. A larger constant would have broken the containers that were sized by the old one.
- **Probes of distance flooded a slow network.** Once one worker of a zone was late, a gateway probed all of them ten times a second. A host of two gateways sent 18,000 messages a second about attempts, where the twelfth sent 4,300.
  It now probes 32 at a time, and one gateway sends 3,000. The hosts were halved in the same step, so that gain was not measured alone.
- **Released workers stood idle.** Prefill nodes were 90% busy, and decode nodes that had been released to prefill about 13%. A prompt first draws one of 16 groups, by the low bits of the workers' IDs, and a gateway's rows of the grid are runs of the same bits.
  So all its released workers were in two or three groups. A fleet of under 96 prefill nodes has one group, which is why no smaller run showed it. We first suspected the weights, and then the measured speed of links.
- **Conversations were left where their next turn could not use them.** A gateway gives streams to one decode in 36, and a full decode runs no pass for the others. In such a grid the source now keeps a long conversation.
  With this and the last mend together, agents' hits rose from 61% (after 400 s) to 74% (after only 120 s). Neither was measured alone, and this one has no test.

## What is left at full size

Passes took under a fifth of the workers' time, and steps under a half, so the model's time was not short. The hosts were: those of workers used 3.7 of their 5 cores, 1.4 of that in the tunnel and the kernel.
The fake model's steps took 1.2 times as long as they should on average, and two to four times on the worst host. Round trips took 10 to 30 ms, and gateways avoided about 20 workers each as slow.
We believe that this is most of the miss, but a third of the seconds were void, so the run shows neither that Baton would meet the target nor that it would not.

At half of the size, one host of gateways was itself sick: 99.6% of its seconds were void, and its clients were 20% good. Without its clients, the peak was 99.51% good for chat and 98.97% for agents, with 2% void.
The results count them.

**The pause in a surge is still not traced.** Half of the hosts' clients saw no pause over 0.95 s, and five in six none over 1.2 s, but the longest was 8.5 s. Gateways gave up at most 5 attempts a second each,
where they had given up about 70 at the first target, so that cause has gone. They migrated 50 streams a second each, which is the next thing to look at.

**An upgrade loses the caches.** A draining worker hands on its streams and not its idle pages, so restarting every worker in 180 s took agents' hits from 83% to 63%, and half of their requests were refused. The fleet had also had the surge and the failures just before.
Either a drain must hand its conversations on, or an upgrade must be slow beside a conversation's life. We did not trace the 165 streams that failed while gateways drained, nor the pause of 74 s.

**After the zone's loss** gateways refused 1,400 requests a second each as `unavailable` for 20 s, and 555 for ten more, so the table's window was again the limit. Then they kept only about 23 workers each decoding, and reported them short of steps,
while passes took under a third of the fleet's time. Roles go back by one worker in ten seconds, which suits ten machines. That is a guess at the cause, and was not tried. 46,174 chat requests never finished, which we have not traced.
There was no time, and no machine time, left to mend these and run them again.

## What would give out first at four times the size

| | At the target | At four times |
|---|---|---|
| The thread of the ID table's leader | 74% busy, and its followers' 40 to 50% | **Full at about 1.3 times.** It gives out first |
| The table's records | 3.0 million | 12 million, which is its soft limit |
| A gateway's links | 935, with about 140 dials a second | The same, but each hub has four times the gateways and the lookups |
| A gateway's main thread | 56% busy at 600 requests a second | The same, with four times as many |
| etcd | about half a core on its busiest member | About two |

The last column is arithmetic. The leader's cost is mostly in messages, of which it takes 13,000 a second, so longer batches would put that day off. Past that the table must be sharded by ID.
