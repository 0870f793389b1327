# A stuck disk stopped `baton up` from restarting nodes

**Found by** an independent check of the operator's tools.

**How it showed.** With the file system of `--state-dir` frozen, a killed decode was not restarted until the thaw.

**The cause.** The one thread that starts nodes also wrote `last-run` four times a second, and `fleet.json` after each restart.

**The fix.** Both are written on other threads, one write of each at a time. Only `last-run`'s first write is waited for, since no ID may be served before it. At the end, the nodes are stopped before that file is touched.

**The test.** `nodes_are_restarted_while_the_state_directory_is_stuck`, with a pipe in each file's place.

**What is left.** `baton up` itself cannot start or exit until the disk answers, and a gateway that restarts must be able to read its list.

**The cost.** None is known.
