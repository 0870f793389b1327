# A new leader left its followers behind

**Found by** seed 8 of the replicas' simulation, once [any replica could give a copy](../id-table-snapshots.md).

**How it showed.** All five replicas were up and had a leader, and nothing was ever committed again.

**The cause.** Three had taken their copies from a follower that knew of a commit which the new leader did not. The leader went on only with a copy that was within what it knew to be committed, and it could commit nothing without them.

**The fix.** It goes on with any copy that is within its log.

**The test.** `a_leader_goes_on_with_a_follower_whose_copy_is_past_the_last_commit_that_it_knows_of`.
