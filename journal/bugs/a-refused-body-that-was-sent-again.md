# A refused body that was sent again took its ID

**How it showed.** A retry got `expired` just after its ID's minute, though no other body had been served.

**The cause.** Another body had been refused within that minute, while its gateway was cut off. The gateway sent that open again afterwards. It left the body out only once the open was 5 s old.

**The fix.** It leaves the body out as soon as nobody waits for the outcome. That replaces the 5 s.

**The test.** `a_body_that_is_refused_within_an_ids_minute_and_sent_again_after_it_takes_nothing`, which failed before.
