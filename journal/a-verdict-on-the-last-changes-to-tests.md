# A verdict on the last changes to tests

A model that wrote none of the code read the changes to existing tests, judges and checkers from 9cd13199 to eb365614, and eight older ones that had no verdict. **It ran none of them.**
A change is upheld if it is as strict as before, or if the old test was wrong and the new one excuses no more than that.

## Not upheld

These changes stood at 0e5492c2. [They were undone later](bugs/the-judges-had-excuses-that-the-promises-do-not.md#the-eight-weakened-tests).

| Change | Why not | What would mend it |
|---|---|---|
| `a_sampled_answer_outlives_the_zone_of_both_its_gateway_and_its_decode` was an expected failure, and now passes with sampled backups on | They are off by default. So the bug is still open, and has lost its test | Keep the expected failure too, with the default |
| The audit's `adoption` is deleted | It counted that no token is made twice: after a resume 28 s later, of a stream that had moved, and beside a frozen gateway. The scenario's R6 only times a resume. `flushed-logs` and `late-reader` count tokens, but in none of those three cases | Restore the probe |
| The audit's `gateways`, `workers-revoke`, `workers-drain` and `instant` are deleted | A fault now excuses a refusal for 10 s, and not 3. That is all that F3 promises, but the old limit was not shown to be wrong. One seed also tries one fence, where it tried both | Restore them to the catalog of probes |
| `stops` replaces the audit's `unnamed` | Its `stop` strings and cancels are the same. But it lacks the guard that some stream finished, some was cancelled and some broke. One fault in seven drains a decode, where drains went on throughout | Add the guard, and drain beside the other faults |
| `decoding_workers_help_to_compute_the_lost_streams_again` allows 2 s, and not 1.5 (c13d8bc6) | The limit rose in a commit that changed the product, and nothing shows that 1.5 s was wrong. It is still under the promised 3 s, and under the 4 s that its comment gives without the help | Find where the time went |
| The zones' chaos scenarios allow an `unavailable` that is retried | The old rule was wrong, since I1 allows refusals during an election. But those last 0.2 s, and the new rule allows one at any time, at any gateway | Allow it outside the zone only just after the fault |
| The promise check skips a resume whose client read on in a zone that was cut off | The cause is true: no other zone has those tokens. But half a second of them excuses every pause of that resume, of any length, and Z3 has no such exception | Allow only the time to make those tokens again, and say so in Z3 |
| Its `is_stranded` no longer needs the loss of the gateway's zone | The old rule was wrong for an ordinary partition, and for a reader that had paused. But while the table is out of reach, a fault of any one worker is now enough, and the gateway's own message is believed | Require that it reached no worker of another zone, as the simulator's judge does |

So [the merge of the checkers](one-outside-checker.md) made more than one thing less strict.

## Upheld, since the old test was wrong or its rule has changed

| Change | Why |
|---|---|
| T4 credits a connection with no text to every version of its model | Nothing shows which version prefilled it. The tenant and the salt must still match |
| The promise check lets a stream fail if its version has no pair of workers left | N2 forbids it to go on with another. Workers that are only paused or cut off still count |
| F4 and Z3 excuse a pause of a tenant that is at its limit of tokens | Such streams now pause by design, and the judge counts the tokens itself. It excuses from 100% of the limit in 65 s, a little before they pause. A tenant with no limit is judged as before |
| `a_tenant_that_hangs_up_and_resumes_gets_no_more_than_its_limit` replaces an expected failure | The old one demanded one design, refusal at the start. The new one has the same ten answers, and holds them to L1's 20% |
| `weights_are_kept_beside_tenants_that_ask_for_little` must pass, and counts tokens instead of requests | It has the same bounds, the old traffic and six more cases. Whether it would pass by the old count is not known |
| The measurement of limits notes when each token is read | Spreading them evenly is wrong for a stream that pauses |
| `long_logs_stop_coming_in_while_there_is_room_for_short_ones` replaces `the_oldest_backups_give_way_when_there_are_too_many` | The old one demanded a bug: the oldest logs are a dead gateway's |
| The simulator's judge dates the loss of a sampled answer from the start of its pause | It had taken a later token as proof that the log was within reach. The first gateway must still be away. A scripted test has the case |
| A search for a planted mistake may try 2,000 seeds, and not 200 | By itself that is looser. But each of the four mistakes now has a scripted world too, which must also pass without it |
| Two of vLLM's tests post again after `busy` | That answer is allowed, and they test the IDs of calls and the usage log |
| The load generator's round robin (`client/balancer.rs`) | It gave a gateway twice the load if the one before it was down. With all up, the order is the same |
| The ideal cache has the model in its keys (`traffic/ideal_cache.rs`) | Models share no pages. The first model's keys are the same |
| Simulated fleets give a gateway 2 GiB | It is a benchmark's setting, and the seeds keep the default. Figures from before and after it may not compare |
| CI gives each test two cores, and two heavy chaos scenarios run alone | No limit, fault or seed of theirs changes. Starved fleets are met less often |
| CI fixes the property tests' seed | They had failed in none of 150 runs, so it hides no known failure. CI finds no new case, but other runs do |

## Upheld, as strict or stricter

| Change | Why |
|---|---|
| The simulator's `gateway-loss` (`fleet/failure.rs`) | It has the same partition and kill, and now also cuts the gateway from the list of members |
| `may_be_cut_off` excuses only a stream that may have had to move | Stricter, with a test each way |
| The seeds' worlds of 60 decodes have 80 | They are a grid again, and a test says so |
| The load generator no longer sends a resume again after `busy` | Stricter |
| Expected failures of limits, versions, rivals and the table now must pass | Their faults and limits are the same. Narrower cases that still fail have new ones |
| `a_tenant_under_its_limit_is_never_refused_whatever_is_lost` | Stricter: it has the first burst again, and allows no pause |
| `test_choices_outlive_their_decode_and_then_their_gateway` | Stricter: it also waits for a choice that has not begun |
| The test of short turns counts the pages that decode reused | It has other traffic, and demands every page of 100 conversations |
| A retry after a stalled stripe | Stricter: it also has one page |
| The audit's `overload-*`, `lost-leaders`, `restart-*` and `conversations` are deleted | Scenarios are listed for the same promises, and the lies are still told. This rests on that list: their faults were not compared line by line |
| The probes use the scenarios' model | It is still no code of the product's. CI has the same three probes and seed |
| RDMA's guests have a new link and reports | No fault or limit changes |
| Tests that moved, or that follow new names and fields | Their assertions are the same |
