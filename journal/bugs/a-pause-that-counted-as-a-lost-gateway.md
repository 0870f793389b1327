# A pause that counted as a lost gateway

**Found by** the simulator's seeds 12061000553, 12061001245, 12061001628 and 16061000252, just after the fix that caused it.

**How it showed.** A gateway was paused for 4 s, while the table and its decode were lost. It then ended its sampled answers for good, even as the only gateway of its fleet.

**The cause.** A paused gateway doubts its answers if another was lost with the table. But a roster that is over 3 s old counted as such a loss, and after a pause it always is.

**The fix.** With no sign of a rival, only the loss of a gateway that it knew counts.

**The test.** `a_sampled_answer_outlives_its_decode_and_the_table_while_its_gateway_is_paused`.

**The cost.** A gateway that starts during the pause, takes an answer over, and dies with both the table and the decode can give it a second ending again. That is a known issue.
The paused gateway hears the same in both runs. The loss showed in 4 of 6,000 seeds, and the second ending in none.
