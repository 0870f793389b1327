# Streams that waited for room shut out tenants under their share

**Found by** an independent check of [the new rules for preemption](equal-tenants-preempt-each-other.md) and [for resumes](../new-or-begun.md). All three came with those, though 4f8149b0 had the second for preempted streams.

| How it showed | The cause | The fix |
|---|---|---|
| A tenant that had been just over its share, and now had no page, got no token for 25 s, and `busy` for 50 of 50 tiny requests | Its preempted stream never regained its claim, and its gateway refused the tenant for as long as that waited | It takes only free pages for 1.5 s, and then asks like any stream. The gateway refuses the tenant only if a worker says that it is over its share |
| One stream waited for 48% of a pool, and a bystander's tiny requests got `busy`, up to 40 of 40 | Room was saved for that stream from everyone, with no end | Tenants within their share may have a sixteenth of the pool out of the saved room, if they can claim no stream's pages |
| One tenant resumed 80 cold prompts of 40,000 tokens, and another got `busy` for 7 to 48% of its requests | Resumes now wait, and a prefill took 3 s of one tenant's | A tenant that floods a prefill beside another may queue only 300 ms of streams there |

The runs that showed them then had no refusal. A first try at the third used the rule for tenants that are *ahead*, which needs two that flood, and changed nothing.

**The cost.** After 1.5 s a preempted stream can preempt again, though only a tenant that has more than its own. A waiting stream needs up to a sixteenth of a pool more to come free. The lost streams of a tenant that floods a prefill wait behind other tenants' new prompts.

**The tests.** `a_preempted_stream_takes_its_share_back_once_its_tenant_is_under_that` and `a_stream_that_waits_for_room_leaves_some_to_a_modest_tenant` fail without their fixes. The third has no test yet.
