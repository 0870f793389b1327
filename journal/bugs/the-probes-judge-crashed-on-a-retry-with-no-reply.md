# The probes' judge crashed on a retry with no reply

**Found by** an independent check.

**How it showed.** `tools/check/run flipped-pools` ended with an `AttributeError` and no verdict, and the checks after it did not run.
So could any probe that kills a gateway. CI runs none of those.

**The cause.** To judge `expired`, it read the headers of every connection with the same ID. One that broke before its status line has none.

**The fix.** Only a connection that got a reply can be unlogged. No excuse has changed.

**The test.** `tools/check/run full-drain` puts such a retry into its record, and the judge must name it.

**The cost.** None.
