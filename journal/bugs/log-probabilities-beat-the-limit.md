# Log-probabilities let a client beat its limit of tokens

**Found by** an independent check of the change to one count for the bill and the limit, whose regression it was.

**How it showed.** A tenant with 2,000 tokens a minute asked for whole answers with log-probabilities, and hung up once it had the content. It got 21,500 tokens in 20 s.

**The cause.** The written part of a piece counted its tokens in proportion to its bytes. But the text is the first 2% of such an answer.

**The fix.** With log-probabilities, each written byte counts as a token, up to all of the piece's.

**The cost.** Such a client that hangs up within the text is counted for up to all of that piece, which is at most 64 KiB.

**The test.** `text_that_comes_before_its_log_probabilities_counts_in_full`, and the finder's script.
