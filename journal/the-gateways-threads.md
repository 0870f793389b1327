# The gateway's threads

All of this was replaced by [a plainer gateway](a-plainer-gateway.md).

## The problem

Round 1's gateway had one thread, and shed load at 195,000 tokens a second. But a wake-up costs about 28 µs, and
[four threads around one lock](the-token-path.md) had cost 18% more than one. And tokio is first come, first served, so a client
with more connections gets more of the time, whatever it uses it for.

## Options

**A runtime on each thread, and connections placed when they are accepted.** Not built. A proxy opens its connections before it
loads them, so packing them is wrong later and spreading them is wrong now. It also does nothing for fairness.

**One queue of connections, and threads that come and go**, which we built. Tokio keeps the sockets and timers on the links'
thread. A connection is one task, which any thread may run for a turn of half a millisecond, so nothing is placed and nothing
migrates. The queue is fair between payers, and that is also [the door's](the-http-door.md) bound on time.

Figures are from single runs on a machine that was busy with other work, with a load average of 20 to 110 on 32 cores.

## When to leave the links' thread

At first connections left it when they took 35% of it. On a busy machine load 1.0 crossed that, and 60% of the gateway's
samples were on helpers, where every mailbox is another core's. Over HTTP/1.1, helpers cost 21.2 µs a token and one thread 19.5,
side by side. The rule is now 80% for links and connections together, which is when one thread stops being enough.

## The links' thread is the limit

`baton bench --http2 --prefill 25 --decode 100 --threads 8 --duration 50 --warmup 30 --drain 0 --seed 1` (55 s for the first and last rows):

| A client's thread … | Good | Tokens a second | The links' thread: running, waiting for a core | Load average |
|---|---|---|---|---|
| takes the state machine's lock to open and close (daa50d2) | 65.3% | 386,000 | 52%, 17% | 14 to 20 |
| **posts that to the links' thread** (2b1a5ce) | 97.7% | 512,000 | 55%, 19% | 74 to 79 |
| the same, with huge pages for the heap | 93.0% | 555,000 | 64%, 24% | 56 to 79 |
| posts, as in the second row, a few minutes later | 45.0% | 380,000 | 66%, 19% | 23 to 30 |

**The target of 99.9% was not reached here, and the runs do not repeat.** In the first row tokens waited over 250 ms in the inbox while
their thread slept for a third of the time. We took it that it slept on the lock, and the second row seemed to prove that. The last row shows
that it does not: the same build's links' thread took 1.7 µs a token, and not 1.1, and was saturated. We kept the posting, since
that thread now sleeps less when it is behind. A thread that finds 64 events posted runs them itself, so a flood is still paid for by its sender.

Nearly every miss was a refusal by the state machine, for late ticks or a full inbox. A fifth to a third of that thread goes to the
mailboxes and their wakers, whose cache lines another core wrote last. One mailbox for each connection is the next thing to try.

## A second thread for the mailboxes

On a quiet machine the same test was 95% and 77% good. Of the main thread's samples, a quarter were mailboxes and their wakers, a sixth writes to
workers, and a tenth requests' logs. One mailbox for each connection would have changed every path of the HTTP side. Instead, a main thread that is 2 ms behind hands its
batches of updates to a second thread, in order, and one that keeps up delivers them itself. [Three runs](the-second-benchmarks.md#one-gateway-and-the-cost-of-a-token) were then 100% good.

We spent two more runs looking for jitter that was not there. With `--drain 0`, requests that are due in the last 100 ms have no first token, and count as 1.3% of misses. That is also in every figure above.

The main thread is still always busy, a third of it in the kernel for the links. Links on threads of their own are the next step, and twice this rate was not tried.

## A third thread for the workers' links

At full size the main thread's profile was flat, but for the links' system calls at 31%. Handing every message to another thread would cost a wake-up each way,
which is more than the call. So the thread naps for half a millisecond before it waits, and while it is busy nobody wakes it.
A small fleet has too few messages for that, so it is used only with more than 40 workers. Links between gateways carry cancels, and stay on the main thread.

`baton bench --http2 --prefill 11 --decode 44 --threads 4 --duration 36 --warmup 20 --drain 0 --seed 1`, both at once on eight cores that were far too few (a load average of 86):

| | Tokens a second | The main thread, µs a token | The whole gateway |
|---|---|---|---|
| links on the main thread | 149,000 | 1.32 | 5.00 |
| **on their own** (107bb27) | 208,000 | 0.74 | 4.45 |

Both shed load, so this shows where the time went and not a limit. It adds up to half a millisecond to each message.

The delivery thread used to start whenever the main thread was 2 ms late. On a busy machine that is preemption, and it took up to 7% of a gateway at 44,000 tokens a second.
It now also needs 100,000 updates a second.

## Twice the rate

At d62a1df, on a machine that ran nothing else, `baton bench --http2 --prefill 50 --decode 200 --threads 8 --duration 60 --warmup 35 --drain 5`:

| Seed | Good | Tokens a second | The gateway's cores | Slowest cancel | Busy | Failed | Seconds that the machine's cores waited for their host |
|---|---|---|---|---|---|---|---|
| 4696 | 99.81% | 1,105,000 | 4.2 | 56 ms | 156 | 0 | 2 |
| 28842 | **0%** | 5,300 | 1.3 | **54 s** | 35,239 | 50 | 162 |
| 31761 | 100% | 1,112,000 | 3.8 | 58 ms | 0 | 0 | 8 |

The last column covers the three smaller benchmarks before each run too. On 25 + 100 all three seeds were 100% good.

**The second run broke P2, and we did not know why.** No token was wrong. A starved machine may have started it. But the fleet then used under two cores and did not recover,
while the clients still sent on time (3.4 ms late at p99). That looks like one saturated thread, which should have shed load and gone on. Only the run's last line was kept, and [the cause was found later](a-gateway-that-did-not-recover.md).

## Shared queues are first come, first served

An independent check buried a gateway of one thread under 1,500 clients of one tenant, each asking for a whole answer of up to 30,000 tokens on a new connection. Others' cancels
took up to 800 ms. We first blamed the new thread above, and taking it away changed nothing. Timing the queues showed waits of up to 2 s. The writers' account
belongs to everyone, so one tenant could fill it, and a new connection's first turns are taken there. A writer now waits in its tenant's own account if that will be sooner.

That left 0, 4 and 3 late in three runs, from the queue of new connections, which cannot be told apart until they are read. They now weigh four times as much as everyone else, and
the links wait 5 ms for them, and not 1, while many are queued. Three runs then had none late outside the checker's own stalls. The price is paid by refusals, whose p99 rose from about 1.1 s to 1.5.
A large enough burst of new connections still delays a cancel that comes on one. [A later look](a-gateway-short-of-cores.md) found three more causes.

## Fair shares starved the paying work

`baton chaos overload-10x --seed 294580361` broke P2 by up to 16 s, on a machine short of CPU. Each tenant had an equal share of the
threads, and so did all new connections together. But a cancel often comes on a new connection, and the largest tenant has a fifth of
the streams. So new connections came to weigh as much as everyone else, and so did a shared account on which a connection may only write (daa50d2).
With that and the posting, the same seed held P2 at 140 ms. The machine was less busy by then (a load average of 43, against 80 to 110), so this does not prove the cause.

## Wrong guess

That [nothing can be parsed in place](parsing-a-hostile-body.md). That was true while a turn had no end. Now bodies of up to 64 KiB
are, and 600 connections that send the worst such body left a bystander's slowest cancel at 10 ms. A tokenizer
much slower than the fake one will need a lower limit.
