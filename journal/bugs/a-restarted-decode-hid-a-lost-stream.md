# A restarted decode hid that its streams were lost

**Found by** independent checks of zones and of a review's leads.

**How it showed.** A zone was killed and started again before its clients resumed. 30 of 30 sampled answers failed beside their backups, the fake model's were generated again, and under load the resumes got `busy`.

**The cause.** `miss_log` took a stream for lost only if its decode could not be linked. A new process of that name could be, and said that it had no log.

**The fix.** The reply decides. A decode that gives no log has lost the stream, whatever the state of its link.

**The other option** was to name the decode's process in the table's owner. That would only tell an evicted log from a restart, and both need the same search.

**The test.** `cargo test -p baton-sim -- its_decode_has_restarted its_zone_is_back`. Both failed before.

**The cost.** The resume of a client that hung up goes before new requests too, if its log has been evicted.
