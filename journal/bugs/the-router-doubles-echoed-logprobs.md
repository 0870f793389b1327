# vllm-router doubles echoed log-probabilities

**Found by** an independent check of the connector.

**How it showed.** Behind vllm-router 0.2.0, a whole completion with `logprobs` and `echo` had 103 entries for 53 tokens.

**The cause** is not in Baton. The same two steps by hand give the right count, so the router seems to join prefill's list to decode's. Baton has nothing to change, and no test of it.
