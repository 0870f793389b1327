# One body's expired answer ended another body's request

**Found by** a seed that uses IDs again after their minute.

**How it showed.** Two bodies with one ID lay unread at a paused gateway. The first had had an answer, which was gone. Both got `expired`, though the second had never been sent before.

**The cause.** The gateway's client took `expired` for a refusal of the ID, as a cancel is, and so ended all who waited for it.

**The fix.** It refuses only that body, as a conflict does.

**Wrong guess.** We first had the table hold the ID after `expired`, as it does after a conflict. That takes room without asking for it, and the table's own tests failed.

**The test.** `an_answer_that_has_expired_keeps_no_other_body_from_its_id`.
