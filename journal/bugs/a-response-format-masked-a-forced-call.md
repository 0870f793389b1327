# `response_format` masked a forced call of Gemma 4's

**Found by** an independent check of clients on real vLLM.

**How it showed.** With `tool_choice` required or named beside a `response_format`, every answer got `invalid_answer`. 0.2.0 served it only if thinking was on and the model called at once.

**The cause.** vLLM has no grammar for that model's calls, so it rendered the format's. The gateway [forced the call](constraints-that-failed-after-admission.md) only where vLLM had rendered none.

**The fix.** The grammar for the call's start also takes the place of a format that the parser can check. A client's `grammar` or structural tag stays, since nothing else would enforce it.

**The cost.** Text after such a call is only checked against the format, and is not held to it.

**The test.** `such_a_call_takes_the_place_of_a_format_that_would_mask_it`.
