# A late 200 lost its minute

**Found by** a review of the promises, which saw that C3 had been reworded and its expected failure deleted.

**How it showed.** A gateway that was paused just before it wrote a cancel's 200, and could do nothing after, left the ID barred for under 60 s from that 200.

**The cause.** The minute began when the table recorded the cancel. [No look at the clock can be made together with a write](a-200-that-had-waited.md).

**The fix.** A cancel has a number, and the table keeps its record until a renewal reports that number, or for a minute after the lease ends. A late write cancels again before it is reported. These are the table's fourth rules. The report rides on a renewal, since replicas of the last release cannot read a new command.

**The test.** `a_late_200_has_its_minute_though_its_gateway_can_do_nothing_after_the_write`, restored, and `crates/ids/tests/table/answers.rs`.

**The cost.** One more command for each confirmed cancel, and at most one for each round trip to the table. If its gateway is lost before its report, the ID stays barred for up to a lease more.
