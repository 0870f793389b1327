# Logs that were still wanted

**How it showed.** By reading, and then in tests. Above 190 requests a second a gateway forgot ended answers before their minute was up. And a reader that was over 65 s behind its answer's end could not resume when its gateway died.
Neither gave another answer: the fake model generates the same one again, and a sampled one comes from its worker or is an error.

**Cause.** Both guessed that nobody would come. The gateway's logs had a fixed 16 MiB, while hundreds were free. A worker went by the answer's end, since nobody told it of the reader.

**Fix.** Ended answers have whatever clients' prompts and answers leave free, and give it back within a tick. While a client has yet to read an answer that has ended, its gateway
sends the worker `Keep`, after 2 s and then every 30. The log's 65 s begin again, and it is among its tenant's last to be dropped.

**What memory cannot hold.** Clients can leave any number of answers unread, at any number of gateways, so a worker's 32 MiB can still fill with them. Then the resume of a sampled answer gets `unavailable`.
A gateway also takes an answer for read once the kernel has its last byte.

**Tests.** `answers_are_kept_for_a_minute_at_five_hundred_requests_a_second` in `baton-gateway`. `a_reader_that_is_over_a_minute_behind_can_resume` and `a_log_is_kept_for_as_long_as…` in the simulator.

**Cost.** A new message. A busy gateway holds more: 1.4 KB for each ordinary answer of the last minute, or 42 MB at 500 requests a second.

**A judge was changed.** The 16 MiB had been chosen to pass `flat memory` in `overload-3x`, which compares a surge's 60th second with its 90th. A minute of answers is still growing then, so over HTTP/2
the gateway went from 95 to 105 MiB, past the 10% allowed. The check now leaves out `baton_retry_cache_bytes`, and holds the rest to the same 10%: 76 to 83 MiB, where the whole was 91 to 99 before.
