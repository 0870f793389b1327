# Half of Gemma 4's reasoning tag freed an answer from its grammar

**Found by** an independent check of clients on real vLLM. No release had it.

**How it showed.** With thinking on, an answer began with `<|channel>`, but not with all of `<|channel>thought` and its newline. Its reasoning came as content, with 200 under a `grammar` or a structural tag, and `invalid_answer` under a schema.

**The cause.** Since [a format may begin at once](a-format-was-taken-for-tagged-reasoning.md), the engine decides by the first token whether the answer reasons. The parser decided by the whole tag.

**The fix.** The parser too takes an answer for reasoning if its first token is a special one that begins a tag.

**The cost.** The half of the tag is shown as reasoning, as it was in 0.2.0.

**The test.** `an_answer_that_only_begins_the_tag_of_its_reasoning_is_in_its_reasoning`.
