# A turn costs what is new in it

**The problem.** An agent sends its whole history on every turn, and 94% of it is known. A gateway parsed it twice, tokenized and named all of it, and sent
workers 6 bytes for each token. The goals were 0.33 of 1d4374e's CPU for the gateway, 0.4 for the fleet, and 3,000 such prompts a second through one gateway. **All three were missed.**

## What changed

1. One pass over the JSON, and remembered segments of 16 KiB, with their tokens and block names.
2. A body of up to 2 MiB goes into one block of the heap, and h2 is given whole frames of it. Parsers may have half of the cores.
3. A prefill is not sent the tokens that it probably has pages for, and asks if the guess was wrong.
4. The cache's index first tries the page that came next the last time. Pages are prefetched twelve ahead.

## Measured

    baton bench --http2 --profile instant --prefill 1 --decode 2 --trace long.jsonl --rate 100 --duration 12 --warmup 5 --drain 1

The trace has 32 conversations at a time, each growing from 10,000 to 100,000 tokens by 3,072 a turn. Runs were in turns, on three cores of a virtual machine (AMD EPYC) whose
load average was near 100, so one build varies by a quarter. Only 1d4374e was built with LTO. Later builds have unrelated changes too, and 2 to 4 were not timed apart. No token was wrong.

| µs a request | Gateway | Prefill | Decode | ID table | Fleet |
|---|---|---|---|---|---|
| 1d4374e | 2,871; 3,328; 3,590 | 1,414; 1,542; 1,688 | 1,128; 1,328; 1,416 | none | 5,557; 6,371; 6,881 |
| 8b5e404, the start | 3,200; 4,340; 3,977 | 1,628; 2,277; 2,060 | 1,414; 1,962; 1,774 | 1,757; 3,051; 2,603 | 8,185; 11,991; 10,729 |
| With 1 | 2,632; 3,075; 2,560 | 1,831; 2,045; 1,788 | 1,616; 1,716; 1,530 | 2,131; 2,775; 2,060 | 8,454; 9,899; 8,197 |
| With 1 to 4 | 2,371; 2,485; 1,957 | 1,057; 1,085; 928 | 1,371; 1,428; 1,214 | 1,571; 1,757; 1,242 | 6,685; 7,085; 5,600 |
| Four gateways, one run: 1d4374e | 3,471 | 1,385 | 1,171 | none | 6,171 |
| … with 1 to 4 | 1,857 | 800 | 1,014 | 985 | 4,885 |

A gateway that sees only some of a conversation's turns tokenizes what has been added since its own last one. We did not check that the turns in those last rows really changed gateways.

By single profiles, 2 halved the other threads' time in the kernel, from 494 to 248 µs, and 4 took decode's `Index::find` from 488 to 63. What is left of the gateway is flat. The largest part is
waking threads, and then BLAKE3, at 150 µs. The ID table's three replicas wake 500 times a second each with no request at all.

Short prompts (100 tokens in and 1 out, 4,000 a second) cost the gateway 146; 147; 156 µs at the start, and 136; 154; 172 with 1. In a second set they cost 152; 146; 126 at the start, and
163; 163; 157 with all four and the unrelated changes. That may be a real loss, and its cause was not found.

**One gateway with eight threads**, on eleven cores with its whole fleet and the load generator, served 689 good a second of 1,500 on 2 + 3 workers. On 3 + 4 it served 404 of 2,000, where
1d4374e served 607. These are single runs. No thread seemed to be full, and the main one took 294 µs for each request that was offered. We believe that the limit is `TOKENS_OFFERED_MAX`, which lets the
trace's one tenant have seven prompts in flight. A refused turn also makes the next one colder.

## What lost, or was not built

- **A read buffer of 96 KiB during a long body** (3b12784). It was charged as an overdraft, and `bodies_on_their_way_close_no_connection_of_a_tenant_at_its_limit` failed. Frames now go straight into h2's own buffer.
- **Counting omitted tokens as a third of an offer** (9f4b793). Of 1,500 a second, 895 were good. Of 3,000, 179 were, and 27 requests failed.
- **Keeping the text, to compare it and not hash it.** So a body is still hashed twice, for its digest and for its segments. The text would more than double the memory, to save about 60 µs.
- **A prefill that reads only its last cached page.** That is all that the fake model needs, but a real pass reads every page, and `docs/safety.md` promises the check.
- **Omitting block names.** They are 2 of the 6 bytes. A worker would need each page's parent, in host memory too.

## Contexts of a million tokens

A cold prompt of 1,040,000 tokens had its first token after 62.4 s on real processes, and later turns within 0.7 s. A prompt's deadline at prefill had been capped at 12 s, its own passes included.

**A changed check.** `baton bench` and `baton sim` judged every first token against 5 s for P5. The promise, and the chaos judge, allow a long prompt its own limit, and now all three use `promised_first_token`.
This changes the verdict only above 160,000 tokens.

## On a quiet machine

At ef8a0c1 the gateway costs 0.58 of 1d4374e's, and the fleet 0.81 ([the runs](results-before-the-one-worker.md#what-a-token-and-a-long-prompt-cost)). With four gateways those are 0.56 and 0.78.
The loss in overload above did not repeat: one gateway serves twice as many of 1,500 a second. But it serves fewer of 3,000, on only four of its eight cores.
