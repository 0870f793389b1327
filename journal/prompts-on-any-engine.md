# Prompts on any engine

## The problem

The fake model was to run behind the worker that vLLM has, with the same goodput. That worker [lacked ten things](elastic-roles-with-vllm.md#what-the-old-worker-has-and-this-one-lacks) that the fake model's own did for prompts and caches.

## Who makes a pass

| Option | |
|---|---|
| The engine, from a queue with deadlines | Not built. The policy would be written twice, once in Python |
| The engine asks for work whenever it is free | Not built. vLLM schedules a step before the last has ended, so it would need today's way as well |
| The worker, by the chunks that it allows | Kept. It needed no new order |

Two facts about an engine decide the rest.

- **`waits_for_orders`.** The fake engine hears the answer to a report before it goes on, so its pass is made at the last moment, and a lender's is one short pass after each step. vLLM is given short prompts ahead, and a limit for each step.
- **`prepares_prompts`.** The fake engine takes a prompt as it is accepted, with an empty first chunk. So decode opens its ticket then, and the prefix comes while the prompt waits. Such prompts hold their pages, which tenants must therefore share.
  vLLM looks for a prefix only when it schedules a request, and takes a waiting prompt's blocks back. Its decode still opens its ticket with the first chunk.

A pass has 40 times the work of its overhead, and at most 400 ms. That is the fake model's 80 ms and, for an overhead of 10 ms or more, vLLM's 400.

## Goodput

Good requests in the simulator, in per cent, with the commands of [results.md](results-before-the-one-worker.md#agents-and-large-fleets). The old worker is 6509b537's. Each figure is one run.

| | `--seed` | Old | New, near 7789e68b | New, just after the old was deleted |
|---|---|---|---|---|
| Agents with host memory, 2 + 7 | 7101; 7102 | 99.62; 99.65 | 99.63; 99.63 | not run |
| Agents, 3 + 11 | 7101; 7102 | 98.76; 98.84 | 99.07†; 99.40 | –; 99.46 |
| Azure's code at 390 a second | 7101; 7102 | 98.91; 98.76 | 99.01†; 98.68 | –; 98.72 |
| Mooncake's at 75 | 7101; 7102 | 99.67; 99.65 | 99.71†; 99.73 | –; 99.78 |

† At 828c8cbd, or just before it.

## What each change gains

Each was taken out by itself, near 7789e68b, with seed 7103. The fleets are a little too small, so that a loss shows. Differences under half a point may be chance.

    AGENTS="--trace claude-code-262k.jsonl --duration 450 --warmup 200"
    HOST="--host-pages 1500000 --modelled-page-bytes 1100000 --link 400gbit"

| `baton sim --drain 20 …` | Good, % | Without | Good, % |
|---|---|---|---|
| `$AGENTS --prefill 3 --decode 10` | 95.90 | Pricing a chunk by the tokens before it | 89.13 |
| | | One copy of a conversation | 93.18 |
| `$AGENTS $HOST --prefill 2 --decode 6` | 94.41 | Loading a prefix once, for a stream and its prefill | 88.64 |
| | | Telling gateways the size of host memory | 92.61 |
| | | Dividing a prefix between a load and a fetch | 93.97 |
| `$AGENTS --prefill 3 --decode 10 --modelled-page-bytes 1100000 --link 50gbit` | 11.45, and the old worker 11.58 | Fetching only when that is quicker | 9.66 |
| `--trace azure-code.jsonl --rate 400 --duration 150 --warmup 30` | 98.19 | A lent pass's overhead | 98.00 |
| | | Ending a pass early for a deadline | 98.04 |
| | | Filling a pass with a part of a long prompt | 98.20 |
| `--mix agents --rate 500 --duration 60 --warmup 0` | 98.49 | Pricing a waiting prompt by what has just been cached | 98.39 |

With no fetch at all, which a first version had by mistake, agents on 3 + 11 were 95.33% good and Mooncake's 97.90%. Shares of the pages and an overdue prompt's part are there for promises, and were not measured.

**With vLLM none of this was measured.** Its costs have no term for attention, since a trial of 256 tokens cannot show one. Its pool loads no slower than a copy, so nothing is divided between a load and a fetch.
It marks pages spare only once they have left, because nothing pins a staged page there.

## What went wrong

- **A prefix was loaded twice.** With a ticket that opens on accept, a decode begins to load a conversation from host memory just as its prefill asks for it. That was 98 million pages loaded where the old worker had 72 million. An ask now waits for the load that is under way.
- **A holder had a fixed time.** Twelve long fetches shared a link that had not been measured, and were given up in mid-transfer. One whose pages keep coming now has up to four times as long.
- **"Staged" is not "sent".** The gateway's timeout ran while pages waited behind others on the link, so prefill now reports progress for those. And a short prompt, staged before its decode had asked, left the link's queue as if it had been sent.
  On Mooncake's trace at 50 a second with links of 50 Gbit/s, that gave 7 to 14 needless retries a run, and 2.7 to 4.1% of first tokens were late, against the old worker's 1.3 to 1.6%.
  Mending it, and counting pages that leave late in the gateway's margin again, gave no retry and 1.0 to 3.3%. The two were not measured apart.
  Goodput there is 51 to 69% on four seeds, and the old worker's 60 to 64%. A first seed had suggested a loss of 11 points, which was chance.
- **A grant came before its load.** The gateway judged a pool by a report that still had refused requests in it.

## Not kept

Sending a prefill only a prompt's suffix. A vLLM needs every token, so the worker would have to keep the tokens of all that is cached. It saves 4 bytes a cached token on a gateway's link, and [its gain in CPU was never timed by itself](a-turn-costs-what-is-new.md). The runs above lose nothing without it.
