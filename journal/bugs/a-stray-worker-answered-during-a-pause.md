# A stray worker answered during a pause

**Found by** an independent check of the fixes to roles and shares.

**How it showed.** A model's two workers paused for 2 s. A third, which had other weights and was failing `/health`, answered half of 40 requests.

**The cause.** It was the last with its weights, and so was offered any request that no pair could take.

**The fix.** It gets no new request, and makes no gateway ready, while two workers with other weights are listed.

**The cost.** If those two are dead, requests are refused until they leave the list.

**The test.** `a_stray_worker_with_other_weights_gets_no_new_request_while_the_pair_is_silent`.
