# Connector: one guard for every hook that runs for a request

**The problem.** vLLM ends its engine at any exception on the engine's thread, and Baton runs about 40 hooks there. Only a matcher's `ValueError` was caught. Eight requests that ended a vLLM had been found, and each had got a mend of its own. [Five came in one review](bugs/one-request-ended-a-vllm-in-five-ways.md).

**The rule.** An error in work for one request fails that request. [`failures.py`](../python/baton_kv/failures.py) has one decorator, `guarded`, which logs the error, notes the request, and returns a harmless result. The scheduler ends such requests at the two points where vLLM takes aborts: before it plans a step, and before it reads a step's outputs. So no token that was drawn after the error is reported. A rank reports its errors with the step's other news, by the request's ID.

What "harmless" means had to be worked out for four hooks:

| Hook | After an error | Otherwise |
|---|---|---|
| `update_state_after_alloc`, and a rank's start of a load | orders a load that fails | vLLM would keep the request's blocks for ever, waiting for that load |
| A step's saves | leave out a request that has failed in that step | a partly filled block might be sent uncleared, with its last owner's bytes |
| `request_finished` | still releases each part, each under a guard of its own | pins and promises would leak |
| A grammar | allows only the end, and refuses it | the sampler must draw something |

A copy has no guard. It is for no one request, and after a failed one no block can be trusted.

**What was rejected.**
- *A list of the settings that may start,* in place of the list of those that may not. It would catch a new flag of vLLM's, but would also refuse settings that serve today, with no evidence against them. New flags come only with new versions, which are already refused until they have been read.
- *One `try` around the engine's step.* It cannot say whose error it was, and leaves the scheduler half way through its plan.
- *Removing a failed request's output from its step.* That was the first version. From 0.36 on, log-probabilities are found by an output's place, so every later request would have got its neighbour's. The error now takes the output's place.

**What no guard can catch** is an assertion inside vLLM's own step. So the link must make every check that vLLM's API makes. On all five versions those are `process_inputs`, `preprocess_add_request`, the encoding of the parameters, and one in `AsyncLLM.add_request`. `relied_on.txt` now tracks that function too.

**The test.** [`test_guard.py`](../python/tests/test_guard.py) takes one conversation through every order of the link, on vLLM's real scheduler and a toy model. Python's tracing finds each call that is made for it, about 490, and the conversation is repeated with an error in each. The request must fail with that error, a bystander's answer must stay right, and every block must come back. No list of hooks is kept, so a new one is tried by itself, and a second test fails if the conversation misses a function that takes a request. It starts no vLLM, and takes a minute and a half on each of 0.32 and 0.36.

**The cost.** Three more Python calls for each running request in each step. An error inside a release can still leak that part's entry.
