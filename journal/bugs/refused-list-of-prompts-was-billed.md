# A list of prompts that was only refused was billed, and used up its tenant's limit

**Found by** an independent check of answers and bills, on real processes.

**How it showed.** A client that never had a 200 was billed 20,000 prompt tokens, after a timeout, a `busy` and a killed gateway.

**The cause.** A choice whose sibling was refused was closed as if all of it had been written. Its tenant's limit then told the table so, and the table kept one number for what a limit had counted and for what a dead gateway had to bill.

**The fix.** Such a choice is closed with nothing written. The table keeps the limit's count apart, and bills only what a connection's usage meter has reported with an append. So an unstreamed answer that is cut off, which a limit counts, is not billed either.

**Its cost.** Four bytes in each record, and the table's rules 4.

**The tests.** `a_choice_whose_sibling_is_refused_counts_against_no_limit` and `what_only_a_limit_has_counted_is_not_billed`.
