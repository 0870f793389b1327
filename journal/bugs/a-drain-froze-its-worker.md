# A drain froze a worker whose host memory was full

**Found by** a tester, with 1,500,000 host pages.

**How it showed.** Streams paused for 441 to 660 ms at SIGTERM.

**The cause.** The first request for names walked both tiers into a hash set, in one call on the worker's only thread.

**The fix.** A bookmark in the order of eviction lets each batch walk only what it lists. See [a hand-over in pieces](../a-hand-over-in-pieces.md).

**The test** is `each_batch_is_of_the_cache_as_it_is_then_and_a_second_copy_has_only_what_is_new`.
