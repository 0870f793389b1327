# A minute that ends late

**Found by** reading the documents. It is open.

**How it showed.** The API's page told clients to wait 70 s before they used an ID again, where it promises 60. The simulator shows why: after one gateway was paused for 1.5 s, an ID got `conflict`, or `cancelled`, 61.4 s after its end.

**The cause.** A gateway counts 61 s from when it learns of an end or a cancel, since it cannot tell how old the news is. So an ID is kept:

| When | Until |
|---|---|
| There is no fault | 61 s after its last client has gone, or after its last cancel |
| The news waits in a socket, through a short pause or cut | [Up to 7 s more](a-minute-that-began-again.md), and as much again for each late handover |
| Its gateway is paused or cut off, and cannot send the news | That gateway is back |
| Its gateway dies with the request open, or [restarts before a home has the news](a-minute-that-was-only-guessed.md) | 61 s after that home learns that it is back or retired |

**Why it is not fixed.** Only the sender's clock could date the news. [That was weighed](a-minute-that-began-again.md), and not built: a clock that stood still or was slewed would end a minute early, and a cancelled ID would be served.
A shorter bound on a link's delay would only hang up on more gateways that are well. An ID that is kept too long costs an error, and never a wrong answer.

Nor can `unavailable` stand in for such a `conflict`. A home cannot tell these cases from a stream that is running at a silent gateway, where `conflict` is true and promised.

**What changed.** The API's page states the promise with no exception, and each case is [a known issue](../../docs/known-issues.md).

**The tests.** `cargo test -p baton-sim -- are_let_go an_id_is_free`. All but the one with no fault are expected to fail.
