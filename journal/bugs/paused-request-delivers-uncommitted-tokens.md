# A request that was paused for memory delivered uncommitted tokens

**Found by** an independent check of the ID table, on real processes with one slow sync.

**How it showed.** One ID had two texts and two bills. A new request was paused for its gateway's memory before its open returned. A duplicate was served
at another gateway, and was then resumed at the first. The first connection got 200, with tokens that the table never had.

**The cause.** A new request's workers begin before its open returns. If the table's log was empty, the request became a follower and kept those tokens, since its next step
would begin a run. A paused follower takes no step. When it later read the other gateway's log, it read from the end of its own, and took all that came before for committed.

**The fix.** A follower's tokens come only from the table. An open that finds an empty log begins the run in the same event, and a request that is still following after its open drops
its attempt and its tokens. Every event of a follower asserts that it has neither.

**Its cost.** None that can be measured: one comparison in each event that is not a plain token. A paused request now commits the tokens that it has.

**What else was considered.** Dropping the tail only when a follower sees a longer log mends this path, and leaves a state that the next early return could misuse.

**The tests.** `a_request_that_is_paused_before_its_open_returns_delivers_only_what_is_committed` failed with "a token was delivered that the table does not have".
`whenever_memory_is_short_and_the_table_is_slow_each_id_has_one_answer` pauses requests at random. No simulated gateway had been both short of memory and slow to hear from the table.
