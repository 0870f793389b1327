# A smaller registry

The registry was a module of the gateway, with 24 named numbers. It is now a crate that knows no request, token or worker. Its errors are an enum
of six, and the gateway words them. `links.rs` went to `cluster`, since the router dials too. Then we asked of each mechanism what needs it.

## Removed

| Mechanism | What it was for | Without it |
|---|---|---|
| Batches of claims, sent at once to two homes and later to the third, with a hedge after 10 ms | Fewer frames | A claim goes to all three at once. Its end waits for another frame in the link's own buffer, as `Call::Cache` does. The cost is below |
| A cached summary of the peers, and a table of each shard's homes | No scan for a claim | A few scans of at most 100 peers. Nothing can be stale |
| Two limits on waiting cancels, and a count for each tenant | Bounded memory | A cancel waits 110 ms at most, so the rate at which they can be read bounds them |
| More time for waiting claims after a pause | No `busy` after the gateway itself had stalled | No test or seed notices. Such a claim gets `busy`, which is true |
| A search of all shards for a quorum, to choose an error and to answer `/health` | | The majority decides the error, and [health needs no quorum](an-id-that-names-its-gateway.md) |

That leaves 17 named numbers, and 2,086 lines beside the model check where there were 2,180, though IDs that name their gateway and recovery after a restart are new.

**The cost of not batching** is 35 to 55 µs of the gateways' CPU for a request, which is under 0.2 µs a token at 300 tokens. Old and new ran at the same time, on shared and busy cores, in a build without LTO:

    baton bench --mix fixed --input-tokens 20 --output-tokens 1 --rate 240 --gateways 8 --prefill 3 --decode 3 --pages 20000 --http2 --duration 20 --warmup 4

| Gateways' CPU for a request, µs | seed 41 | 42 | 43 |
|---|---|---|---|
| batches | 616 | 677 | 687 |
| none | 650 | 733 | 742 |

We first measured it on ordinary traffic at load 1.0, and learned only how noisy the cores were. One after the other, the new code cost 13%, 23% and 17% more a token. Side by side it cost 23% more, 14% less and 4% less.
Answers of one token make the difference large enough to see.

## Kept

| Mechanism | Why |
|---|---|
| Gateways that are about to be forgotten are not named by a home | Without it `cancels_are_confirmed_while_a_machine_that_has_vanished_is_forgotten` fails |
| The handover of tombstones and of ended IDs, and early claims | The model check catches a protocol that lacks each |
| A refused dial proves death only if it was quick, and no hello has come since | No test notices either gone, nor do 15,000 seeds. But a cancel's 200 rests on that proof, and they are 12 lines |
| Links in doubt | [A host's links fail together](full-size-every-time.md) |
| The retry cache | It is 80 lines, and the only copy of a finished answer that the gateway controls. Not tried without |
| Checkpoints of event IDs | Without them a resume near the end of a long answer hashes all of it, and is charged for a few tokens. Not tried without |

So the retry cache, the event IDs and the links lost only a tuple and a second formatter. The registry is not much shorter either: what is left is the protocol and its model.

## Words

A home *speaks for* a gateway, as in Lampson's delegation, where it used to vouch. Those that may are its delegates. `VOUCHERS` and `GRANTORS` were one number, and are `QUORUM`. The roster is `Peers`.
