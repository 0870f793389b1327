# A version that still ran, in other rows of the grid

**Found by** a review of the design, and then shown by an independent check.

**How it showed.** Late in an update of weights on 72 decodes, a stream lost its worker and ended with "The model has changed". Its resume at another gateway was served at once.

**The cause.** A gateway judged that from its own rows, and gave streams only to those.

**The fix.** When no neighbour has its engine, and some have another, [every listed worker is dialled](../../crates/gateway/src/router/survey.rs), within the budget for links. Any two with that engine may take the stream, also from a draining worker. The model counts as replaced only once all have answered or are dead.

**The other option** was to tell the client to resume elsewhere. It could not know where, and the stream would still have failed.

**The test.** `cargo test -p baton-sim wherever_in_a_grid`. It failed before.

**The cost.** A link to each worker for a moment. While one outside the rows is silent, an answer whose version has really gone fails after a minute, and not after 3 s.
