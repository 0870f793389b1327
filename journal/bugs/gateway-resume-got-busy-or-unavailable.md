# Gateway: a resume got `busy` or `unavailable`

**Found by** an independent check of Baton at its limits, a review, and the simulator's seeds 4000088083732 and 4000310001067.

**How it showed.**
- A gateway died, and its streams' decode a moment later. 11 to 21 of 300 resumes got `busy`.
- A batch stream was paused, and its gateway fell silent. Its resume got `busy` after 2 s.
- The resume of a paused stream got `unavailable` every 5 s, and one whose answer had not grown for 30 s was a new request.

**The cause.** A resume was spared only where the gateway could prove that a fault had ended its stream, and each path marked that in its own way. Even then it had a new request's 5 s.

**The fix.** [A request is new or begun](../new-or-begun.md), which also has the cost and what we tried.

The simulator's new seeds then found one more way, in 5000000000066. A duplicate ended while the resume was being parsed. The gateway opened the ID again for that upload, as a new request's, and a congested table refused it. A hold now remembers that a resume has it.

**The tests.** `a_resume_that_was_adopted_waits_for_its_decode_to_restart`, `the_resume_of_a_paused_stream_is_not_refused_though_its_gateway_is_only_silent`, `the_resume_of_a_paused_stream_waits_for_room_as_that_stream_did`,
`a_resume_is_not_refused_in_overload_though_its_client_had_hung_up`, `resumes_have_room_beyond_new_requests_and_are_bounded_by_memory` and `a_resume_outlasts_a_renderers_death`.
