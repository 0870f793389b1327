# The outside check had no engine that samples

**Who found it.** Independent checks of 0e5492c2 lost sampled answers in a dozen ways, in a build that the outside check had passed.

**Cause.** The check ran only the fake model. A gateway that has lost such an answer generates it again, and gets the same text. No real model can do that.

**Fix.** `tools/check/sampler.py` stands in for vLLM on each machine, behind Baton's own gateway and vLLM worker. Of a token's 18 bits, five are random, eight check the prompt and all earlier tokens,
and five name its machine. The judge takes an ID's answer to be what clients first had of it, as far as that is one sample. So all its rules for text, usage and bills apply unchanged.
A new kind of client tries every second until its answer is whole, and S1 is broken if it never is.

A second judge would have been shorter, but would have known nothing of cancels, the table or the usage log. Real vLLMs are too slow for load, and their splices cannot be seen.

**What it shows at 0e5492c2**, with seed 1:

| Scenario | Verdict |
|---|---|
| `sampled` | Kept |
| `long-sampled-zones` | Two answers were lost. Their tokens show that gateway and decode shared the lost zone, so it is reported as that known issue |
| `sampled-backups` | **Broken.** One ID had two texts, though its client never stopped retrying. Three answers were lost that should have had a backup |

**Test.** `--lies` puts a splice, a resume from another sample, a second text and a lost answer into each true history. All were caught.
