# Details of real models

The corner cases, reasons and measurements that [docs/real-models.md](../docs/real-models.md) leaves out, as they were written at d275d5b5. Where the two differ, that page is right.

With vLLM as its engine, Baton serves a real model with [all five promises](../docs/api.md). vLLM keeps its own
batching, blocks, tokenizer and chat template, and the gateway finds [calls and reasoning](../docs/tool-calls.md) in the answer. The KV cache moves through [Baton's connector](../docs/vllm.md), which wraps a few of vLLM's functions.
[Another page](../docs/request-fields.md) lists the fields that clients may send.

**This has run only on CPU**, with [vLLM 0.32 to 0.36](../docs/vllm.md) and a model of 135 million parameters.

## Try it

With a vLLM of your own, `pip install ./python` beside it. That wheel has the `baton` command too.

Flags after `--` go to every `vllm serve`. Each worker starts one, and they end and restart together. GPUs are dealt out in turn from `CUDA_VISIBLE_DEVICES`,
as many to a worker as its `--tensor-parallel-size`. Workers that must share a GPU get equal parts, a third of each for KV, unless you size them. That has not been tried on a GPU. `VLLM_LOGGING_LEVEL=INFO` shows vLLM's own log.

Each worker times its vLLM at the start, and the objectives follow from that unless you set them:

| | Default | On one core |
|---|---|---|
| `--ttft-objective` | 1 s more than that, and at most 3 s | 3 s |

A prompt of 1,024 tokens or more may take longer than its objective, for as long as its worker expects it to. A shorter one is admitted only if its pages are expected within half of
[the time that P5 allows for its first token](../docs/api.md), so that the engine can slow down and still be in time.

## A vLLM that you start

Give it [the connector](../docs/vllm.md), the fleet's `BATON_SECRET` and three more flags, and leave its grammar backend unset. Then attach a worker to it, on the same machine and with the same secret.
The worker drives vLLM's engine over one socket, at a port that the engine picks on the address of `--vllm`. No token passes through the API server.

The rest is as in [deploying.md](../docs/deploying.md). A worker takes no work while its vLLM is away, and finds it again by itself. If the workers
have no [`--served-model-name`](../docs/models.md), a gateway that you start has the objectives that you give it, or else the fake model's.

A gateway's `--vllm` lists the *renderers*, which turn its requests into tokens: prefill's vLLMs first, since a body can hold up a decode's streams. A `kv_consumer` renders nothing. It probes the
next when one fails, is still starting or takes over 400 ms, and sends each body only once, unless its renderer was stopping. If that renderer dies, the request gets `unavailable`, so list two or more. A gateway for which none answers [fails its health checks](../docs/proxies.md). **Those calls are plain HTTP.** On several machines, run
`vllm launch render MODEL --middleware baton_kv.routes.Routes` on each gateway's loopback. It loads no weights, takes about 1.5 GB, and is ready once it answers `/health`. Give it
the workers' `--served-model-name`, `--max-model-len` and parsers. If vLLM has a key, put it in `VLLM_API_KEY`.

A gateway uses only workers with its model's name and vocabulary, and pairs only those with the same weights, vLLM version, dtype and KV layout.
An answer goes on only with the weights, vocabulary and template that began it, so old and new workers may share a name during an update. Drain the old ones: an answer
whose model has gone ends with `unavailable` within 3 s. A gateway keeps the template and parsers that it has met, and passes over any renderer with others. Once all have others, it takes those within about 5 s.
It follows a new `--max-model-len` at once. Restart it to change the vocabulary.

`baton status` and the live page show vLLM's pool as its worker counts it, with idle cache as free. `baton_pages` counts the connector's pool.

A renderer tokenizes only what is new in a long conversation. It remembers up to 256 MiB of ids, apart for each tenant and `cache_salt`. That covers byte-level BPE tokenizers, such as Qwen's and Llama 3's.
Any other, such as SentencePiece's, gets each prompt whole.

## Data parallelism

Each data-parallel rank is a worker, so the gateway routes by each rank's cache and load.

| vLLM is started with | Start |
|---|---|
| its own `--data-parallel-rank`, as one server for each rank | one worker for each, as usual |

The ranks of an MoE model step together, so a prefill on one stalls the streams of the others. Give such a fleet `--roles fixed`.
A worker that has started its vLLM ends it, with every rank, so drain the other ranks' workers first. Under `baton up` that is rank 0's.

## Conversations in host memory

The connector's pools are [a second tier](../docs/vllm.md) of the prefix cache. A decode keeps each prompt there, and each whole block of its answer. A later turn's prefill takes what its vLLM
has, then what its own pool has, then what the pool of that turn's decode has, and computes the rest. It fetches only if its link is quicker than computing. Only one of the two workers keeps a prompt of over 32,768 tokens for long: the other evicts its copy first. [results.md](../docs/results.md) has the times.

- No third worker is asked. A turn that meets neither of its last two workers is computed again.
- A prefill waits for a decode's pages for half the time that it would need to compute them, plus 500 ms.
- Prefills share pages only if their caches have been reset equally often since they started. Send `/reset_prefix_cache` to all of them.

`baton_prefix_pages_total{source}` on a vLLM's `/metrics` counts pages from its own pool (`local`) and from another (`remote`).

## Admission

A stream reserves KV cache for its prompt, its answer so far and 512 tokens more, or for the mean of its tenant's recent answers on that decode if that is longer. It never reserves past its `max_tokens`, and a cached prefix that streams share counts once.
The last eighth of a decode's pool is kept for tenants within an
equal share. They may also use what others have reserved and not yet filled. If blocks then run out, vLLM pauses the newest stream of the tenant that has the most, until there is room, and none fails.
So a burst of answers that are much longer than a tenant's usual ones is admitted, and some of them stand still until others end.
If a tenant within its share starts a stream when the pool or the batch is already full, streams of tenants over their share are paused until the new one ends. vLLM then computes again what its prefix cache has lost of them.
Unless one tenant has most of the pool, the new stream first waits half a second for blocks to come free.
A stream is never paused before its first token. If the stream that must give way has no token yet, the new one waits until it has.

A prefill estimates a prompt's time from the part that is not cached. Each vLLM tells its worker which blocks it has, in its prefix cache and in CPU offload, and the decode says how much it has.
A worker that restarts knows only of the blocks that are cached after that. If a block is evicted while its prompt waits, the prompt takes more chunks.

A long prompt advances in chunks of up to 400 ms, and other tenants' shorter prompts go between its chunks for up to half of the time. It keeps its blocks meanwhile,
unless another request lacks room. A prefill whose vLLM is 2 s overdue gives its prompts back, and takes none until that vLLM answers.

## KV transfer and live migration

**Pages leave during prefill.** Decode opens its ticket when prefill's vLLM begins the prompt, and each chunk's pages follow as they are computed. If that early transfer fails, it is made again once the prompt is done.
Batch work, prompts with `prompt_logprobs`, and a stream that must pause another wait for the whole prompt. So do those that would take early transfers past half of a decode's `pages`.

**Pages leave earliest deadline first.** A prefill whose link is slower than its engine admits prompts against the link, and gateways route by that too.

**A stream moves with its pages** when its decode drains, is slow, or is wanted for prompts. It keeps stepping during the copy. The new decode then computes only the tokens that were made meanwhile, and the client sees one longer ITL.

- A stream that samples with its client's `seed` moves only for a drain, since a move changes the sample.

## Elastic roles

[As with the fake model](../docs/settings.md), each worker does whichever stage the traffic needs, with any `kv_role`. So pages must be able to cross in both directions. `--roles fixed` keeps a worker to one stage.

- A worker that has streams adds as many prompt tokens to each step as `--itl-objective` leaves time for. Steps may take twice that for a stream that has lost its worker, and 250 ms more for a prompt that is a second late.
- Prompts and streams share vLLM's pool. A prompt is refused if it does not fit beside the streams, unless they are batch work, which is then moved.
- Decodes turn to prefill once prefills have over 100 ms of work. On CPU one prompt is that much, so streams are packed onto few workers.

## After a fault

| What is lost | The answer |
|---|---|
| a worker or a transfer, before the first token | is tried again. One with a grammar is tried only once more if vLLM itself fails it, since the grammar may be why |
| its decode, or the client's connection | goes on from its log, which is its tokens so far |
| its gateway, or every process | is resumed at any gateway, from [the ID table](../docs/id-table.md) |

No token is sampled twice. A prefill computes the log like a prompt, and the next decode's vLLM takes it as that request's output. So a grammar, penalties, `min_tokens`, `bad_words` and a budget for thinking go on where they were.

**A retry returns the same tokens, or an error.** Each token is committed to the ID table before it is delivered, so duplicates all complete with one text.

**A slow vLLM has not hung.** A worker waits for as long as its sidecars see a copy or a transfer of pages get further. A vLLM that has work and shows no progress for 2 s beyond what that work should take has hung.

**A request that harms vLLM is not tried on the whole fleet.** It gets one strike for each engine that dies or hangs before giving it a token, and half a strike for one that does so later. Its strikes are taken back if that engine speaks again, unless it has been in two of its silences of over 10 s in a row.
After two strikes, that tenant gets `unavailable` for that body for ten minutes, under any ID. A request that is about to get its last strike is started by itself, so that it is not blamed for another. Run at least three engines for each stage, so that one is always left.

`cargo xtask test-vllm` checks the five promises on real vLLMs, and [results.md](../docs/results.md) sets this beside vllm-router.
