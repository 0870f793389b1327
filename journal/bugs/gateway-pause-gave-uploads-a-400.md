# Gateway: its own pause gave uploads a 400, "The body came too slowly"

**Found by** an independent check of Baton at its limits. Runs at full size had 13 of these, untraced.

**How it showed.** A gateway was stopped for 11 s. 6 of 20 valid requests, whose bodies lay whole in their sockets, then got a 400, which no SDK retries.

**The cause.** The limits on reading a body counted real time. The gateway's state machine had a clock that stops with its process, and its HTTP side had none.

**The fix.** That clock is now `runtime`'s `AwakeClock`, and the process has one that a side thread reads every 100 ms. Bodies, the queues for parsers and renderers, a render, a stalled HTTP/2 reader and the time to a first token all count by it.
A body that really is too slow gets 408 with the code `unavailable`. The table's client no longer gives an open up after 4 s of real time: the request's own deadline ends it.
Leases, a client's deadline, a cancel's age and a drain's limit stay on real time.

**The cost.** Ten wake-ups a second, and a lock that each request takes a few times.

**What is left.** A body's wait for its turn to be read still counts, so a gateway that is a minute behind can give a 408. Hyper closes a connection whose head has taken 60 s of real time.

**The tests.** `a_gateways_own_pause_is_not_held_against_an_upload` and `a_body_that_comes_too_slowly_gets_408_with_the_code_unavailable`.
