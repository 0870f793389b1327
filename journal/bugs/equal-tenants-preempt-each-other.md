# Equal tenants preempted each other in a chain

**Found by** an independent check of Baton at its limits.

**How it showed.** With no fault, 40 tenants of one rate overloaded pools of 25,000 pages. Streams stood still for up to 49 s, while their own tenants' new requests were admitted. The same requests from one tenant paused for 1.7 s at most.

**The cause** had two parts. A victim asked elsewhere with a running stream's priority, and preempted the next. And a worker took any tenant with two streams in its pool to have as much in every pool, though two meet there by chance.

**The fix.**
- A stream that has been preempted, or that is only moving, takes free pages and batch streams' pages, and no others: `Reserve::preempts_nobody`. A worker of 0.2.0 ignores that field.
- A worker judges a tenant's part of the fleet by its own pool only if the tenant *crowds* that: with four streams, or over half of it. Otherwise it goes by the gateway's count.
- Once a preempted stream has waited 500 ms, its gateway refuses that tenant's new requests.
- A tenant's only stream has room saved for it, unless it needs over half of the pool.
- Streams that outgrow a pool evict a tenant that is over its share before one that is not, since that one can no longer take its pages back.

[A check of this fix](waiting-streams-shut-out-modest-tenants.md) narrowed the first and the third.

## What was tried

Simulated, with that traffic at 18 requests a second on 4 prefills, 12 decodes and 4 gateways, for 60 s. One run each.

| | Preemptions | Longest pause, s | Tokens a second |
|---|---|---|---|
| A preempted stream preempts nobody | 2,050 | 38.8 | 6,405 |
| … and its tenant's new requests are refused at once | 1,518 | 33.4 | 6,419 |
| … and no request preempts while a stream waits | 415 | 17.0 | 7,591 |
| A tenant gives way only if it keeps an equal share without its longest stream | 76 | 6.3 | 7,989 |
| Only a tenant with over half of the pool gives way | 23 | 0.3 | 8,196 |
| The fix | 20 | 1.1 | 8,158 |

So the chain was the smaller part: most preemptions were by new requests, on false evidence.
Refusing at once turned weights of 3 and 1 into 2.4 to 1. The third row refused a modest tenant beside seven hogs. The fourth and fifth would let three tenants with one endless stream each shut a newcomer out of one pool.

**The cost.** Tenants that have under four streams in each pool, and spread them over so many gateways that none counts an equal share, no longer give way to a newcomer. One stream in each pool already did not. It is a known issue.

## What is left

Two pools of 1,000 pages, at load 3, still pause a stream for 78 s. Saving room for any tenant's only stream, even one that needs over half of a pool, cut that to 22 s, so it is such a stream.
But tokens fell from 1,560 a second to 1,030, since every pool that it asks must drain. It would also let one endless stream keep refusing a modest tenant, so it was dropped.

Streams that are admitted together and then grow severalfold must wait for each other, 18 s in the known issue's test. Admitting by the peak of their future lengths would end that, but only `ignore_eos` tells a length, and real traffic does not set it.
Setting aside a part of `max_tokens` would keep pools from ever being 95% full. Neither was built.

**The test** is `equal_tenants_seldom_preempt_each_other_in_full_pools`. Of about 260 streams, 27 stood still for over 2 s with the first two parts of the fix taken out, and 4 do with them.
