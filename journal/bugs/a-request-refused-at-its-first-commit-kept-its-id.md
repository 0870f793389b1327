# A request that was refused at its first commit kept its ID

**Found by** `tools/check`, once in `lost-majority` with seed 640118, and once in `rejoining` with seed 871203.

**How it showed.** A majority of the replicas was killed 41 ms after a request came. It got `unavailable` and no token. One second later, and again 15 s later, another body with its ID got `conflict`. R5 says that a refused request leaves its ID unknown.

**The cause.** The table had granted the ID, and had not answered the first append. An append counted as admission as soon as it was made, since it might win. So the gateway closed the ID as admitted. A stall of 75 ms is enough, so starved replicas can do it too.
That may have been the one break of R5 in `partitions`, whose record is lost.

**Why it stayed open at first.** A duplicate at another gateway may have read what the append won, and to free the ID under that could give it two texts. The table has since learnt to keep any answer that a second hold has joined.

**The fix.** A token can have reached a client only if its gateway has heard of it. So a hold counts as admitted from the first commit that it hears of, or the first read that finds a log. The table's rules are unchanged.

| Option | Why not |
|---|---|
| Withdraw the ID when a request with no token is refused | A hold can outlast a request, so an earlier one may have delivered tokens |
| Count only commits | A hold can read its own tokens, whose commit came after their run had ended. Delivering those and then freeing the ID would allow a second text |

**The tests.** `a_request_that_is_refused_at_its_first_commit_leaves_its_id_unknown` was expected to fail, and passes. `a_commit_that_went_unheard_keeps_its_id_only_if_the_hold_has_read_it` covers the second option.
