# A request that was refused at its swap kept its ID

**Found by** an independent check of clients' records, once, in `tools/check`'s `lost-majority` with seed 640118. It is open.

**How it showed.** Every replica was killed 24 ms after a request came. It got `unavailable` and no token. Eight seconds later, under a new table, another body with its ID got `conflict`. R5 says that a refused request leaves its ID unknown.

**The cause.** The table had granted the ID, and never answered the first swap. A swap counts as admission, since it may have won (`Client::swap`). So the gateway closes the ID as admitted, and restores it to a new table. The table need not be lost: a stall is enough.

**Why it stays.** The gateway could withdraw the ID, as it does for the choice of a refused request. But if the swap won, a duplicate at another gateway may have read that owner and taken the stream. To free the ID under such an answer could give it two texts, which is worse than a needless `conflict`. We did not show that a withdrawal is safe there, and built none.

**The test.** `a_request_that_is_refused_at_its_swap_leaves_its_id_unknown`, which is expected to fail. Its control stalls the table before the open.
