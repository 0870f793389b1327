# A real model behind the gateway

All figures are from vLLM 0.32 on CPU, with SmolLM2-135M in fp32. Unless said, they are single runs on busy, shared cores. Nothing here has run on a GPU.

## The problem

[The connector](a-connector-for-vllm.md) gives P1 and P3. Prompt cancels, streams that resume and an honest `busy` need the gateway, which was built
around a model that is deterministic, takes no tools, is never told its prompt at decode, and whose every cost is known. None of that is true of vLLM.

## The protocol: pull, after prefill

The plan was to put the token ids in `Reserve`, and to grant from Baton's pool. That would have made a second way to move pages, since the connector
pulls: decode names its pages, and opens its own ticket. It also cannot start before prefill has answered, because the names depend on prefill's salt.

So the worker has no pool. `Reserve` takes a place in the batch, prefill says `Staged` in place of `Sent`, and the gateway passes that on in a `Pull`,
with the tokens. `Reserve` still has none, and only a worker that says `pulls` gets a `Pull`, so the fake model cannot be sent a prompt. With
`Rejected` and an opaque `Sampling`, that is all that the protocol gained. No state was added to a request.

## Tokens: vLLM's routes, or crates

Both were tried on 54 chats: the tests' 50, one with text parts, one with a tool call and its result, one with a `developer` message, and one of 7,000 tokens.

| | vLLM's render route | `tokenizers` 1.0.1 and `minijinja` 3.1 |
|---|---|---|
| The ids that vLLM would use | by construction | 51 of 54 |
| A median prompt | 2.5 ms | 5 µs |
| 7,000 tokens | 18 ms | 0.1 ms |
| Tools to a grammar, the model's defaults, and vLLM's 400s | included | ours to write, for each family of models |
| A parser for tool calls | vLLM's own | `tool-parser` (152 crates, 179 s of CPU) or `dynamo-parsers` (283 crates). Neither was run |
| Added to the build, which had 190 crates | nothing | 70 crates and 60 s of CPU, without a parser |
| The bytes of a token that ends inside a character | no | no: it decodes to U+FFFD |

The crates are 500 times as fast, which is 2 ms of a first token here. Their misses were not the tokenizer's. vLLM rewrites a conversation before the
template sees it, so text parts and a null `content` were errors, and `developer` **gave other ids with no error**. Matching that means copying
vLLM's front end, and following it. The routes won. The crates never got further than a program of 20 lines, so there is no commit of them.

Neither gives a token's bytes, which the gateway needs to stream without a call. xgrammar, which vLLM ships, has that table. A middleware in the wheel
serves it (700 KB, once), along with the agents' addresses. An endpoint plugin would have been neater, but needs `VLLM_PLUGINS`, which switches other plugins off.

**Tool calls are parsed once, at the end.** Streaming derender replays the answer for each chunk: 2 ms at the first token, 17 ms at the 500th, and 5.5 s
in all, against 67 ms once. The price is that an answer which may call a tool is not streamed. The `<|im_end|>` that derender was known to leak is the
stop token: with a parser it keeps special tokens, so the gateway leaves that one out.

Renders go to prefill's vLLM first. While three prompts of 7,000, of 100,000 or of 1,500,000 words came in, a stream's longest gap was 66, 70 and 105 ms, against 64.

## Never splice

Each request says what may be done if its stream is lost (`Recovery`). The fake model may regenerate. A plain sample may go on from its log. One whose
sampler has state ends with an error. Penalties, `min_tokens` and `bad_words` are such state, as well as grammars, since vLLM applies them only to its own output.

Running a constrained answer again and comparing it with its log would save the greedy ones. It generates again what a client has seen, stalls for as long as
the answer has run, and fails at random in bf16, so it was not built.

The plan kept only a log when a gateway died. Then every constrained answer would fail with its gateway, so a stream runs on for 30 s, in room that nobody else wants.

## What was wrong at first

- **A tenant under its share went to the front of prefill's queue.** At three times the load, three tenants were each under theirs by turns, the back of the
  queue never moved, and 19 admitted requests of about 180 got `unavailable` at 4.8 s. The test passed, because an error in time keeps P5. Now the order is by
  deadline, and such a tenant may only overfill the queue. None failed, and the test counts them.
- **A cancel could not find a request that was being rendered.** With prefill frozen that is 400 ms, or 1.5 s if all are. The gateway now claims the ID if a
  render takes over 20 ms: 12 ms from cancel to end, with every vLLM stopped. The render's time also counts towards `busy` and the first token.
- **A duplicate at another gateway started a second stream** from the same log. With the fake model that is the same answer, and with a sampler it is not. Now
  it takes the stream over, and an ID is also the default seed.
- **The first-token limit was to be strict**, since vLLM shows no progress within a pass. But attention is quadratic: 5,000 tokens took 17 s of their 18.
  Long prompts may now run on while their worker expects it. Short ones may not, or a held write would pass for progress.

## Admission

A worker times its vLLM at the start, with one and eight streams or with one and 256 tokens. That gives a line, and everything after scales it by a decaying
ratio. Both stages then use one rule: in if it fits, and up to 1.4 times full for a lost stream or a tenant under its share. Prefill keeps its own queue and
gives vLLM two prompts at a time, because vLLM would batch an early prompt with later ones and finish them together.

At three times what it could serve (4.2 a second), it served 4.6, `busy` took at most 0.1 s, and a modest tenant got 7 of 7.

## Beside vllm-router

[The tables](the-third-benchmarks.md#the-gateway-beside-vllm-router) are the last of four attempts, with seed 14454. One client is 6% behind at the median, and 14% in tokens/s in its worst run, with
only eight requests in each. Eight clients are 22% ahead. We did not find out why. The connector alone, behind that router, is 6% ahead. Two things differ: prefill gets two
prompts at a time, and decode neither tokenizes nor detokenizes.

The first two attempts had Baton twice as fast, and were unfair. One gave each vLLM a single core, on which NIXL's threads spin. In the other, `NixlConnector` had pinned
both of its workers to the machine's last core, which the script now undoes. A fair start after that, with Baton's default objectives, was stopped after one run:
one client had 702 ms and 11 tokens/s against 488 and 14, and of eight clients' 64 requests **57 were refused**. The first eight did not fit in 3 s, and that client
answers `busy` by sending its next request at once. So the timed runs use an objective of 10 s.

## The fake model

The simulator at load 1.4 prints the same figures before and after (seed 7301: 210.4 good a second). On real processes, 1 + 4 at load 1.4 on busy cores, by turns, all
answers were good, and a token cost 14.0, 14.8 and 13.0 µs before, and 14.9, 14.2 and 13.0 after.

## What an independent check found

- **A schema that vLLM fails with a 500 was taken for a broken transfer**, since vLLM reports both alike. One such request a second closed every window, and another tenant got 5
  of 24. Now a constrained request that vLLM fails is tried once more, and blames no worker. Plain ones still do, or a decode whose loads all fail would never be avoided.
- `stop` with `min_tokens` ended too soon. It is now a 400.
- Four tests had been loosened for fear of a busy machine, in a commit about docs (30b3773). None had failed. They were put back (d45750e).

## Left undone

- An answer that may call a tool is not streamed, and nor is any if vLLM has a reasoning parser. That needs a derender that keeps its state.
- A constrained answer that is not streamed could start again, since its client has seen none of it. It gets the same error as one that is.
- A gateway tells models apart by name and vocabulary. Two pairs with other weights under one name are never mixed in a transfer, but a stream could move between them.
- A retry with no `Last-Event-ID`, after its gateway has died, is generated again. It has the same seed, so it is the same answer only as far as the engine is repeatable.
- Prefill's cost is linear, and ignores what is cached. A short prompt waits behind a long one that vLLM has begun, and is refused if that would make it late.
