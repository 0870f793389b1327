# Claims that cost nothing

**Found by** a tester.

**How it showed.** On a busy machine, one tenant sent 20,000 HTTP/2 heads at once, with no bodies. Another's cancels took up to 1 s, and up to a quarter got 503. Before [uploads listened for cancels](deaf-until-its-last-byte.md), they took up to 0.4 s, and none was refused.

**The cause.** Each head made a claim, with a message to each of its homes. That took no turn, and passed no limit.

**The fix.** On each thread, 256 of a tenant's requests may claim their IDs early ([`parse_queue.rs`](../../crates/openai/src/parse_queue.rs)). The rest do so once their bodies have come.
Another tester found that those stayed deaf when places came free, so they now look again each second. That tester saw no refusal beside the first flood.

**The tests.** `a_tenant_has_only_so_many_uploads_and_takes_no_others_place` and `a_cancel_ends_an_upload_once_its_tenant_has_fewer`.

**The cost.** Beyond that number, the older bug is back, for that tenant alone. To refuse those requests would not help, since a refusal asks the homes too. That was [mended later](an-upload-missed-its-cancel.md). The 0.4 s is the cost of reading so many heads, as in [any great overload](../../docs/known-issues.md).
