# A stream keeps stepping until its new worker is ready

## The problem

A move reserved pages first, but then stopped the stream and copied it. So every stall of a copy was a pause of a stream. There was a way back: the gateway
asked the old worker to adopt the stream that it had parked. But that worker took it for a new request, and a worker that is being evacuated for slowness has no room for one.
With three decode workers of 24 starved of CPU for 3 s, just as every write was held for 10 s, streams paused for 9.4 to 9.9 s. On a link of 400 Mbit/s, the 128K tokens that left
at once were 2.7 s of pause for the last of them.

## Options

| Option | Longest pause in that fault | |
|---|---|---|
| stop, copy, and go back after a stall | 9.4 to 9.9 s | as it was |
| the same, and going back outranks new requests | 0.9 s | an earlier trial, not repeated here. A slow copy is still a pause, and the way back stays |
| Llumnix as published: copy while it steps, then stop it for the last few pages | not built | writes can begin to be held just then, so it needs the way back too |
| one round, with the old worker's tokens held meanwhile | not built | a long stream on a slow link could never move, however idle the link |
| **two rounds, and the old worker never stops** | **161 ms; 328 ms** | `baton chaos stalled-moves --http2 --seed 1`, on two virtual machines and two commits |

## How it works

[`moves.rs`](../crates/gateway/src/request/moves.rs) has it. Both rounds are ordinary attempts, so the fence knows nothing of moves.

- The **pre-copy** is a reservation for no tokens. Its pages arrive, are checked and are published in the new worker's prefix cache, while the stream's tokens flow.
- The **catch-up** is a reservation like any other. It finds those pages as any request finds a prefix, so its ticket is for a page or two.
- During the catch-up both workers go on from one position, and the gateway must choose one. It holds the old worker's tokens. If the new worker's first token
  comes within four steps, they are dropped. If not, they are delivered, and the stream has not even lost its average pace. Nothing relies on the two agreeing, so an engine may sample.
- A catch-up that stalls doubles the time for the next, up to 16 steps. Otherwise no stream could leave a draining worker over a path with a long delay.

Rules 4 and 5 needed one new thing. A running stream's last page is still being written, so the sender gets a sealed copy of it. Its full pages are published, which makes them read-only.
The exhaustive check now lets a stream be copied twice while it steps, and fails if a byte that the sender has been handed ever changes: 68,423 states, where there were 7,370.

At most 32K tokens are in pre-copy from one worker. That slides, where the old 128K was a batch. `decode-limp` is still 100% good, and 99.7% of the streams that were open when it began.

## Should a change of role move streams at all?

A worker that is wanted for prompts could just take no more streams, and lend its time until the last has ended. That would leave moves to drains and slow workers.
The switch is `NOMOVES` in 2134bb5. `baton sim` on 2 + 8 at the bold rates of [the benchmarks](the-second-benchmarks.md), seeds 101 and 102, % good:

| | With moves | Without |
|---|---|---|
| Azure's conversations, 265 | 98.97; 99.19 | 97.88; 97.56 |
| Azure's code, 360 | 99.47; 99.51 | 98.81; 98.76 |
| the shift, 145 | 100; 100 | 99.30; 99.93 |
| … its long prompts | 100; 100 | 94.07; 99.31 |
| Mooncake's conversations, 75 (one seed) | 99.52 | 99.55 |
| `agents`, 480, and `peak`, 240 | 99.95 to 100 | the same |

One stream costs a worker two fifths of its time, and the longest of 300 streams lasts minutes. Three workloads of six fall under 99%, so **moves stay**. With them the longest gap was about 100 ms, and without them 50.

## Wrong guesses

- That a sender could refuse an optional move whenever the path to its destination measured slower than its link. On fast links that is noise, and in `--mix flood`
  481 and 984 moves were called off where 5 had been. The path must now be slow by more than a step.
- That moves were all that made elastic roles do badly with all workers on one core. Without them, 98% and 93% of the admitted were good at four times the load, where 90% had been. [That has its own entry](workers-short-of-cpu.md).
