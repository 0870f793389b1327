# A verdict on the tests of the work on speed

A test may be replaced only by one as strict. No judge gets a new excuse, no promise may be narrowed, and a known issue leaves only with its fix. Each open bug has a row, and a test that is expected to fail.

This is an independent check of every such change from 7bb57f4c to f11c4327, by a language model that wrote none of the code. It is by reading, except for the runs of the bug that it found.

## Judges and counts

| Change | Upheld | Why |
|---|---|---|
| The simulator's `may_refuse_a_resume` | Yes | Narrower. It excused all of a drain, and now only what follows its end |
| The simulator's gateway ends its drain when it is idle | Yes | The real one does |
| A batch request that went on is `retried`, and not `failed` | Yes | That is how an interactive one was counted, whose failed tries now show too. No judge read the old count. But `batch_failed` cannot be compared with earlier runs, since `retried` has both classes |
| Spares have health checks | Yes | A balancer checks them. No failure goes uncounted |
| A closed port keeps its streams | Yes | The shipped HAProxy does the same. A stream that really breaks still counts |
| A second's first tokens have a finer histogram, and `cached` is shared | Yes | The window's figures are the same |
| `tools/gpu/answers.py` | Yes | The tolerance is the same, an error with no fault still fails it, and it now checks tokens, leaks and hangs. It no longer runs `baton up`, and its model on a CPU is smaller. Its control is only printed, as the old one was, and had better fail a case in which it finds nothing wrong |

## Tests

| Change | Upheld | Why | The smallest mend |
|---|---|---|---|
| `streams_that_pass_through_a_decode_…` has 36,000 host pages, not 30,000 | **No** | It failed, and was given a fifth more room. The reason may be right, but nothing shows that it still finds its bug | Take `set_spare` out of host memory's `set_copy`, see it fail with 36,000, and record that. If it passes, choose a size at which it fails |
| `every_worker_of_a_grid_finds_a_successor_…` | **No** | It passes without its fix, as its entry says. The changelog still calls that bug fixed | Shrink its pools until it fails at 7bb57f4c. Or say in the changelog and the upgrade's row that the fix is unproven |
| `topology.rs`: 95 decodes for a gateway where 65 were allowed, and up to 7, 16 and 4 gateways for a worker where it had exactly 2, 11 and 2 | Yes, as a cost | They are looser. But they stated the arithmetic of runs, which was the bug, and [the cost is recorded](a-stable-grid.md). Z6's test is unchanged, and a gateway's loss may now open 6% new links, not 30% | |
| `topology.rs`: zones are spread in proportion, a worker has at least two zones, and links are summed | Yes | Each asks the same of uneven shares | |
| `gateways_that_share_decode_nodes_agree_…` is deleted | Yes | A worker now holds its stage. Two tests of that agreement now pass with 260 seeds | |
| `a_copy_is_reported_though_its_successor_has_left_the_rows` | Yes | It reaches the same state, and still demands it | |
| The test of batch work's line feeds each result back | Yes | The line is now counted from the workers. The expected values are the same | |
| `its_own_refusals_do_not_keep_a_gateway_…` retries from the start | Yes | A draining gateway no longer refuses a resume. Times and verdict are the same | |
| `a_resume_waits_for_a_model_…` thaws its workers | Yes | It now checks tokens too. What it first asked is still an expected failure, with a row | |
| Expected failures that now pass: four of resumes, two of roles, a pattern, Kimi K3's string | Yes | Each keeps its assertion, or a stronger one | |
| The parser's expected failure of `stop` has a call in it | Yes | Its old case is served, by a test on vLLM. The new one is what the row still lists | |
| The test of traces | Yes | Stricter: more spans, and no gap between them | |
| The listener's test has tenants that differ in their last byte | Yes | Stricter. They used to share a queue | |
| The renderers' test has 50 tenants, not 299 | Yes | Those held no render, and these hold all that they may. Forgetting idle queues has its own test, with a tighter bound | |
| The mock renderer's probe follows only a 503 | Yes | No earlier test gave it another error | |
| The table's test fleet has delays, and fixtures have new arguments | Yes | They are zero by default. No limit or expected value changes | |

## Promises and known issues

| Change | Upheld | Why | The smallest mend |
|---|---|---|---|
| The row of gateways that strand their workers is cut down to a frozen one's reservation | **No** | Its own case still refuses 7 to 10% of requests, against 1%. A few busy gateways still miss one worker in seven, and so may a fleet with gateways of 0.2.0. None of that has a row | One row for the three, and an expected failure |
| 52 tenants with slow renders still hold up any other | **No** | Its entry says so, but it has no row | A row, and the new test with 52 as an expected failure |
| F14: a gateway that stalls leaves within 2 s "unless all share the cause" | **No** | That is not what is built. `no_second_one_of_four_leaves` demands that one stays beside two calm peers | Say "if over two thirds of its peers do not" |
| api.md: a resume may be refused at a drain's end, or after a minute with no worker or renderer | Yes, narrowly | A stream ends at the first two, and the wait for a renderer had that limit already. The silence has a row | |
| grammars.md: a patterned string may end where it could have quoted its closing tag | Yes | An error replaces a wrong answer, and the cost is recorded | |
| Rows deleted: five of resumes, two of strings, a hand-over, a short prompt's migration, roles after a burst | Yes | Each has a fix and a test | |
| Rows narrowed: `stop` under a grammar, and cancels beside a far leader | Yes | What is left of each has an expected failure | |
| D3, the usage log and the table's batches | Yes | As strong, or stronger | |

## A bug in the new code

**A healthy gateway steps aside for a stall.** `GatewayShell::tick` notes when its next tick is due before `settle` has sent the table's batch. So a tick that sends one says "now", and the ordinary wait for the next, of up to 20 ms, counts as a delay.

Two gateways of 9c6d5e95 ran with no fault, and one had all the streams. With 300 or 900 it failed every check of `/health/zone` in two runs. In the second it did with 100 too, and with 20 it failed 17 of 20. Its main thread waited for a core for 1% of the time at most. With no streams it passed, and its idle peer always did. The machine was busy.

The mend is to take that time from what `settle` returns: the earliest since the last tick. It needs a test in which one of two gateways has streams, and stays.

## What was done

The authors wrote this section, and it had no independent check.

| Not upheld | What was done |
|---|---|
| 36,000 host pages | With no `set_spare` in `set_copy`, the test fails at that size: 20 of its 30 conversations hit. It stays |
| The test of successors | No size that we tried tells the two apart. [A new test of the gateway's choice](bugs/caches-went-to-old-workers-in-a-grid.md) fails without the fix. The changelog and the upgrade's row call the fix unproven at full size |
| Stranded workers | [Prompts now count](bugs/gateways-that-drained-stranded-their-workers.md) towards a gateway's workers, and the drained gateways' case refused nothing on quieter cores. A few busy gateways, and those of 0.2.0, have one row. The first has an expected failure. The changelog no longer says that no worker is stranded |
| 52 tenants with slow renders | A row, and an expected failure |
| F14 | It is reworded |
| The healthy gateway that stepped aside | A late tick is timed from when it was asked for, and a test has a gateway with streams stay in the rotation |
