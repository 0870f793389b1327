# A cancel was dropped if its sender did not wait

**Found by** an independent check of the gateway's HTTP.

**How it showed.** A client wrote a cancel and closed its connection, as a process does on its way out. 71 of 100 streams ran to their ends.

**The cause.** A cancel was made when its response was first polled, and six things could end the connection before that.

| What | The fix |
|---|---|
| Hyper saw the close, and dropped the response unpolled. So did a closed HTTP/2 connection with its tasks | A cancel that has been routed is made when it is dropped ([`cancel.rs`](../../crates/openai/src/routes/cancel.rs)) |
| h2 hands over no request once it has read the end, or a GOAWAY with no stream open | It is not shown the end until all are accepted ([`held_end.rs`](../../crates/openai/src/http/http2/held_end.rs)) |
| A write failed, with cancels unread: HTTP/2's settings, TLS's tickets, or an earlier cancel's reply | Writes to a client that has gone are thrown away, and billed to nobody. The connection ends when it has been read ([`socket.rs`](../../crates/openai/src/socket.rs)) |
| A TLS handshake was given up at a hang-up, though its last message and the cancel had come | It is given up only until it has been signed |
| nginx and HAProxy dropped the request of a client that had gone | They no longer do for cancels |
| So did Envoy, 71 times in 160 | It sends a mirrored copy, which outlives its client. None of 160 was lost, and gateways get most cancels twice |

A sender that closes only its half now gets its reply too.

**Another option** was to post the cancel as its head is routed. Its reply would then have had to outlive the wait for a stream's task, and that mends only the first row too.

**The tests.** Those of `parting_cancels`, `a_cancel_counts_though_its_sender_closes_as_the_handshake_ends` and, behind the proxies, `a_cancel_counts_though_its_sender_does_not_wait_for_the_reply`. Envoy's is the check's probe `envoy`, which CI does not run. All failed before.

**The cost.** What a dead connection has left in the kernel is still read. A cancel that HTTP/2 answers with `REFUSED_STREAM` is made all the same.
One that is pipelined behind a running answer on HTTP/1.1 is never read if that connection closes, though the close stops that answer.

**Still open behind nginx and HAProxy.** Of several cancels that are pipelined on a connection which then closes, they drop some, though both are set to ignore a client's abort. Straight to a gateway all count (`they_count_over_http1`). Each proxy has an expected failure.
