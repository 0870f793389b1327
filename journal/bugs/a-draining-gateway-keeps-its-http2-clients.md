# A draining gateway kept its HTTP/2 clients

**Who found it.** An independent check of the gateway's HTTP, at 0e5492c2.

**How it showed.** Behind a balancer of connections, 17 of 54 requests failed all three tries, beside a healthy gateway. It lasted until the last answer of any client had ended.

**Cause.** Only HTTP/1.1 was told that the gateway was leaving. HTTP/2's GOAWAY came after the last answer.

**Fix.** A connection is wound up when the drain begins, or after its first request if that is later. Two more of the kind were mended:

- Each idle HTTP/1.1 connection in a client's pool cost it one try. They are now closed when the gateway begins to refuse.
- An HTTP/2 connection that was idle for 60 s was closed with no GOAWAY, so its client could not tell whether a request had been read.

**A wrong guess.** The plain fix is a GOAWAY for everybody at once. But by their source, Python's h2 and httpcore fail every open stream at any GOAWAY, and h2 also raises at the PING that follows one.
Every drain would have cut the running answers of OpenAI's Python client over HTTP/2. So that peer is recognised by its opening SETTINGS, and gets one GOAWAY with no PING, once it has no streams.
`User-Agent` would not do, since a proxy passes it on. [That was not enough](a-goaway-fails-httpxs-finished-answers.md).

**Still open.** While one of its own answers runs there, httpx's new requests are refused. HTTP/2 has no other way to move it: it ignores a limit of zero streams, and keeps its connection after `REFUSED_STREAM`.
By httpcore's source, its pool leaves a connection only once that has failed, has had a GOAWAY or has used up its stream IDs, and the first two fail its running answers. A redirect would come back on the same connection.
The gateway could serve such a client's new requests. But a busy one would then keep the drain going until `--drain-timeout`, which would cut its running answers, and that is worse than a refusal.

**Tests.** Those of `http2_clients`, with Node and httpx, and `a_draining_gateway_closes_the_idle_connections_in_a_clients_pool`. Those in which a client must leave fail at 0e5492c2.

**Cost.** A client that keeps coming back to a draining gateway opens a connection each time, as it does over HTTP/1.1. A request that crosses the close of an idle HTTP/1.1 connection gets a broken connection, and not a 503.
