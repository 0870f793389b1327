# A fake model that samples

**The problem.** The fake model's answer followed from its prompt, so a fleet that lost an answer could make it again, and no client could tell. A real engine cannot.
So `baton bench` and `baton chaos` could not see a lost answer or a second text. Only a stand-in for vLLM could, and its tokens cannot be checked against a page.

| Option | |
|---|---|
| The stand-in engine everywhere | It has no pages, so a leak would not show |
| Draw from a seed that comes from the request's ID | A lost answer is again made alike, which hides the loss |
| **Draw one of four, from the worker's own randomness** | Chosen. An answer of 20 tokens is made alike once in 10¹², and each token is still one of four among 262,144 |

The draws come from the seed that a worker is started with. Its process takes that from the kernel, and the simulator from the run's seed, so a run there still replays.
A worker that does not sample takes nothing from that seed, so the simulator's old seeds kept their meaning.

**The check** (`SampledAnswer`) keeps one text for each request, which all its connections share. A token must be the one that has already come at its place, or else one of the four that can come next.
A foreign token passes four times as often as before: once in 65,536. A page that leaks spoils every later token too.
Two draws give the same word about once in 44,000 tokens, and only one of them may stop, so the check keeps the endings of both.

**What it cannot tell.** A token that is skipped before any connection has had it looks foreign. It fails the run either way.

**Traffic differs a little.** A conversation's next turn is planned before its last answer has come, and quotes the answer of draw 0. So with `--sampled` an earlier prompt is found in the cache, and an earlier answer is not.

As a control, a fleet with `--sampled` under a client without it had 158 wrong answers of 158. With it on both, 73,932 tokens were all right.
