# Mistral's JSON was taken for reasoning, and never ended

**Found by** an independent check of clients with the makers' own chat templates.

**How it showed.** With `--reasoning-parser mistral` and thinking off, which is its default, a `response_format` was not enforced. The JSON came as `reasoning`, and the answer ran to `max_tokens`.

**The cause.** Nothing in that prompt says that thinking is off, so the grammar waited for the end of reasoning that never began.

**The fix.** In a format that always tags its reasoning, the first token is a tag or the grammar's own start. The engine knows that by rules that it already had, a `start` beside `needs_answer`, since a decode of 0.2.0 fails on a new one. Such a decode still waits.

**The cost.** Such a model can no longer reason before a format without its opening tag.

**The tests.** `a_model_that_always_tags_its_reasoning_may_begin_with_its_format`, and `test_a_model_that_always_tags_its_reasoning_may_begin_with_its_grammar`.
