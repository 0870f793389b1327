# A budget that gpt-oss ignored

With gpt-oss, a `thinking_token_budget` or Anthropic's `budget_tokens` was accepted and did nothing. That broke V3: a field is honoured, or gets a 400.
Its answer is a list of messages, of which any may be reasoning, and its grammars spell those out from the first token. So the rule for `</think>`, which begins a grammar where reasoning ends, did not fit.

| Option | |
|---|---|
| A 400, which by its source is what plain vLLM 0.32 gives a chat | Built first, and dropped. Anthropic's clients send a budget with all thinking, and must be served |
| Force the header of a final message | Not built. The model could then make no call |
| Force `<|end|>` in every message of reasoning, once they have spent the budget together | Kept. It wraps the grammar's matcher. A model that opens another such message has it ended at once |

Two tests of the engine's masks, and one through a gateway, replace an expected failure that only asked whether the gateway passed a budget on.

## A mask that wrote past its logits

The first run on a real vLLM ended its engine with `double free or corruption`. The new matcher allows every token, and Baton cleared the bits after the last one. xgrammar's kernel for CPU takes its first zero without checking it against the
vocabulary's size, and so wrote one logit past the row: into the heap, or into the next request's first token. No earlier mask is known to have done so, since each forbade some token. Those bits are now set.
