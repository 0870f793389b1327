# Links that flap put off a refusal

Seed 3000000016 flips a bit in every other frame of one gateway. A request's open was lost with its link, and its cancel was confirmed through another gateway, which found no holder.
The request should then end within 200 ms, and ended after 201.

A broken link counts as in reach for 75 ms, since dialling again is quick. Here a link came up after 110 ms, answered its hello, and broke 2 ms later. That began another 75 ms, in which nothing could be asked.
Now a link that replaces a broken one gets that time only once it has answered a second heartbeat.

A link that lasts that long, and breaks before a slow table has answered the open or its next lookup, can still put the refusal off. No seed has shown that.

`cargo test -p baton-ids --test table links_that_break_as_soon`
