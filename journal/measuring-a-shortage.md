# Measuring a shortage

## The problem

e54d9a3 collapsed when links ran short, and nothing that we had could show it. The simulator's links were too fast to matter, `baton chaos` ran on loopback, and a report
charged a stream's pause to the second in which the request was due. So we built the instruments before [the cure](links-are-a-resource.md), and held each to one test: it must show the old code failing.

## Three slow links

| | How | For |
|---|---|---|
| `tools/links/rig.sh` | a network namespace and `tbf` for each worker | figures. It has real TCP, and needs root |
| `baton chaos` | token buckets in a relay before each NIC | verdicts, with no root |
| `baton sim --link` | a queue each way for each host, below the sender | seeds that replay, and fleets of any size |

| e54d9a3 at load 1.0 with 16 KiB pages, one run each: good, % | The rig | Chaos | The simulator |
|---|---|---|---|
| 400 Mbit/s, fixed roles | 11 | | 1 |
| 400 Mbit/s | 74 | 30 | 17, with an eighth of the page and the speed |
| two links of 40 Mbit/s, at load 0.7 | | 90 | 90, with a quarter |

The runs' lengths differ, from 20 to 100 s, and a collapse deepens with time. They agree on where it begins, and not on how deep it goes, so figures come from the rig.

**A relay, and not a bucket in the sender.** A bucket would have been shorter, but it would sit inside the code that was about to be rewritten, and could not slow an old build.
The price is that a relay must find out who dialled it, since every worker calls from 127.0.0.1 and what it says is encrypted.

At first it read `/proc/net/tcp`. That takes 30 to 50 ms with 23,000 sockets, and longer under load. On a busy machine senders gave up before the handshake, dialled again and made it worse: 2 of 150 short runs moved no
pages to speak of. Asking the kernel for the one socket took the runs with a broken transfer from 7 of 36 to 0 of 36, side by side. The first failures of the old code were measured with that defect, so we ran them again.

**In the simulator, a connection offers one segment at a time** to its sender's link and its receiver's, and the next when both have carried it. That gives fair shares and back pressure with no model of TCP.
Booking the receiver's link only after the sender's would have let one slow sender hold it idle. Pages stay real bytes: charging small pages as large ones would have been cheaper, but the sender's windows are in bytes, and would have been wrong by the same factor.

Slow links are in seeds of their own, from 4,000,000,000, so that no older seed changed. One in 60 of them failed at first, each with a cancel's 503 in a gateway's first half second. The judge gave a new gateway 120 ms to hear of the
others, which a link with 50 ms of delay cannot meet. It now allows that link's two round trips, and 30,000 seeds passed.

## When a pause happened

[The bad days](full-size-every-time.md) showed 2% of requests not good for 20 s after the held writes, and we blamed packed streams. It was the machine that was destroyed later: its streams had been due in those seconds.
A pause and the miss that it causes are now charged to when the pause began. A stream that fails in silence counts as paused too, which it did not before.

"Began" first meant the last token, which comes just before the fault. A trial charged a lost machine's 1.2 s to the row above it. It now means 50 ms later, when the next token is overdue.

## One core was not short

We expected ten workers on one core to collapse the old code. It served 260, 255 and 256 a second at two, three and four times the load, which is what ten cores serve. An earlier run at three times gave 167,
so one core was on the edge. The curve of CPU therefore uses half a core, where the old code served 1 to 24 a second at any load.

[The curves](the-second-benchmarks.md#whatever-runs-short) are one run a point. The first three kinds ran three at a time on one machine.
The old curves are of e54d9a3, and the new ones of 255b9bd, but for that of links, which is of ed3c507.
At ed3c507, half a core gave 72, 94, 129, 95, 68 and 61 good a second as the load rose, and two runs of the other kinds had a pause of 1 s. The margin that follows late first tokens came between the two commits.

## A control for the bad day

Two parts of the bad day could not tell Baton's delay from their own. Each gateway machine now runs an echo, which every thread of the generator times, and a second in which that was late is void.

- The echo is bare TCP on a connection that stays open. A control that did more would be late more often, and excuse more.
- While a machine is cut off, its clients time the spares' echoes. Otherwise the cut would void itself.
- We first gave the slowed gateways five of eight cores at half speed. An independent check found that easier than the day that failed, which left them about two cores' worth. They now have four.
- It also found that the whole cut is 3.8% of the run, so it could be void throughout and still pass. The limit of 5% now applies to each fault's own seconds, and the verdict is then *unproven*.

The old day had no script. How long its writes were delayed (15 s) and that its killed prefill nodes came back are our reading of its report.
