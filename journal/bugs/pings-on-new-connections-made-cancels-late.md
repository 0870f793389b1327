# Pings on ever new connections made cancels late

**Found by** an independent check of [the fix for floods](floods-that-no-limit-counted.md).

**How it showed.** A process with no key opened about 5,000 HTTP/2 connections a second, and sent 4,000 pings on each. At a gateway with one core, 13 of 59 cancels were late, on kept connections too.

**The cause.** A new connection has eight reads with no turn, to say whose it is. Those held 240 pings, and a round lets in 256 connections.

**The fix.** Its free reads also end with its twelfth frame, of whatever kind. Clients send their first request within nine. A limit in time was the other choice, but on a busy machine it would put honest connections behind the flood.

**The test.** `a_new_connection_has_only_a_few_frames_read_with_no_turn`. Beside the same flood, none of 221 cancels was late, and the worst took 136 ms.

**The cost.** A burst on a new connection waits for its tenant's turns after about five requests. The flood still takes the gateway to about 960 MiB, with a limit of 768.

**Still open.** Opening so many connections takes the whole core by itself. With frames of an unknown kind, 2 of 99 cancels were late in the one run of five in which the gateway had its core to itself, where 15 of 76 had been.
