# Hidden reasoning with no tag came as content

**Found by** an independent check of answers on a real vLLM.

**How it showed.** With `include_reasoning: false`, and a template that leaves the reasoning to the model, the model reasoned without writing `<think>`. `max_tokens` or `stop` cut it off before `</think>`, and the client got that reasoning as content, with status 200.

**The cause.** Such text is reasoning only if `</think>` follows. When the answer ended first, [we took it for content](a-grammar-that-never-began.md), so as not to empty the answer of a model that had not reasoned. That was a guess.

**The fix.** Where the client hides reasoning, text that `max_tokens` cuts off stays hidden, and `length` tells that the answer is not whole. An empty answer with `stop` would look whole, so that case is an error. An answer that the model ends itself is content, as before.

**The cost.** A model that does not reason, under a reasoning parser with thinking on and reasoning hidden, loses an answer that is cut off. 0e5492c2 lost it too.

**The test.** `hidden_reasoning_with_no_tag_that_is_cut_off_is_no_content` was an expected failure, and now has all three endings.
