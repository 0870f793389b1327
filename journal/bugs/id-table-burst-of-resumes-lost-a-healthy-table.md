# ID table: a burst of resumes made a gateway lose a healthy table, "The ID table does not answer"

**Found by** an independent check of the core.

**How it showed.** A gateway's inbound link carried 100 Mbit/s, and one tenant resumed 300 answers of 20,000 tokens at once. They got 503, and 187 to 249 of them gave up after ten tries. So did a fifth of another tenant's cancels and requests.

**The cause.** Every resume read its log at once, and asked again after 100 ms. The replies queued ahead of heartbeats, so the gateway took the table for lost, failed the resumes, and dropped what they had read.

**The fix.** A gateway has at most about 384 KiB of replies due from a shard, and further reads wait their turn. A follower's small reads do not wait.

**The cost.** Logs are read at 384 KiB a round trip: 15 MB/s from a table that is 25 ms away. Tenants do not take turns at the window, but answers do, 64 KiB at a time. A link under about 50 Mbit/s can still make heartbeats late.

**The test.** `long_logs_are_read_a_few_at_a_time_and_hold_up_no_follower`.
