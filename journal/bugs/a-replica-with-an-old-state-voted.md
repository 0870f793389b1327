# A replica with an old state voted

**Found by** a review, and then reproduced in the replicas' simulation, by replaying a prefix of a replica's inputs.

**How it showed.** A committed entry changed, or the replica died in the library's `commit_to`.

**The cause.** A new Raft ID for each start does not help a process that is restored from a snapshot of its machine.

**The fix.** Each message bears one more than the highest count that its sender has had from its receiver. A count that skips ahead proves that the receiver has forgotten something, so it starts over before it reads the message. Raft's messages with a count that has gone back are dropped. A plain counter of sent messages would catch up while its replica was cut off.
A peer that never met the later state cannot tell it from a pause, in which the two must go on. No fix exists for that, and it is a known issue.

**Why not.** Take replicas A, B and C, with C cut off. In one history B is paused, and A dies. In another B is copied at that instant, commits a cancel with A, and is put back to the copy as A dies. B and C then have the same memory and get the same messages in both.
In the first they are a majority that has lost nothing, and must go on. So they go on in the second. B's clock has not jumped, since it was restored too, and a wall clock jumps after a pause as well.
Only a witness from outside can tell: the cancel's gateway, which may be gone too, or the hypervisor's generation ID, which a process cannot rely on having. Neither was built.

**The test.** `a_replica_with_an_old_state_does_not_vote_for_one_that_lacks_a_commit` and `a_leader_or_a_follower_with_a_state_of_any_age_catches_up`. It was not tried on real machines.

**The cost.** About 15 bytes a message.
