# A replay had today's prompt, parsers, model name, tier or limit, and could abort its gateway

**Found by** independent checks of answers, of clients and of operations, on real processes and real vLLM.

**How it showed.** A duplicate after midnight had every log-probability at the wrong position, or aborted its gateway with an index out of range. A resume after a change of parsers got 200, with half of a call.
A retry with no `model` got the old model's tokens under the new one's name. A retry under another key named a tier that it was not billed in. A resume got 413 after the default limit was lowered.

**The cause.** The table kept tokens, and each connection worked out the rest from its own settings. Only the prompt was compared, and not for a duplicate that joined an open request.

**The fix.** [The beginning](../one-beginning-for-each-body.md) also has the model's name, the parsers and the limit. One function compares a request with it, or a duplicate with the request that it joins.
A mismatch says how the body must be parsed, and is an error if that does not help. The tier and the limit that an answer shows come from its beginning. Log-probabilities that are too few end their one answer with `integrity`.

**Its cost.** A body that brings an ID is kept until its first token if its model has a reasoning parser, or is the default among several, or an adapter among several. Before, only one whose template read the clock was, and an unstreamed one until its end.

**What is left.** An answer that 0.2.0 began has no model, parsers or limit in the table, and is replayed with today's. That is a known issue. An error in its place would fail every stream that crosses an upgrade.

**The tests.** `a_duplicate_with_another_prompt_model_or_parser_is_told_how_its_answer_began`, `a_resume_gets_an_error_if_the_parser_of_its_calls_has_been_replaced`, `an_answer_keeps_its_limit_when_the_default_changes`,
`a_retry_that_names_no_model_gets_the_one_that_began_it_where_another_is_the_default`, `a_retry_under_another_key_names_the_tier_that_its_answer_began_in` and `an_answer_whose_logprobs_are_too_few_ends_with_an_error`.
