# A pair grants an ID once

**How it showed.** An independent check parted two gateways for three seconds. Each served the same ID with a body of its own, and afterwards neither could be retried.

**The cause.** So that the loss of one would cost nothing, each of a pair granted any ID alone.

**The fix.** Only an ID's first home grants it alone, and only once its partner has handed over to it as one of two. Either grants a resume, since `Last-Event-ID` shows that its body was granted before.
A resume that joins a duplicate's waiting claim brings that proof to it.

**The tests.** `cargo test -p baton-sim -- a_pair_that_is_parted either_of_a_pair and_does_so_beside_a_duplicate`, and the model check's `no_order_of_events_serves_one_id_with_two_bodies`.

**The cost.** While one of a pair is silent, half of the clients' own IDs get `busy`, as do their retries from the first token. Run three gateways.

**What is left.** A stream that is resumed alone at the second home, and runs on for over a minute while the first is cut off, is forgotten by the first. That one would then serve its ID with another body. To refuse the resume would cost more.
