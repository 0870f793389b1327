# A cancel that missed later choices

**Found by** an independent check of IDs.

**How it showed.** A request with `n` of 3 was cancelled, and retried 40 s later. After the cancel's minute the same body got an error, or a new first choice beside two of the cancelled answer.

**The cause.** Each choice has a record, and a cancel marked only the first. The retry that was told of it renewed the others.

**The fix.** The table works out their keys from the first's body, and cancels them too. A retry that was refused unread keeps them in the same way.

**The tests.** `a_retry_of_a_cancelled_answer_keeps_none_of_its_choices` and `retries_that_end_before_they_are_parsed_keep_every_choice`.

**The cost.** A hash for each cancel. Each choice counts towards its tenant's quota of cancels.
