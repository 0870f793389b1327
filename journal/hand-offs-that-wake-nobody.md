# Hand-offs that wake nobody

## The problem

With 256-byte pages a transfer is about 27 KB, and copying it costs less than a wake-up. In round 1 each one woke the NIC for
the bind, decode for the answer, the NIC for the pages, and decode for the completion. Only the third has to happen.

## What we did

The verbs now travel through [two rings in shared memory](../crates/transport/src/queue_pair.rs), each with a doorbell, as RDMA's do.

- **A bind rings no doorbell, and is not answered.** The NIC reads its ring before it checks a write. Nobody can write before the
  ticket has been handed out, and that is after the bind is in the ring. A mistake here would refuse a good write, and could not
  let a bad one in. The drain fence still needs its answer, because the NIC chooses the epoch.
- **A completion rings none while decode is stepping**, because decode looks when the step ends. Large pages always ring, so that
  their check begins at once.

The proof is unchanged: `Closed` comes from the same table, after the same conditions. Each NIC gets new rings, so that none can
act on a bind that was meant for the one before it. One thing did change: a bind no longer shows that the NIC is alive. Only
pings and completions do.

We considered leaving the verbs on their socket, and not listening to it during a step. That needs no `unsafe`, but keeps a
system call at each end of each message. We did not build it.

## What each part gains

`baton bench --prefill 3 --decode 8 --duration 100s --warmup 30s --drain 1s --http2 --seed 1`, and seeds 2 and 3. For each seed all
six fleets ran at once on a busy machine, so compare down a column. A throwaway patch switched each part off. CPU in µs a token.

With round 1's prefill and decode, at f147aca:

| | NICs | decode | prefill | first token, p50 ms |
|---|---|---|---|---|
| round 1 | 0.82; 0.70; 0.72 | 2.67; 2.30; 2.34 | 1.32; 1.15; 1.16 | 61; 65; 66 |
| rings, and every doorbell | 0.71; 0.62; 0.62 | 2.57; 2.22; 2.25 | 1.35; 1.20; 1.20 | 60; 64; 65 |
| silent binds | 0.52; 0.46; 0.46 | 2.41; 2.10; 2.15 | 1.37; 1.20; 1.20 | 60; 63; 65 |
| silent completions | 0.59; 0.54; 0.54 | 2.28; 2.01; 2.09 | 1.35; 1.20; 1.22 | **85; 95; 91** |
| both | 0.45; 0.41; 0.42 | 2.25; 1.98; 2.02 | 1.37; 1.21; 1.21 | **76; 83; 81** |
| both, pages unencrypted | 0.42; 0.37; 0.38 | 2.27; 1.95; 2.01 | 1.33; 1.15; 1.17 | 78; 82; 82 |

Against round 1 that is NICs × 0.58 and decode × 0.86, with pages now encrypted. Encrypting them costs about 0.08 µs a token, or 1%
of the fleet's CPU.

## What went wrong

**The first token came 15 ms later, and no test noticed.** We saw it only because the report prints it beside the cost. Decode
did read its ring before it began the next step. But a step begins when the last one was due to end, a little in the past, and no
stream may join a step that began before it came. So every completion that had waited was stamped a moment too late, and lost a
whole step. Now the NIC stamps each completion, and decode takes it at that time (92e324b).

The row with only silent completions showed a second delay: there the answer to a bind also waited for the step. The drain fence
would have had that, so under it every completion rings.

With the one worker, at 92e324b:

| | NICs | decode | first token, p50 ms |
|---|---|---|---|
| round 1 | 1.10; 0.70; 0.70 | 3.35; 2.32; 2.25 | 62; 67; 65 |
| rings, and every doorbell | 0.85; 0.62; 0.57 | 4.04; 2.84; 2.73 | 62; 67; 64 |
| silent binds | 0.60; 0.48; 0.43 | 3.74; 2.73; 2.58 | 63; 67; 65 |
| silent completions | 0.67; 0.57; 0.55 | 3.65; 2.69; 2.58 | 73; 78; 76 |
| both | 0.52; 0.44; 0.41 | 3.55; 2.54; 2.51 | 63; 67; 64 |

Decode costs more than round 1's there for other reasons: it is another program, with a prefix cache.

## Huge pages

A pool asks for them with `MADV_HUGEPAGE`. The machine that we measured on has `shmem_enabled` set to `never` and no reserved huge
pages, so its pools got none, and **the gain is unmeasured**. `MADV_COLLAPSE` is documented to ignore that setting. We do not use
it: the setting is the operator's. We left the heaps alone.
