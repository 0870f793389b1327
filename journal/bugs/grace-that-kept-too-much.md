# Grace kept answers that no client was owed

**Found by** an independent check of [the grace period](an-answer-expires-while-the-table-is-away.md).

| How it showed | The cause | The fix | The test |
|---|---|---|---|
| With no fault, a `conflict` at 50 s gave the old body its old text at 80 s | Every ID that was opened before its body came got a minute | The upload's hold keeps the answer. It gets the minute only if it ends with no body | `an_upload_that_turns_out_to_be_another_body_keeps_nothing` |
| A new first choice came with old later ones, some of a cancelled answer | Each choice had its own grace | An ID that opens with no owner ends the grace of its later choices | `later_choices_do_not_outlive_the_first` |
| A new table gave a cancelled answer to a new request | An owner that had closed never heard of the cancel, and restored the answer | The table tells it, and it restores that answer only within its minute | `a_new_table_does_not_bring_a_cancelled_answer_back` |
| A drain took 66 s, not 5, while another gateway was dead | It waited for logs that had only grace left, and then left before that ended | It waits only for a log's minute | `a_drain_does_not_wait_for_an_answer_that_has_only_grace_left` |

**Options.** To take the minute back at a conflict would also take a true retry's. To tell every gateway of every cancel would cost a message for each.

**The cost.** One more hash and lookup in the table for each new ID, and one message for the cancel of a closed sampled answer. Neither was measured.

**What is left.** Only the last owner is told of a cancel, and only once: `a_cancelled_answer_is_not_restored_by_a_gateway_that_missed_the_cancel`. Cancels would have to be restored past their minute too, barring nothing. That has not been tried.

And a request that gets `conflict` seems to renew its own later choices, which then meet a new first one: `a_conflict_does_not_keep_the_later_choices_of_an_earlier_answer`. To forget them even within their minute would lose those of an answer whose first choice had not begun. They should go when another body takes the ID, which has not been tried.

That was [taken further later](an-ended-answer-came-back.md).
