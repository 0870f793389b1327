# A cancel failed those who shared its pass

**Found by** an independent check on real vLLM.

**How it showed.** Three requests had one body, with `n` of 2 and a penalty. Two were cancelled at prefill, and the third got "The engine has failed this request twice".

**The cause.** Choices follow any pass of the same tenant and body. When its owner was cancelled they were failed, and the gateway counted that against them.

**The fix.** The first follower becomes the pass's owner, with its place in the queue and the slices that are done.

**The test.** `a_shared_pass_goes_on_for_those_that_are_not_cancelled`. It replaces one which asserted that they fail.

**The cost.** None.
