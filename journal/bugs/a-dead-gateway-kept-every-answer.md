# A dead gateway kept every answer past its minute

**Found by** an independent check of [the grace period](an-answer-expires-while-the-table-is-away.md).

**How it showed.** While an idle gateway was dead, an ID whose answer had been read to its end was not free after 61 s. The same body got the old text. Once the answer's nodes had restarted, it got `unavailable` for as long as it was retried.

**The cause.** Any silent gateway might be refusing any client's retries, so all answers had the same grace.

**The attempt, which was undone.** It is in ff6b83de. A close says whether the whole answer was written, and an open whether it may be a new request. Such an open takes the ID from such an answer after its minute, unless there is a reason to think that it is a retry:

| Reason | |
|---|---|
| A silent gateway has come back, or all were silent at once | It may have refused one. A gateway that stays silent has shown nothing |
| A request with that ID was refused unread in the last minute, or began its upload in time | It may have been one |
| The answer's gateway did not renew its lease half a second after the close | The end may have been lost with its machine |
| Any choice was cut short | The client lacks it |

A resume always gets the old answer.

**Options.** To give such an answer no grace would lose it for a resume whose last packets were lost. To ask returning gateways which IDs they refused would be narrower. But the client's next retry can reach another gateway before that word reaches the table.

**Why it was undone.** A gateway that is cut off is silent and refuses retries at once, and its clients move to another before it is back. An independent check cut one off for 15 s, from 52 s into the minute. 8 of 8 clients that had retried all along got another text and a second bill.
That is worse than an ID that is free too late. `a_whole_answer_is_kept_while_the_gateway_that_refuses_its_retries_is_still_cut_off` guards it now.

**Why the table cannot do better.** Take an open with the old body, 62 s after the end, while a gateway is silent. In one history that gateway is dead, and this is a new request. In another it is cut off, and the client has been retrying there all along. The table and every node in reach see the same in both, so one of the two gets what it should not.
So `a_dead_gateway_keeps_no_whole_answer_from_a_new_request` and `an_id_is_free_after_its_minute_though_its_answer_was_lost_in_its_grace` stay open.

**Leads.** A refused connection to a gateway's address shows that its process is dead, which would settle that case a minute later. And `an_id_is_free_after_its_minute_though_a_gateway_was_out_of_touch_in_it` could be mended if opens waited for a returning gateway's list of refused IDs. Neither has been built.
