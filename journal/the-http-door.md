# A payer for everything that a client can make us hold

## The problem

Round 1 bounded bodies, and admitted requests. Everything before and after that was free: connections, HTTP/2 streams,
responses that nobody reads, control frames, and the admin port. [Each of those](chaos-runs.md#attacks) could stop a gateway.

## What we chose

A list of limits, one for each attack, would have been shorter, and would have missed the next one. So there are three resources, and each
has a payer: a tenant, all connections with no key, or all that are too new to tell.

- **Time** is measured, not estimated. Every turn is timed and charged, so PING, SETTINGS and HPACK need no rule of their own. h2 is
  fed 512 bytes at a time, because it handles all that it is given.
- **Requests' memory** is a pool with dynamic thresholds: a payer may hold as much as is still free. Fixed shares would
  waste it on one tenant, or run out with three.
- **Connections** are always accepted, and the longest idle of whoever has most is closed. Refusing at a limit would refuse the bystander's cancel.

## Results

`baton chaos SCENARIO` just after 991d195, one run each, on a machine with a load average of 80 to 110. The bystander was 100% good in all.

| | Slowest cancel or deadline | Gateway's peak | Round 1 |
|---|---|---|---|
| `health-flood` | 47 ms | 57 MiB | 2.8 s, 2.3 GiB |
| `unread-refusals` | 47 ms | 117 MiB | 11 s, 3.1 GiB |
| `unread-replays` | 36 ms | 96 MiB | 419 ms |
| `unread-long-replays` | 123 ms | 397 MiB | 6.7 s, over 4 GiB |
| `admin-flood` | 53 ms | 14 MiB | 1.4 s |
| `admin-idle` | 42 ms | 20 MiB | 18 s |
| `half-open` | 19 ms | 14 MiB | 56 s |
| `json-flood` | 103 ms | 788 MiB, and 89 since 40e4947 | 2.1 s |

A throwaway script tried other attacks for 12 s each, with no `--api-keys`, while a bystander cancelled on new connections.
These are from several builds of the same hour:

| The attack | Slowest cancel | Peak |
|---|---|---|
| `h2load -m 10000` on `/health`, 32 connections | 11 ms | 43 MiB |
| PING, 200 connections | 40 ms | 20 MiB |
| SETTINGS, on connections with 10,000 streams | 33 ms | 162 MiB |
| streams opened and reset | 22 ms | 61 MiB |
| heads that HPACK expands a hundred times | 16 ms | 227 MiB |
| CONTINUATION without end, reconnecting | 76 ms | 28 MiB |
| 400 connections, each with 10,000 streams that send no body | 28 ms | 376 MiB |
| HEAD requests, and the socket never read | 116 ms | 228 MiB |
| pipelining, 4,000 connections | 39 ms | 75 MiB |
| cancels of unknown IDs | 4 ms | 145 MiB |
| 22,000 connections that send nothing | 113 ms | 38 MiB |
| the same, at the port for other nodes | 40 ms | 22 MiB |
| 22,000 connections at once, each with half an HTTP/2 head | 189 ms | 626 MiB |
| 22,000 connections at once, each with a head of 15 KB | **270 to 312 ms** | 456 MiB |

## Clients that keep reconnecting

A client with no key that reconnects all the time is always new, and so was not held to a quarter of a thread. Its head must be read, and that is most of its cost.
So its first reply is what we [hold back](../crates/openai/src/limits/pacer.rs), to 5,000 a second and for at most 1 s (9011bdf). Moving that reply to the strangers' queue
was not built: a pooled connection's cancel would have waited behind it.

A throwaway program asked for `/health` once on each connection, for 9 s, while a bystander cancelled on new ones. One run each, on eight quiet cores:

| Clients | Threads | Connections a second | Cores | Slowest cancel |
|---|---|---|---|---|
| 300 | 1 | 21,400, then **4,700** | 1.0, then **0.3** | 24 ms, then **1** |
| 3,000 | 1 | 26,500, then **5,000** | 1.0, then **0.3** | 127 ms, then **1** |
| 9,000 | 1 | 25,200, then **8,200** | 1.0, then **0.5** | 200 ms, then **6** |
| 9,000 | 8 | 38,800, then **8,300** | 2.2, then **0.5** | 1,141 ms, then **6** |

The price is that an honest health check on a new connection waits too, during such a flood.

## What failed

- **The allocator undid the bound on bodies.** A tenant could hold 96 MiB, and the process reached 788, with eight threads that each
  have a heap. A large body now gets a mapping of its own.
- **The port for other nodes** took 14,000 of a gateway's files for handshakes that never finished. It now keeps 512.

## What is left

- The last row. New connections are served in order, so a burst of 330 MB in a third of a second delays the cancel of a client that
  has no connection yet. Nothing tells them apart before their heads are read.
- A client that reconnects without waiting for its replies is not slowed by holding them back.
- The pools are separate. Connections, requests and the gateway's admission together allow more than 1 GiB, to several attacks at once. On the `instant` profile we held
  800 unread answers of 250,000 tokens, and then added 1,400 unfinished bodies from 50 tenants and 15,000 unfinished heads. In three runs the gateway reached **1.4 GiB**, and
  a bystander's slowest cancel took **862, 782 and 384 ms**. In the run that timed the scheduler, no turn that it logged had waited 60 ms. The main thread's profile was hashing
  and copying, apparently for long streams that moved once the pools were full. We did not find the cause.

[A later entry](several-attacks-at-once.md) finds the causes, and takes up the last row too.
