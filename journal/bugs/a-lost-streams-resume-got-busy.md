# A lost stream's resume got `busy`

**Found by** [losing a zone](../the-target-on-one-worker.md#the-eighths) of 675 workers on real machines.

**How it showed.** 121 of 16,887 streams did not go on. Their resumes got `busy`, which the manual allows only at a gateway's limits. The answers were still in the table.

**The cause.** A client with no token is told `busy` at 1.8 s, unless its token is on its way. Following the table counted as that, and asking the stream's decode did not.
All of a dead gateway's resumes come at once, so some waited 1.3 s to be parsed, and were asking a dead decode just then. We reproduced that path. The machines' logs were too thin to show that it was the only one.

A second run had a crowded table, and 622 such streams. A gateway with too many commands on their way refused every open as `busy`, a resume's too.

**The fix.** A resume that is asking its decode is on its way. A crowded table tells a resume `unavailable`.

**The test.** `a_lost_stream_is_not_refused_however_long_its_resume_waited_to_be_parsed` failed at 1.3 s.
