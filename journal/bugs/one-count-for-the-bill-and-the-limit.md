# One count for the bill and the limit

**Found by** a review of [the first fix](the-limit-and-the-bill-are-two-counts.md), which had left two counts.

**How it showed.** A client took one byte of an unstreamed answer and hung up. Its tenant was refused for a minute, for up to 64 KiB that were never sent.

**The cause.** The bill counted receipts, which the socket confirms. The limit had a count of its own, which moved when a piece was rendered.

**The fix.** That second count is gone. Each connection has one tally, which only receipts advance ([`receipt.rs`](../../crates/openai/src/receipt.rs)). It passes each complete event to the usage log, and when its last receipt has gone, it tells the limit where it ended.
That is later than the client's close, so the state machine hears of the two apart. The limit still sets tokens aside before they are written, since it must decide first.

**Where they still differ, on purpose.** An event or an unstreamed answer that is cut off is not billed. Three rules were weighed for the part of it that was written.

| Rule | Why not, or why |
|---|---|
| Bill it | A client would pay for broken JSON, which the manual rules out |
| Count it in neither | A client that left the last byte in its HTTP/2 window would pass any limit |
| Count it against the limit alone, by its share of the bytes | Chosen. The first 32 bytes hold no text, and count for nothing |

**The tests.** `a_whole_answer_that_is_cut_off_after_one_byte_counts_no_more_than_in_the_bill` was an expected failure. `the_prompt_of_a_short_answer_counts_once_its_text_may_have_been_read` guards the other side.
So should `…cut_off_just_before_its_end_still_counts` have, but its client gave its window back and so read everything. It now gives none.

**The cost.** A limited tenant's events now have receipts with no usage log too: a small allocation and a few uncontended locks each. That was not timed.

**A killed gateway's last 10 s** stay unbilled if nobody resumes. Only that process knew what it had written. To log tokens before they are written would bill some that never were, and to log each afterwards leaves a smaller gap for 300 times the lines.
Counts in a mapped file would outlast a kill, though not a loss of power. That needs a second stored format and someone to recover it, and was not built.
