# Streams on any engine

## The problem

The fake model was to run behind the worker that vLLM has, with the same goodput. That worker [lacked half of what the fake model's own did for streams](elastic-roles-with-vllm.md#what-the-old-worker-has-and-this-one-lacks).
The old one owned its pool and its batch, so it could look at either at any instant. This one has only orders and reports.

## What the link gained

| | For | Other options |
|---|---|---|
| `Order::Hold`: the whole set of streams that steps leave out | Heavy hitters, and batch streams' turns | Pausing, which vLLM had, frees the blocks and computes them again. A policy inside each engine would be written twice |
| `Report::Available` | An exact pool, with its prompts, quarantine and pins | vLLM sends none, since its free blocks leave out paused streams. Its worker counts instead, and counts once the cached blocks that streams share |
| `Event::Starved` | Preempting a stream when another cannot grow | |
| `Event::Joined` | A step's length, with the streams that came during the last | Counting every stream that has been pulled would hold others back whenever a link is slow |
| `Order::Resume`, `Order::Name` | Parked streams, and an answer's pages for the next turn | Orphans that run on, as with vLLM, hold pages for nobody |

vLLM holds a stream by being given no tokens for it, in the hook that already cuts prompts into chunks. So batch streams there take turns, where they used to be paused for time.

**One difference stays, as `Engine::can_pause`.** vLLM answers a full pool by computing a stream again, so room is set aside for answers and orphans run on. The fake model's decode is told no tokens and cannot do that.
Its streams grow page by page, and are preempted and moved.

## Goodput

Good requests a second in the simulator, with 2 + 8 workers. The old worker is 6509b537's, and the new is a8fe9e2f's, or bb945ee4's where marked †. Nothing was tuned on these runs. Each figure is one run.

| `baton sim …` | `--seed` | Old | New |
|---|---|---|---|
| `--mix peak --rate 250 --drain 20` | 7102; 7103; 7104 | 237.2; 239.4; 241.7 | 237.2; 239.8; 241.7 |
| `--trace azure-conv.jsonl --rate 272 --drain 20` | 7101; 7102 | 262.3; 262.7 | 262.7†; 262.6 |

| `--mix peak --duration 70 --warmup 30 --drain 5 --seed 7201`, short of | Old, at `--load 2` | New | Old, at 4 | New |
|---|---|---|---|---|
| steps | 207.1 | 209.3 | 209.5 | 213.0† |
| passes: `--prefill 1 --roles fixed` | 180.8 | 184.4 | 187.4 | 192.1† |
| pages: `--pages 10000` | 119.5 | **118.3** | 122.3 | 122.3† |
| links: `--modelled-page-bytes 16384 --pages 60000 --link 400mbit` | 181.3 | 181.5 | 181.6 | 183.6 |

At `--load 3` and seed 7202, with 1958a289, the four rows gave 214.7, 189.4, **121.1** and 185.0, against 216.0, 190.3, 124.2 and 183.7. That is 2.5% less when short of pages, so three more seeds were run:
123.8, 120.3 and 124.1, against 120.9, 120.8 and 122.5. The means of the four are 122.3 and 122.1. That commit's gateway has changed too.

The median TTFT of `peak` is 12 to 41 ms later than it was, at a8fe9e2f. Workers that are short of CPU cannot be simulated, and were not measured.

## What each change gains

Each was switched off alone, in a row of the second table at load 2. One run each, so a difference of under 1% shows nothing.

| Switched off | Short of | With | Without |
|---|---|---|---|
| The exact pool, and shared blocks that count once | pages | 118.3 | 101.1 |
| Growing page by page, in place of 512 tokens and an eighth of the pool | pages | 118.3 | 115.4 |
| Counting on streams that will end | steps | 209.3 | 206.2 |
| A load after each step, in place of one every 100 ms | steps | 209.3 | 207.1 |
| Holding heavy hitters back | steps | 209.3 | 208.5 |
| A step's cost by its streams' tokens | steps | 209.3 | 209.1 |
| Batch streams' turns, at `--load 1 --batch peak:200` | | 125.0, and a p99 ITL of 51 ms | 123.5, and 57 ms. But 2,421 batch requests were served, and not 2,092 |

**Wrong guess:** that a step's cost by tokens mattered most. With `peak`'s short contexts the pace makes up for it. What mattered was counting the pool.
The trimmed pace, parking, and dropping an absent gateway's arrivals change no healthy fleet, and have only their tests.

## Failures

- **The first run of `peak` was 97.9% good, against 100%.** Decode said what its tier held, and the fake engine's cache is in its own blocks. So no prefix was fetched, and 44% of tokens were cached where 61% had been.
- **Weights of three and one gave 2.67 to 1**, where the test allows 2.7. The worker took a stream to be arriving until its first token, so it thought each step ten streams shorter than it was, and held back too few.
  `Event::Joined` gave 2.74, and the old worker has 2.75. With other phases of the two tenants' requests, the old gives 2.67 to 2.92, and the new 2.59 to 2.82. So both favour the lighter tenant.
  Dividing a tenant's slack by its weight gave 2.63 to 2.84, and making a heavy hitter leave its whole surplus free 2.62 to 2.79. Neither closes the gap, and neither was kept.
- **A load on every tick would have hidden every absent gateway.** One counts as absent when it has had no reply for 2 s and has not pinged.
- The fake engine first remembered ended streams in one queue, so one tenant's long prompts pushed out another's parked stream. It now has the budget that logs have.
