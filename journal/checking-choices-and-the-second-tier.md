# Checking the parser, choices and the second tier from outside

An independent check looked for a wrong or lossy answer with status 200, and for a hang.

## The parser

It wrote 5,400 random answers in 18 formats at each of 8457067, b8219c3 and 173c869, with a new seed each time, and tried unusual schemas by hand. One random answer was changed, at the first.
The only ones refused had been written to quote their format's tags.

| Found at 8457067 | At 173c869 |
|---|---|
| Two strings of digits before a union's tag still came as numbers. The first guess ruled out the right branch, so the second value had one reading | An error |
| `['a']`, or GLM's `True`, stayed a string before a tag that gave it another type | An error |
| A misread value passed if the call also broke its schema elsewhere | An error |
| `string[2]` made a string of an array, and `list[int] \| str \| dict[str,int]` lost its `str` | The first has no known type, and the second is read |
| 170185891034874.12 came as a string where either type was allowed. Python rounds that tie to even, and Rust rounds it up | A number |
| A call that was not strict, lacked a required argument and had 16 nulls was too costly to read | It passes |

Of 6,000 random tagged unions at 173c869, none was changed. 218 were errors, each with a value before its tag.
The last mend has a cost: under a root `$ref`, a null beside a missing argument is now [an error](../docs/known-issues.md).

A real vLLM was made to write two calls, in Qwen3's XML and in Hermes, and `max_tokens` took 16 values. Chats, messages and responses, whole and streamed, had the same text and arguments,
except that a whole message has a cut-off call as text. No cut-off call was closed, or had whole JSON.

## Segments

Reading `segments.py` showed no hole. With 40 tokenizers that had random added tokens, 2,400 texts had the ids that vLLM gives them whole. 1,396 of them used remembered segments.

## A fleet under faults

Two gateways, two prefills of 34 blocks and two decodes of 64 had pools of 500 pages. Workers, sidecars, gateways and vLLMs were killed, or paused for 1 to 6 s. The second run also held and delayed writes.
Clients hung up after random events, resumed at either gateway, sent duplicates, and cancelled.

A greedy answer was compared with one plain vLLM's. For a sampled one, that vLLM scored each token after those before it. All connections of an ID had to agree.

| | ef8a0c1 | b8219c3 |
|---|---|---|
| Seconds, clients and faults | 210, 9, 23 | 200, 13, 52 |
| Turns of conversations | 292 | 210 |
| Further turns, with over 8,192 letters of history | 116 | 53 |
| Requests with `n` of 2 to 4, and `logprobs` | 226 | 136 |
| Known text from a new tenant or salt | 37 | 31 |
| Connections, and resumes among them | 1,670, 702 | 1,387, 607 |
| Wrong answers, IDs with two answers, and hangs | 0 | 0 |
| Largest difference in a log-probability | 0.000022 | 0.000025 |
| Cancels, all confirmed within 200 ms and none served later | 69 | 36 |
| Longest silence in a stream | 7.2 s | 8.0 s |
| Pages that the busier prefill loaded from its own pool, and from a decode's | 2,571, 205 | 2,927, 193 |
| Pages in use or quarantined afterwards | 0 | 0 |

- One request with a new salt reported 256 cached tokens. Its gateway's log shows that its transfer failed, and the count is that of the last prefill, which could find the first one's blocks.
  The same text under four more tenants and salts showed none. It is [a known issue](../docs/known-issues.md).
- One stream lost its gateway 4 s after a decode's vLLM was killed. Its retries got `unavailable`, or `busy`.
- One long prompt got `busy` 14 times in 42 s, for most of which a decode was down.
- One sampled answer could not be scored. A token that is part of a letter has empty `bytes`, as in plain vLLM, so its id was not known.

The first-token objective was 30 s, so P5's 5 s was not judged. The slowest stream began after 13 s. `busy` came within 1.9 s, but for two at a gateway that was paused.
