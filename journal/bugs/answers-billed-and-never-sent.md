# Answers were billed and never sent

**Found by** an independent check of the usage log.

**How it showed.** An unstreamed answer that a cancel cut off was billed about 10,000 tokens. A gateway that woke without its lease logged whole answers as `ok`, though their clients got no byte.

**The cause.** Tokens were counted as they were rendered, piece by piece, whatever became of the bytes.

**The fix.** Rendering leaves a receipt with the socket, which counts it after its next write, and voids it at the fence. A whole answer leaves one only with its last piece. Looking at the fence before rendering was simpler, but a pause can fall between that look and the write.

**The test.** `a_whole_answer_that_a_cancel_cuts_off_is_not_billed` and `a_token_that_is_rendered_as_the_lease_runs_out_is_not_billed`.

**The cost.** A few uncontended locks for each event, with a usage log. A client can read most of an unstreamed answer of over 64 KiB and cut it off unbilled, as the manual's rule implies.
