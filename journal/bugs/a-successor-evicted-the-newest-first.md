# A successor evicted the newest conversations first

**Found by** a tester.

**How it showed.** After a hand-over and six new conversations, the three that had spoken last had no cached token, and the three oldest had all of theirs.

**The cause.** Batches come newest first, and each joined the newest end of the successor's order.

**The fix.** Each page goes in at a bookmark, behind those that came before it. With host memory, it leaves the pool once it is saved.

**The test** is `a_successor_evicts_the_oldest_conversations_first`.
