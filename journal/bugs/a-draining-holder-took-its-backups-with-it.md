# A draining holder took its backups with it

**Found by** an independent check of zones.

**How it showed.** A zone was killed 3 s after the holder of its backups got SIGTERM. 30 of 30 sampled answers failed, and the fake model's paused for 30 s.

**The cause.** A drain waited only for the gateway's own requests, and the holder went on taking backups until it exited.

**The fix.** A draining holder says so in each reply, and its senders change to another. A sender releases a holder to which it has sent nothing for 5 s. By then the new one has heard twice of every answer, and has asked for the logs that it lacked. The holder exits once each sender has released it, or has been silent for 40 s.
A sender that is draining and has no clients releases at once, or gateways that stop together would wait for each other. One with no other holder releases after 5 s too, as a live gateway lets a decode go.

**The test.** `cargo test -p baton-sim a_draining_holder`. Both failed before.

**The cost.** A holder's drain takes up to 5 s longer, or 40 s after a sender's death. Gateways of 0e5492c2 do not name themselves, and are not waited for.
