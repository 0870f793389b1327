# An idle last worker was busy for ever

**Found by** an independent check of the fixes to the last worker.

**How it showed.** With its only decode killed, a prefill worker refused every prompt of 170,000 tokens, in a pool of 640,000. With `--itl-objective 20ms` it refused every request.

**The cause.** A worker that has streams expects its passes to take turns with their steps. It counted the request's own stream, which had been reserved first and takes no step until the prompt is done.

**The fix.** That stream is left out.

**The cost.** None that we know of.

**The test.** `the_last_worker_does_not_count_a_requests_own_stream_against_its_prompt` failed before.
