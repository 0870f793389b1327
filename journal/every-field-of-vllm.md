# Every field, as plain vLLM has it

**The problem.** A client that worked on plain vLLM often failed on Baton. Evaluation harnesses need `echo`, `prompt_logprobs` and lists of prompts. Trainers need `return_token_ids`.
A reasoning model with no `max_tokens` stopped at 4,096 tokens, with no content. The old test held that each field was obeyed *or refused*, so a refusal always passed.

**The rule.** `python/tests/parity.py` sends one set of requests to a gateway and to a plain vLLM, and compares every value of the two answers. Streams are joined first.
A difference must be listed there and in the docs. The fields and routes come from vLLM's own `/openapi.json`, so a new one fails the test.

Its first run, after the fields above had been built, found what reading had missed:

| Found | Done |
|---|---|
| A response repeated none of its settings, such as `metadata`, `temperature` or `instructions` | It repeats them, up to 16 KiB |
| `truncation: "auto"` was accepted and did nothing | vLLM truncates |
| The 404 for a model lacked "does not exist" | It has those words |
| With `return_tokens_as_token_ids`, the drawn token's `bytes` spelled its id | They are its text's |
| Against vLLM 0.36: `min_tokens` in a message, and `documents` at `/tokenize`, were silently ignored | They are passed on |

## Where a prompt's scores are kept

A retry must get the same answer, and vLLM's floats depend on the batch. Only the last option was built, so the others have no figures.

| Option | Against it |
|---|---|
| Compute them again for a retry | Other floats, and a replay would need a worker |
| Ask a renderer | It may have no weights, and the work would pass no admission |
| Have decode compute them | Every scored prompt is computed twice, and the second time stalls other tenants' streams |
| Treat the prompt as the start of the answer | Positions, bills and limits all count an answer's tokens |
| Keep them in the answer's `Beginning` | That is sent with every open and every read, and the scores may be 1 MiB |
| **Prefill sends them, and they are the first bytes of the log** | Decode may not pull such a prompt early, or its first token could overtake them |

The log's room, snapshots and expiry then cover them with no new code. A prompt's own token is known, so its place in a row holds its rank. One append carries them, which is what limits them to 131,072 values.

## Smaller decisions

- **The token that stops an answer** was replaced by one id with no text, so `return_token_ids` and `stop_reason` could not be given. It now keeps its id, with the top bit set. A gateway that is older still finds no text for it.
- **`skip_special_tokens` and `include_stop_str_in_output`** give the answer another vocabulary. So the stop matcher, the detokenizer and the parser all see the same text, and none has a case for them.
  A wrong guess: that a parser can always take a special token as its text. gpt-oss's tells messages apart by the tokens themselves, so there they stay markup.
- **A list of prompts** is `n` with another prompt in each choice. Resumes, cancels and limits needed nothing new. The counts and the bill are sums over the prompts.
- **With no `max_tokens`** the limit is the one that vLLM renders. The fear was what that would reserve. But a decode reserves a stream's likely length, the ID table at most 4,096 tokens, and vLLM does not start unless one whole context fits in its pool.
- **A limit that the prompt leaves no room for** [is still refused](three-dialects-one-chat.md), as OpenAI does. It was lowered for a while, as in vLLM, until an independent check pointed to the promise of a 400. A client that sends the context's length as its limit works on vLLM, and gets a 400 for every request here.
  The cost: an agent that waits for that 400 before it shortens its history first gets answers that end with `length`, as it would from vLLM.
- **Null fields** are mostly left out, since they would add to every event. `reasoning`, `logprobs` and `stop_reason` are in every whole answer of a real model, because OpenAI's Python SDK raises an error for an unknown field that is absent.
