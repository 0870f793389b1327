# Late cancels that stay, and why

**Found by** independent checks. Each is [a known issue](../../docs/known-issues.md). The attempts this time were [turns for reading](floods-that-no-limit-counted.md) and [new rules for the proxies](proxies-that-forgot-or-filled.md).
The figures are from one run of `tools/check/run known-issues` after those, on a shared machine, with no run of the old build beside it. So no row goes for them.

| The issue | That run | Why it stays |
|---|---|---|
| A flood far over the rated load | None of 240 was late at 71,730 requests a second over HTTP/2. The slowest took 55 ms | A cancel is read after all that precedes it on its connection, or in the kernel's queue of connections. Some load always outruns a thread. HTTP/1.1 was not run |
| A crowd after a restart | None of 577, and 138 ms | A new connection's tenant is not known until it has been accepted and read |
| `hoard` on four cores | None of 1,192, but 197 ms | The attacker shares the gateway's cores, and no budget of the gateway's covers that |
| Hellos from the client's own address | 18 of 20 | [Nothing tells them apart](a-cancel-behind-hellos.md) before the signature has been paid for |
| A lost handshake | 1,023 ms | [Only the client's TCP sends it again](../a-lost-packet.md) |
| An honest HTTP/2 connection is closed | | h2 takes memory before Baton sees a stream. [Bounding that](an-honest-connection-winds-up.md) needs an HTTP/2 of our own |
| A 503 in 260 ms behind HAProxy | | The second gateway needs 110 ms, so the first would have to be given up after 70. Then every 503 for a silent holder would take 180 ms and not 110, and a busy gateway's cancels would be sent twice. That was worked out, and not run |
| A pause after a prefill's crash, with large pages | 465 ms, for one request | [Its cause is still unknown](../striped-transfers.md), and nothing new was tried. It breaks only its own test's limit |

A port of their own for cancels was not built. It would help only the clients that used it, and a stream's last event would still leave by its flooded thread.

**How they showed.** Each made a cancel take over 200 ms, but for the closed connection and the pause. The last column has the causes.

**The tests** are those of `tools/check/run known-issues`, `a_connection_outlasts_all_the_refusals_that_were_on_their_way` and `a_cancel_that_cannot_be_confirmed_is_told_in_time_behind_haproxy`. All are expected to fail.

**The cost.** The two attempts have their own. Nothing else changed.
