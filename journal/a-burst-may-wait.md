# A burst may wait

**The problem.** `vllm bench serve`, with 24 prompts of 512 tokens and four at a time, had 2 served on CPU. Plain vLLM served all, with a p99 TTFT of 4.0 s, which is inside Baton's own limit of 5 s.
With `--ttft-objective 120s` and all 24 at once, 7 were served.

Four things refused them:

| | Why it was there | Now |
|---|---|---|
| A prompt had to meet its objective | A flat top | In a burst it may wait until 80% of its limit |
| A real engine's short prompt had to be done in half of its limit | Its pace varies, and a modest tenant may go first | The margin is 2.4 s, whatever the limit. A last try has only the 20% |
| A tenant over its share left half of the queue for one that had yet to ask | A flood of long prompts must not shut a newcomer out | At most what it left before, about 5 s. A lone tenant's burst may use it |
| No prompt waited over 12 s | Timeouts and tickets' leases | Those grow with the objective |

## The rule

A prompt's last try may take a later deadline ([`burst.rs`](../crates/policy/src/prefill/burst.rs)). It then goes behind the prompts that can still be in time.
Only the last try may, or the first worker that is asked would take it late where the next had time.

A closed loop of four clients never empties the queue, so CoDel's test alone would call it an overload after 3 s. Such a queue may take the whole objective, until it overflows.

## What was tried

`baton sim --drain 20 --seed 7201 --duration 120 --warmup 60`, with the fake model on 2 + 8 machines. Each figure is one run, in good requests a second.

| | `azure-code` 390 | 780 | `peak` 275 | 1,000 | Mooncake 75 | 150 | Tests that failed |
|---|---|---|---|---|---|---|---|
| Before | 370.5 | 618.6 | 251.8 | 250.7 | 76.9 | 99.6 | |
| 1. Wait until 0.4 s before the limit, unless that request is being shed | 369.9 | **508.1** | 251.8 | 244.5 | 76.9 | 100.3 | a, b, c |
| 2. Until 80% of it; not after an overflow; not while 15% are refused | 369.7 | **526.7** | 251.8 | 254.1 | 76.9 | 99.1 | a |
| **3. Not while refusals are recent, nor in a full pool** | 369.7 | 624.1 | 251.8 | 253.3 | 76.9 | 101.1 | |

- **a.** A stream paused for 10.7 s, where it had paused for 4.5. The guess was that its recomputation waited behind late prompts after its worker's death. It was wrong: prompts that waited held decode's pages, and so had it preempted long before.
- **b.** A newcomer was refused 5 s into a flood, since the flood had refilled the queue for all of its first 3 s.
- **c.** An engine that slowed by a quarter failed admitted requests. So the margin is a share of the wait, and not a fixed time.
- Azure's trace is bursty, so at twice its limit queues are often empty, and the share of refusals fades in each lull. Late prompts were the long ones, and each took the time of several short ones.

## On real vLLMs

`baton up --engine vllm` on SmolLM2, with the same benchmark. Other tests were running on the machine.

| Threads for each vLLM | Four at a time, twice | All 24 at once |
|---|---|---|
| Four | 24 and 24 served, with a p99 TTFT of 2.7 and 1.6 s | 9 served, within 3.2 s |
| One, on an overloaded core, where a prompt took about 2 s | 2 and 2. The third could not have been in time | 1 |

The old build was not run beside it. So `four_clients_that_each_wait_for_their_answer_are_all_served` has the first report's speed, on a scripted engine.
An independent check found that a burst of hundreds still does not wait, which is a known issue.

## The cost

- At its limit, `azure-code` is 99.07% good, from 99.29%. It has 35 refusals in place of 157, and 0.8% begin late.
- In the first 3 s of an overload that comes from nothing, admitted requests can miss their objective. `whoever_is_admitted_under_overload_gets_a_first_token_in_time` covered only those seconds. It now runs for 12, and allows those the limit.
- A tenant that arrives in the seconds after a lone tenant's burst has filled the queue is served late, or refused if its prompt needs more time than has passed.

It also ended a known issue: interactive prompts that all but filled a worker were refused beside a short batch prompt.
