# nginx forgets who is silent

**Found by** a tester.

**How it showed.** Behind nginx, with 4 of 12 gateways frozen, a cancel's 503 took 262 ms, and deadlines were 208 ms late. That lasted as long as they were frozen. HAProxy took 113 ms at most.

**The cause.** nginx checks no health by itself, so each request asks the gateways in turn, and waits 50 ms for each that is silent.

**Why it stayed open.** nginx can remember a failure, with `max_fails`. But clients can cause what it counts as one, and so shut every tenant out, which is why the file turns that off. And some request must still find out whether a gateway is back, and would be late. No other setting was run.

**Since then** it has been [mostly fixed](proxies-that-forgot-or-filled.md).
