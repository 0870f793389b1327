# A resume that caught up aborted its gateway

**Who found it.** The outside check's `zones`, with seed 2, at 68ef71cc. No release had it.

**How it showed.** Gateways with `--usage-log` aborted seven times in one run, with "it is known before any token", and took their streams with them.

**Cause.** Since 00e15f40, a resume whose answer is being generated again gets its 200 before its first token. The usage log learnt an answer's name only while the status was awaited, and so never did.

**Fix.** The name is taken from the place in the answer that is being counted. That came with billing only what a socket has taken, and costs nothing more.

**Test.** `a_resume_that_is_generated_again_is_served_with_a_usage_log`. The simulator has no usage log, so its tests of catching up had passed.
