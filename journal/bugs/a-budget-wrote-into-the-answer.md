# A budget for thinking wrote into the answer

**Found by** an independent check with a scripted model on a real vLLM.

**How it showed.** A call edited code that had `<think>` in it. As many tokens later as the budget, its argument had a `</think>` that the model had not written, and the call succeeded.
A `<think>` in the user's message used the budget up, so the start of a plain answer came as reasoning.

**The cause.** vLLM counts from the last `<think>` anywhere in the prompt or the answer, and begins again after each end.

**Options.** A hook in the sampler would give the right answer. But vLLM has two samplers, and the one for GPUs does this in a kernel that we cannot test.
A 400 for a prompt that quotes the tag would refuse every later turn of that conversation.

**The fix.** [The gateway](../../crates/openai/src/vllm/thinking.rs) counts as vLLM does, and an end that comes into the body just as the budget runs out is an error. It takes the budget away where the answer begins in its body.
After a tag in the prompt, it raises the engine's budget by the tokens that follow, if the answer must begin with reasoning. If the model may choose, it gives a budget of 0, so the reasoning ends before anything is written.

**Wrong guess.** We first raised the budget in both cases. Another independent check showed that a direct answer then ran into it and failed, where a distant quote had done no harm before.

**The cost.** An answer that quotes the tag can fail, where it should simply go on: under a grammar, as `unavailable`. A model that may choose does not reason after a quote. A prompt with a budget is read once more, from its end to its last tag.

**Still open.** Reasoning that begins with no tag is not limited. To force its end would make reasoning of an answer that had none.

**The tests.** `test_a_budget_for_thinking_gives_no_wrong_answer_after_a_tag_that_is_only_quoted`, on a real vLLM, and those in `thinking.rs`. The finder's script afterwards showed only what is still open.
