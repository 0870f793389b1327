# A step of no streams

**Found by** a tester.

**How it showed.** A decode's worker in front of vLLM aborted with no fault, twice in 90 s of mixed load on a small pool.

**The cause.** A worker counts a stream as paused from when it orders that, but steps that are under way still give it tokens. If it was the only stream, their time was shared among none.

**The fix.** A token times a step only if some stream is counted as stepping.

**The test.** `tokens_of_a_stream_that_is_about_to_be_paused_time_no_step`.
