# An admitted prompt failed behind another tenant's lost stream

**Found by** an independent check of long contexts.

**How it showed.** A prompt needed under 1 s more when another tenant's decode was killed. That stream's 10 s of passes all went first, and the prompt got `unavailable`.

**The cause.** A stream in mid-answer is due at once, and nothing asked what it did to the prompts behind it.

**The fix.** `Queue::place` puts a stream behind any prompt that would be in time without it, and would be failed for waiting. The stream only pauses. It is still admitted by its own deadline, so new prompts cannot keep it out. Both engines' workers use this.

**The test.** `cargo test -p baton-sim not_failed_behind`. It failed before.

**The cost.** The stream pauses for the rest of that prompt's passes too.
