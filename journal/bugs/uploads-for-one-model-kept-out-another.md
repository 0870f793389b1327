# A tenant's uploads for one model kept out its requests for another

**Found by** a review of the limits for several models.

**How it showed.** Beside 200 unfinished uploads for one model, the same tenant got `busy` from an idle one.

**The cause.** A body counted under its model only once it was whole. Until then all of a tenant's bodies shared one account, which every new request needs.

**The fix.** It moves to its model's account as soon as its first chunk names that ([`by_model.rs`](../../crates/openai/src/routes/by_model.rs)).
That alone failed one run in four: uploads that were refused kept their connections in the shared account while they waited to be told. They now give that up at once.

**The test.** `a_tenants_uploads_for_one_model_leave_it_room_for_another` was an expected failure.

**The cost.** With several models, a body's first chunk is searched twice.

**Still open.** An upload that names its model last could be for any, so it stays in the shared account. It harms only its own tenant.
