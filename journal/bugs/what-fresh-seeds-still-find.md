# What fresh seeds still find

**Found by** about 130,000 fresh seeds of the simulator, and a later sweep of 190,000. Its judge allows none of these, so each seed fails.

| Seeds | What happens | Why it stays |
|---|---|---|
| 16041001694, 16041002959, 712041000355 | Two gateways take a parked log, and the table is lost. The one that has clients ends the answer | It cannot tell whether the other won. [The decode could name that one](a-rival-that-was-back-and-not-yet-listed.md), which would help only if no gateway is lost. `a_parked_log_that_two_gateways_took_outlives_the_table` |
| 12061000176, 13061001695, 16061000153 | A resume waits for over a minute at a frozen gateway, and its sampled answer is forgotten | The table had never heard of that gateway, or only a lost table had. So nothing began any grace, and the ID's minute was over. `an_answer_outlives_a_resume_that_waits_at_a_paused_gateway_that_a_new_table_never_met` |
| 502041000682 | A stream loses its holder to a cut, and goes on without one. Its zone dies 0.2 s after the cut has healed | The dial had yet to get through. To wait for a holder would stop every such stream for as long as a cut lasts. `a_stream_outlives_its_zone_just_after_a_cut_from_its_holder_has_healed` |
| 503041000892, 810000004316, 512000910108 | A replica restarts, or two of five do, and the others are cut off from each other. There is no leader until that heals | The voters live, so [the table is kept](a-table-dropped-with-a-healthy-majority.md). The new replica would have to relay Raft's messages. `a_table_serves_though_its_voters_reach_each_other_only_through_a_new_replica` |
| 503041001058, until it drifted | A gateway is away for a new table's first minute, and another body takes a running stream's ID. The stream ends with `conflict` | A record has one body. A stream that went on without one could not be cancelled. `a_stream_outlives_the_reuse_of_an_id_that_a_new_table_had_forgotten` |
| 10000910076 | The same, until the restarted replica loses touch with one voter too. After 10 s a new table is founded | It never became a voter, so this is [the one case that rests on silence](a-table-dropped-with-a-healthy-majority.md). The same relay would mend it. `a_table_outlasts_a_restart_and_a_cut_between_its_other_replicas` |
| 12000910885 | A duplicate takes a sampled answer over. Its gateway is frozen for 1 s, the decode is killed, and the table is lost. After the new table's minute, both connections end with `superseded` | Each asks the other or the decode for the log, and none is given. The cause has not been traced further. `duplicates_that_lose_their_decode_and_the_table_are_not_both_superseded` |
| 1077003851, 12077006017 | A request gets `unavailable`, and no token, 227 or 203 ms after a cancel that another gateway confirmed | Flipped bits kept breaking its gateway's links to the table, or those had just been cut. It was not traced further. `a_cancel_is_prompt_at_a_gateway_whose_links_keep_breaking` |
| 12077002987, 10077003038 | The leader of five replicas is killed, and one election after another chooses nobody. Requests with IDs are refused for longer than the judge allows | Terms rise every 0.1 s, as when four voters split. No fix was tried. `a_leaders_death_costs_only_a_moment_though_votes_split` |
| 12077005813, 13077004022, 13077005509, 16077006048 | A stream ends with `superseded`, though its duplicate was refused as the table failed | Sorted by their endings, and not traced. `an_answer_that_is_lost_beside_a_refused_duplicate_is_not_called_superseded` |
| 12077002853, 13077003994, 13077008957, 16077000010, 16077006339 | The table loses its majority, beside a duplicate or a gateway that is paused or cut off. A sampled answer then gets `unavailable` | Not traced, so they may be of the first kinds here, or of new ones. `a_sampled_answer_outlives_a_lost_table_among_other_faults` |
| 10077005832 | A resume of the fake model's gets `unavailable`, 20 s after a burst of faults in the table | Not traced. `a_resume_is_served_once_a_burst_of_faults_in_the_table_is_over` |

## Sorted by their faults alone

These come from the later sweep, and their logs were not read. None gave two texts or served a cancelled ID.

| Seeds | The kind that they look like |
|---|---|
| 500077004084, 501077006507, 502077000878, 502077001622, 502077005194 | A stream's zone is lost during a cut from its holder, or just after |
| 502077007100, 502077009122 | A sampled answer is lost after two zones were killed within 0.3 s. It waits for 91 s first |
| 500077002647, 501077000313, 501077001241, 501077002832, 502077006062, 502077008586 | Replicas restart while the voters are cut off from each other, so there is no leader |

## The whole sweep

It went on to 300,000 seeds: 10,000 of each of 30 kinds, from 77,000,000 within each. The first half ran on eac4d671, and the rest mostly on 05cf6904. 42 failed, so 15 are not sorted above.
Of those, 1012077008021 ends both duplicates with `superseded`, as it did at bda13351. The others end with a needless error, and were not traced. Among them are 1002077009330 with `busy`, and 3000077004630 with `cancelled`.
None of the 42 was reported for a wrong token, two texts or a cancelled ID that was served.
