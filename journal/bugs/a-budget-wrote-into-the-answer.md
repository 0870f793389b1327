# A budget for thinking wrote into the answer

**Found by** an independent check with a scripted model on a real vLLM.

**How it showed.** A call edited code that had `<think>` in it. As many tokens later as the budget, its argument had a `</think>` that the model had not written, and the call succeeded.
A `<think>` in the user's message used the budget up, so the start of a plain answer came as reasoning.

**The cause.** vLLM counts from the last `<think>` anywhere in the prompt or the answer, and begins again after each end.

**Options.** A hook in the sampler would give the right answer. But vLLM has two samplers, and the one for GPUs does this in a kernel that we cannot test.
A 400 for a prompt that quotes the tag would refuse every later turn of that conversation.

**The fix.** [The gateway](../../crates/openai/src/vllm/thinking.rs) raises the engine's budget by the tokens that follow a tag in the prompt, and takes it away where the answer can have no reasoning.
It counts as vLLM does, and an end that comes into the body just as the budget runs out is an error.

**The cost.** Such an answer fails, where it should simply go on. A prompt with a budget is read once more, from its end to its last tag. A sampler that counts anew from the model's own tag allows more than the budget after a quote.

**Still open.** Reasoning that begins with no tag is not limited. To force its end would make reasoning of an answer that had none.

**The tests.** `test_a_budget_for_thinking_changes_nothing_after_a_tag_that_is_only_quoted`, on a real vLLM, and those in `thinking.rs`. The finder's script afterwards showed only what is still open.
