# A request that was deaf while it waited

**How it showed.** A large request waited for its turn at the parser, and its cancel got 200. It ended only seconds later, when it had been parsed.

**Cause.** A request could be cancelled only once the state machine had it, or while vLLM rendered it.

**Fix.** Whatever a request waits for between its body and its admission, after 20 ms it claims its ID and listens. That replaces the rule for a render.

**Test.** `cargo test --test end_to_end waits_to_be_parsed`.

**Cost.** A body that waits that long is hashed twice.

**Still open.** An independent check found that the 400 of a bad body can overtake the release of that claim, so that a mended body gets `conflict` at another gateway. On loopback the gap was 2 ms. A home does not confirm a release, so the 400 has nothing to wait for.
