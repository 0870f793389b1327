# ID table: a retry of scored prompts got `unavailable` for good ("a frame of ... bytes is over the limit")

**Found by** an independent check of the ID table, on real processes with no fault. A review had found that no sender checks a frame's size.

**How it showed.** A list of 64 prompts with `echo` and `logprobs` got its 200, and every retry got `unavailable`. That gateway dropped its link to the leader about six times a second.

**The cause.** A read from the first token adds its prompt's scores, up to 1 MiB, and the reply's budget did not count them. One call has all choices' reads, so its reply passed the 8 MiB of a frame. Only the reader checked that, by dropping the link with all else that it carried, and it then asked the same again.

**The fix.** A replica counts every encoded byte of a reply. Once that has 2 MiB, a read that needs scores gets only its summary, as from a replica that lags, and its gateway asks again. So no message changes, and a gateway of 0.2.0 reads such answers too.

A sender now refuses any message that is too large for a frame, logs it, and counts it in `baton_oversized_messages_total`. The link goes on.

**What was not done.** The sender's check was to replace the bounds on a rendered schema, on images, on a log with log-probabilities and on a prompt's scores. They stay. Each gives a 400 or 413 before the answer begins, where the sender would find out only at a move or an adoption, in mid-answer. They also bound what each choice makes a decode or a table's entry hold. So no request reaches the sender's check, and its caller is not told: the message is lost, and that attempt times out.

**Its cost.** A replica encodes each piece's summary twice. Scores are read at about 2 MiB a round trip.

**The tests.** `many_scored_prompts_are_read_in_replies_that_fit_a_frame` and `a_message_that_is_too_large_fails_alone`.
