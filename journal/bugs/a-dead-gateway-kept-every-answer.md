# A dead gateway kept every answer past its minute

**Found by** an independent check of [the grace period](an-answer-expires-while-the-table-is-away.md).

**How it showed.** While an idle gateway was dead, an ID whose answer had been read to its end was not free after 61 s. The same body got the old text. Once the answer's nodes had restarted, it got `unavailable` for as long as it was retried.

**The cause.** Any silent gateway might be refusing any client's retries, so all answers had the same grace.

**The fix.** A close says whether the whole answer was written, and an open whether it may be a new request. Such an open takes the ID from such an answer after its minute, unless there is a reason to think that it is a retry:

| Reason | |
|---|---|
| A silent gateway has come back, or all were silent at once | It may have refused one. A gateway that stays silent has shown nothing |
| A request with that ID was refused unread in the last minute, or began its upload in time | It may have been one |
| The answer's gateway did not renew its lease half a second after the close | The end may have been lost with its machine |
| Any choice was cut short | The client lacks it |

A resume always gets the old answer.

**Options.** To give such an answer no grace would lose it for a resume whose last packets were lost. To ask returning gateways which IDs they refused would be narrower. But the client's next retry can reach another gateway before that word reaches the table.

**The tests.** `a_dead_gateway_keeps_no_whole_answer_from_a_new_request` and `an_id_is_free_after_its_minute_though_its_answer_was_lost_in_its_grace`. Three tests whose names begin with `a_whole_` guard the other side.

**The cost.** A client gets a new answer if its first was written whole, it retried from the start for over a minute at only a cut-off gateway, and it then asks another before that one is back. None of those retries reached the table, so none renewed the ID.

**What is left, and why.** Take an open with the old body, 62 s after the end, while a gateway is silent. In one history it is a new request. In another its client has been retrying at the silent gateway all along. The table and every node in reach see the same in both.
So one of the two gets what it should not. For an answer that was cut short, a second text is the worse harm, and the ID is not free: `an_id_is_free_after_its_minute_though_its_answer_was_cut_short_beside_a_dead_gateway`.
`an_id_is_free_after_its_minute_though_a_gateway_was_out_of_touch_in_it` could be mended, if a returning gateway held opens back until its list of refused IDs was in the table. That has not been built.

Grace is also too short in one case, which seeds 12000920539 and 12000921338 show, as they did before this change. A retry can lie unread at a gateway that is paused past its lease: `an_answer_outlives_a_resume_that_waits_at_a_gateway_paused_past_its_lease`.
Thirty minutes more for every answer would mend that, and leave IDs unfree for as long after any gateway's death. A third period, for resumes alone, would not. It has not been built.
