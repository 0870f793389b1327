# Answers succeeded though their grammar never began

**Found by** an independent check of answers on a real vLLM, with a scripted model.

**The cause.** A grammar waits for `</think>`. A turn could end before that, after a call or if the grammar allowed an empty answer, and the gateway checked less than the grammar would have.

**The fix** is one rule: with no grammar, an answer may have only what the gateway checks in its place. [`Leeway`](../../crates/parser/src/body.rs) says what that is, for the parser and for the engine.

| This had status 200 | Now | Test |
|---|---|---|
| Any text after a call, beside a `grammar` | An error. If no tool is strict, the turn cannot end there | `only_a_checked_call_takes_the_place_of_a_clients_grammar_that_never_began` |
| A required call of a tool that was not offered | An error | `a_call_that_its_grammar_never_held_is_of_an_offered_tool` |
| All of an answer as reasoning, if its `regex` allowed an empty one | The engine does not end the turn, and an older engine's ending is an error | `an_answer_that_ends_before_its_grammar_begins_is_an_error` |
| 31 February in a strict call | The gateway knows the calendar, leap seconds, the lengths of addresses, and where a URI may have brackets | `a_format_is_checked_in_a_call_that_no_grammar_held` |

The same check found two more.

| This had status 200 | Cause | Now | Test |
|---|---|---|---|
| Any text after a forced call, beside `response_format` | vLLM and the gateway both dropped the format | The grammar has no free text, and the gateway checks any content | `test_no_text_follows_a_call_that_takes_the_place_of_a_format` |
| Hidden reasoning as content, if `stop` ended it with thinking off | Only the limit counted as cutting it off | It stays hidden | `hidden_reasoning_that_is_cut_off_is_no_content` |

**Another way** was to let no turn end before its grammar. Models often call with no `</think>`, and those valid answers would run on to their limit.

**Two tests had asserted a bug**: that a turn may end in its reasoning if its content may be empty, and that `23:59:60+01:00` is a time.

**The cost.** A model that never ends its reasoning now runs to its limit under any client's grammar, also one that spells out its calls.

**Left as it is.** Text with no tag that is cut off is content, also with `include_reasoning: false`. To hide it would empty the answers of a model that did not reason. [A later fix](hidden-reasoning-with-no-tag.md) hides it.
