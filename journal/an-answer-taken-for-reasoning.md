# An answer that was taken for reasoning

**Found by** a tester.

**How it showed.** With `--reasoning-parser`, a chat with a grammar had status 200, "stop" and no content, if it had `"include_reasoning": false` or went on from a message whose reasoning had ended. A grammar's text that spelled `</think>` lost it. A plain vLLM does so too.

**The cause.** The engine held the answer to its grammar from the first token, but the parser still began in the reasoning.

**The fix.** Such an answer is [not parsed](../crates/openai/src/vllm/mod.rs), unless it may call a tool. All of its text is content.

**The test.** `test_a_grammars_text_is_not_taken_for_reasoning`.

**The cost.** If a parser's own grammar allows reasoning, as Mistral's does, that would now be content. It has not been tried.
