# A refused retry let its ID expire

**Found by** an independent check of zones.

**How it showed.** A rolling restart lost a sampled answer. Its client retried every 3 s, was refused, and after 61 s got another text with status 200.

**The cause.** Only a connection that was served renewed its ID. That was the fix of [an earlier bug](an-id-that-refusals-kept-alive.md), and it went too far.

**The fix.** The table renews an ID that has an owner whenever a hold with its body closes. The gateway also marks such a hold as kept, for earlier replicas and for a new table. Marking it only there would miss a retry that is refused before the table answers. The earlier bug stays away: an ID with no owner is not renewed, nor does another body renew one, and a lost answer's error says to use a new ID.

**The test.** `an_id_whose_answer_is_lost_gets_no_other_while_its_client_retries`. The earlier bug's test demanded this one, and became `an_id_whose_answer_is_lost_is_free_a_minute_after_its_last_retry`.

**The cost.** A client that ignores the advice is refused for as long as it retries.
