# A queue that passed for a transfer

**Found by** `baton sim --failure pause --seed 7101 --duration 30 --drain 20 --load 0.8`, in which every NIC holds its writes for 10 s.

**How it showed.** At b867a9ef, 8 of 2,293 requests got `unavailable` after 4.8 s, where 1,139 got `busy` within 1.8 s. P5 allows either.

**The cause.** A retry is not refused while it makes progress, which counts for 500 ms. Each of the eight had been told of progress by prefill just before its refusal was due. Its pages were staged by then, and were held like all others.

**The fix.** While most decodes' transfers are failing, a retry whose pages are staged needs progress of its own transfer. None of the 2,293 now gets `unavailable`.

**Not chosen.** To ignore prefill's progress in every case would refuse a long prompt's retry that is about to have its token. To refuse one that is still in prefill would do so in a fleet whose only decode has just failed one transfer.
Such a retry still has its chance, and gets `unavailable` if that fails too.

**The test.** `retries_whose_pages_are_held_again_are_refused_in_time`.
