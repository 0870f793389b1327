# What the rule for the end of reasoning broke, or missed

An independent check of [that fix](a-drafted-call-was-delivered.md) found these with a scripted model. The first five were its own doing.

| What happened | Cause | Now |
|---|---|---|
| An answer that began with a call had no grammar, so valid requests got errors | The parser took that call for real, and the engine still waited | The engine is told the tokens that begin a call, and begins there |
| A word after a forced call in the reasoning ran on to the limit | The turn could end only just after a call | It may end anywhere after one |
| With a `grammar`, reasoning that only named a call's last tag could end, with no content | Nothing checks a `grammar` | An error |
| A word after a call, beside `response_format`, failed the request | vLLM's merged grammar allows any text after a call, and the gateway's check did not | The renderer takes that text out of the grammar |
| Hidden reasoning came as content, after a continued message, or when it was cut off with thinking off | Neither expected any | It stays hidden |
| A `stop` just after a drafted call delivered it | Only text after the call counted as doubt | An error |
| Loose tools beside a `grammar` were never called | Only other constraints were refused | 400, unless it names one |
| JSON started again after a continued message | A grammar does not see the prompt | 400 |

**Test.** In `test_gateway_reasoning.py`, from `test_a_call_that_begins_an_answer_is_held_to_its_grammar` on, and `a_stop_string_does_not_make_a_call_of_a_draft`.
That one had asserted that such a call is delivered, and now asserts the error.

**Cost.** A model that calls from its reasoning, and is then ended by `stop`, gets an error.

**Left as it is.** If untagged text and then calls are cut off by the limit, they come as content, since `</think>` might yet have made drafts of them.
