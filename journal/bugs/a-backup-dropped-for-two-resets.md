# A backup that was dropped for two resets

**Found by** the simulator's seed 501041002207.

**How it showed.** Damaged frames ended a gateway's links to both of its possible holders within 20 ms. Its zone died 0.1 s later, and its sampled answers were lost, though both holders had been well all along.

**The cause.** A holder whose link broke counted as out of reach until it was asked again, 250 ms later. With none left, each stream swapped to a version with no backup.

**The fix.** A holder that was willing until its link broke is dialled again at once, and tokens wait for that. Only the failure of that dial shows that it is gone.

**The test.** `a_stream_keeps_a_backup_though_its_links_to_every_holder_are_reset`.

**The cost.** If the last holder's link is reset and it then falls silent, a stream pauses for 0.3 s more.
