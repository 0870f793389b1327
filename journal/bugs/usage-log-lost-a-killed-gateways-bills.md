# Usage log: a killed gateway's delivered tokens were never billed, in four ways

**Found by** three independent checks on real processes, and by a comparison of the manual with the Helm chart.

| How it showed | The cause | The fix |
|---|---|---|
| 265 tokens were read and 1 was billed, beside a gateway with no `--usage-log` | The table gave a dead gateway's bills to whichever renewed next | A renewal says whether its gateway has a log. The bills stay in that lease until their lines are synced |
| Up to a third of the answers that ended just before a SIGKILL were billed 1 token of 300, or nothing if unstreamed | The close was committed in a millisecond, and the `end` line waited 50 ms, or for a stalled disk. Only an append told the table how far a client had been written, so a replay, an unstreamed answer and a late reader told it nothing | A close leaves the bill in the lease until a renewal says that it is logged. A place that no append will carry is sent by itself |
| An unlogged answer was billed 1 token of 1,184 | No table knows it, and its lines were 10 s apart | It gets a line wherever another answer would tell the table |
| The chart gave a gateway 330 s, where the manual asks for 620 s with a usage log | It left out the wait for the disk | It gives 620 s |

[The design](../bills-in-the-table.md) has the options and the cost.

**What is left.** A write to a client and its record cannot be one step, and the record comes second, so that nobody is billed for what was never sent. A kill between the two loses about 8 tokens of a stream, or an unstreamed answer that was written in the last few milliseconds.
A client that hangs up before the last byte of an unstreamed answer is still billed nothing, as the manual promises. To bill a part would bill one that had only filled its socket.

**The tests.** `one_gateway_is_given_what_a_dead_one_had_delivered` now begins with gateways that have no log. The others are `answers_that_have_ended_are_billed_though_their_gateway_dies_with_their_lines_unsynced`, `an_unlogged_answer_gets_usage_lines_as_it_goes_since_no_table_can_bill_it`, `a_gateway_has_the_time_to_drain_and_then_to_wait_for_its_usage_logs_disk`, and the rest of `crates/ids/tests/table/bills.rs`.
