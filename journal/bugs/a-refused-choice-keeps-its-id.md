# A request whose later choice is refused keeps its ID

**Found by** an independent check of sampled answers. It is still open.

**How it showed.** With room for 8 streams, `n: 12` got 429. Two seconds later its ID got `conflict` with `n: 1`, five times of five.

**The cause.** Choice 0 holds the ID. It is admitted, and swaps, before another choice is refused.

**What a fix needs.** None has been tried. The refusal must reach choice 0's request, so that it closes as one that was turned away. It has no test yet, since the simulator has no choices.
