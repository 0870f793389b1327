# A tenant's flood for one model got it refused by another

**Found by** an independent check of several models.

**How it showed.** With 200 streams of one model open, a tenant got `busy` from an idle model.

**The cause.** Its memory for connections and its place in the parse queue were counted by tenant, since a head names no model.

**The fix.** `routes/by_model.rs` guesses the model once the body has come, and moves the request's leases to that model's account. Each model has a line in its tenant's parse queue, and before the threads that parse.
The lines take turns, so no tenant gains CPU by naming more models. With one model nothing changes.

Keeping a part of the tenant's share for each model would have halved what a tenant of one model may hold. A whole share for each would let one tenant take the pool as several do.
So an eighth of what it holds for other models counts. Four models that are filled in turn get 38%, 16%, 7% and 3% of the pool.

Reading every body before refusing it would have undone [refusals at the head](../refusing-at-the-head.md). So a body that came with its head is looked at there.

**The tests.** `a_tenant_whose_connections_are_all_for_one_model_may_open_more_for_another` was an expected failure. Beside it are `a_tenants_models_share_its_permits…`, `a_long_prompt_passes_its_tenants_backlog…` and `a_tenant_that_fills_its_share_for_each_model…`.

**The cost.** A tenant that fills two models leaves the next tenant 11% of the pool, where it left 19%. With several models, a long body is read before it is refused.
A tenant's resumes still go before its new requests, whatever their models, and bodies that are still coming share one account.

**A whole share for every tenant** stays a known issue. [No rule can give it](a-floor-for-every-tenant.md) while a stream may neither fail nor give its memory back.
