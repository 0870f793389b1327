# A drain took its IDs with it

**Found by** an independent check of operations.

**How it showed.** Sampled answers ended at a gateway, which then drained and restarted. Two of three replicas were killed and restarted. After the new table's 61 s, 6 of 6 retries got another text and a second bill, and 6 of 6 resumes failed. The decode had every log.

**The cause.** Only its own gateway restores an ID that has been closed, and a log is found only through the table.

**The fix.** Before it gives its lease back, a gateway sends its sampled answers' records and its tombstones to the table, newest first. The table passes each to another gateway, which restores it as its own (`client/legacy.rs`).

A second check drained a gateway while the table had no majority, and nothing was handed on. So a drain now waits for a table that has another gateway, as it does for a last copy of a log (`a_drain_waits_for_a_table_that_can_hand_its_answers_on`). That can add a minute to it. If the table is away for longer, the answers are still lost (`an_answer_outlives_a_gateway_that_leaves_during_an_outage_of_the_table`). To hand them straight to a peer would mend that, and has not been built.

That check then drained a gateway that had only inherited answers, and it did not wait, since it had no log. Now any sampled record in its minute counts (`so_does_the_drain_of_a_gateway_that_has_only_inherited_answers`).
So such a drain takes a minute if the replicas stop with it, where it took 3 s.
It also killed a gateway just before another drained. The table still chose it as an heir for 3 s, and no heir acknowledges. That is open: `an_answer_is_not_handed_on_to_a_gateway_that_has_just_died`.

**Options.** To ask every decode about each ID that a new table refuses would cover a crash too. But an old log on a decode proves nothing about who went on from it, so it could give a second ending.
The table's sweep could hand on the records of any lease that has ended. That takes up to 8 s, and a field in every record. It is the lead for what is left.

**The test.** `an_answer_outlives_a_rolling_restart_of_gateways_and_then_the_table`.

**The cost.** One command for each sampled answer of a drain's last minute, and up to 1 s more for its exit. What does not fit in that second is not handed on: a check with 40,000 choices and 10 ms between zones lost the oldest third. Answers in their grace could even go before newer ones, and no longer do (`an_answer_in_its_minute_is_handed_on_before_one_in_its_grace`). To begin with the drain, and not at its end, would mend the rest (`a_drain_hands_on_more_answers_than_fit_in_a_second`). The others' memory of IDs grows by as much, within its limit.

**What is left.** A gateway that is killed, or has no other, hands nothing on: `an_answer_outlives_a_crash_of_its_gateway_and_then_the_table`. Nor are the fake model's answers handed on, since their text is the same. So those can be billed twice.
