# A slow reader's last tokens were not billed

**Found by** the outside check's `sampled-backups`, with seed 640117. [The receipts](answers-billed-behind-an-http2-window.md) had caused it, so no release had it.

**How it showed.** An HTTP/1.1 client stopped reading, and later got 342 tokens and an error. Its last line had 311. Eight clients that were cancelled in such a pause each got 179 tokens, and were billed 123.

**The cause.** A token that finds the socket full waits outside hyper, and hands over its receipt when it is written. Hyper buffers the next ones, which hand theirs over at once. So the earliest came last, and set the count back. An answer that succeeds has a last receipt, which hid that.

**A wrong guess** was that an error drops the receipt of the tokens beside it. No piece has both.

**The fix.** The count only rises.

**The test.** `a_receipt_that_comes_after_a_later_one_takes_no_token_off_the_bill`.

**The cost.** None.
