# A holder that outlived its log

**Found by** a tester.

**How it showed.** With vLLM and no fault, a request met its deadline before its first token. So did a retry at a second gateway, 45 s later. From 61 s after the first, every retry got `unavailable`, though the ID had never had a token.

**The cause.** An ID is sampled only once each of its holders has shown that it made no token, and the proof is that gateway's empty log. The second try gave the ID and all of its holders a new minute at the homes, but the first gateway dropped its log after its own.

**The fix.** An empty log gets a new minute whenever another gateway asks for the turn, and when it gives the turn back (`retry_cache.rs`). So it lasts as long as its ID.
An empty log cannot become false: any later request at that gateway takes it out of the cache first. No rule for who may sample has changed.

**The tests.** In `cargo test -p baton-sim --test sampling`: `tries_that_had_no_token_do_not_stand_in_the_way_of_a_later_one`.
Two more check that no ID gets a second sample: `nor_do_they_speak_for_a_gateway_that_had_tokens` and `however_slowly_clients_retry_an_id_has_one_answer`.

**The cost.** An empty log stays in the cache for as long as its ID is retried.

## What is left

The proof is lost when its gateway restarts, even after a drain, as the same tester found. Retries then get `unavailable` until the ID's minute is over, [and no longer](an-id-that-refusals-kept-alive.md).
The expected failure is `an_id_that_had_no_token_is_served_after_its_gateway_has_drained`. Two fixes were worked through, and neither was built:

- **Forget an ID that had no token.** Another body would then be served within its minute.
- **Tell the homes that the holder had no token.** They name a holder by its gateway, and not by its life, and a handover names only one holder of each ID. Word from one life could arrive late, or alone, and speak for the next, which may have made tokens.
  Homes would have to record lives, and the model check knows nothing of holders. A mistake there is a second sample, and the bug is an error for a minute.
