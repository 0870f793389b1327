# A GOAWAY failed httpx's finished answers

**Who found it.** An independent check of [the fix for drains](a-draining-gateway-keeps-its-http2-clients.md), which had caused it. No release had it.

**How it showed.** Within `--drain-delay`, a quarter of httpx's concurrent requests failed with `ConnectionTerminated`. So did some with no fault, when other tenants held over 48 MiB.

**Cause.** The GOAWAY was sent as soon as the gateway had no streams, so it was read together with their last frames. httpcore's other tasks then raise before they look at their own finished answers.
By its source, a GOAWAY that waits on an idle connection can also fail requests that are half sent when it is read. The first tests had sent one request at a time.

**Fix.** No GOAWAY is safe for this client, so it gets one only when its requests would be refused anyway: once the delay is over, or when its own tenant is near its limit of memory.
It also has 250 ms to read its last answers. Waiting for the answer to a PING would not do, since an idle httpx reads nothing.

**Tests.** `clients_that_stay_lose_no_request_during_a_drain_delay`, `httpx_loses_no_request_for_the_memory_that_others_use` and `httpxs_answers_that_end_together_outlast_a_drain`.

**Cost.** httpx is no longer moved during the delay, so it may get `unavailable` for 250 ms after it. It could still lose finished answers if it read nothing for 250 ms just as they ended in a drain, or while its tenant was near its limit.

## A client that stalls

That last loss is mended too. httpx reads 64 KiB at a time, and reads again only for a task that has nothing left. So 64 KiB of frames of an unknown kind now come before its GOAWAY ([`output.rs`](../../crates/openai/src/http/http2/output.rs)), and no read has both that and the end of an answer.
To close with no GOAWAY would have saved the answers too, but by httpcore's source the next request would then fail, where it is now sent again.

`httpxs_answers_outlast_a_drain_though_it_reads_their_ends_after_its_connection_has_closed` stops the client until the gateway has exited, and failed before.
