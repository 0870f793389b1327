# An answer that had been cancelled or replaced came back

**Found by** an independent check of [the grace period](an-answer-expires-while-the-table-is-away.md), and what [its first fixes](grace-that-kept-too-much.md) left.

**How it showed.** After a cancel's minute and the loss of the table, the same ID and body got the cancelled answer. And a request with `n` over 1 got a new first choice with the later choices of an earlier answer.

**The cause.** A gateway restores its answers in their grace, and may never have heard that one had ended. The later choices have records of their own, which a request that got `conflict` opened, and so renewed.

**The fix.** When a sampled answer is cancelled, or a request takes its ID, the table gives its tombstone to that gateway and to the owner (`table/tombstones.rs`). A tombstone is kept and restored like an answer, under a key made from the ID and the answer's first stream.
All choices are buried together, and a `conflict` discards the later choices of its own body. That replaces the message that told only the owner of a cancel.

It also mends a case that nobody had reported. If two answers to one ID were both in their grace, a new table could keep the earlier, and the later one's client got another text.

**Options.**

| | |
|---|---|
| Restore every cancel past its minute | It would need a time, to spare a later answer. A flood of cancels of unknown IDs would also push answers out |
| Forget later choices only when another body takes the ID | The first choice may have expired by then, while an upload has kept the others |
| Each later choice names its first | That takes 17 bytes more in each ID, and the first may not have been restored yet |

**The tests.** `a_cancelled_answer_is_not_restored_by_a_gateway_that_missed_the_cancel`, `a_conflict_does_not_keep_the_later_choices_of_an_earlier_answer`, `a_conflict_ends_the_later_choices_that_an_upload_has_kept` and `a_new_table_gets_the_latest_of_an_ids_answers`.

**The cost.** For each buried choice, two messages and a record at two gateways. One more lookup for each open, and a hash for each retry of a sampled answer. None was measured.

**What is left.** If the table and the cancel's gateway are both lost, and the owner was cut off, no process knows of the cancel. The owner sees just what it would if its client were still retrying, and that answer must be kept: `a_cancelled_answer_is_not_restored_once_all_who_knew_of_the_cancel_are_lost`.
