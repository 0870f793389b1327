# A refusal was lost behind its upload, and other faults of HTTP

**Found by** an independent check of the gateway's HTTP. The trailer was a known issue of 0e5492c2. Each test below failed before its fix.

## The lost refusal

A client that sends before it reads got a broken pipe, and not its 400, 401, 413 or 429, if its upload took another second. httpx over HTTP/2 hung.
Only [a 499 or a 503](an-error-that-came-too-soon.md) had the rest of its body read patiently. Now every refusal has, on both protocols, for as long as a wanted body may take. Its size has no bound, since that of a 413 is over any.

It costs the reading of refused bodies for up to a minute, also with no key. Such a client could as well have sent a new request each second, and its connection still counts as idle.
The tests are those of `early_refusals`.

## The others

| How it showed | The cause | The fix | The test |
|---|---|---|---|
| After a refused `Expect: 100-continue`, the next request was taken for the body | The connection was kept | It is kept only if the rest is sure to come, and has a known length within the limit | `a_request_that_is_refused_before_its_body…` |
| A drain waited 10 s for a refused upload that had ended with a trailer | On a kept connection, hyper then never ends the body, nor shows the trailer. So to stop at the trailer had not helped | The same rule: hyper closes it | `a_drain_does_not_wait_for_a_cancelled_upload_that_ended…` |
| Over HTTP/2, a client that waited for a 100 got a 400 after 10 s | None was sent | It is, unless the head settles the response | `an_http2_client_that_waits…` |
| A half-close did not stop a stream if a CRLF followed the request | Hyper stops looking once it has read ahead | The gateway watches for the whole answer | `closing_half_of_a_connection…` |
| An upload was closed to make room | Only an answer that was still being rendered made a connection busy | So do a body, and the rest of a whole answer | `an_upload_is_not_closed_to_make_room` |
| An idle HTTP/2 client added 60 s to a drain | It reads only when it has a request, so it never answered the GOAWAY's ping | It has 2 s | `a_drain_does_not_wait_for_an_idle_http2_client…` |
| 120 headers got a 431 | Hyper allows 100 | 128, [once 2,048](trailers-passed-the-limit-of-memory.md) | `a_head_may_have_120_headers` |
| A cancel got a 400 for its own `X-Request-Id` | Every route checked it | Only those that use it do | `a_bad_request_id_fails_only…` |
| A quoted `Idempotency-Key` got a 400 | Its standard has the quotes | They are skipped | `an_idempotency_key_may_have…` |
| `"tool_choice": "\u0061uto"` got a 400 | A borrowed string can have no escape | It is copied then | `what_ordinary_clients_write_is_served` |

A bad ID still gets its 400. The quotes of an `Idempotency-Key` are that header's syntax and no part of the ID, and the check listed their 400 as a fault, so they stay accepted. At first they were skipped in `X-Request-Id` and in a cancel's path too, where no standard has them. Those get their 400 again.

**A wrong first version** stopped watching for a hang-up once a drain had begun, so that drain never ended. `a_draining_gateway_takes_nothing_new_and_finishes_what_it_has` caught it.

**An idle client looks like a slow reader** whose answer is all in its kernel. If that is closed on, its first window update resets the connection, and it may lose the rest. So a drain still waits up to 60 s for one whose last answers had over 32 KiB, where a client must give its window back.
0e5492c2 waited for all such clients. httpx is not among them, since its end is deferred: after 325 KB its drain took 3.7 s. For the rest, nothing on the wire need differ between a client that has read all and one that has stalled, and that one is promised its answer.
Counting window updates would clear only those whose windows are small. `…that_has_read_a_long_answer` is the expected failure.

**The cost.** An upload's connection is charged to its tenant, 20 KiB over HTTP/1.1. Each HTTP/1.1 head takes two more allocations, and a refused chunked upload loses its connection. None was timed.
