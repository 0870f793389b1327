# Earlier reproductions, run again

Independent checks left 153 scripts, outside this repository, that each showed a bug on real processes at 1073c16 or 0e5492c2. All were run on b867a9ef, with the controls of those that use the mock model.
**None gave a wrong answer, a false 200 or a lost line. One bug had come back, and is fixed.**

The machine was heavily overloaded, so a script that passed says nothing of its timings beyond its own limit. Each ran once, unless this page says otherwise.

## What was changed in them

- A replica gets `--data-dir`, and the table is founded with `baton ids init`. The scripts from before the table get three replicas, on machines of their own, which a cut between gateways does not touch.
- The mock model with `--sampled` replaces a stand-in for vLLM, and each token must be one of its four.
- No gateway holds backups now, so the three scripts that looked for such a holder take any gateway of another zone.
- One client now skips SSE comments. [It had died of the first](bugs/long-streams-starve-in-an-overload.md), which looked like a stream that starved.

## Outcomes

| Group | Scripts | Passed | Listed below |
|---|---|---|---|
| `cancels`, `promises`, and the others on false confirmations | 36 | 35 | 1 |
| Crashes, hangs and admitted requests that fail | 16 | 14 | 2 |
| `vllm`, on real vLLMs | 19 | 19 | |
| `clients` and `engine`, on real vLLMs | 14 | 14 | |
| `fence`, on Soft-RoCE | 3 | 2 | 1 |
| `agents`, `http`, `pages`, `zones` | 26 | 26 | |
| `bills`, `history`, `ids`, `leads`, `operations` | 39 | 32 | 7 |

`a_long_stream_that_is_paused_for_room_is_barred_as_harmful` passed in its second run. In the first, at idle priority, its prompt took over a minute. The three seeds of the simulator that those checks name pass too.

### The bug showed

`a_large_page_never_crosses_a_slow_rdma_link`, [for a new cause](bugs/a-large-page-on-a-slow-rdma-link.md#it-came-back). It passes with the fix.

### The promise has been replaced

These exit with 1, and so do the controls of the second and third.

| Script | Today's promise | The test that stands for it |
|---|---|---|
| `size_is_demanded` | `--min-gateways` is gone, and a gateway demands `--ids` | `a_gateway_demands_the_table` |
| `a_stream_fails_when_its_decode_pauses_for_a_second_with_no_table` | With no table a stream waits 30 s, and can then be resumed | `a_stream_waits_half_a_minute_for_the_table_with_pings_and_can_then_be_resumed` |
| `a_reused_id_is_not_billed_after_a_refused_retry` | An answer is kept for 30 minutes, so the same body after 68 s is a replay, and is billed once | `an_answer_is_kept_for_half_an_hour_and_then_is_expired_for_an_hour`, `a_retry_under_the_answers_own_id_is_billed_as_the_same_answer` |
| `an_id_is_not_free_after_its_minute_when_the_table_stood_still` | Time with no table does not count | `time_with_no_table_does_not_count_against_a_minute` |
| `up_dies_of_its_state_dir` | Its full disk passes. But deleting `--state-dir` now loses all three of the table's disks, so streams end after 30 s. `baton up` itself goes on | `nodes_are_restarted_while_the_state_directory_is_stuck`, `three_lost_disks_stop_the_table_until_an_operator_discards_it` |

### The fault can no longer be set up

| Script | Why it stops | An altered copy | The test that stands for it |
|---|---|---|---|
| `a_clock_that_steps_forward_makes_baton_up_serve_a_cancelled_id` | It expects `unavailable` after a restart, and gets `cancelled` | Accepts that, and passes | `a_cancel_outlives_its_gateway_and_every_replica_and_no_id_is_refused` |
| `growing_the_table_one_replica_at_a_time_makes_two_tables_and_serves_a_cancelled_id` | The replica refuses the longer list | Goes on regardless: one table, and no cancelled ID is served | `a_replica_refuses_a_longer_or_a_shorter_list_and_keeps_its_disk` |
| `a_short_cut_loses_healthy_workers_for_good_while_their_records_have_run_out` | The records outlast a changed password | Deletes them, and passes | `workers_whose_records_have_run_out_are_found_again_after_each_cut` |
| `the_table_is_lost_when_the_leader_fails_during_a_copy` | It finds no replica that is giving a copy | | `a_donor_that_alone_has_the_last_entries_takes_the_lead` |
| `stream_waits_behind_new_prompts` | In two runs a turn took under 2 s, and it needs 3.5 s. No stream was stuck | | `a_short_stream_that_loses_its_worker_passes_a_long_queue` |

The scripts of 1073c16 on security holes, late cancels and fairness were not run.
