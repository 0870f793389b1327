# A lost stream's resume got `busy`

**Found by** [losing a zone](../the-target-on-one-worker.md#the-eighths) of 675 workers on real machines.

**How it showed.** 121 of 16,887 streams did not go on. Their resumes got `busy`, which the manual allows only at a gateway's limits. The answers were still in the table.

**The cause.** A client with no token is told `busy` at 1.8 s, unless its token is on its way. Following the table counted as that, and asking the stream's decode did not.
All of a dead gateway's resumes come at once, so some waited 1.3 s to be parsed, and were asking a dead decode just then. We reproduced that path. The machines' logs were too thin to show that it was the only one.

A second run had a crowded table, and 622 such streams. A gateway with too many commands on their way refused every open as `busy`, a resume's too.

A third run, with both mended, had 360. A request that waits 20 ms to be parsed opens its ID early, so that it can be cancelled. That open never said that it was a resume, so a congested table refused it as one new request too many.
We found that by reading, since the run's logs were not kept. It may have been most of the first two runs' too.

**The fix.** A resume that is asking its decode is on its way. A crowded table tells a resume `unavailable`. An early open says whether it is a resume.

**What is left.** Three mends in three places are not one rule. An independent check also saw `busy` within 3 s, beside a duplicate whose worker was paused, and had no script for it. A resume whose answer has not grown for 30 s is a known issue.

**The tests.** `a_lost_stream_is_not_refused_however_long_its_resume_waited_to_be_parsed` failed at 1.3 s. `a_congested_table_refuses_new_requests_that_wait_to_be_parsed_and_no_resume` has the third way.
