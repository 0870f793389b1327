# HAProxy shut an address out after one burst, and its streams could not resume

**Found by** an independent check of the manual's proxy files.

**How it showed.** After one burst, or one lost gateway, every request of an address got 429 for as long as it kept sending, resumes too. Behind both proxies, a job that cancelled its 900 streams had hundreds of cancels refused.

**The cause.** HAProxy's `http_req_rate` counts refused requests too, so an SDK's retries kept the limit tripped. And an address may have 1,000 streams, but had a burst of only 400 for their resumes or cancels.

**The fix.** HAProxy counts only what it lets through. In both files, resumes and cancels each have a count of their own, at the same rate, with a burst of 1,000.

**The cost.** An address that forges `Last-Event-ID` gets 200 more requests a second through the proxy.

**The tests** are `an_address_that_stays_over_its_rate_is_not_shut_out` and `an_address_may_resume_and_cancel_all_the_streams_that_it_may_have`. Both failed before.
