# A token of `stop_token_ids` that a grammar had needed never stopped its answer again

**Found by** an independent reading of changed tests. No release had it.

**How it showed.** Under the `regex` `y.*` with the stop token `y`, a second `y` did not end the answer, though the grammar may end there.

**The cause.** vLLM looks in a request's list of stop tokens before the grammar sees a token. So [a needed one](constraints-that-failed-after-admission.md) must be off that list when it is drawn, and it was never put back.

**The fix.** The first mask of the next step puts it back. A step is known by the request's length, since drafted tokens are accepted and rolled back just as real ones are.

One list serves all the places of a step. So a draft ends before a stop token, and before it leaves a place where the grammar may end for one where it may not. Under `a(by)?` with the draft `b`, a `y` in place of that `b` would have been taken for text.

An independent check on real vLLM also had an answer end with `unavailable`, when its thinking budget forced a `</think>` that was a stop token, before a format. That token is the only way on too, and is now text.

**The cost.** With speculative decoding and stop tokens, a draft is shorter at those places.

**The tests.** `test_a_stop_token_that_a_grammar_has_needed_stops_it_later`, `test_a_budget_may_force_a_stop_token_before_its_grammar` and `test_no_draft_makes_a_stop_token_both_text_and_a_stop`.
