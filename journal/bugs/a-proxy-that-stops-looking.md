# A proxy that stops looking

**Found by** a tester.

**How it showed.** HAProxy was reloaded, and a gateway then froze. The streams that the old process had there were still open after 80 s. With no reload they are closed in 4.6 s.

**The cause.** Only a health check ends them, and a process that is stopping runs none.

**Why it is open.** `hard-stop-after` would bound the wait, but only by cutting every long answer at every reload, with no fault at all. That is worse, so the file does not set it. A shorter `timeout server` would cut answers that are not streamed. Neither was run.

**The test.** `haproxy_ends_what_a_frozen_gateway_had_before_a_reload` is expected to fail, as [a known issue](../../docs/known-issues.md).
