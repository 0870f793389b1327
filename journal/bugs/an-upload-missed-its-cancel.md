# An upload missed its cancel

**Found by** an independent check, as the cost of [an earlier fix](claims-that-cost-nothing.md). It was a known issue of 0e5492c2.

**How it showed.** A tenant had over 256 uploads on a thread. A further one did not end at its cancel, and was served if it outlasted the cancel's minute.

**The cause.** An upload hears of a cancel by opening its ID in the table, and only 256 could have theirs open at once.

**The fix.** Every upload opens its ID. What harms others is a burst of commands, so their rate is limited, and not their number: 25,000 opens a second for each tenant, and as many closes of abandoned uploads for all together ([`listener.rs`](../../crates/openai/src/routes/listener.rs)).
An upload that the table has no room for gets `unavailable`, and none is left deaf.

**What was tried.** One tenant sent 20,000 HTTP/2 heads at once and hung up, every 2 s, on four cores of a machine whose load varied. This is another's slowest cancel in 12 s, in alternate runs.

| | Before, in ms | With it |
|---|---|---|
| No limit at all | 72, 71 | 166, 148 |
| Only closes are spread out | 145, 109, 98 | 148, 244, 171 |
| Opens too, on a quieter machine | 30, 35, 33 | 36, 41, 83 |

The first guess was that the table's client, which shares out opens and puts cancels first, needed no help. But a cancel cannot pass commands that have been numbered.
To listen only at the upload's own gateway is free, but misses a cancel at another.

**The test.** `a_cancel_ends_an_upload_however_many_its_tenant_has`, which was expected to fail. `a_tenants_burst_of_uploads_is_spread_out_and_takes_no_others_turns` replaces the test of the old limit.

**The cost.** Each slow upload leases 1 KiB, and costs the table a command, or two if it is abandoned. If a tenant begins over 4,000 at one instant, the last hear of a cancel late, by 40 ms for each further thousand.
