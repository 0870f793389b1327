# The first run on a GPU

**Question.** Are the connector's answers right on a GPU, where copies and steps are asynchronous? And what does the way through host memory cost there?

**No wrong answer was shown, and two cases are unproven. A first token takes 4 to 6 times as long as with NIXL, mostly in `copy_out`.**

This is an optimized build of 79065967. It is from before the engine link, transfer during prefill and the connector's new shape, none of which has run on a GPU.
The machine had one H200 on PCIe 5, 16 Xeon cores and 125 GiB. All the vLLMs of a test shared that GPU, and pages went over loopback TCP. Each test ran once, with scripts that are not in this repository.

vLLM was 0.36.0 with its own Python and kernels, less the kernels that these models do not use. It ran on torch 2.11, where it asks for 2.14, with CUDA graphs, and without `torch.compile` or FlashInfer.
The weights were random. The small model has 8 layers, and the large one is Llama 3.1 8B with a smaller vocabulary, whose page has 2 MiB.

## Answers

Two stages were compared with one plain vLLM, by every token and log-probability. *Alone* is six prompts in turn. *Crowded* is 200 requests with shared prefixes, 32 at a time in a cache of 600 blocks, of which about 60 are cancelled and sent again.
All but the first row had `VLLM_BATCH_INVARIANT=1`. In every row, changing one token of a prompt changed all six answers' log-probabilities, so a wrong page would show.

| | Alone, equal to the bit | Crowded | Plain vLLM against itself, on 40 of those that differed |
|---|---|---|---|
| Without batch invariance, where a difference is expected | 6 of 6 | 1 of 200, by at most 0.13 | 3 equal, and at most 0.11 |
| FlashAttention 3, Triton's attention, a cache with blocks outermost, a worker in its own process, n-gram drafts, a draft model, a cache that is mapped after the warm-up, and the large model | 6 of 6 in each | 200 of 200 in each | |
| **An FP8 cache** | 6 of 6 | **69**, by at most 0.30 | 8 equal, and at most 0.19 |
| **A sliding window** | 6 of 6 | **77**, by at most 0.14 | 14 equal, and at most 0.13 |

The last two should have been equal. Plain vLLM was not invariant there either, so this test cannot tell a wrong page from its noise. One changed token moved a log-probability by up to 1.5 and 0.74.

- Through `baton up --engine vllm`, 120 of 120 turns had the same log-probabilities to six digits, beside 24 cancels. No seal broke, and every page came back.
- `test_copy.py` passed on the GPU, all 20.
- With `torch.compile`, vLLM did not start: it passes an argument that torch 2.11 lacks.

## Speed

These are of the large model, in milliseconds. NIXL could use CUDA IPC within the one GPU, so its figures are better than a network would give. A probe waited for the GPU around each of Baton's copies.

| Tokens in the prompt | 1,024 | 8,192 | 32,768 |
|---|---|---|---|
| The first token, as the median of three: plain vLLM | 30 | 221 | 1,249 |
| … NIXL | 51 | 244 | 1,319 |
| … Baton's connector | **209** | **1,394** | **5,806**, from 4,584 to 6,189 |
| … of which `copy_out` | 101 | 801 | 3,178 |
| … and the fetch | 14 | 107 | 449 |
| … through `baton up`, twice, with no probe | 242; 276 | 1,742; 1,958 | 7,442; 7,298 |
| The longest gap of eight other streams on decode: NIXL | 8 | 9 | 32 |
| … Baton's connector | 44 | 129 | 149 |

With eight prompts of 8,192 tokens at once, prefill did 14,000 tokens a second, and plain vLLM 37,000.

| Streams of 400 tokens | 1 | 16 | 60 |
|---|---|---|---|
| Plain vLLM, ms a token | 4.65 | 4.92 | 5.85 |
| Through `baton up` | 4.95 | 7.98 | **15.85**, and 85 tries got `busy` |

There prefill shares decode's GPU, and decode saves each filled block within its step. We did not measure those apart.

## The limit

| 32,768 tokens, or 4 GiB, with no vLLM | GB/s | In pools that were never touched |
|---|---|---|
| The link, to or from pinned memory | 55 | |
| … to pageable memory, and from it | 15, and 8.6 | |
| `copy_out` | **2.9**, and 1.3 within vLLM | 1.3 |
| The seal | 48 | 37 |
| The transfer and its check | 12 | 4.1 |
| `copy_in` | **4.2** | 3.6 |

At the link's speed each copy of that prompt would take 78 ms, where `copy_out` took 3,178 within vLLM. So the two copies are what to mend first: a pinned pool, and copies on a stream of their own.
Why `copy_out` is twice as slow within vLLM was not traced.
