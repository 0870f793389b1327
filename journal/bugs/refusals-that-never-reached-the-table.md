# Refusals that never reached the table let an ID expire

**Found by** two independent checks, of the bills and of sampled answers.

**How it showed.** A client retried a sampled answer each second, and was told to try again: for its tenant's limit of tokens, or while the renderer was down. After a minute it got another text with status 200, and a second bill.

**The cause.** Only an ID that was opened with its body was renewed. A gateway refuses before that for a limit, its own memory or CPU, a drain, a missing renderer and a full usage log.

**The fix.** A lookup now also says whether an answer has begun, with its body and its owner. A gateway asks that for each such refusal. If the body is the same it opens and closes the ID, and reminds the decode of the log. For a body that was never parsed, it goes on through the choices until one has no answer.

A limit refuses only new answers. Renewing would not do there, since its `Retry-After` may be a whole minute.

Opening every refused ID was simpler. But a flood would then fill the table's log, and a refused body would keep another out for a moment.

**The test.** `retries_that_a_gateway_refuses_by_itself_keep_their_answer`, `retries_that_are_refused_unparsed_keep_every_choice` and `a_retry_from_the_start_is_not_refused_for_the_limit_at_any_gateway`. `refusals_of_another_body_keep_no_id` guards the other side.

**The cost.** One more lookup for each refusal that brought an ID, and a hash of a body that is refused unparsed. A full usage log refuses after the parse, and no longer before it.

**Fixed later.** A request that is refused from its head has no known body. To renew for it would let any body keep an ID alive, which was [an earlier bug](an-id-that-refusals-kept-alive.md). Its answer now has [a grace period](an-answer-expires-while-the-table-is-away.md) instead.
