# Faults that the manual or the journal admitted, with no row

**Found by** a reading of both beside the promises, one by the outside check and one by the simulator. Each now has a row among [the known issues](../../docs/known-issues.md). All are open, and nothing was built for them, so they have cost nothing.

| How it shows | The cause | What a fix needs | The test |
|---|---|---|---|
| A sampled answer is lost with its gateway and the table, though its decode has the log | Only its gateway could have restored its owner. [A log with no owner](a-cached-log-with-no-owner.md) may be behind what a client has had | A search of every decode, and proof that no other has a later version | `an_answer_outlives_the_loss_of_its_gateway_and_the_table_together` |
| An answer with a grammar or a penalty fails after a fault | vLLM cannot go on from a log with that state, so it is [drawn again](an-answer-with-state-is-drawn-again.md), and a batch can change a draw | To feed vLLM's grammar and penalties the log | `an_answer_with_state_outlives_its_decode_though_it_is_drawn_otherwise` |
| In the outside check, refusals took 155 to 194 ms where I2 allows 150 | [The fix](lost-packets-to-the-leader-caused-503s.md) counts from the first token, so it is in time only after a short prefill | To give up every prefill whenever the table stalls for 120 ms, which was tried then | `a_long_prompt_that_is_admitted_just_as_the_table_is_lost_is_refused_within_150_ms` |
| In seed 3000001900063 at bda13351, an old cancel ended a new request | A gateway that has not heard the table's time passes a cancel on with no date, which counts as new. We first suspected the gateway that heard it | To pass on no such cancel, which would let its stream run on while the table is away | `a_cancel_from_a_gateway_that_has_yet_to_hear_from_the_table_ends_nothing_a_minute_later` |
| One unstreamed answer passes a limit of tokens | [It is sent whole or not at all](whole-answers-counted-too-early.md) | To refuse it by `max_tokens`, which would also refuse those that stop early | `a_whole_answer_that_is_larger_than_the_limit_keeps_to_it` |
| A guess at a prompt is confirmed with the connector alone, and a bit that flips inside vLLM goes unnoticed | [vLLM has the cache and the blocks](what-the-connector-alone-shares.md) | A change to vLLM | None |

Two rows that had no test now have one in the simulator. Of 750 requests, 32 were hindered while each of the leader's links stalled for 200 ms twice a second. And 30 of 160 turns got `busy` while six workers were restarted in 18 s, where none did without that.

## Leads that stay unexplained

- Three more of 4,000 seeds from 3000001900000 failed at bda13351: those that end in 0130, 2598 and 2903. They look like the known issues of a cancel that is read late, an outage that is not counted, and a table that goes during a swap. The judge excuses none of those.
- A gateway scans its list for each resume whose decode is unlisted, and its links for each refusal. That was read, and never timed. It is under the row for thousands of workers.
- Streams once paused for 25 s in pools of as few as 40 pages, beside batch work and faults. It is not known whether they were batch streams, which may pause for as long as their pages are needed.
