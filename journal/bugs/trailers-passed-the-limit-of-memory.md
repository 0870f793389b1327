# Trailers took a gateway past its limit of memory

**Found by** an independent check of [the fixes to HTTP](small-faults-of-http.md), which had caused it. No release had it.

**How it showed.** 6,000 connections with no key each sent 2,000 empty trailers. A gateway with `--memory-mib 128` grew to 653 MiB.

**The cause.** Hyper has one limit for headers and trailers, and it had been raised from 100 to 2,048. Parsed trailers wait with their request, and are charged to nobody.

**The fix.** The limit is 128, which still takes the 120 headers that first showed the 431. To charge or drop trailers would have kept the higher limit, but hyper parses them before the gateway sees them. That was not tried.

**The test.** `a_thousand_trailers_are_refused_and_not_kept`.

**The cost.** Over 128 headers get a 431 again, which is a known issue.
