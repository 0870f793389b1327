# A request that had long been refused took an ID

**Found by** an independent check of sampled answers.

**How it showed.** A gateway was cut off from the table for 10 s, from 55 s into an ID's minute. It refused another body with that ID. Afterwards 9 of 9 retries of the first body got another text and a second bill, and 9 of 9 resumes failed.

**The cause.** The refused request's open stayed in its gateway's session, and was applied after the minute. It took the ID from the answer in its grace, and the close that followed could not undo that.

**The fix.** An open that has waited for 0.5 s, in its gateway or on its way, is marked as late. Its request was refused after 150 ms. A late open takes an ID from no answer. With the answer's own body it still renews it.

**Options.** To drop late opens would lose that renewal. To let a close undo the open would need two answers in one record.

**The test.** `another_body_that_was_refused_within_the_minute_does_not_take_the_id_later`.

**The cost.** None that a client sees.
