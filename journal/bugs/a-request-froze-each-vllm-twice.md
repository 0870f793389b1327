# vLLM worker: a request that stopped vLLM for over 10 s froze each one twice

**Found by** an independent check of [an earlier fix](a-paused-vllm-barred-innocent-requests.md). It was a known issue of 0.2.0.

**How it showed.** One body froze its vLLM for 14 s. With three engines it did so six times before it was barred. By reading, it was worse if only the engine stopped and its API server did not: the worker then never gave vLLM up, and cleared the body after every freeze.

**The cause.** An engine that recovers clears everyone whom it blamed, at every gateway, since it may only have been paused. So each recovery also wiped out the other engines' strikes.

**The fix.** One silence cannot be told from a pause, but a certain second one can. A request that has a strike begins alone. The engine now says when it has taken a job, which shows that it was alive then. If it takes such a request and is then silent for 10 s, its worker names that request the *culprit* ([`blame.rs`](../../crates/vllm/src/worker/blame.rs)), and no recovery clears it.
An innocent request is not caught by engines that are paused together, since the second has never taken it.

**What was rejected.** Keeping the strikes of any request that was alone in a silent engine. In a quiet fleet every request is alone, so two paused engines would bar it for ten minutes.

**The cost.** One more small frame on the engine link for each job, and an optional field in `Suspect`. A gateway of 0.2.0 ignores that field, and behaves as before. An innocent request is barred if a second engine is paused for 10 s between taking it and its first token, just after a first one was.
If the first engine recovers before the second's 10 s are over, a retry in between can freeze a third.

**The tests.** `a_request_that_has_stopped_two_engines_stays_barred_when_they_recover`, and `a_request_that_has_met_two_paused_engines_is_served_when_they_go_on` for the innocent one.
