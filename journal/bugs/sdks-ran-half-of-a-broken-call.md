# Tool calls: Anthropic's SDK and LangChain ran half of a broken call

**Found by** an independent check with stock SDKs on real vLLM. LangChain's part was found while mending it.

**How it showed.** A model's turn ended inside `{"command": "rm -r build", "dry_run": tr`. On a streamed `/v1/messages` the block was closed, and the SDK's tool runner ran `rm -r build` with no `dry_run`. So it did with a repeated name, and with a call that `stop_sequences` cut.
LangChain, in Python and JavaScript, makes the same of a streamed chat's or response's arguments, also after `length`. A broken `custom` call was `completed`, with its raw JSON as its `input`.

**The cause.** The only guard was that a broken call's arguments are no JSON. A client that shows a call while it is written has a parser for partial JSON, and keeps that parser's last result.

**The fix.** Each route gives such a call in a form that its clients cannot mend.

| Route | |
|---|---|
| Chats, and Responses' functions | The arguments end with a newline and `[}"[}`. Such parsers close what is open and drop what is left over, but give up at a bracket that closes the wrong thing. One of the two is outside any string. This replaces a test of whether the text would parse, and a brace for a call that had no arguments yet |
| Messages | A call is held back until it has passed its checks. Otherwise it is text, as it was in a whole message. Its `stop_reason` is still `tool_use`, on which Claude Code tells its model that the call was not valid, and goes on. With `end_turn` it printed the markup and ended |
| `custom` tools | A call is held back too. With no whole `input` it is a `function_call` with such arguments, which is what the model wrote |

**What would not do.**
- On Messages, leaving the block open, or another `stop_reason`. The SDK has the block from its start, `generate_tool_call_response` runs it whatever the reason, and a delta that it cannot mend ends the agent with an exception.
- Streaming a `custom` call, and changing its item's type at its end. That was the first fix. OpenAI's SDK raises "Completed output item identity changed", and it also refuses a response that leaves the item out.
- An `error` event, after which no agent tells its model.
- A `tool_use` under a name that no tool has. Every runner would answer it, but it is a call that the model never made.
- Ending a cut call in a chunk of its own. OpenAI's SDKs parse a strict tool's arguments at each chunk, and would raise a parser's error in place of their error for `length`.

**The cost.** On Messages, and for `custom` tools, a call's arguments are no longer streamed, so a long file comes at once, after pings. The SDK's own runner stops at a broken call, and its program must look at the `stop_reason`. A library that repairs any text, such as `json_repair`, can still make something of it.

A gateway of 0.2.0 numbered a call's events as they came. A held call's events have higher numbers, so a resume shows which kind its client had, and one that has a call's start gets the rest as before, though a `sequence_number` may repeat after a `custom` call. The other way, a client that was cut off between the events of one held call loses the rest of it at a gateway of 0.2.0. They are in one write.

**The tests.** `a_message_has_no_tool_use_for_a_broken_call`, `a_custom_call_with_no_whole_input_comes_as_a_function_call_that_does_not_parse`, `a_call_that_is_cut_off_anywhere_has_arguments_that_no_client_could_run`, `no_client_can_parse_the_arguments_of_a_broken_call`, `a_message_that_had_the_start_of_a_call_resumes_with_the_rest_of_it` and `test_anthropics_sdk_gets_a_call_that_cannot_be_read_as_text`.
