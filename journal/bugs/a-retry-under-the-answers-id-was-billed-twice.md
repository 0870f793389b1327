# A retry under the answer's `id` was billed twice

**Found by** an independent check of the usage log.

**How it showed.** A client read 80 of 100 tokens, and resumed with the `chatcmpl-…` of its chunks as its `Idempotency-Key`. `baton usage` billed two prompts and 180 tokens.

**The cause.** The gateway takes both spellings for one ID, and logs each as it came. The sum grouped lines by that text before it looked at `answer`.

**The fix.** It groups them by the gateway's own name for an ID, so logs that are already written are summed right too. Grouping by `answer` alone would have missed a resume that has both another spelling and a new `answer`.

**The test.** `a_retry_under_the_answers_own_id_is_billed_as_the_same_answer`.

**The cost.** A hash for each line that is summed.
