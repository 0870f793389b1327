# vLLM worker: every failure in an engine was called a broken transfer

**Found by** a review of the connector, and an independent check of the worker on real vLLM.

**How it showed.** Two ways.
- On vLLM 0.36, with adapters for `lm_head`, a request for its prompt's log-probabilities was tried about seven times, and then got 429 "Transfers between workers are stalled". vLLM's own API gives 400.
- With one of two prefills cut off from decode, 38 of 71 requests with a schema got 503 "The engine has failed this request twice". With no schema, all were served.

**The cause.** The engine link had one word for every failure, and the worker passed it on as `TransferBroken`. The gateway then guessed: with a grammar it blamed nobody and tried once more, and with none it blamed the route.
From 0.35 on, `preprocess_add_request` also checks a request, and it was called outside the code that turns a refusal into a 400.

**The fix.** The engine says what failed ([`failures.py`](../../python/baton_kv/failures.py)), and the guess is deleted.

| It says | When | The gateway |
|---|---|---|
| `Rejected` | vLLM refuses the request, or its grammar cannot be followed | gives 400, or `unavailable` in mid-answer |
| `Failed(Request)` | work for that request has raised an error | gives `unavailable`, with the error |
| `Failed(Transfer)` | a load has failed | tries again, and blames both ends |
| `Failed(Engine)` | its weights or layout have changed, or it has stopped answering | tries again, and blames that worker alone |
| `Failed(Adapter)` | it has lost the request's adapter | tries again, and blames nobody |

The first two blame nobody, and are not tried again. If they come from the target of a move, the stream stays where it is. An unexpected error is no 400, since that would blame the client for a bug of Baton's.

**What would not do.** New variants of `Failure`. A gateway of 0.2.0 skips a message that it cannot read, and would wait for its timeout. So the cause is an optional field beside `TransferBroken`.

**The cost.** `Reply::Failed` has one more field. A gateway of 0.2.0 ignores it, and guesses as before. A worker of 0.2.0 gives no cause, so during an upgrade a grammar that fails there is tried again like a broken transfer, for up to a minute.

**The tests.** `a_request_that_is_at_fault_gets_its_error_and_is_not_tried_again` and `a_request_with_a_grammar_outlasts_failed_transfers_and_engines` in the simulator, and `test_the_link_says_whether_the_request_the_transfer_or_the_engine_failed` on every version of vLLM.
