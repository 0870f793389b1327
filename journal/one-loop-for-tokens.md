# Writing a step's tokens in one loop

## The problem

At 1d4374e every token woke its stream's task. Over HTTP/2 a gateway spent 5.4 µs on a token: 1.4 on its main thread, and 4.0 on its clients' threads,
of which 0.7 were the kernel's. The goals were 0.55 of that, 0.7 for the whole fleet, and 0.7 for the gateway over HTTP/1.1, on stock hyper and h2. **All three were missed.**

    A  baton bench --http2 --prefill 10 --decode 40 --pages 40000 --duration 42 --warmup 22 --drain 2
    B  baton bench --prefill 4 --decode 16 --pages 40000 --duration 42 --warmup 22 --drain 2

Everything ran on five cores of an AMD EPYC virtual machine whose other cores were busy with builds. One build varied by 12% either way.

| µs a token, full release builds in turns, seeds 901; 902; 903 | 1d4374e | 30f91b4 | By the medians | Goal |
|---|---|---|---|---|
| A: the gateway | 4.42; 4.68; 5.16 | 3.52; 3.72; 4.59 | 0.79 | 0.55 |
| A: the fleet | 7.30; 7.70; 8.54 | 6.90; 7.37; 9.02 | 0.96 | 0.7 |
| B: the gateway | 14.40; 15.66; 14.45 | 12.15; 10.94; 11.52 | 0.80 | 0.7 |

Every run was 100% good, with no wrong token. 30f91b4 also has the ID table, whose replicas take 0.42 to 0.55 µs in A, and other work on prompts and answers.
With all of that, a gateway held 2 to 5 KiB more for a stream. A small fleet at the lowest priority shared the cores for part of seed 903's runs of A.

## What we built

Mailboxes and turns stay. The loop that gives out a batch of turns now calls each stream's `Writer`, where it used to wake its task. That calls the same
`Answer::render` as the task does, so every dialect, `stop` and the parser have one path. The task still does whatever has to wait, and writes the first and last events.
An answer with several choices stays with its task.

An earlier prototype skipped the mailbox too. It never merged tokens, and fell to 31 to 47% good on a starved core. Ours merges as before, and needs no rule for giving way.
The mailboxes cost about 0.15 µs a token.

| HTTP/1.1 on 10 + 40, with one thread on one core, for 30 s | Seeds | Good, % | Slowest cancel, ms |
|---|---|---|---|
| 1d4374e | 911; 912; 913 | 96.8; 92.3; 89.4 | 26; 32; 44 |
| The loop, in turns with that: 6702abe twice, and 0ff9679 | 911; 912; 913 | 95.2; 92.7; 96.4 | 54; 68; 135 |
| Later: 8b5e404, with the ID table, no loop and no link-time optimization | 913; 914 | 67.5; 63.9 | 33; 26 |
| The loop, in turns with that: 30f91b4, and 0ff9679 | 913; 914 | 80.5; 88.3 | 57; 22 |

So the slowest cancel was slower in four pairs of five, though always within its 200 ms. We did not trace that.

Over HTTP/1.1 the loop writes a chunk itself, whenever hyper has flushed all that it was given. What the socket does not take goes before hyper's next write.

## The designs

These are runs of A for 22 s, with thin link-time optimization and frame pointers. To take the machine's noise out, each figure is the gateway's CPU over that of the
workers in the same run. For 1d4374e, in a full release build, it was 1.72, 1.69 and 1.68.

| | Gateway over workers | |
|---|---|---|
| Each stream is a shared object, and the loop calls `send_data` (aad0f00) | 1.40; 1.43 | |
| The connection's task sends them, and h2 encodes 16 at a time into one write (04b7355) | 1.41; 1.41 | |
| … all at once | 1.49; 1.48 | |
| … 8 at a time | 1.42; 1.42 | |
| … without asking h2 for each stream's capacity first, which was to load it | 1.40; 1.40 | |
| **A connection's responses are under one lock, and a thread's table says which pieces h2 holds** (6702abe) | 1.33; 1.36 | kept |
| … h2 encodes all at once | 1.39; 1.42 | |
| … prefetching h2's table of streams, which the allocator finds as its largest block | 1.27; 1.31 | 4%, but it rests on a guess at h2's insides |
| … a tick that is due at once goes by the timer, as it always had, and not by a `Notify` | 1.29; 1.35 | the timer stays |

| With aad0f00 | Gateway over workers | The fleet's KiB a stream |
|---|---|---|
| glibc's allocator | 1.40; 1.43 | 32 |
| jemalloc, preloaded | 1.30; 1.36 | 44 |
| … with huge pages | 1.37; 1.34 | 52 |
| mimalloc 2.0 | 1.38; 1.39 | 50 |
| Two threads, and not four | 1.34; 1.35 | 31 |
| One thread (04b7355) | 1.29; 1.26 | 31 |

An allocator changes the workers too, so that ratio understates it, and the plain figures were lost in the noise. We kept glibc's, for its memory.

**Empty rounds.** A thread that woke for a step still owed rounds for its last batch, and ran them with nothing to do. Since 34de58e sleeping pays that debt.
Calls to `epoll_wait` that do not wait fell from 8,300 a second to 4,600. We estimate that at 1% of the gateway, which is too little to time here.

**Links stay on the main thread.** In A it is 28% busy. Their system calls and encryption are a fifth of that, and another thread would add a wake-up each way. We did not build it.

**Profile-guided optimization has no figure.** It needs an `llvm-profdata` that matches the compiler, two full builds and a fleet between them, so `cargo install` could not do it. Our first profile
had only the NICs' counts: the other nodes write none when `baton up` stops them, and must each be sent SIGTERM. The build from the second was not finished.

## Wrong guesses

- That h2's cold slots were the next cost. Encoding a few at a time did save 5%, and handing each stream over under its own lock cost as much. We counted 28 atomic operations for a token.
- That prefetching a few streams ahead would hide misses behind work. At 276d163 steps took turns between that and asking for all at once, in one profile. It lost, by 216 ns to 125 in the gateway's
  `take_step`, and by 311 to 272 in decode's step. The connection's loop still prefetches three ahead. 0ff9679 has the same trial for it, but its one profile was empty.

## What is left

| ns a token in A, with thin link-time optimization | |
|---|---|
| h2 queues and encodes a frame | 560 |
| Rendering | 250 |
| Loading the stream, and its mailbox | 410 |
| Clients' threads: reading, parsing and beginning requests, tokio and the allocator | 1,020 |
| Clients' threads: the kernel | 610 |
| The main thread, of which the kernel is 430 | 1,450 |

The workers and NICs alone cost 0.4 of the old fleet, and are unchanged. Over HTTP/1.1 the kernel alone was 0.65 of the old gateway.

## A test that changed

`new_requests_and_cancels_go_round_a_frozen_gateway` failed once, with `unavailable`. HAProxy's log had one session at the frozen gateway when it marked that down.
The test had taken four answered requests as proof that the proxy had noticed. It now also waits until HAProxy says so itself. All its assertions stay.

## On a quiet machine

[The results](results-before-the-one-worker.md#what-a-token-and-a-long-prompt-cost) have ef8a0c1 beside 1d4374e. By medians the gateway's token costs 0.88 over HTTP/2 and 0.91 over HTTP/1.1, and the fleet's 1.00. That is less than the busy machine showed.
With six gateways on 60 + 240, theirs cost 6.12; 7.22; 7.10 µs against 7.79; 7.83; 7.90, or 0.91. The goals were 0.55, 0.7, 0.7 and 0.5. Two of the new version's runs waited over 50 s for the host's CPUs, and one of the old one's 159 s.
First tokens are 5 ms later, and workers cost 6 to 11% more, within the old range. Neither was traced. A busy gateway now batches its commands to the ID table for up to 8 ms, which probably explains the first.
