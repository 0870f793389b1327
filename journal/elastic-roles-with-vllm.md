# Elastic roles with vLLM

## The problem

[Elastic roles](elastic-roles.md) worked only with the fake model. The worker in front of vLLM took `--roles elastic` and ignored it, so a lost stage stopped a model, and a fixed split wasted machines:
in the simulator, agents' traffic on nine machines is 99.7% good with elastic roles, and at best 97.6% without.

The gateway needed almost nothing, since a worker has no role there and only does what it is sent. The work was to share one engine between two admissions.

## Lending

The fake model runs a pass between two steps. vLLM computes prompt tokens and streams' tokens in the same step. So a loan is a number of prompt tokens for each step.

| Option | |
|---|---|
| One short chunk for each step's report | Not built. With async scheduling an order reaches the step after next, so only one step in two or three would have a chunk |
| vLLM's `long_prefill_token_threshold` | Not built. It is one line, but also holds back a paused stream that is being computed again |
| `Order::Lend`: the engine limits each prompt in each step, and the worker changes the limit | Kept |

One worker on SmolLM2, with one stream and prompts of 800 tokens, three of each. Its ITL objective was 385 ms, and a step alone took 100 ms. The machine was busy, with a load of 85 on 32 cores.

| | Longest gap of the stream, ms | TTFT, s |
|---|---|---|
| No stream | | 2.7 to 3.6 |
| The engine ignores `Lend` | 1,969, 1,954, 3,282 | 4.3, 5.2, 6.6 |
| It obeys | 342, 373, 444 | 4.2, 4.8, 4.8 |

The rules are the fake model's, and moved to `policy/src/lending.rs`: the loan, the deficit, the longer round for a lost stream, and when a prompt is starved or needs the machine.

- **A step that has both measures neither.** Any split of its time between the two costs would feed one's error to the other. The deficit corrects the limit, and a worker with no room refuses prompts, so its steps are measured again.
- **A chunk is eight lent steps.** At first it kept its 400 ms and its multiple of 128 tokens. On the scripted engine that gave steps of 121, 121 and 66 ms in turn, and a third of the steps were wasted.
- **The limit can be zero.** A recurrent model's chunk ends on a block, so the least that it computes may be several loans' worth.

## One pool

A prompt needs its blocks and a place in the batch beside the streams, and a new stream must leave them to the longest prompt. Only the longest counts, since vLLM preempts a prompt that waits.
A last worker's prompt has the blocks of its own stream. Streams that must give way to a prompt are ended as `Preempted`, and not paused: between the prompt's end and its stream's start they would be computed again, only to be paused once more.

The first version forgot the place in the batch, and let a first stream in beside any prompt.

## The last worker

It stages its pages, and its sidecar pulls them from itself. Computing the rest from vLLM's prefix cache would move nothing, but would compute the prompt twice where that cache is off.
Such a pull proves no path to another worker, so the sidecar reports the two apart. A group is ready once two of its workers have moved a page.

## `kv_role`

A first guess was that vLLM leaves the role to its connector. But with async scheduling it defers the freeing of blocks only for a consumer, so that no load lands under a step that is still writing.
Baton copies on the model's own thread, so no wrong token was seen. The connector makes a producer `kv_both` all the same, since a copy on a side stream would have that race.

A decode's vLLM used to render nothing, so that no body could stall its streams. Then `baton up` would lose every renderer with its prefills. Now an elastic decode's is the last that a gateway asks.

## What else was run

- The simulator's worlds with elastic roles, with this worker in the fake model's place. Of 500 with batch work, 42 failed, and about as many did with fixed roles. In the seven that were looked at, the engine took no time:
  a chunk's length was zero over zero, and became one block. With that mended none of the 500 fails. The simulator's stand-in ignores `Lend`.
- Six of `test_gateway_faults.py`, once, with elastic roles. Four passed, and one proved only P1, P3 and P4, as the machine was busy. The one that stops a decode for 40 s then waited for ever for its tokens,
  since that worker had turned to prefill. So the tests that `fleet_of` builds have `--roles fixed`, as they had in effect.

## Not measured

Goodput with and without elastic roles on vLLM. The simulator cannot yet benchmark this worker, and on CPU every prompt is longer than the 100 ms from which the gateway takes prompts to be queueing.
So there the streams are packed whenever there is any traffic.

## What the old worker has, and this one lacks

The fake model is to run behind this worker with the same goodput. These are read from the two workers' code, the likeliest to matter first. None has been measured by itself.

| In `crates/worker` | Here | It matters for |
|---|---|---|
| A step costs by its streams' tokens, and a pass by the tokens before it (`Profile::step`, `chunk`) | `Cost` is linear in streams, or in new tokens. Only the pace follows long contexts, and tenants' shares of a step count streams | every trace |
| A stream needs only the pages that the pool lacks, and grows page by page | Each counts its whole prompt, even a shared one, and 512 tokens more. An eighth of the pool is spare | agents, full pools |
| One copy of a conversation: `is_spare`, and `spare_from` in `Call::Cache` | Ignored, so both ends keep it. The gateway records only one | agents |
| A pass has up to 80 ms of any number of prompts, and ends early for a deadline | Chunks of 400 ms, and a long prompt's goes alone | TTFT, `peak` |
| A lent pass has an overhead of its own | `Lend` counts only tokens. The engine must say its overhead, for `Loan::stretch` | lending |
| Streams that will end while others arrive are counted on (`Batch::work_with`) | Not foreseen | `peak` |
| The pace is a trimmed mean of 16 samples, and is forgotten after 2 s | It decays over 3 s of work, and is never forgotten | the flat top, recovery |
| A load is reported after each step | Every 100 ms, and with each answer to a call | routing |
| A prefix is fetched only if that is quicker than computing it, and loads and fetches share it (`fetch.rs`). `Load::prefix_time` | It always asks the holder, and reports no such time | agents, slow links |
| A host tier below the pool (`--host-pages`, `WorkerInfo::host_tokens`) | The sidecar's pool is the tier, and gateways are not told its size | agents |
| The gateway sends only a prompt's suffix (`NeedsTokens`), and decode no tokens | Both stages get the whole prompt | the gateway's links and CPU, for agents |
| A waiting prompt takes up a prefix that another has just computed (`catch_up`) | The engine finds it, but only a prompt that has not begun is priced again | bursts with one system prompt |
| Prompts' pages are shared among tenants, and saved for a waiting stream (`pages.rs`) | A prompt fits or does not | long prompts in full pools |
| A heavy hitter's streams are held back from steps (`balance`) | `CAN_HOLD_BACK` is false. It needs an order that leaves a stream out of a step and keeps its blocks | a hog among tenants |
| Batch streams take turns in what a step leaves, wait for an interactive prompt, and yield to bursts (`backfill.rs`, `expect_bursts`). A batch prompt is lent only idle time | They run in every step, or are paused. A batch prompt is lent as any other | batch work |
| An overdue prompt has a part of each pass (`STANDSTILL_MAX`) | It waits, and progress is reported for it | deferred prompts |
| A stream that is short of pages is preempted, and its parked pages are copied elsewhere or taken up again (`unpark`) | vLLM pauses it. A parked stream is only a log, and an orphan runs on | full pools, lost gateways |
| Arrivals of a gateway that has gone quiet are dropped when another is refused (`Gateways::absent`) | They stay until its link breaks | frozen gateways |
| A pool counts as full at seven eighths of the pages in use, in `decode_share` | At all of the blocks that are reserved | roles, for agents |

Ported here: the scaling of `decode_share` by Little's law, batch streams that give their pages to an interactive prompt, and the rules of lending above.
