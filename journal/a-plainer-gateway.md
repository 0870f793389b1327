# A plainer gateway

## The problem

An independent check took half a core from a gateway that used 61% of one. 1,642 of 3,104 cancels and deadlines were late, by up to 12 s, while a trivial server
on that core answered in 11 ms. New requests lay unread in the kernel. Our own executor yielded every millisecond, so ticks stayed on time, and admission saw nothing.
And the HTTP side had grown a mechanism for each attack.

## The rule

We started again from tokio, hyper and h2 (d379248). **Tokens wait outside the run queue, since only they get cheaper by waiting. Each round lets in one batch, and all else is
first come, first served. New requests are refused once the oldest token has waited 150 ms.** A trial of that rule had failed the audit's `saturated` on one thread, probably because whole answers
were still rendered in the run queue. Now every piece of every answer needs a turn, and a round accepts only 32 connections. `saturated` and `saturated-own` passed at the first try, unchanged.

**The turns are first in, first out, and not fair between tenants.** We planned round robin, and did the sum first. With half the CPU, the largest of 50 Zipf tenants would wait about 590 ms for each
write, and miss its objective, where one queue gives everyone 66 ms. A stream has one place in the queue however much it has to say, so admission, which refuses tenants that have their share, is fairness enough.
It goes by request, so it works behind a proxy.

**A runtime on each thread**, which [we had once rejected](the-gateways-threads.md). Tokio's work stealing would wake a thread for each token, and [we had measured that](the-token-path.md) at 14 µs. Here a
step wakes a thread once, and the mailboxes are that thread's own, so the main thread needs no help to fill them. The price is that a connection cannot move.

## Every mechanism

"Passed" means the attacks of `baton chaos` and the parts of the audit [that we ran](#results).

| Mechanism | Without it | Stays? |
|---|---|---|
| The executor: fair queue, four lanes, weights, an account for writers, helpers that come and go | Passed, but for the next row | No |
| (new) Tokio looks at sockets after 8 tasks, and not 61 | `unread-replays` and `unread-long-replays`: 271 and 229 ms. With it, 39 and 45 | One line |
| Late ticks, each payer's delay and a full inbox, as three signals | One, the oldest token's age, did better | No |
| Longer turns of the inbox when behind | Every turn is now the longer one | No |
| The inbox, and reviews in turns | Not tried. They are the same rule, inside the state machine | Yes |
| A thread for delivery | 25 + 100 workers were 100% good | No |
| A thread for links, and its probe | The same. With every worker stopped for 1.5 s it recovered, and no cancel was late | No |
| A thread that accepts in floods | Accepting on a clients' thread gave `hoard` 390 ms. On the main thread it is enough | No |
| Chunks that go past hyper | See [the cost](#the-cost-of-a-token) | No |
| One task for a connection's streams, a cork, and encoding every 8 | A task for each stream still leaves in one write, since its thread runs tasks in order | No |
| Prefetches in four stages, and of the tokenizer's table | The same | One, of a batch's tasks: 2 to 5% of the fleet |
| A pool of buffers | A stream has one buffer, which is also its limit of one piece in h2 | No |
| A send queue for each connection | That one piece bounds it | No |
| Silly window avoidance | The audit's `unread` and `readers-instant`: endings up to 615 ms late | Put back |
| Counting h2's frames and backlog | A limit on time alone passed | 250 µs of reading in a poll |
| Peeking for a key in a long head | `long-heads`: 64 ms at most, against 12 | No |
| A quarter of a thread for clients with no key | The pacer now covers all their requests, and passed | No |
| The pacer | Not tried: a test demands it | Yes |
| Three pools that lend to each other every 50 ms, and a limit on clients | Two fixed halves of `--memory-mib` | No |
| Leases under dynamic thresholds | Not tried | Yes, with one threshold for tenants, and not three |
| Evicting from whoever has most | With only two lists, keyed and keyless, `hoard` broke three of a bystander's connections | Put back |
| The parse queue | Two semaphores passed | No |
| A mapping for each large body | `json-flood`: 101 MiB against 63. Each thread's heap would keep its own peak | Yes |
| A thread that trims the heap | `hoard` had 682 to 904 MiB, against 670 to 774 | No |
| Huge pages for the tokenizer | Not tried: it is one line, and the workers need the allocator | Yes |
| A limit on replays in a tick | `unread-long-replays`: 96 and 89 ms, against 40 | Yes, for the slack |
| Limits on moves, offers and long logs in a tick; paused answers | Not tried: tests demand them | Yes |
| (new) Waiting for an HTTP/2 client to hang up, in a drain | Once, `saturated-own` lost the ends of four streams to a reset | Yes |

## Memory

A connection that carries an answer is now leased by a tenant, like a body or a stream, and idle ones have the rest. `hoard` then failed seven times in eighteen, by up to 390 ms.
**We guessed wrong twice**: that it was the trim, and that it was the page faults of 1,400 bodies. Both changes stayed, and it still failed two runs of three. The cause was that an eviction closed its
socket while holding the lock that every request needs, thousands of times a second. Since ae40a5a it has passed every run: the slowest timings of eight were 44, 157, 30, 38, 40, 43, 34 and 87 ms.

## No more threads than cores

At first `--threads 2` meant two for clients, beside the main one. Threads that write tokens can always use more time, so on two starved cores the kernel left the state machine a quarter of one.

| Two cores, half taken, 1,400 requests a second | Slowest timing, ms | Good, % |
|---|---|---|
| two threads and the main one | 54, 103, **600**; **209**, 74, 68, 50 | 91, 70, 41; 59, 87, 92, 97 |
| **one thread, and the main one serves too** (3449f5d) | 75, 58, 47, 88 | 76, 85, 93, 53 |

It serves less when the large connections fall to the main thread. We kept it, because P2 is a promise. A lower priority for clients' threads was not built: other processes would take their time too.
One run of the first kind, on another machine, also had a cancel with no answer, outside the starved seconds. We think that the run ended while it was under way, and did not prove it.

## Results

On virtual machines of 8 cores. A real-time process took half of the gateway's cores for 16 s, beside a control. No timing was late, no run was void, and no request failed.

| | Busy before, % | Slowest timing, ms | Good, % |
|---|---|---|---|
| HTTP/2, 950 requests a second | 80; 63; 61 | 43; 36; 28 | 83; 94; 100 |
| HTTP/1.1, 260 | 70; 63; 84 | 58; 47; 40 | 100; 100; 100 |
| two cores, 1,600 | 68; 50; 62 | 94; 92; 68 | 38; 85; 76 |

The same rate kept these machines anything from 50% to 84% busy. `baton chaos gateway-starved` and `rated-load-2x` passed over both protocols, with 53 ms at most. Once, the search for the rated load gave up after eight runs.

All twelve attacks passed, and so did `overload-10x`, `cancel-race`, `retry-storm`, `random`, `pause`, `pool-full`, `bit-flips` and the four faults of gateways. Of the audit we ran 53 parts, leaving out those that need etcd or a sabotaged build. Only `tamper` failed,
with `busy` after failed transfers. `overload-3x` passed twice, and once had a pause of 1.2 s. With `--http2` it fails its check of memory, as e54d9a3 does: 93 to 104 MiB, and 79 to 91.

## The cost of a token

The whole fleet's µs a token on 2 + 8, taking turns with a686986 on a machine that ran nothing else, at 70c4734 with 8 threads. The limit is 1.25 times.

    taskset -c 0-7 baton bench --duration 40 --warmup 22 --drain 1    # with and without --http2

| | a686986 | Now | By the medians |
|---|---|---|---|
| HTTP/2 | 8.76; 8.39; 6.85 | 9.21; 7.66; 9.03 | 1.08 |
| HTTP/1.1 | 16.11; 14.27; 15.08 | 21.92; 20.91; 18.28 | **1.39** |

One gateway before 25 + 100 workers was 100% good in all three runs, at 560,000 tokens a second.

Over HTTP/1.1 a step wakes every thread, each for a few writes. Side by side on a second machine, a686986 cost 11.5, 8 threads 15.3 (under the profiler), 4 threads 13.2 and one 14.6. On virtual machines
of 8 cores both 8 and 4 were within 6% of a686986. So the default is now 4. Over HTTP/2, the hand-off between threads is 0.5 to 1.4 µs, and is most of the rise.

With 4 threads, at ef2b744, in runs of 34 s on a machine whose host was busier:

| | a686986 | Now | By the medians |
|---|---|---|---|
| HTTP/2 | 8.35; 6.00; 9.33 | 10.52; 10.08; 10.10 | 1.21 |
| HTTP/1.1 | 19.42; 15.06; 18.99 | 25.17; 14.97; 23.42 | 1.23 |

**Both are under the limit by less than the runs differ**, and the aim of no rise was missed. Nor does this prove that the threads were the cause. If a microsecond matters, the first thing to
put back is the chunks that went past hyper. 25 + 100 workers were again 100% good in three runs. With 4 threads we ran the floods again (seven attacks and six parts of the audit), and the slowest cancel took 79 ms.
