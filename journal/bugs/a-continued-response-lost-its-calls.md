# A continued response lost its calls from the prompt

**How it showed.** An independent check of clients' SDKs sent a call and then an incomplete message. The prompt had 19 tokens, whether the call had 1 word or 100.

**Cause.** The message was merged into the one with the call. A continued prompt is cut where the text ends, and templates write calls after that.

**Fix.** A continued message that follows calls gets a turn of its own, as in plain vLLM. A chat that continues a message with `tool_calls` lost them too, and now gets a 400.
Refusing the response as well would have failed a client that only sends back what it got.

A review also noted that this rewriting would panic on JSON that it could not read. We found no body that passes the route's lists and does that, but it is now a 400.

**Test.** `a_continued_message_drops_no_call_from_the_prompt`.

**Cost.** The model sees two turns of its own where it wrote one.
