# Connector: the queue of tokens for vLLM's metrics had no bound

**Found by** measuring [the engine link](../the-engine-link.md). It was never seen to grow.

**The cause.** The API server gets every token of a worker's jobs, only to count it, and spent 11 µs on each. An engine that made over 90,000 a second would have filled its memory.

**The fix.** Most of that time goes to the histogram of gaps. While over 100 steps wait, the server only adds up the tokens of a stream in mid-answer. That is less work than the scheduler does for each, so the queue drains. A server that is frozen fails its worker's health check after 10 s, which stops the jobs.

**The cost.** While it is behind, `vllm:inter_token_latency_seconds` and `vllm:num_preemptions_total` miss those tokens' gaps and preemptions. A gateway's own metrics are whole.

**The test.** `test_an_api_server_that_is_behind_counts_tokens_and_times_no_gaps`.
