# A worker that left the list

**This bug is [open](../docs/known-issues.md#admitted-requests-that-hang-or-fail).** It was found at the end of a round, and no fix has been tried.

**How it showed.** An independent check of bcae880, with seed 54896, cut four workers of six off from etcd for 25 s, and restarted a gateway near the end of that.
Four of its streams took 2.6 to 3.4 s to resume there, which is what it takes to generate them again. Their tokens were right.

**Cause.** A running gateway keeps its links to a worker whose lease has run out, but a new one knows only the list. So it cannot ask that worker for a stream that is parked there.
A sampled answer is never made twice, so with vLLM the resume gets `unavailable`.

**What a fix needs.** A new gateway must learn of unlisted workers from the other nodes, or an event's id must lead to its worker's address.

**Test.** `a_restarted_gateway_resumes_a_stream_whose_worker_has_left_the_list` is expected to fail. Its control, with the worker listed, passes.
