# A verdict on the tests that changed with the first fixes after 0e5492c2

A model that wrote none of the code read the existing tests, judges and rows of `docs/promises.md` that lost or changed lines. **It ran none of them.**
A change is upheld if it is as strict as before, or if the old test was wrong and the new one excuses no more than that.

It read as far as "Test a resume that is generated again beside a usage log" and
"Bar a cancelled ID until its 200 has been written, and document the table's fixes".

## Not upheld

| Test | Change | Upheld | Why | What would mend it |
|---|---|---|---|---|
| The simulator's P5 | "Judge a resume that catches up as the error that it replaces" times the 200, and not the token | No | To catch up is better than to fail, and the bound of 50 ms a token is good. But P5 asks for a token or an error, and the known issues admit that this breaks it. The judge calls it kept, and its row has no expected failure. `may_end_so` also accepts `may_refuse`, so any recent fault of a worker is cause, even if the log survives. That part would outlast the row | Demand `may_have_nothing_left` alone, which quotes the row. Add an expected failure that times that resume's token to 5 s |
| The check's P5 | "Rest the check's excuses on the manual's words, and delete the rest" adds `generated_again`. Such a run now exits with 0 | No | It is a new excuse, for what a fix has just brought in. It is also wider than its row: 29 s with no fault are enough, as are any faults that touch the gateway and any one worker. It never asks whether there was a backup | Remove it from P5 |
| The check's I7 and R5 | The same commit counts a made-up ID's refused retry, and its `conflict` under other weights, as known issues | No | Both have rows, but both failed the run before, and now do not | Delete `UNHEARD_OF_RETRY` and `UNHEARD_OF_VERSION` |
| The check's `is_stranded`, now `is_isolated` | The same commit demands that every worker of the other zones is away, and ignores the message | No | That is stricter for cuts. But a freeze of the gateway itself makes every worker away, and the table out of reach. So with zones, a short freeze now excuses any failed or broken stream there, for about 4 s more. The old rule needed the message | Demand "cut off from the other zones" in the message as well |
| The check's default mix | It gains two parts of `insister` | No | It changes the workload of existing fault scenarios, which was not shown to be wrong. The seeds that showed open bugs, such as 103043 and 774973, now give other traffic | Take it out of `MIX`. The scenarios that sample set their own share |
| The sampling fleet's client | "Send pings to a resume whose answer an engine is drawing again" accepts `CatchingUp`, where it panicked | No | The old rule was wrong only for an answer that is drawn again. No test of that fleet would now object to it for a plain sampled answer | Assert there that the chat is one that is drawn again |

Each of these six was then mended as its last column says.

## Upheld

| Test | Change | Upheld | Why |
|---|---|---|---|
| `docs/promises.md` | S1, R1, Z2 and C3 name more tests. S2 covers an old state again | Yes | No row is narrowed |
| The lab's score, and `under_load` | "Count streams that are on pace apart from those that hang" | Yes | The only old assertion on `unfinished` now takes the sum. Goodput keeps its line at 500 ms, and `has_hung` is unchanged |
| The simulator's excuses | "Tie the simulator's excuses to the manual, and restore two limits" | Yes | Two excuses for sampled answers go, and none is added. The new and widened rows admit what was excused already |
| The zones' chaos judge, and `decoding_workers_help_to_compute_the_lost_streams_again` | The same commit | Yes | Both only gain. But the tests run chaos with `--untimed`, so they do not judge the new limit on refusals |
| The check's other excuses | Those for any resume after a death, another body under a made-up ID, and a cut of a minute go. C3, R2, I2, L1, M2, Z3, Z4 and pauses for a limit are judged more closely | Yes | Stricter. Z3 now allows 50 ms for each token read in a lost zone. That counts the first half second too, but replaces an excuse with no bound |
| The check's `pools`, lies and clients | They skip pages and `stop` strings if the engine samples | Yes | Only the new scenarios do |
| The catalog of probes | "Restore five probes that the merge of the checkers dropped" | Yes | It only gains |
| Three tests of `reload.rs`, and three of `fleet_under_load.rs` | "Take a new line of keys or secrets only with its end" | Yes | They demanded that a line with no end is taken. The new test tries every cut, in five ways. The newline is an accepted cost |
| `a_file_is_applied_while_the_thread_that_follows_it_does_other_work` | It waits for a change, and not the first text | Yes | It shows the same thing |
| `choices_whose_shared_pass_is_aborted_are_told_to_ask_again` | Replaced by `a_shared_pass_goes_on_for_those_that_are_not_cancelled` | Yes | It demanded that a cancel fails others |
| `the_parser_and_the_engine_agree_on_where_a_grammar_begins` | Two rows expect `Either` and `OpenReasoning` | Yes | Still exact. One demanded that text with no tag is reasoning |
| Two more tests of `plan.rs` | Loose tools beside a format, and a JSON format after a continued message, get a 400 | Yes | The first were dropped in silence, and the second started again. A field is honoured or refused, and the refusals are asserted |
| `a_stop_string_does_not_make_a_call_of_a_draft` | One case is an error | Yes | It demanded that a possible draft is delivered |
| The parser's `readings` | Split in two. Two expected failures pass | Yes | The other tests moved unchanged, and those two keep their cases |
| `if_it_finds_no_room_it_asks_again_with_a_new_deadline` | Now `a_stream_that_a_duplicate_has_detached_goes_before_new_requests` | Yes | It demanded that a running answer asks as new. The workload is the same |
| Seven sampling tests | They expect "Ask again with a new ID" | Yes | As exact, and to try again was wrong advice |
| `retries_that_are_refused_do_not_keep_an_id_known` | "Keep how an answer began, and renew its ID at every retry" | Yes | The contract forbids what it demanded. It still shows that other refusals renew nothing, and that the ID is free after 62 s |
| `retries_that_are_turned_away_do_not_keep_an_id_known_even_at_its_owner`, and the table's model | A refused retry of an answer that began renews its ID | Yes | That is the contract's rule. The test now bounds the minute from both sides |
| The check's U5 | It adds the tokens that a resume proves | Yes | Still an equality, with the documented rule |
| `clients_leave_a_gateway_during_its_drain_delay_and_lose_no_request` | "Send httpx a GOAWAY only when its requests would be refused anyway" splits it | Yes | It demanded a GOAWAY that fails httpx's answers. Both clients must now lose none of 120 requests, and the known issue says what httpx still loses |
| `assert_served_with_retries` | It pauses 0.5 and 1 s after refusals | Yes, narrowly | Looser, but those are the pauses of OpenAI's clients, which it stands for, and of the script that showed the bug. Node passed with none, and had better keep that |
| The script that grows the table one replica at a time | The replica with the new list may be unready | Yes | It demanded one design. Its checks remain, and it also demands one table and a named cause |
| Three tests of `replicas.rs` | They read the complaint from `/health` | Yes | They also demand that it fails |
| `a_cancel_lasts_a_minute_from_its_200_though_a_pause_came_before_the_write` | It shares its body with a harder case | Yes | Its own case is the same |
| The replicas' simulation | It takes conditions, slow links and snapshots | Yes | The defaults give the old settings and load |
| The simulator's draining gateway | It leaves when `is_idle` | Yes | So does the real one |
| The table's tests, fixtures, imports and `.ci/run` | New fields, signatures and tokens, and Node | Yes | No expected value changes |

## After the verdict

Event ids grew, so `worker_of` in `test_gateway_faults.py` now takes the same eight digits from the front. Nobody else has checked that. Those digits are the digest of the tokens, and name no worker, so `has_moved` is true of any stream with two events. That was so before, and is still to be mended.

The stricter judge of P5 failed seeds 242, 1984 and 3410. Short answers had been late for a fault, and got a 200 where an error was due. The product was mended: only a resume of over 128 tokens now waits past the limit.

Seed 12000000036 lost a sampled answer whose gateway was frozen for 101 s, with a lease of 10. The judge of 0e5492c2 excused any resume that late, and that excuse had just been deleted. A narrower one is back, for a gateway that was frozen for over a minute and is then lost. It names a new known issue, and must go with it. Nobody else has checked it.
