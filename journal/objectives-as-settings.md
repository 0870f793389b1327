# The objectives become settings

## The problem

The 50 ms between tokens was in two crates, as 38, 47, 48, 48.5, 49.4 and 55 ms. The first token's second was in two files, as 1 s, 600 ms, 250 ms, 25 µs twice, and 8 µs.
A real model needs other objectives, and nobody could have found all of those.

## Where each lives

The inter-token objective is a **worker's** setting, because the worker admits against it, and a fleet may mix machines. It tells gateways in its welcome.
The first-token objective is a **gateway's**, because the clock starts there. Workers get only a due time. One setting for the whole fleet, in the list of members,
would have made a request wait for that list.

[`objectives.rs`](../crates/protocol/src/objectives.rs) derives four limits, which with the default are the old ones. Two of the six went: the router's 48 was the worker's 48.5, and 47 was the bug below.

## A slower worker admitted more

A worker whose empty step took over 47 ms was taken to be beyond the objective, and allowed steps of 1.5 times the empty one, so that it would still serve a few.
With `--slow decode-0=F`, one worker took 78 streams at 2.0, 24 at 2.3, and all of 150 at 2.4.

The limit is now the larger of what meets the objective and 1 ms of work above an empty step, which is 16 short streams or any one long one. Neither term rises as a worker slows, so their maximum cannot.
Refusing everything was the other choice. But a fleet that is merely given too tight an objective should show that by being slow, and not by being dead.
An operator who wants more from a slow model raises `--itl-objective`: twice as slow with twice the objective has just the same room.
