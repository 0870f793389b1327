# The ID table: what changed in the simulator's tests

The registry's tests were ported when the ID table replaced it. This lists every test of `tools/sim` that changed or went, against 1d4374e.
[The simulator and the ID table](id-table-in-the-simulator.md) has what the seeds found.

## What changed for all of them

- Every world has three or five real replicas, whose table is founded and confirmed before time zero. The rig, `crowds` and `sampling` have a table with no Raft.
- `cut_off(gateway)` parted it from the other gateways, which were the registry. It now parts it from the replicas too. So do `isolate`, `Harm::Lose`, and the firewall of `a_refused_dial_is_not_taken_for_a_death`.
- The list was a file or etcd, which differed in how a gateway's record was written and retired. That is gone. Tests that ran with both now run with three replicas and with five. The list's faults are all still there.
- Seeds below 10,000,000,000 have the same requests and faults as before, with three exceptions. The roll for the kind of list now chooses three replicas or five. Each side of a partition takes along the replicas of its gateways' zones.
  A list may now lose records while the fleet changes size, which was left out since no `--min-gateways` was right then. Higher seeds are new worlds.
- The stand-in for vLLM draws only half of a token by chance, and from a seed. `a_seeded_resume_does_not_repeat_its_start` compares that half, or it would pass for nothing.
- A test that could say "a gateway has restarted, so clients only resume from now on" no longer does (`expect_one_answer_whatever_fails`), and it also breaks links to the table.

## The judge

| Before | Now | |
|---|---|---|
| A cancel could be forgotten once every gateway that knew it had died | Never within 60 s | stricter |
| An ID could be forgotten with its gateway | Only if that gateway stayed away from a new table for 61 s | stricter |
| Any fault of another gateway or of the list could excuse refusing an ID | None does. A table that is out of reach or new does. So does a silent maker of an ID that the table has not heard of | the contract's new words, but see below |
| A cancel's 503 was excused by a fault between any two gateways, by the list, and by a start in the dark | By the table, or by a silent gateway that has had that very ID | the contract's new words |
| A stream could end with `unavailable` at a drain's end, or after a minute with no token | Also as its gateway's lease runs out. The minute may be spent waiting for the table, and counts from when the last token was made | the contract's new words |
| `superseded` needed over eight readers | Or, for a sampled answer, a connection at another gateway that is not then refused | the contract always allowed it |
| `busy` was excused wherever `unavailable` was near a fault | Not for the table's faults. But also where nothing of an answer need be left: a retry may be refused as `busy` | both ways |
| A gateway's first moments excused nothing, at time zero | Its first 0.2 s with the table do: none starts without it. `a_gateway_that_restarts_in_a_calm_fleet_serves_from_its_first_moment` is unchanged | looser |

Two excuses go beyond what the contract says in so many words, and follow the design. A running stream cannot move during a new table's 61 s. A made-up ID whose request had no token is refused elsewhere while its maker is silent, and its cancel gets 503. Each is a known issue, with an expected failure in `table_tests.rs`.

The judge's own tests: `one_death_does_not_excuse_a_forgotten_cancel`, `nor_do_two_while_a_gateway_that_was_told_of_it_lives`, `nor_does_a_drain` and `only_the_deaths_of_all_who_were_told_excuse_a_drained_gateways_id` went with the excuses that they tested.
`only_a_fault_that_keeps_a_gateway_from_hearing_excuses_a_failed_cancel` is `only_a_silent_holder_or_a_silent_table_excuses_a_failed_cancel`, and
`a_file_excuses_a_cancel_only_if_it_brings_back_a_gateway_that_said_no_goodbye` is `no_fault_of_the_list_excuses_a_failed_cancel`. Both excuse less.

## Tests that ask for less

| Test | Change | Why |
|---|---|---|
| `a_request_at_a_gateway_that_is_cut_off_ends_in_time_for_its_cancel`, `a_body_that_waits_to_be_parsed_at_a_gateway_that_is_cut_off_is_refused_in_time`, `a_refusal_does_not_wait_long_for_silent_homes` (now `…_for_a_silent_table`) | 130 ms became 150 ms, and is 130 again | [Not upheld](id-table.md) |
| `a_cancel_that_goes_unheard_is_answered_with_time_to_spare` | The table is what is silent. 110 ms became 150 ms, and is 110 again | Likewise |
| `a_gateway_that_has_read_only_a_wiped_list_confirms_no_cancel` (now `…_and_has_no_table_…`) | The same 150 ms | The same |
| `a_cancel_costs_at_most_four_calls_however_many_gateways_there_are` | It counts commands and messages to the table. Its floor is one a cancel, and was two | One command is enough |
| `nor_is_one_that_is_frozen` | Its streams end as cancelled at the thaw, and do not complete. Their cancels still get 503 | The table keeps a cancel that it cannot confirm |
| `a_killed_gateway_is_waited_for_until_it_is_retired_or_has_a_successor` (now `…_or_restarts_in_place`) | A successor at another address no longer ends the wait. But only IDs that the dead one held wait at all | The contract's new words |
| `a_workers_vote_does_not_count_with_a_later_end_of_the_gateway` (now `a_resume_and_a_move_that_race_do_not_both_go_on`) | The first connection may end as `superseded` | The resume has won |
| `an_id_has_one_answer_though_gateways_were_retired_while_they_ran` | The retired gateway ends its stream, and does not go on | Retiring ends its lease |
| `an_answer_with_state_that_is_drawn_otherwise_ends_with_an_error` | The resume gets one more token of the same sample before its error | It takes the decode's log, which is one longer |
| `a_draining_worker_steps_until_its_streams_have_left` | A ping follows the abort | The worker now waits for a word from any caller that has had a log there, and not only from one that said hello |
| `a_cancel_is_heard_while_tokens_are_held`, `a_deadline_is_heard_while_tokens_are_held` | A stalled link to the table holds the tokens too. The 200 comes once that heals | Lost workers alone no longer hold any |
| `an_id_is_free_a_minute_after_its_gateway_was_killed`, an expected failure (now `…_has_restarted_in_place`) | It is free a minute after the restart, and passes | Not mended: the contract now states that cost |

## Tests that ask for more

| Test | Before | Now |
|---|---|---|
| `nobody_speaks_for_a_gateway_that_starts_where_it_is_cut_off` (`no_cancel_waits_for_a_gateway_that_starts_where_it_is_cut_off`) | 503 | 200 |
| `a_cancel_that_is_sent_just_as_its_gateway_starts_is_judged_like_any_other` (`…_is_confirmed`) | 503 | 200 |
| `a_file_that_takes_a_retirement_back_may_fail_a_cancel_that_has_begun` (`a_list_that_brings_a_retired_gateway_back_fails_no_cancel`) | some 503 | all 200 |
| `a_pair_that_is_parted_serves_no_new_id` (`of_a_pair_that_is_parted_only_one_serves_a_new_id`) | neither body is served | the first is, and the second never |
| `homes_that_restart_together_learn_of_a_cancel_from_the_gateway_that_took_it` (`a_cancel_outlives_the_restart_of_every_replica_and_of_most_gateways`) | three gateways restart | and every replica |
| `a_stream_whose_workers_have_all_been_replaced_gets_an_error_within_seconds` (`…_goes_on_within_seconds`) | an error | it completes |
| `a_retry_is_looked_for_at_the_decodes_when_the_gateways_that_knew_its_id_are_lost` | an error if they were retired | the answer |
| `a_nodes_start_costs_a_running_stream_one_vote_and_no_pause` (`…_no_swap_…`) | one vote | no swap |
| `a_finished_answer_is_kept_for_a_minute_and_only_for_the_same_body` (`…_the_same_key_and_stream`) | another body gets no log | nor does another key or stream. The table keeps other bodies out |

These expected failures are now ordinary tests, with the same faults and assertions: `a_lone_gateway_confirms_cancels_from_its_start`, `a_cancel_outlives_the_last_gateway_and_every_worker_that_kept_it` (now without `_that_kept_it`),
`an_id_and_its_cancel_are_let_go_in_time_at_a_home_that_heard_of_them_late` (`and_in_time_at_a_gateway_that_was_paused_meanwhile`), `an_id_is_free_after_its_minute_at_a_home_that_missed_its_end_and_its_gateways` (`…_at_a_gateway_…`), and the ten of `sampling`.
One of those ten, `a_retry_is_not_sampled_afresh_when_all_that_knew_its_id_are_lost`, passes because the retry gets an error.

## Tests whose faults had to be set out anew

| Test | Now |
|---|---|
| `a_hello_with_no_handover_after_it_makes_no_home_forget_a_running_id` | `a_link_that_comes_and_goes_makes_the_table_forget_no_running_id`. It cuts at 14 moments after the link's return, since there is no hello to aim at |
| `a_handover_of_many_cancels_takes_many_turns` | `many_cancels_are_restored_in_many_turns`: the same 20,000 and the same bound, on the way to a new table |
| `no_record_removes_a_gateway_that_still_answers` | `a_cancel_ends_its_stream_at_a_gateway_that_the_list_has_dropped`, since a list cannot retire one |
| `a_resume_gets_conflict_however_young_the_body_that_has_its_id` | The rival opens the ID in the table |
| `a_resume_is_served_though_the_refusal_of_another_body_is_still_on_its_way`, an expected failure | It passes. The first answer is now served under the same table, which then refuses the rival |
| `a_recalled_log_that_leaves_no_room_to_go_on_is_ignored`, the three tests of long answers in `crowds`, and the fuzzer's lies | The table names another gateway as the owner, and the log comes in `Detached` |
| `retries_that_are_refused_do_not_keep_an_id_known` | The ID has an answer that is lost. One that had no token is now simply served |
| `a_forgotten_id_is_drawn_again_from_the_same_seed` | It waits 62 s, since restarts no longer make an ID forgotten |
| `a_log_outlives_a_gateway_at_which_a_resume_waited_while_a_node_restarted`, and the two tests of a late token of a log that is drawn again | The client first reads the token that its decode drew after the hang-up. Otherwise the resume would get that one, and they are about resumes that get none |
| The three tests of a late token (`…_outlasts_its_election` is `…_its_swap`), `no_token_of_a_moved_stream_is_sent_before_its_witnesses_know` (`…_the_table_knows`), `a_gateways_vote_does_not_count_with_a_later_end_of_a_worker` (`two_resumes_that_race_do_not_both_go_on`) | The link to the table is stalled with the others |
| `a_resume_makes_no_other_stream_vote` | `a_takeover_costs_one_swap_and_another_by_which_the_former_owner_learns_of_it`: two swaps for two votes |
| `bodies_that_wait_to_be_parsed_do_not_hold_up_a_drain`, and others that waited for a goodbye | They stop the gateway once it has no request, as its shell does, and wait for its lease's release |
| The registry's `a_claim_that_is_refused_as_its_gateway_is_cut_off_leaves_its_id_unknown` and `nor_is_its_id_known_once_that_gateway_has_restarted` | Here, with the table's answer lost. **They still fail**, and are known issues, as is `an_id_is_free_after_its_minute_though_its_gateway_could_not_report_its_end` |
| The registry's `a_cancel_is_true_though_the_list_is_lost_and_the_size_is_too_low`, an expected failure | `no_cancel_is_confirmed_without_a_holder_that_no_other_node_knows_of` has its faults, and passes |

## Tests that are gone

| Test | Why | The same faults |
|---|---|---|
| `a_draining_worker_stays_until_its_gateway_has_acknowledged_the_cancels` | Workers keep no cancels | `a_cancel_outlives_the_drain_of_every_node` |
| `a_gateway_that_has_said_goodbye_votes_no_more` | Gateways do not vote | `an_id_has_one_answer_though_gateways_were_retired_while_they_ran`: with no lease it can deliver nothing |

## Tests that were only renamed

Their names spoke of homes, heirs or goodbyes. `registry_tests.rs` is `cancel_tests.rs`, and `witnesses.rs` is `takeovers.rs`.

| Before | Now |
|---|---|
| `nor_does_one_that_is_greeting_the_homes_again` | `nor_does_one_that_is_coming_back` |
| `cancels_are_confirmed_while_a_machine_that_has_vanished_is_forgotten` | `cancels_are_confirmed_while_a_machine_has_vanished` |
| `a_draining_gateway_counts_until_it_has_said_goodbye_even_off_the_list` | `a_draining_gateway_counts_until_it_has_released_its_lease_even_off_the_list` |
| `a_cancel_waits_for_a_gateway_that_has_just_started_to_meet_the_others` | `a_gateway_that_has_just_started_confirms_cancels_before_it_has_met_the_workers` |
| `a_new_gateway_that_another_cannot_know_of_serves_nobody` | `no_cancel_is_false_beside_a_new_gateway_that_another_cannot_know_of` |
| `no_request_waits_for_workers_at_a_gateway_that_nobody_may_know_of` | `nor_beside_one_that_is_cut_off_with_requests_that_wait_for_workers` |
| `nor_at_one_that_starts_with_half_a_list` | `nor_beside_one_that_starts_with_half_a_list` |
| `a_gateway_that_the_list_has_lost_goes_on_dialling_one_that_has_died` | `a_cancel_reaches_a_gateway_that_the_list_has_lost` |
| `and_finds_it_within_the_time_that_a_cancel_has` | `and_does_so_from_the_first_moment_of_the_gateway_that_takes_it` |
| `and_as_soon_finds_the_prefill_node_when_it_has_forgotten_the_other` | `and_also_if_that_one_was_dead_for_over_a_minute` |
| `a_silent_home_is_needed_once_another_gateway_has_died` | `a_gateway_that_was_cut_off_serves_no_id_that_was_cancelled_meanwhile` |
| `a_gateway_that_is_off_the_list_grants_nothing_on_its_own_word` | `no_cancel_is_false_beside_a_gateway_that_is_off_the_list` |
| `a_gateway_that_restarts_learns_from_its_peers_who_may_speak_for_it` | `nor_beside_one_that_restarts_and_then_loses_both_of_the_others` |
| `a_gateway_that_has_said_goodbye_speaks_for_nobody` | `nor_beside_one_that_is_cut_off_just_as_another_has_drained` |
| `homes_that_restart_while_another_is_cut_off_serve_no_id_that_it_knows_to_be_cancelled` | `gateways_that_restart_while_another_is_cut_off_serve_no_cancelled_id` |
| `homes_that_disagree_on_newcomers_serve_no_running_id_with_another_body` | `gateways_that_are_parted_while_newcomers_join_serve_no_running_id_with_another_body` |
| `nor_a_cancel_that_is_confirmed_while_the_workers_take_the_others` | `nor_a_cancel_that_is_confirmed_during_the_last_drain` |
| `the_last_gateway_waits_for_a_worker_to_take_its_cancels` | `a_cancel_outlives_the_last_gateway_while_no_worker_runs` |
| `a_draining_worker_waits_for_a_gateway_to_take_the_cancels_that_it_keeps` | `a_cancel_outlives_the_drain_of_every_node` |
| `a_cancel_that_waits_at_a_frozen_worker_ends_with_its_minute` | `a_cancel_ends_with_its_minute_though_a_worker_is_frozen_through_a_drain` |
| `so_does_one_that_waits_at_a_frozen_gateway` | `and_though_the_next_gateway_is_frozen_as_it_starts` |
| `a_cancel_outlives_heirs_that_are_lost_together` | `a_cancel_outlives_a_scale_in_and_the_loss_of_all_other_gateways` |
| `a_cancel_outlives_an_heir_that_confirms_it_during_the_handover` | `so_does_one_that_is_confirmed_during_the_scale_in` |
| `a_cancel_outlives_an_heir_that_is_back_before_the_goodbye` | `and_also_if_the_lost_gateway_is_back_at_once` |
| `a_cancel_outlives_an_only_heir_that_is_lost_just_before_the_goodbye` | `a_cancel_outlives_both_of_a_pair` |
| `an_id_outlives_an_only_heir_that_is_back_at_once` | `an_id_outlives_a_scale_in_and_the_restart_of_the_other_gateway` |
| `an_id_outlives_an_only_heir_too` | `an_id_outlives_both_of_a_pair` |
| `and_does_so_beside_a_duplicate_that_it_cannot_grant` | `and_does_so_beside_a_duplicate` |
| `a_gateway_that_knows_fewer_than_the_fleet_has_confirms_no_cancel` | `no_cancel_is_confirmed_without_a_holder_that_no_other_node_knows_of` |
| `nor_one_of_a_made_up_id_even_if_it_is_told_too_small_a_size` | `nor_one_of_an_id_that_it_made_up` |
| `a_restored_record_of_an_earlier_lifes_end_removes_no_gateway` | `an_old_copy_of_the_list_removes_no_holder` |
| `a_gateway_that_missed_a_goodbye_hears_of_it_from_another` | `ids_that_a_gateway_made_up_can_be_cancelled_after_it_has_left` |
| `a_gateway_that_starts_waits_for_the_cancels_that_decodes_keep` | `a_gateway_that_starts_serves_no_id_that_its_predecessor_cancelled` |
