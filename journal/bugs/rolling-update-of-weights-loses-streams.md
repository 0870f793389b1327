# A rolling update of weights lost streams

**Found by** an independent check of Baton at its limits.

**How it showed.** New workers were started and the old ones drained, as the manual says. Up to 73% of the running streams ended with "The model has changed since this answer began", and so did their resumes.

**The cause.** A stream that left a draining worker could go only to old workers. Those filled up, and it preempted another tenant's stream, though it could have stayed. The victims waited, until the last old workers drained.
Those refused every reservation, so the victims failed while workers with their weights still ran.

**The fix.**
- A move [preempts nobody](equal-tenants-preempt-each-other.md). With no free pages anywhere, the stream stays where it is.
- If no other worker can go on with an answer, its gateway routes it to the draining ones, which take it. One of 0.2.0 still refuses.
- A worker that has refused such a stream does not exit for a second, within which it is asked again.

The same update then lost 0 of 473 streams.

**The cost.** A drain into full pools now lasts until its streams end or find room, or until its limit.

**What is left.** With fixed roles, an idle old prefill exits at once, and a stream that is preempted after that has nobody to compute it again. The manual says to drain decodes first.

**The tests** are `a_stream_that_could_stay_on_its_draining_worker_preempts_nobody` and `a_draining_worker_takes_back_a_stream_that_has_no_other_home`. Both failed before.
