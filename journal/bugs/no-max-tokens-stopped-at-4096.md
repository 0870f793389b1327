# An answer with no `max_tokens` stopped at 4,096 tokens

**Found by** trying the gateway as a new user would.

**How it showed.** A model that reasoned for 5,000 tokens gave `length` and no content, where plain vLLM gave its answer. No flag changed that.

**The cause.** The gateway applied the fake model's default to every model, over the limit that vLLM had rendered.

**The fix.** A real model's default is the rendered one. With log-probabilities it gives way to the size of a log that can be resumed.

**The test.** `a_limit_is_held_against_the_context_that_vllm_has_now`.
