# A rival that left no name gave an answer two endings

**Found by** the simulator, as what [two](a-rival-that-was-on-no-roster.md) [fixes](a-swap-that-won-against-nobody.md) had left.

**How it showed.** One ID had two endings when a gateway started, took an answer over and died with the table, all within 3 s. So it did when the first gateway was paused while its rival, its decode and the table all died.

**The cause.** In the first case the roster was fresh, and lacked the rival. In the second no word of the rival survived, and silence counted as "no rival".

**The fix.** A gateway that asks another for a log gives its lease, which joins the roster. A rival that is known only from the decode may be anybody, so the roster does not clear it.
And a gateway that was paused as the table went assumes a rival, if a gateway may have been lost too and its decode cannot vouch for it. A pause is just what makes clients resume elsewhere.

**A wrong guess.** A gateway's start first counted as a pause. Fresh seeds then showed an older bug: an answer in doubt that had its whole log waited for ever to leave a holder that had restarted, since it has no stream to echo behind. It now waits for about two minutes, and then ends with an error (`an_ended_answer_does_not_wait_for_ever_for_a_proof_that_no_stream_can_give`).

**The tests.** `a_stream_has_one_ending_though_a_rival_and_the_table_came_and_went_in_three_seconds` and `a_stream_does_not_go_on_once_its_rival_has_died_with_the_table_and_the_decode`.

**The cost.** A sampled answer ends with an error in two more cases, though it may have had no other ending. A duplicate took its parked log just before the table was lost. Or its gateway was paused as the table was lost, and its decode is lost too.

**What is left, and why.** A gateway that runs, and loses its decode, the table and another gateway at once, sees the same whether they died then, or it was cut off and they died a moment later. In that moment the other gateway can have taken the answer over, and every process that knew is dead.
A rule that ends `a_stream_that_was_cut_off_does_not_go_on_once_every_witness_of_its_rival_has_died` so ends every stream of every such loss, as in `a_stream_with_no_rival_outlives_the_table_its_decode_and_another_gateway_together`.
A rival could wait for the first gateway's word, but then no answer would outlive a lost gateway. Nor can the decode say that a rival has moved a stream: one that loses its link and moves looks like one that died.
