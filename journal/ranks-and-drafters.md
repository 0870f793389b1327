# Data-parallel ranks, MLA and drafters

Five of the ten most-served models are deployed with data-parallel attention, most have MLA, and all have a drafter. None of the three had a test.

## A worker for each rank

The engine link goes to one engine. In front of `-dp 2` a worker would have used rank 0, and left the other idle with no word.

| Option | |
|---|---|
| One worker, which picks a rank | A second router, with its own view of caches and load, and an admission that adds up pools that a stream cannot share |
| A worker that starts its siblings | Each needs a name and an address, which a file of members must list anyway |
| **`--data-parallel-rank`, and an error without it** | Chosen. Nothing above the link knows of ranks. It costs an upgrade step |

## MLA differed in two stages, and vLLM's rotary kernel was why

On CPU, an MLA model gave other tokens in two stages than in one, with Baton and with NIXL alike. These are the log-probabilities of one token of a random model, in fp32:

| | |
|---|---|
| Transformers | −7.4358 |
| Plain vLLM, as a step | −7.4676 |
| Plain vLLM, as the end of a prompt | −7.5257 |
| Handed off | −7.4632 |
| Either of plain vLLM's, with `custom_ops` of `none`, or with only the rotary embedding native | −7.4358 |

The first guess was its kernel for MLA's decode. A version in plain torch changed nothing. So plain vLLM 0.32 is wrong there by itself, and the test runs with `--compilation-config '{"custom_ops":["none"]}'`. With that, 24 prompts have plain vLLM's tokens and log-probabilities.

## What a CPU lacks

[`gpu_kernels.py`](../python/tests/gpu_kernels.py) gives the tests two collectives that data-parallel experts need, and the rejection sampler's expansion ([a bug on CPU](bugs/speculation-on-cpu-drew-junk.md)).
`--enable-expert-parallel` gave NaN in bf16 and a segmentation fault in fp32, in vLLM's kernel for experts, so **it has not run**. Without it, ranks still step together and exchange tokens.

## A drafter's cache

A wrong draft is only rejected, so answers cannot show that a drafter's cache was lost. The test makes the model its own drafter, which must then guess every token.
Drafters that read hidden states (EAGLE, MTP) have not run on a model. Their lookahead is tested only on vLLM's scheduler.
