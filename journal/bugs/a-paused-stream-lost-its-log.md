# A paused stream lost its log

**Found by** independent checks of clients' histories and of a review's leads.

**How it showed.** A batch stream was paused for 70 s, and its gateway was killed. No node had its log. By reading, its backup had gone after 40 s, as had that of an ended answer with a slow reader.

**The cause.** Each kind of pause had its own path. Only that for a tenant's limit, and an ended answer, reminded the decode. Nothing reminded a holder.

**The fix.** One rule: an answer that has begun, and has no running stream, reminds both every 2 s. A holder that lacks the log then asks for it. The limit's own timer is gone.
A decode that drains or dies during the pause would take the log with it. So the gateway then gives the sealed log to another with the same weights, and names that one in the table.

**The test.** `cargo test -p baton-sim -- paused_for_minutes keeps_its_backup and_then_its_gateway`. All four failed before.

**The cost.** Two small messages every 2 s for each answer that waits, where some had one every 30 s. For up to 4 s after its decode has gone, and while only workers of 0e5492c2 are left, the log is at its gateway alone.
