# Tenants waited in each other's queues for parsers, listeners and renders

**Found by** a search for the mistakes behind [one tenant's images](one-tenants-images-filled-a-renderer.md).

| How it showed, in a unit test | The cause | The fix |
|---|---|---|
| A long body got `busy` beside another tenant's parse, with a thread idle. An upload listened for its cancel late, beside another's burst | Each had 256 queues, chosen by a tenant's first byte | They use the renders' queue for each tenant, which is now `TenantQueues` |
| A greeting got `busy` while other tenants' renders waited at the renderer | A gateway had 16 renders under way, and four for a tenant. Four tenants' images or grammars could hold all of them | Each tenant may have one render, and only its further ones compete, for 12 places. A gateway has 64 in all, which is a renderer's own limit |

**Not chosen.** No limit at the gateway, since the renderer counts too. Each render is a connection, and thousands of tenants would open one each. A limit of 64 alone would be filled by 16 tenants.

**What stays.** 52 tenants with slow renders fill the 64. A newcomer then waits behind one render of each other tenant, and the 12. That is [a known issue](../../docs/known-issues.md#fair-shares-are-approximate).

**The cost.** A busy gateway with many tenants gives a renderer up to 64 renders at once, where it gave 16. That was not measured under load. A long body, or an upload, takes a lock and may allocate a queue.

**The tests.** `no_tenants_parse_waits_in_anothers_queue`, `a_tenants_burst_of_uploads_is_spread_out_and_takes_no_others_turns` and `no_tenant_waits_while_dozens_of_others_have_all_the_renders_that_they_may`.
