# The test of a prefill's slow copy needed a slow machine

**Found by** `test_a_slow_copy_is_made_once_and_its_request_is_served[prefill]`, which failed in 3 runs of 3 on a faster machine, and so did 4f8149b0, in its one run.

**The cause.** An engine has hung once it is 2 s overdue with no progress, and a prefill is due after three times its prompt's passes. The test made each block take 3 s, and a worker looks for progress every 0.5 s.
So it passed only where 290 tokens took over half a second to compute. Elsewhere it demanded that a silence of over 2 s be no hang.

**The change.** A block takes 1 s, as in the same test of a decode. There are 30 of them, so the copy takes as long as before. With ten, it was seen to fail if progress is not reported.
Waiting longer for a prompt's last chunk would have delayed the notice of every frozen prefill, and nothing tells a first slow block from a hang.
