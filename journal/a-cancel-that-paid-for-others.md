# A cancel that paid for others

**Found by** an independent check.

**How it showed.** On HTTP/2, a tenant at its limit of memory got `REFUSED_STREAM` for the very cancels that would have freed some. And in a flood of requests with no key, a cancel waited a second behind a health check on its connection.

**Cause.** A cancel's stream was charged to the same account as its tenant's answers. A request with no key was slowed by not reading its whole connection.

**Fix.** A tenant's cancels have an account of their own. Up to four requests with no key wait by themselves, while their connection is read.

**Tests.** `cargo test --test end_to_end -- at_its_limit_can_cancel behind_a_health_check`.

**Cost.** A tenant that leaves the replies to its cancels unread can hold a second share of the memory for connections.
