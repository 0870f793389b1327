# A choice with the seed -1 could not be resumed

**Found by** an independent check on real vLLM.

**How it showed.** With `seed` -2, `n` of 2 and a penalty, a resume got `unavailable`.

**The cause.** Choice 1 has the seed -1, which vLLM reads as no seed. So it drew other tokens the second time.

**The fix.** That one value is mixed, as the seed of a stream that goes on from a log is.

**The test.** `no_choice_gets_the_seed_that_vllm_takes_for_none`.

**The cost.** None.
