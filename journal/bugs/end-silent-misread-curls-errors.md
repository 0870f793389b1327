# `end-silent.sh` misread curl's errors

**Found by** an independent check of [that script](a-proxy-cannot-tell-a-long-answer-from-a-dead-gateway.md), before any release had it.

**How it showed.** One lost DNS packet broke every stream of a healthy gateway that was given by name. And where a router answered for a dead gateway with "no route to host", its streams still hung.

**The cause.** Silence was taken to be curl's time-out. That includes the look-up, and an unreachable host gives the same status as a closed port.

**The fix.** Names are looked up in a loop of their own, and each address is checked and reset by number. An address is silent once it has timed out or been unreachable for 4 s on end.
Other errors still count for nothing, since the proxy's machine may only be short of ports.

**The test.** `the_script_takes_no_route_for_silence_and_not_a_closed_port_or_a_slow_look_up`.

**The cost.** None is known.
