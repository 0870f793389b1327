# A table was dropped though a majority was healthy

**Found by** an independent check of the ID table, and a review.

**How it showed.** With `--election-timeout 1s`, or when the leader died during a copy, three healthy voters of five dropped the table. With `--lease 5s` too, one replica's death made gateways exit.

**The cause.** Ten seconds with no commit counted as a lost majority. Timeouts stretched each 400 ms, before any election had failed. And a donor never stood, even if it alone had the last entries.

**The fix.** The watchdog counts voters, and never drops a table while a majority are heard of, even at second hand. Timeouts stretch after eight of their own length. A donor stands once every other ordinal has had its turn.
One case still rests partly on silence: a majority of ordinals are in touch, some have restarted, and the voters that they lack are silent for 10 s. A majority has then failed, and a new table must form by itself. Its restrictions keep answers right.

**The test.** `replica/simulation/lasting.rs`, which draws timeouts and leases from their whole ranges.

**The cost.** Voters that are all heard of, over links that let them elect nobody, wait until those heal. A donor that is elected gives up its copy.
