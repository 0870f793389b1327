# An error that came too soon

**Found by** a tester.

**How it showed.** Python's `http.client` sent 3 MB at 1 MB a second. When the request was cancelled, or its gateway was draining, it got a broken pipe and no status.

**The cause.** Since a request [hears its cancel during its upload](deaf-until-its-last-byte.md), its error can come long before its last byte. A gateway read on for only a second after an error.

**The fix.** After a 499 or a 503 on HTTP/1.1, the rest of a tenant's body is read and thrown away, within the limits that it had anyway ([`body.rs`](../../crates/openai/src/body.rs)).
Another tester found that a drain still closed such a connection once its last stream had ended. It now waits, within `--drain-timeout`.
A third found that it then waited 10 s for an upload that had ended, which is mended too. It still does if that upload ended with a trailer. To stop at the trailer did not help, and was undone. It was [mended later](small-faults-of-http.md).

**The tests.** `cargo test --test end_to_end -- only_once_it_has_sent cancelled_upload_that`.

**The cost.** Such a connection stays for as long as its upload. Any other early error, like 401, 413 or 429, still leaves a client one second, since to read on is what those refuse.
