# An upload with no key held up a drain

**Found by** an independent check of [the fixes to HTTP](small-faults-of-http.md), which had caused it. No release had it.

**How it showed.** A client that had its 401 sent a byte of its body every 5 s over HTTP/1.1, and a drain took a minute.

**The cause.** A closing connection waits for the rest of a refused body, so that its client sees the refusal. That had been extended to every refusal.

**The fix.** It waits only for a request that has a tenant. HTTP/2 was not changed or checked.

**The test.** `a_drain_does_not_wait_for_an_upload_with_no_key`.

**The cost.** A client with a bad key that is still sending as a gateway exits may see a reset, and not its 401.
