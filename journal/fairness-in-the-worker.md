# Fairness moves into the worker

## The problem

A gateway used to mark the requests of its heaviest tenants, and workers refused those a little sooner. That had two holes.
A gateway sees only its own traffic. And slack does nothing against work that does not end: one tenant's 969 endless streams,
38 huge ones, or a single prompt of 250,000 tokens took the room and kept it.

## What was built

Each worker works out shares from what it holds: step time and pages at decode, and recent work at prefill. It does so only when room is
short, by walking its streams, so the path of a token has no accounts in it. There are two remedies
([`fairness.rs`](../crates/worker/src/fairness.rs)):

- **Slack.** For 3 s after a tenant under an equal share has found the worker full, those over it are refused a little sooner.
- **Hogs give way.** A tenant above a *level* has its longest streams held back or preempted, or its largest prompts put last. The level
  is an equal share, or more where the traffic is merely skewed: up to a quarter of a step's time, half the pool, or two fifths
  of prefill's work, but never over four times the next tenant's.

## Options

The variants are in `bc7169a`, behind `BATON_TRIAL`, and went in `f4acd15`. Each cell is `baton sim --seed 7` on 2 + 8 nodes, one seed.
*Flood* is `--mix flood --duration 180s`, and shows the good share of all but the flooding tenant. *Edge* is `--load 1.55 --duration 200s`,
and *3×* is `--load 3 --duration 100s`. Nobody is unfair in those two.

| | `BATON_TRIAL` | Flood: others good | goodput | Edge: good | longest gap | 3×: goodput | longest gap |
|---|---|---|---|---|---|---|---|
| first come, first served | 3 | 82.6% | 216.9 | 98.81% | 50 ms | 246.0 | 50 ms |
| slack alone | 1 | 91.4% | 213.9 | 98.20% | 50 ms | 245.9 | 50 ms |
| anyone over an equal share gives way | 4 | 92.9% | 213.4 | 98.25% | 7,438 ms | 243.6 | 1,562 ms |
| hogs, and slack at all times | 8 | 100% | 214.1 | 97.86% | 246 ms | 245.2 | 50 ms |
| hogs, and slack once it is missed | 0 | 100% | 213.3 | 98.18% | 296 ms | 246.6 | 50 ms |
| **the same, with half the slack** | 16 | 100% | 214.3 | 98.51% | 440 ms | | |
| with a quarter | 32 | 100% | 214.6 | 98.66% | 835 ms | | |

Whole slack was 800 µs of a step and 200 ms of prefill's queue. With less of it, fewer are refused and more are held back. We took the least
that kept the longest gap under the objective's 500 ms. It costs 0.3 points at the edge, and 1.2% of goodput in a flood.

The contract speaks of an equal share, so the third row looks like the literal reading. It is the worst. With 50 tenants of Zipf weights, about ten are
always over an equal share, and they are ordinary users. It pauses their streams in plain overload, and pauses them for the flood's sake too.

A prompt deep in its context also made every pass long: 8,192 tokens after 240,000 take 250 ms, and a short prompt can wait for two passes. A pass is
now cut at 80 ms of work.

On real processes, `baton chaos giant-prompt`, `endless-streams` and `huge-streams` pass with `--seed 1 --http2`. No request was refused,
and all were good.

## Not covered

Tenants that each stay under the level, and whose streams never end, leave the others only the slack. Five can do that. Prefill shares its time, and not its pages.
