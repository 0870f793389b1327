# The ID table: what changed in the tests on real processes

The gateways' registry gave way to one replicated table. Many tests were about the registry's own rules: who may have a name, who is waited for, and
`--min-gateways`. This entry lists every test on real processes that changed or went, why, and what has the same fault now. "Before" is `1d4374e`.

The rule was to change only how a fleet is started, and what the promises now say otherwise. No limit, load or seed was changed.

## How a fleet is started

| Where | Change |
|---|---|
| `end_to_end/support` | A gateway that a test starts by itself, and a `baton up --etcd`, get `--ids` of three replicas that are started and confirmed for that test. `Stage` and the relay moved here from `lost_gateways.rs`. Its gateways each have a loopback address, since `retire` once took another test's process on a dead one's port for a paused gateway |
| `fleet_under_load.rs` | The table reads the fleet's file of secrets, so the change of secret reaches the replicas too |
| `door.rs` | Its gateway with few files is given that table |
| `proxies::no_cancel_goes_to_a_gateway_that_has_never_read_its_list` | The stray gateway reaches no table either. With one, it could confirm cancels with no list. The name ends `…never_reached_its_list_or_the_table` |
| `up::a_node_that_dies_comes_back_at_the_same_addresses` | It kills the replicas too, and so waits for each node's own health before the next |
| `kubernetes.rs` | Both tests start the five replicas of `ids.yaml` and confirm them. The first now drains those too |
| `membership.rs`, `tools/links/rig.sh` | No `--min-gateways`. The rig starts three replicas |
| `python/tests` | Gateways get a table of one replica, since no test there hurts it and vLLM needs the cores |
| `tools/audit`: `etcd` | It starts three replicas beside etcd |
| `tools/audit`: `intruder` | The intruder's links to the replicas are spoilt, in place of its links to other gateways, which it no longer opens |
| `tools/audit`: `bad-links` | The far gateways' links to the replicas are flipped and cut with their others |
| `baton chaos bit-flips` | Bits are flipped between gateways and replicas too. Cancels go that way now, so those flips excuse a 503, and flips between gateways no longer do. The hidden `up --ids-relay` puts the relays there. Flips between gateways go on, but no longer must hit both ways: a run had two or three, since a gateway calls another only for a log that decode cannot give. Those at the table must |

## Only a count changed

Replicas are nodes, and a gateway's `peers` are now only workers.

| Test | Change |
|---|---|
| `status.rs`, `prometheus.rs`, `bad_input::garbage_on_any_port_is_hung_up_on`, `live_page.py`, `up::fleet_json_lists_a_process_for_every_node_and_nic`, `test_gateway_answers.py` | Three more nodes |
| `fleet_under_load.rs`, `security::without_the_secret_nobody_joins_or_displaces_a_member` | Links are counted to workers, and not to other gateways |
| `metrics::a_gateway_counts_as_vllm_does_and_by_tenant_and_no_worker_doubles_it` | Every node also counts its own unknown messages |
| `prometheus::every_panel_has_data_and_a_frozen_gateway_raises_an_alert`, `alerts-test.yml` | A name in a rule may end at `)`. The case of the two alerts that went is now two cases of the five that replace them |

## The promise changed

| Test | Before | Now |
|---|---|---|
| `retries::a_request_with_no_id_is_served_while_every_other_gateway_is_frozen` | A client's own ID got `unavailable` | It is served. The name is `requests_with_or_without_an_id_are_served_while_…` |
| `membership::nodes_may_start_before_etcd_and_a_gateway_is_not_ready_without_the_list` | A cancel got 503 with no list | It gets 200, and the ID is then refused. The 503 of a gateway that cannot know is in `id_table::a_gateway_serves_nothing_until_it_has_reached_the_table` |
| `membership::a_node_with_other_pages_or_another_secret_is_never_ready_and_says_why` | A gateway with the wrong secret had "not signed with the cluster secret" in its health check | That is in its log. Its health check has the latest warning, which is that or the table's "another cluster secret" |
| `tools/audit`: `new-gateway` | Some of its requests had to come before the new gateway was known | None of 960 did, since a lease comes in milliseconds. Its twelve rounds stay, and in four more the table is frozen as the gateway starts |
| `tools/audit/judge.py`, `unnamed.py` | Two lost gateways, or one of two, excused a refusal, a 503 and a forgotten cancel | Stricter: only the gateway that was asked, one that had the ID, or a fault of the table or the links excuses a refusal. Nothing excuses a forgotten cancel |

## `lost_gateways.rs`

Tests of `baton retire` moved to `retire.rs`.

| Before | Why it changed | Now |
|---|---|---|
| `a_killed_gateway_is_named_and_waited_for_until_it_is_retired` | Only its own requests wait for it. The table keeps no record of an ended lease, so a second `retire` cannot be told from a wrong name, and needs `--force` | `a_killed_gateway_is_named_and_holds_up_only_its_own_cancels_until_it_is_retired` |
| `one_of_a_pair_resumes_every_stream_of_the_other_and_serves_requests_with_no_id` | Stricter: own IDs too | `…_and_serves_all_new_requests` |
| `a_gateway_can_be_retired_though_the_list_has_lost_it_and_its_name_can_be_used_again` | It waits for a silent lease, and not for "a is waiting for b" | the same name |
| `a_gateway_that_drains_is_retired_though_etcd_stalls`, `…_restarts` | No record says "retired" | `a_gateway_that_drains_gives_up_its_lease_and_its_record_though_etcd_stalls`, `…_restarts` |
| `a_host_whose_start_fails_leaves_no_gateway_to_be_waited_for` | Likewise: it has no lease and no record | the same name |
| `retire_refuses_a_gateway_that_answers_or_is_paused_and_a_name_that_is_no_gateways` | A worker's name is one that has no lease. The wrong secret is left to its own test | the same name, and `retire_refuses_a_gateway_that_is_only_cut_off_from_the_table` |
| `retire_needs_force_if_none_of_the_other_gateways_answers_it` | The table is the witness | `retire_needs_force_if_none_of_the_other_gateways_answers` |
| `retire_cannot_be_forced_with_the_wrong_secret`, `retire_succeeds_though_nobody_reads_its_output`, `a_gateway_that_wakes_to_find_itself_retired_ends_its_streams_and_exits` | `--ids` in place of the list | the same names |
| `retire_refuses_a_gateway_that_came_back_while_it_waited_for_the_lock`, `…_for_etcd` | It writes to neither. Its one write is a compare-and-swap | `retire_spares_a_gateway_that_comes_back_while_the_write_is_on_its_way` |
| `retire_gets_past_servers_of_etcd_that_are_frozen_or_dead` | Likewise | `retire_gets_past_a_replica_that_is_frozen_or_dead`, and `id_table::status_finds_the_table_in_etcd_past_servers_that_are_frozen_or_dead` |
| `a_successor_answers_for_its_name_only_once_its_predecessor_has_gone` | A name is a label, so it serves at once. Its 200 must end the predecessor's stream | `a_successor_serves_while_its_namesake_drains_and_cancels_that_ones_streams` |
| `a_successor_waits_for_a_predecessor_that_advertises_the_same_address` | Likewise | `so_does_one_that_advertises_the_same_address` |
| `a_gateway_waits_for_the_namesake_in_its_file_but_not_for_itself_at_another_address` | Likewise | `gateways_of_one_name_serve_side_by_side_and_hear_each_others_cancels` |
| `a_gateway_whose_file_says_nothing_learns_from_the_others_that_it_was_replaced` | It need not exit, since no 200 can overlook it | `a_gateway_that_was_replaced_and_is_on_no_list_still_hears_cancels` |
| `a_worker_takes_a_gateways_name_only_once_that_gateway_has_gone` | They have a key each | `a_worker_may_have_a_gateways_name_and_neither_displaces_the_other` |
| `an_old_record_that_is_put_back_hides_no_stream_and_is_overwritten` | The gateway restarts in place, since its key has its address | the same name. `nor_does_one_with_an_address_that_is_dead` has the restart elsewhere |
| `a_gateway_starts_under_a_name_whose_last_life_is_ahead_of_its_clock`, `and_exits_if_it_hears_of_that_life_only_once_it_has_started` | Only a record in etcd still has a number from the clock | `a_gateway_whose_clock_has_gone_back_can_start_even_while_etcd_is_paused`, in which it hears of that record before its start, and after |
| `beyond_loopback_the_fleets_size_is_demanded` | The flag is gone | `a_gateway_demands_the_table`, and `id_table::one_host_of_many_demands_a_table_and_neither_starts_nor_confirms_one` |
| `a_gateway_that_knows_too_few_others_says_so_and_serves_only_requests_with_no_id` | It is a new table that cannot know who exists | `id_table::a_new_table_says_what_it_refuses_until_an_operator_confirms_it` |
| `a_rolling_restart_goes_through_a_whole_fleet_and_stops_while_a_gateway_is_silent` | The script is gone, and nothing need stop | `a_rolling_restart_fails_no_id_and_goes_on_while_a_gateway_is_silent` |
| `a_rolling_restart_gives_a_proxy_time_to_put_each_gateway_back` | It timed a `sleep` in that script, and had no fleet | none |

### Expected failures that now pass

| Before | Now |
|---|---|
| `a_gateway_with_no_heir_in_reach_exits_at_its_drain_timeout` | `a_gateway_that_is_left_alone_exits_at_its_drain_timeout`, also with the table dead |
| `retire_spares_a_gateway_that_comes_back_while_the_write_is_on_its_way` | the same name. The write is held on its way to the replicas |
| `a_gateway_whose_clock_has_gone_back_can_start_while_etcd_is_paused` | `a_gateway_whose_clock_has_gone_back_can_start_even_while_etcd_is_paused` |
| `an_id_that_a_lost_life_made_up_can_be_cancelled_though_the_clock_has_gone_back` | the same name. The gateway restarts in place, since a killed one that is replaced elsewhere is waited for until its lease ends. The list is etcd, since a file has no number from a clock |

## Unit tests of `crates/cluster`

| Test | Change |
|---|---|
| both of `names.rs` | Gone with the rules on names. The tests of namesakes above have their faults |
| `file.rs`: `a_rewritten_file_keeps_its_owner_and_follows_no_link`, `writers_at_once_lose_none_of_each_others_entries`, `nothing_is_written_after_a_wait_for_the_file_system`, `a_lock_that_is_never_let_go_gives_an_error` | Gone. Nothing writes to `--members` now |
| `watch.rs`: `an_old_record_that_is_put_back_does_not_replace_a_later_one` | Three lives of a worker, in place of two of a gateway and its retirement |

## New

`id_table.rs` has the table's own faults: lost leaders, a lost majority with and without a lost or frozen gateway, and a gateway that is cut off or paused past its lease.
The audit's `lost-leaders` kills or freezes the leader 20 times under load, and `lost-tables` kills every replica five times.

## What the old tests found

- **A second connection at another gateway ended the first, as `superseded`.** The promises allow that, and three tests that demanded more were first loosened to fit. That was a wrong guess. Clients that
  resume half-read answers at random then lost one resume in 400, in three runs of ten. A deterministic stream now goes on at both gateways, and the three tests are as they were.
- **A link to a replica that a flipped bit had broken was dialled again only after a second.** `baton chaos bit-flips` refused 177 and 222 of 1,102 requests, where 11 are allowed. It now waits 5 ms
  after a link that worked, and two runs refused 0 and 4.
- **A gateway's repeated warning that it refuses IDs displaced the real cause** from its health check, while it served nothing anyway.
- **`baton status` advised a `retire` that was then refused.** Both counted 3 s of silence, but at different replicas, and a follower's time is a little behind. `status` now waits for 4 s.

## What is left

`bit-flips` fails on a starved machine, and more often than before. An open must cross the leader and a follower within 140 ms, and is refused otherwise. With a load average of about 50 on 32 cores,
one of its tests refused 19 requests, where 11 are allowed. Alone on its four cores it refused none in six runs. With five runs at once on those cores, and a load average of 79, it was over
the limit in 9 runs of 15, with up to 151. `1d4374e`, run in turn with it, was over in 4 of 15, with up to 59.
A later run of all the scenarios, at a load average of 80, failed both tests of `bit-flips` with 168 and 24 refusals, and `overload-10x` with 42. Those errors were all `unavailable`, and no token was wrong. The limits are unchanged.

## Seen to fail

Five mistakes were planted, and each failed its test: `baton up` says `--none-lost` after a gateway's exit, or confirms without a frozen gateway, which gave a false 200. `baton retire` ends a lease
that was renewed since its look, or that of a gateway which answers. A gateway hides a worker of the same name.
