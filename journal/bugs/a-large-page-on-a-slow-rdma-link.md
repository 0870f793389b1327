# A large page never crossed a slow RDMA link

**Found by** an independent check of the page path, on Soft-RoCE.

**How it showed.** With pages of 8 MiB on a link of 10 MB/s, every request got `busy`. The same bytes crossed as pages of 1 MiB.

**The cause.** A page was one write, and only a write's completion counts as progress. So the lane was given up after 600 ms, as was each retry.

**The fix.** A page of 512 KiB or more is written in up to 64 pieces of at least 256 KiB. Only a batch's last piece carries its count, and the source stays pinned until every piece is acknowledged or flushed. The fence is unchanged.
A limit that grew with the page would have been slower to notice a dead lane.

**The test.** `slow_link` in `cargo xtask test-rdma`. The probe's transfers check every byte of pages that do not divide evenly.

**The cost.** A completion for each piece. No card has measured it.

## It came back

On b867a9ef the same script got `busy` for all five requests, in three runs of three, and its control passed. The lane was no longer given up, but the gateway gave up the attempt after 500 ms of silence, and its retry met the 1.8 s limit for `busy`.
A sender reported progress only when a whole batch had left, and one page took 840 ms. `slow_link` passed all the same in CI, probably since it retries without pause.

A sender now also reports every 100 ms while a batch is leaving and its bytes move, over TCP too. A quicker batch reports as before. With that alone, all five requests were served, the last with a TTFT of 1.08 s.
The test is `a_page_that_takes_long_to_leave_is_reported_while_its_bytes_move`.
