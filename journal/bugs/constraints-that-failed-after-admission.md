# Constraints that were accepted, and then failed or never ended

**Found by** an independent check of clients on real vLLM. The first three were known issues.

| How it showed | The cause | The fix | The test |
|---|---|---|---|
| `unavailable` under `([a-z]{1,100} ?){1,100}` | llguidance runs out of fuel in the middle of the answer | The matcher then goes on without its patterns, which the gateway checks | `test_a_grammar_that_passes_its_trial_can_be_followed_to_its_end` |
| `unavailable`, if `stop_token_ids` has a token that the grammar needs | A stop token is masked until the grammar may end, which left no token | One that is the only way on is text, [for that step](a-needed-stop-token-never-stopped-again.md) | `test_a_stop_token_that_a_grammar_needs_is_text` |
| `invalid_answer` for a forced call, with Gemma 4 or MiniMax M3 | vLLM has no grammar for them | The gateway writes one for the call's start, in `forcing.rs` | `a_call_is_forced_in_a_format_that_has_no_grammar` |
| 503 after a minute, for a thinking budget beside `allowed_token_ids` or `bad_words` | The budget forces a tag that they forbid | 400, unless thinking is off or the budget cannot be spent | `test_a_budget_that_could_not_end_the_reasoning_is_refused` |
| 400 for an `integer` up to 1.7976931348623157e308 | Each of its 309 digits nested a pattern | A bound has at most 40 digits in a grammar | `test_an_integers_bound_may_be_the_largest_double` |
| 500 for a strict tool with no `parameters` | Its grammar allowed any JSON | A call's arguments are an object | `test_a_calls_arguments_are_held_to_an_object` |
| `length` for a schema that only an endless value keeps to | A rule was taken to have a value once it had a name | Such a container is not begun, and with no other way the request gets 400 | `test_a_value_that_could_never_end_is_not_begun` |
| 503 for a `choice` with a byte that no token has | A trial had a token for every byte | Such a choice is left out. A trial has the real bytes, and follows the forced start | `test_a_text_that_no_tokens_can_spell_is_refused` |

A 400 for the first three was the plain way. But short answers under such a pattern, grammars with another spelling, and models that make their call unforced were all served.

**The cost.** The looser grammar is compiled within a step, once for that answer. Gemma 4 and MiniMax M3 can no longer write text before a forced call, so such an answer of 0.2.0's that is unfinished cannot be resumed. A model that would not have spent its budget gets that 400 too.

**What stays.** A client's own structural tag has no looser grammar, since nothing checks its answer. A byte that no token has is found only in a `choice`, or in the first 64 bytes that are forced. Either then ends its answer at once, with `unavailable`.
