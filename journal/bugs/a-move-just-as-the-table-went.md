# A move just as the table went

**Found by** the simulator's scripted faults.

**How it showed.** A decode paused for a second, just after the table was lost. Its stream waited for the table, and failed after 65 s.

**The cause.** Heartbeats show a lost table only after half a second. Meanwhile the stream began elsewhere, and sent its swap. The table may have applied that, so neither stream may deliver.

**The fix.** The new stream's first tokens wait until the table has answered a renewal that was sent after they came. If it does not, they are dropped, and the stream stays at home.

**A wrong guess.** The first version also dropped them if the new stream was preempted meanwhile. In seed 1000000000082 a stream then made one token again and again, and starved another. A failure now takes them first.

**The test.** `a_stream_outlives_a_pause_of_its_decode_just_as_the_table_goes`.

**The cost.** A stream that is computed again waits for one more round trip to the table, and one or two ticks of 20 ms.

**Still open.** The table can go between that answer and the swap's. A gateway cannot tell a lost swap from a lost reply, so no further question closes that gap: `a_stream_outlives_a_table_that_goes_during_its_swap`.
A live migration does not wait, since its stream would stutter.
