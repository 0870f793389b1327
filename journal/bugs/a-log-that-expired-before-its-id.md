# An ended answer's log expired before its ID did

**Found by** an independent check of sampled answers.

**How it showed.** A sampled answer was replayed at its gateway after 55 s. That gateway was killed 14 s later, and the answer was gone. With `n: 2`, one choice ended early, the decodes were restarted, and the whole answer was then lost with its gateway. With no fault, a resume failed 43 s after a slow reader had hung up.

**The cause.** A log's minute began when its stream ended, and its ID's when its last client left. A replay renewed only the ID. Nothing gave a log back to a decode that had restarted.

**The fix.** A replay ends with a reminder to its decode. While a client is connected, each reminder also renews the gateway's own copy, and gives the log to its decode again if their link is new.

**The test.** `cargo test -p baton-sim -- a_replay_renews is_given_back`. Both failed before.

**The cost.** About 60 bytes more for each cached log. An ended answer whose decode is replaced under another name has only its gateway's copy, since no request is left to swap its owner.
