# An empty pool starved a long prompt

**Found by** an independent check of the fixes to roles and shares.

**How it showed.** One tenant sent a cached turn of 120,000 tokens every 6 s. Another's prompt of 200,000 got `busy` in 25 of 25 tries, from empty pools.

**The cause.** A long prompt left room for every tenant that had asked in the last 9 s, and each turn renewed that.

**The fix.** The 9 s are only for requests that are not long themselves. Other long prompts have the usual second.

**The cost.** The tenant with the turns is refused while the other's prompt has the pool.

**It was not enough.** A prompt that almost filled the only pool still starved beside a trickle of shorter ones. Where the two do not fit together one must lose, since a prompt cannot be preempted.

| Option | |
|---|---|
| Keep room for only a second, as 0e5492c2 did | A flood of long prompts shuts out a tenant that asks every few seconds |
| Keep it for 9 s | One short request every 9 s keeps a long prompt out of an idle pool for ever |
| Lend the long prompt's blank pages | At decode they are under a ticket, and cannot be lent |
| **Keep it for 9 s, but not from one prompt in 30 s** | Kept. The turn is the pool's, so more tenants with long prompts get no more of them |

The 9 s also left a sixteenth of the pool as slack, which kept out prompts that would have fitted. They now leave just what the other tenant last asked for.

**What that costs.** A turn keeps the pool for about 5 s with the longest default prompt, and a request waits up to 2 s. So a modest tenant can be refused for a tenth of the time, under a flood of prompts that fill the only pool.
A second such prompt waits up to 30 s. One that is over its share still has no turn beside a tenant that asks every second, as in 0e5492c2.
A turn there would refuse an active tenant that is within its share, so that is still open: `a_prompt_that_almost_fills_a_pool_has_a_turn_beside_a_tenant_that_asks_every_second` is expected to fail.

**The tests.** `an_empty_pool_is_not_kept_from_one_long_prompt_for_another`, `nor_for_a_shorter_one_that_would_fit_beside_it` and `a_prompt_that_almost_fills_a_pool_has_its_turn_between_shorter_ones`.
