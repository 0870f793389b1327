# Keeping a crowded gateway quick to cancel

Every promise but P2 held at full size on the first try. P2 broke three times, each time because a gateway's
one thread, or its machine, had too much to do. [The runs](../docs/scale.md#every-attempt) have the figures.

**With no fault, 3 cancels took up to 232 ms.** All were in second 62, on two machines. Just then each gateway's
hash table of IDs was due to double, and a later run had a slow cancel there too. We did not profile it. The table is now
a tree, which never stops to grow. The wait for a silent gateway also went from 130 ms and a tick to exactly 110 ms.
Less would refuse every cancel on a network with 50 ms of delay each way.

**With a tenth of the machines cut off, cancels took up to 529 ms.** A gateway lost hundreds of links at once,
looked through its 6,000 requests for each, and then tried to route them all on every tick. Now links that go
together cost one look, and 128 requests move in a tick. The same cut then gave 125 and 127 ms, though with 102 gateways
and not 60, so not all of that is the fix.

**In a surge, 29 cancels took up to 316 ms.** Admission asked only whether workers had room, and never whether the
gateway had. A fixed cap on streams would be wrong on any other processor, so a gateway measures how late its ticks are.
Above 15 ms, with 2,000 requests open, it answers busy. The next run had 3 late, up to 293 ms. That is one run each, so
the gain may be chance, and P2 is still broken there. On 258 cores, with machines 95% busy, 0.2% of requests got busy.

**Not built:** moving a stream after 250 ms of silence, to ride out the network's stalls. The new path is too likely
to be stalled as well, and every short stall would become thousands of prefills.

**Wrong guess:** that a tenth of the fleet would predict the whole. A tenth scored 96% and a quarter 98% before the whole scored 99.6%,
because one stalled path is a large share of a small fleet.
