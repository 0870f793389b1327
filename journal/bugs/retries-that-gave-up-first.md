# Retries that gave up first

**Found by** an independent check of sampled answers.

**How it showed.** A client gave each try a second, while a prefill or a renderer was down for 75 s. Then its answer was lost, or it got another text and a second bill. So it was at a gateway that reached only the table.

**The cause.** Only a refusal kept an answer, and only its own gateway told the log's nodes. A deadline and a hang-up are no refusals.

**The fix.** A request that waits to be parsed opens its ID with no body, and that now gives its answer [grace](an-answer-expires-while-the-table-is-away.md). The table then tells the owner, as it does when another gateway closes the ID without having taken the answer over.

**The tests.** `retries_that_time_out_keep_their_answer`, `retries_that_end_before_they_are_parsed_keep_every_choice` and `retries_at_a_gateway_that_reaches_only_the_table_keep_their_answer`.

**The cost.** One message from the table for each such retry.
