# The bill had other cached tokens than the answer

**Found by** an independent check of clients' records against the usage log, with a stand-in for vLLM.

**How it showed.** For 20 requests with `n` of 3, clients were told of 144 cached tokens, and `baton usage` had 240.

**The cause.** The answer's `usage` has the least that any choice found, and the log had the first choice's.

**The fix.** The log takes the least too. All choices have begun by the time the first is written, unless a resume is catching up, and then an earlier line has the figure.

**The cost.** None.

**The test.** `a_prompt_is_billed_as_cached_only_as_far_as_every_choice_found_it_so`, and the finder's script.
