# A new cancel was taken for an old one

**Found by** the author of [the fix for old cancels](an-old-cancel-ends-a-new-request.md), as its cost.

**How it showed.** Within 0.8 s of a gateway's waking from a pause of a minute, a cancel over HTTP/2 got 503, and a stream that had begun since the pause went on.

**The cause.** The kernel says only when a connection's last bytes came, and those may be a ping behind an old cancel. So every cancel over HTTP/2 was of unknown age.

**The fix.** A connection keeps a time after which all of its unread requests came ([`freshness.rs`](../../crates/openai/src/http/http2/freshness.rs)). At first that is when the kernel opened it. Every 20 s it looks whether it has read all, and after a long pause that look is due at once.
A cancel that comes before that look, on a connection from before the pause's last 30 s, cannot be told from an old one. It was sent to a paused gateway, and still gets 503, which is a known issue.

**Other options.** To note each read that empties the socket does not help a quiet connection, which has had none. The answer to a ping shows that the client is still there, but not when it sent its cancel.

**The test.** `an_http2_cancel_that_comes_just_after_a_long_pause_is_not_taken_for_an_old_one`, on real processes. It replaces an expected failure in the table's client, which is never told a cancel's age and so could not pass.

**The cost.** A timer for each HTTP/2 connection, and a system call when that or a TLS connection opens. The test takes a minute.
