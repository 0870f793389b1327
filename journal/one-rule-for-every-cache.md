# One rule for every kind of cache

## The problem

Of the ten most-served open models, Baton could serve one as it is deployed. The connector did not declare `SupportsHMA`, so vLLM refused to start a recurrent model and kept every block of a sliding window:
68,256 tokens for Gemma 3's shape, where NIXL left 277,952. Lifting the refusals would have given wrong answers in three places:

1. Layers with one address were copied as one cache, but groups overlay one another in memory.
2. Prefill computed the whole prompt, and a state cannot be wound back by a token.
3. A hit that vLLM had shortened was taken to be the last of what was found.

## The rule

A hand-off has a cut, and its pages are the blocks that each group's manager still needs there (`python/baton_kv/cuts.py`). A name covers the group, the block's start, and the tokens up to its end and a drafter's lookahead.
Seals, tickets, generations and the messages between sidecars did not change. The sidecar gained one order, `probe`.

| Question | Options | Chosen |
|---|---|---|
| How does prefill stop? | Shorten the request, as NIXL does; or end a chunk at the cut by wrapping the scheduler | Shorten it, and only if a group is a state or is not prefix-cached. The connector alone then still leaves scheduling to vLLM, and a dense model's prefill still draws the true first token |
| Which window blocks are saved? | All, which gives a checkpoint at every block; or the last window | The last. For Gemma's 5:1 shape, all would be six times the pages of a long prompt |
| How is the deepest cut found? | A new call between sidecars; or rounds of the search that there was | Rounds. The trunk is searched first, and then the checkpoint where it ends, which is where every turn leaves one. Only if that is missing is this pool probed for an earlier one. A dense model still takes one round |
| When is a state of an answer saved? | When vLLM offers it; or by its place, between two steps | Both. By default vLLM offers none of an answer's. Before a step's forward pass, the state is that of the tokens computed so far, all of which are known even with async scheduling. That does not hold with drafts or ReplaySSM, which get only offers |
| When is an offered state saved? | In the step of the offer; or in the next | In the next, if the block still has its hash and was not offered again. That rests only on what vLLM's own prefix cache rests on |

The same save before a step is what hands a running request off.

## What it showed

All on CPU, with vLLM 0.32 and random weights.

- With windows (fp32), Gated DeltaNet (bf16) and Mamba2 (fp32), every logprob equalled one plain vLLM's exactly, cold, warm and extended. Leaving any group out, or passing the cut by one token, changed a token or moved a logprob by 0.079 or more.
- A tiny DeepSeek-V4 runs on vLLM's own kernels for CPU, with Triton's interpreter for its tables. Its five groups crossed in `fp8_ds_mla`, and ten lengths from 3 to 258 tokens were exact. Leaving any group out was seen.
- Gemma 3's shape now has 277,952 tokens at a context of 32,768, exactly as with NIXL.
- A drain moved a Mamba2 stream (fp32, one large block) in mid-answer, and all 300 logprobs stayed within 0.0001 of an unmoved stream's. That was run once, and CI moves recurrent streams only in the toy model.
  A Gated DeltaNet stream in bf16 moved by up to 0.03 in its next twelve tokens, and later drew other text. That is probably rounding, since the new decode computes the tokens made during the copy in one chunk.
- LFM2 was of no use as a judge. On this CPU plain vLLM's own logprobs move by up to 0.24 in fp32, with whether a token was prefilled or decoded.
- An earlier prototype could only say "within 0.05" for bf16. Exactness came from the test: the prompt's last token is one that the plain vLLM drew, so both compute it in a step of its own.
- **Wrong guess:** extended prompts differed by 0.0003, and once by a token. Baton was going on from blocks that an answer had left, and the plain vLLM computed those again in one chunk. With dense retention there, they are equal.
- A toy model on vLLM's real scheduler runs nine shapes at a millisecond a step, on 0.32 and 0.36. It found a hang: with a lookahead of three and a state, a decode that begins one token before a block's end is never scheduled.
  vLLM must end a step there, and may not end one within the lookahead. The cut now moves up to that end.
- vLLM for CPU dies when a Gated DeltaNet model's first step has one token. Baton's own probes had one or two, and a prompt of two is shortened to one. Probes now have three, and a prompt of two is not handed off.

## Admission

A stream holds `fixed + n × full + min(n × windows, windows_max)` blocks, for `n` of the largest blocks. That is exact if the groups' blocks are equal, and otherwise a little high. A list of the groups would have been exact, and the worker's limits could no longer have been a plain value.

## Ranks that hold the same bytes

With MLA at tensor parallelism 8, there were eight pools with equal pages, and eight transfers.

| Option | Why not |
|---|---|
| Each rank stores and fetches every eighth page, and they gather | It spreads the copy over eight links to the host, but loads end in different steps, so the scheduler must agree on each |
| The ranks map one pool | Page IDs and pins cross processes, a sidecar's death concerns all, and it fails across machines |
| **The first rank loads, and broadcasts** | Chosen: 40 lines. While any load is under way, each step has one small broadcast more |

To other vLLMs those ranks are then one, so MLA pairs with any tensor parallelism. It applies only if all ranks are alike: a model that also has a sharded state, as Kimi K3 does, still stores its MLA once for each rank.
A name has no rank in it, so slicing pages for unlike ranks can come later. The broadcast has not run on a GPU.

## Not done

- Rings and replayed windows have run only in the toy model, which has no kernels. No prompt was long enough for an indexer to leave a token out.
- An answer's older checkpoints are left to the pool's LRU, though only its last is of use.
- A smaller group's page is padded to the largest, in the pool and on the wire.
