# An empty pool starved a long prompt

**Found by** an independent check of the fixes to roles and shares.

**How it showed.** One tenant sent a cached turn of 120,000 tokens every 6 s. Another's prompt of 200,000 got `busy` in 25 of 25 tries, from empty pools.

**The cause.** A long prompt left room for every tenant that had asked in the last 9 s, and each turn renewed that.

**The fix.** The 9 s are only for requests that are not long themselves. Other long prompts have the usual second.

**The cost.** The tenant with the turns is refused while the other's prompt has the pool.

**Still open.** A prompt that almost fills the only pool still starves beside a trickle of shorter ones. Admitting it would shut those out until its first token, since a prompt cannot be preempted.

**The test.** `an_empty_pool_is_not_kept_from_one_long_prompt_for_another`. `a_prompt_that_almost_fills_a_pool_has_its_turn_between_shorter_ones` is expected to fail.
