# A voter split the next election

**Found by** seed 7700306298 of the simulator, at b867a9ef. It had been a known issue with no test.

**How it showed.** A partition left three replicas of five together, 5 to 10 ms apart. They held four elections in 380 ms, and none had a winner.

**The cause.** [After a split vote](votes-split-again-and-again.md), a candidate waited 25 ms longer for each ordinal. One that had only voted did not. So replica 1 stood again after 85 ms, and replica 3 after 80.
All three had to agree, so any two that stood together split the vote again.

**The fix.** Every replica that has voted waits so, whoever it voted for.

**What is left.** The first election can still split, and at those distances the second then ends about 200 ms after the leader's loss.

**The test.** `nor_do_they_split_again_among_three_replicas_of_five`.
