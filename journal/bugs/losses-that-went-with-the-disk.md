# The losses that went when the table got a disk

**Found by** the simulator's seeds and scripted worlds, over several rounds of fixes. Each had a row among the known issues.

**The cause** was one: the table and an answer's tokens were only in memory. A lost majority meant a new table, and no node could then prove who had won in the old one.

**The fix** is [one rule](../answers-in-the-table.md): a token is delivered only once the table has it on a majority of its disks.

These tests were expected to fail, and now pass. Their faults are unchanged, and so are their seeds' worlds, but that the fake model now samples. Those under `tests/sampling` are not listed here.

| The symptom | The test |
|---|---|
| A stream lost its zone just after a cut from its backup had healed | `a_stream_outlives_its_zone_just_after_a_cut_from_its_holder_has_healed` |
| Two gateways took a parked log, and the table was lost | `a_parked_log_that_two_gateways_took_outlives_the_table` |
| Seeds with a lost table, whose causes were never traced | `a_sampled_answer_outlives_a_lost_table_among_other_faults` |
| Another body took a running stream's ID | `a_stream_outlives_the_reuse_of_an_id_that_a_new_table_had_forgotten` |
| A lost answer ended with `superseded` | `an_answer_is_not_lost_beside_a_refused_duplicate` |
| Both duplicates paused, and were superseded | `duplicates_that_lose_their_decode_and_the_table_are_not_both_superseded` |
| A pause of 61 s under a new table | `a_sampled_answer_that_lost_its_decode_with_the_table_goes_on_once_that_is_back` |
| An answer of the fake model was generated again slowly | `a_resume_that_has_lost_its_gateway_and_its_decode_has_a_token_within_five_seconds` |
| A long prompt was refused late once the table was lost | `a_long_prompt_that_is_admitted_just_as_the_table_is_lost_is_refused_within_150_ms` |
| A resume failed 20 s after faults in the table | `a_resume_is_served_once_a_burst_of_faults_in_the_table_is_over` |
| Voters reached each other only through a restarted replica | `a_table_serves_though_its_voters_reach_each_other_only_through_a_new_replica` |
| One restart and a cut made a new table | `a_table_outlasts_a_restart_and_a_cut_between_its_other_replicas` |

A seed that passes proves little, since any change may move it off its fault. The [sweep](../disks-in-the-simulator.md) is the evidence for those.

**One row became the rule.** An answer that began while its gateway had no table could be resumed, but not retried from its start. It is now unlogged, says so, and can be neither
(`an_answer_that_cannot_be_retried_from_its_start_says_that_it_is_unlogged`). That is less than before, and is the price of having no log outside the table.
