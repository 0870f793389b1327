# A budget for thinking counted from a quoted tag, or not at all

**How it showed.** An answer that quoted `<think>` failed, a prompt that quoted it left no reasoning, and reasoning with no tag passed its budget.

**Cause.** vLLM counts from the last `<think>` in the prompt or the answer. The gateway could only guess at that count and adjust the budget.

**Fix.** vLLM is given no budget. `baton_kv/reasoning.py` counts by the rules that the gateway sends, and its mask forces the end. vLLM asks for masks only with a grammar, so a request with none gets one that is not meant. Reasoning with no tag cannot be ended, since it may be content: it is an error once it proves to be over its budget.

**Test.** `test_an_answer_with_a_budget_for_thinking_may_quote_its_tag`, `test_a_prompt_that_quotes_the_tag_leaves_the_budget_for_thinking` and `test_reasoning_that_began_with_no_tag_is_an_error_if_it_passes_its_budget`.
