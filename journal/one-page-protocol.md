# One page protocol, under faults

The fake model's worker pushed pages: decode opened a ticket as it admitted a request, and the gateway carried that to prefill. vLLM's worker pulls them by name. Nearly every
fault test was of the first, so none said anything of the second. This entry is about what broke when the simulator, the scripted races and the exhaustive check were turned on the pull.
`1958a289` is the last commit that has the old worker.

## How it was done

For an hour both workers were in the tree, and an environment variable chose between them in the simulator and its rigs. So each test had a yardstick, and no scenario, seed or judge had to change.
Sidecars dial each other over the simulated network, so cuts, resets, flipped bits and slow links reach those links too.

The guess was that seeds would fail by the hundred. Of the first 200, one did. The fence, the pool and the gateway's retries were already shared, and they are what a seed mostly tries.
The scripted races found more: 10 of 50 failed, and two of those were faults of the product.

## What the pull lacked

| Found by | The fault | Now |
|---|---|---|
| reading | The worker said `Progress` for 2 s after every pull, since vLLM says nothing meanwhile. So a stuck transfer was tried elsewhere after 2.5 s, and not 0.5 s | An engine that is not measured reports each arrival of pages, and the worker says nothing by itself |
| `a_second_failed_check_gives_an_error_and_no_token` | A broken seal reached the gateway as a broken transfer, which it retries for a minute and blames on no memory | It is `BadArrival`, and the second one is `integrity` |
| `a_cancel_that_overtakes_the_grant_leaves_nothing_behind`, and reading | Sidecars had only run under the revoke fence. Under drain, a ticket that no sender would use waited for its epoch to close, with that sender's other transfers | A ticket that has not been sent is withdrawn, and a source that refuses one ends it |
| `a_bad_cached_page_is_counted_and_replaced_and_fails_no_request` | Decode checked its cached prefix only after the pull, so a bad page cost the request its one retry | It checks first, and pulls from that page on |
| `a_drain_pauses_no_stream_for_long_whenever_writes_begin_to_be_held` | A pre-copy made a token in order to end, which is a step more for each move | An engine that needs no step says `Copied` |
| reading | Five rules of the gateway asked whether a worker pulls, and meant whether its engine is a real one | They ask `is_measured` |

## Where a move cuts

A vLLM chooses its cut, since a recurrent state cannot be wound back, and its new decode computes the few tokens that came since. The fake engine may not: it is given no token ids, which is what makes a stray write visible.

| Option | |
|---|---|
| Give it the ids since the cut | One path for both engines. But part of a moved stream would then not depend on the pool, and a decode would run a pass |
| Keep `Migrate` for it | That keeps the push, with the gateway carrying tickets |
| **The gateway names the cut, in each round** | One field in `HandOff`, and one more round trip in each round. A preempted stream moves in the same way |

## A retry at two levels

A sidecar retries a broken transfer under a fresh ticket, for up to 20 s, because behind a stock router nobody else does. The old worker failed at once, and left that to the gateway.
Switching the retry off behind a gateway was considered, and not needed. A retry that gets nowhere reports no progress, so the gateway's 500 ms end it as before.

The exhaustive check has to bound those retries. To the fence such a ticket is one more request, so the check aborts it before the NIC has it.

| World | States, pushed | Pulled |
|---|---|---|
| revoke, three worlds | 116,581 | 140,022 |
| drain, 2 pages | 113,568 | 133,663 |
| drain, 3 pages | 188,064 | 271,371 |
| a prefill as the source | 9,336 | 5,101 |
| a decode as the source | 68,423 | 94,151 |
| host memory, three worlds | 428,000 | 487,000 |

The first port counted another number of states in each run, so it took unlike states for the same, and could have missed some. It did not see which streams were in a step, or in which order they had joined.
A state's fingerprint now includes the steps that are to come.

## Recovery, before and after

`baton sim --failure F --seed 7101 --duration 30 --drain 20 --load 0.8`, one run each, with 6509b537's worker and then with this one. Each run has 2,293 requests.

| Failure | Within the SLO | Longest pause of a stream |
|---|---|---|
| `machine-loss` | 100%, 100% | 814 ms, 633 ms |
| `prefill-crash` | 100%, 100% | 65 ms, 80 ms |
| `cancel-race` | 100%, 100% | 34 ms, 42 ms |
| `pool-full` | 100%, 100% | 35 ms, 42 ms |
| `pause` | 46.9%, 47.0% | 32 ms, 47 ms |

Under `pause`, four requests now get `unavailable`, and none did. Every first token or error came within its 5 s. The cause was not looked for.

## What went with the push

- `Migrate`, `SendPrefix`, `Withdraw`, the ticket in a grant, and six capability flags that no longer vary.
- Loads from host memory that were joined to a ticket, or forwarded as they came.
- **Sending a prefill only its prompt's suffix.** A vLLM needs every token, so only the fake model gained by it. A turn of 8,100 tokens now sends prefill all of them, where it sent 2,148.
  The fake engine's decode is still sent none.

The simulator keeps its stand-in for vLLM. It is the only engine there that pauses streams, cuts where it likes, dies or hangs.
