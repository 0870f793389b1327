# A running answer was treated as a new request

**Found by** an independent check of clients' histories.

**How it showed.** In overload, a duplicate at another gateway read one event and hung up. The first connection then had no token for 40 s, while 1,000 new requests were served. And 12 of 12 resumes got `busy` just after their gateway's drain had timed out.

**The cause.** A detached stream was given the priority of a new request, but could not be refused. And a decode took a stream that a live gateway had ended for one whose client had left.

**The fix.** Priority never goes down. A gateway that ends a stream with an error which invites a resume sends `Keep`, and a decode reports a kept log as an orphan. No new message was needed.

**The test.** `cargo test -p baton-sim -- a_duplicate_has_detached its_gateway_ended`. Both failed before. The first replaces a test that asserted the lower priority.

**The cost.** With the fake model, a duplicate at each gateway can add a stream that admission never saw. [That once got a bystander refused](../streams-that-outlive-their-gateway.md). Workers now take such room back from a tenant over its share, as `duplicates_take_no_room_from_a_modest_tenant` shows.
