# A resume failed after midnight

**Found by** an independent check of the vLLM engine. A review added renderers in two time zones.

**How it showed.** With a chat template that has the date, a resume after midnight got "The model has changed".

**The cause.** Each retry was rendered anew, at the present time.

**The fix.** A renderer gives its template one time for each render, and reports it if the template asked. The owner keeps that time and the prompt's digest. A retry whose prompt differs is rendered again at that time, before anything is detached. The time is local and has no zone, so any renderer reads it alike. Keeping it in event ids would not have served a retry from the start.

**The test.** `test_a_template_that_reads_the_clock_fails_no_resume_or_replay`, whose template has microseconds.

**The cost.** With such a template, a request that brings an ID keeps its body in memory until its status is sent. An answer that the table never heard of has no owner to keep its time, so its resume after midnight is still an error.
