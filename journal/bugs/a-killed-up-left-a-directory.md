# A killed `baton up` left a directory in /dev/shm

**The cause.** It made one for its replicas' proofs, and SIGKILL runs no destructor.

**The fix.** Each proof is a file with no name, from `memfd_create`, which the replica opens through `/proc`. A replica takes a file in place of a directory only if it has no name, so a mistyped `--run-dir` overwrites nothing.
Removing old directories at the next start was the other way. It would have needed a lock, and would still have left the last one.

**The test.** `however_up_ends_it_leaves_no_process_even_a_frozen_one`.
