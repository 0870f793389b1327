# A call that was only drafted was delivered

**How it showed.** An independent check of clients' SDKs, on real vLLM with a scripted model, had the model draft `delete` while it reasoned, and then ask "Shall I delete it?".
With a strict tool, 14 of 14 answers had the draft as a real call. With `response_format`, the same draft failed the request with 503.

**Cause.** Two programs decided where reasoning ends. vLLM's parser also began the grammar at `<tool_call>`, and the grammar then forbade `</think>`. The gateway waited for that tag, never got it, and took the draft for real.

**Fix.** The gateway decides (`Plan::grammar_start`), and the engine begins the grammar only at the token or tag that it is told (`baton_kv/reasoning.py`).

| Option | Verdict |
|---|---|
| Have the gateway end the reasoning at a call, as vLLM does | The two agree, and every draft is delivered |
| Take `<tool_call>` out of each of vLLM's parsers | They differ between versions, and would still not wait when thinking is off |
| Forbid `<tool_call>` while the model reasons | Models that call without ending their reasoning could not |
| **Tell the engine** | Chosen |

A model may call a tool and never end its reasoning. With a forced call the engine would then have forbidden the end of the turn, so it now allows that just after a whole call, which the gateway checks.

Reading for the same mistake found two more. A draft at the very start of reasoning that the prompt had opened was streamed as a call. And a special token after a call in the reasoning, such as `<|im_end|>`, came as content.

**Test.** `test_a_call_that_is_drafted_in_the_reasoning_begins_no_grammar`, `a_special_token_after_a_call_in_the_reasoning_is_no_content` and `reasoning_has_one_reading_or_is_an_error`.

**Cost.** No grammar holds a call that comes with no end of the reasoning. If it is strict and breaks its schema, it is an error. So is one with a `format`, which only a grammar enforces.
Two more of vLLM's functions are wrapped. A decode of the last release keeps the bug.
