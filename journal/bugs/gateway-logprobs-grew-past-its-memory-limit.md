# Gateway: answers with log-probabilities grew past `--memory-mib`

**Found by** an independent check of the ID table, on real processes with no fault.

**How it showed.** 64 requests grew a gateway with `--memory-mib 32` by over 200 MiB in 15 s, while `baton_request_bytes` stayed at the limit.

**The cause.** A paused answer is charged nothing more, since its stream is to end. Only the fast path for tokens ended it, and tokens with log-probabilities never take that path. Nor do those that come while a reader has yet to start.

**The fix.** One rule, `must_end_attempt`, ends the stream after any event that leaves its answer paused or matched by `stop`.

**Its cost.** Such answers now pause, and are prefilled again, as others always were.

**The test.** `answers_with_logprobs_stop_growing_while_they_are_paused` failed with all four answers at their full length.
