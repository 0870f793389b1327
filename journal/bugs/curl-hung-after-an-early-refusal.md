# curl hung after an early refusal over HTTP/2

**Found by** an independent check of the gateway's HTTP. 0e5492c2's responses were no different.

**How it showed.** `curl --http2 -T-` 7.88 sent 2 MB with a bad key. It printed the 401, and then waited for its own timeout, 40 times of 40.

**The cause.** curl stops its upload at an error, and then misses that the stream has ended. It hangs in the same way at a server in Node that reads on. It finishes if that server resets the stream at once, or gives a `Content-Length`. Our HTTP/2 responses had none.

**The fix.** A response that begins before its upload has ended has its length. The first guess was a `RST_STREAM` with `NO_ERROR`, but [httpx hangs on that](small-faults-of-http.md).

**The test.** `the_refusal_of_an_http2_upload_has_its_length`.

**The cost.** One header.
