# A paused vLLM barred innocent requests

**Found by** an independent check of clients' records under faults, with a stand-in for vLLM.

**How it showed.** Two decodes' vLLMs were paused for 14 s. After they were back, 27 to 30 of 100 requests with `n` of 4 still got "Several engines have died or hung on this request", as they would have for ten minutes.

**The cause.** Strikes are taken back when the engine speaks again. But after 10 s of silence its worker gives it up, and forgot whom it had blamed. A request's choices are in several engines, so one fault gave it all its strikes.

**The fix.** The worker remembers, and takes the strikes back if it meets the same vLLM again. The process id alone would not do, since a container's next vLLM may have the same. So any refused or failed check of its health also shows that it is another.

**Wrong guess.** We thought that this cost nothing. Another independent check had one body freeze its vLLM for 14 s, and that was then never barred: seven freezes in 50 s. Now a request that was in an engine's last such pause too keeps its strikes (`a_request_that_was_in_two_long_pauses_in_a_row_stays_blamed`).

**The cost.** Such a body freezes each engine once more before it is barred. In a run of 110 s with three engines that made six freezes, and none after 42 s. Before the first fix it made two, which the finder's script demands, so that still fails. While the engines are paused, an innocent request is still refused.

**The test.** `nobody_stays_blamed_by_a_vllm_that_was_only_paused_for_long`, and the finder's script.
