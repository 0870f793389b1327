# A request whose later choice is refused keeps its ID

**Found by** an independent check of sampled answers.

**How it showed.** With room for 8 streams, `n: 12` got 429. Two seconds later its ID got `conflict` with `n: 1`, five times of five.

**The cause.** Choice 0 holds the ID. It is admitted, and swaps, before another choice is refused.

**The fix.** A refused request withdraws its choices. [That entry](conflict-with-a-request-that-was-refused.md) has the tests and the cost.
