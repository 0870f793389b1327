# Lost streams starved behind long ones that fitted nowhere

**Found by** a review of the design, and then shown by an independent check.

**How it showed.** A decode with 24 streams of 120,000 tokens and 40 short ones died. Most short ones had no token for as long as they were watched, though they had room.

**The cause.** Waiting requests were reviewed oldest first. Each refused try of a long one cost 30 of a tick's 128 moves, so the same few had them all.

**The fix.** Admitted requests are reviewed before new ones, and each try sends a request to the back. A backoff by cost was not needed beside that.

**The test.** `cargo test -p baton-sim get_their_turn`. They paused for all 20 s before.

**The cost.** The oldest stream no longer has the first claim on room that comes free.
