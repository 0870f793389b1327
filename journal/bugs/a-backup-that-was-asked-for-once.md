# A backup that was asked for once, and only where it should have been

**Found by** an independent check of zones. A review of the design found two more ways by reading.

**How it showed.** A zone was killed, and the holder of its backups stalled for 1.5 s. 10 of 30 streams failed on every resume. A gateway that had started after the loss found no backup at all.

**The cause.** A recall was sent once, to the holders that today's list gave for the lost gateway. Silence counted as "none", as did the reply of a holder that had used up a tick's budget for long logs. A gateway that had left the list had no holders, and new gateways displaced the real one.

**The fix.** A search asks the likely holders, and then every gateway outside the lost zone. Only a reply takes one off its list, and a busy one says that it has put the call off. A gateway remembers where a lost one's last backup was found. The fake model's answer is generated again meanwhile.
A sampled answer is called lost, with "Ask again with a new ID", only after two rounds in which every source has denied it.

**The other option** was to name the holders in the table's owner. A holder changes with no swap, so that list would go stale, and a swap for each change would stop a sampled stream while the table is silent. An ID that the table never heard of would have no list either.

**The test.** `cargo test -p baton-sim -- holder_that_is_late never_saw_the_lost_one have_joined_since`. All four failed before. The reply that puts a call off has no test of its own.

**The cost.** An answer that has no backup costs a call to every gateway outside its zone, if it is sampled or over 48 tokens are missing. A gateway makes at most 256 such calls in a tick. A sampled answer whose likely holder is silent gets its error after about 3 s, and not 1.
