# A prompt that nobody had sent was billed as cached

**Found by** an independent check, which dropped all that a prefill worker sent for a second.

**How it showed.** A new prompt of 1,200 tokens was reported, and billed, as wholly cached. It was no leak: the pages were its own first attempt's.

**The cause.** `cached_tokens` is [the least that any attempt has found](../cached-tokens-after-a-retry.md), but an attempt counted only once its worker had said what it found. That reply was lost, and the worker computed the prompt all the same.

**The fix.** An attempt counts from when it is sent. Until its worker is heard, it is taken to have found only what an earlier request is known to have sent: the pages that its decode held, or an earlier turn that came through this gateway. A refusal takes it back.
So a prompt whose first prefill worker dies unheard may be billed as less cached than it was, and is never billed as more.
