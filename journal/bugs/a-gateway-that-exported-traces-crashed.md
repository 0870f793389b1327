# A gateway that exported traces crashed

**Found by** [an eighth of the target](../an-eighth-with-a-stable-grid.md), before any release had it. Of 15 gateways, four exited in seven minutes, and six more after their upgrade.

**The cause**, read from the stack and the code. A trace's beginning is read on the client's thread. The main thread reads its own time before it takes the posted events, and may stall between the two. A trace then began after its first event, and subtracting the two panicked.

**The fix.** A trace begins no later than the time that the main thread has read, and the exporter cannot panic on the order of two times.

**The test** is `a_trace_begins_no_later_than_its_first_event`.
