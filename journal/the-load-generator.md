# What the load generator costs

## The problem

`baton bench` checks every token, and over HTTP/2 that cost it half to two thirds of what the whole fleet cost. A gateway
is measured with its client on the same machine, so every core that the client takes is one that the gateway lacks. At
1.26 million tokens a second, six client threads were full, and sent requests 21 ms late at the median.

`perf` showed no hot function. The largest was the reference model, at 6%. A stream is touched once in 33 ms, so nearly
every pointer on a token's way is a cache miss: h2's table of streams, the stream, its queue, the task's waker, the task,
hyper's body, the event buffer, the template, three vectors of the recorder, and a random page of the reference. Functions
of h2, hyper, bytes and tokio came to a third of the samples, and the kernel to a fifth of the time.

## Options

| Option | |
|---|---|
| Check only some tokens | Not tried. One wrong token voids a run, so all are checked. |
| Keep h2, and only shorten our own path | Not measured alone. By the profile, over half of the cost would have stayed. |
| Sleep a millisecond between reads, to wake less often | Not tried. It would add to every time that is measured, and it would make the *gateway* look cheaper, since on loopback the sender pays for a wake-up. |
| **Our own HTTP/2 framing, and a shorter path** | Built. |

The connection's task now hands each DATA frame straight to its stream's reader, and the stream's task sleeps from the
status line to the end. Events are read where they lie, the template and the last id are inline, and the reference model makes 64
words at a time. HPACK is still a library's (`httlib-hpack`; `loona-hpack` builds its Huffman table anew for each string).

The gateway keeps h2, because it faces strangers. The generator faces only the server that it was pointed at, and it still fails
a connection that overruns a window, or sends data outside a response. The attacks of `baton chaos` use the same frames.

## Figures

Against the fleet of a686986, on a machine of 32 cores that was busy with other work, so the fleet's own cost moves by a third
between runs. Read the last column. The old generator is a686986's, and the new one 4daefaa's.

    baton bench --baton OLD_BATON --http2 --gateways 4 --prefill 8 --decode 32 --threads 4 \
        --seed 1 --duration 25 --warmup 15 --drain 0

| 155,000 tokens/s | Generator, µs a token | Fleet | Ratio |
|---|---|---|---|
| HTTP/2, old | 5.79; 5.81 | 10.81; 10.85 | 0.54; 0.54 |
| HTTP/2, new | 3.73; 2.59 | 11.18; 7.53 | 0.33; 0.34 |
| HTTP/1.1, old | 13.07 | 21.98 | 0.59 |
| HTTP/1.1, new | 11.49 | 20.43 | 0.56 |

With `--gateways 10 --prefill 50 --decode 200 --load 1.15 --threads 6 --duration 40 --warmup 30`, one run each:

| | Tokens/s | Cores | µs a token | Fleet | Sent late by, p50 and p99 |
|---|---|---|---|---|---|
| old | 1,259,000 | 5.84 | 4.64 | 9.16 | 21.4 and 76.3 ms |
| new | 1,271,000 | 4.48 | 3.53 | 11.05 | 0.9 and 5.0 ms |

A stream over HTTP/2 also takes 7 KiB, where it took 10.

## What is left

- Over a third of the profile is now the kernel. Half of the rest is in the functions that first touch the four
  objects on a token's way: the table's entry, the reader, the template and the recorder.
- HTTP/1.1 gained nothing that we could measure. There every token is a read of its own.
