# Five more ways in which a gateway refused a resume

**Found by** the review that followed [new or begun](../new-or-begun.md). Each had a test that was expected to fail. We believe that the first two failed streams in an upgrade of a large fleet, but did not trace those.

**The cause** was the same each time: a limit that predates the rule asked nothing about a request's stage, or gave resumes a larger number. Now a resume waits, and counts against its tenant's memory meanwhile.

| It was refused | Now | Test |
|---|---|---|
| By a draining gateway, after `--drain-delay` | It is served, and the drain waits for it. Only a drain that has ended refuses it, so that it gets no 200 just before an error | `a_draining_gateway_takes_a_resume`, `a_drain_waits_for_a_resume_that_has_come_from_another_gateway` |
| By a gateway that had met no worker or renderer of its model | It waits for the catalog to change, for the minute that it would wait for a renderer. If the model is on no list, the table must first say that this body has an answer. Its body may be as large as any model's | `a_resume_waits_for_a_model_that_its_gateway_has_yet_to_meet`, `a_resume_waits_for_a_model_whose_workers_have_all_left_the_list` |
| With twice `--usage-log-buffer` lines unwritten | Its lines hold a lease on its tenant's memory until they leave the buffer | `resumes_are_served_however_full_the_usage_logs_buffer_is`, `the_lines_of_resumes_that_a_full_log_cannot_store_count_against_their_tenants_memory` |
| As the 513th connection to one answer | It waits for a place | `only_memory_limits_the_resumes_of_one_answer`, `resumes_past_an_answers_places_take_them_in_turn_as_others_leave` |
| As the 65th body that contended for an ID | It waits in that same queue, which has lost its limit and its error | `a_resume_waits_behind_any_number_of_bodies_that_contend_for_ids`, `resumes_that_wait_for_their_id_count_against_memory` |

**Options that we dropped.**
- *Let any number join one answer.* Each join and each close walks all of its clients, so one tenant's 50,000 would hold the main thread for seconds.
- *Drop the usage log's limit.* Resumes in a loop would then grow the buffer without bound.

**What it costs.** Resumes can keep a drain going until `--drain-timeout`. A resume whose model has really been removed gets its error after a minute, and not at once.

Any request with a well-formed `Last-Event-ID` may also upload 32 MiB, for up to 240 s, before the 413 of a model that takes 8. Its limit cannot be known sooner: only the body names the model, the table's log is checked against a parsed body, and a gateway cannot tell whether it has met every model.
Each byte counts against its tenant's memory as it comes, as a new request's does, and a pause of 10 s still ends it. So a tenant can hold its share for longer with one request, but can hold no more.

**What is left.** These waits come [before the status line](../../docs/known-issues.md#a-resume-waits-in-silence). The table's log is checked against a parsed body, and only the body says whether the answer is streamed.

**A test changed.** The second row's test kept the model's workers frozen for ever, and wanted a 200. It now thaws them, and also checks the tokens. What it first asked is still expected to fail, as `a_resume_has_its_200_before_its_gateway_has_met_its_model`.
The simulator's judge excused a refused resume at any time in a drain, and now does only once that has ended.
