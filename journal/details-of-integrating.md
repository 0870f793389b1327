# Details of other engines

The corner cases, reasons and measurements that [docs/integrating.md](../docs/integrating.md) leaves out, as they were written at d275d5b5. Where the two differ, that page is right.

Baton runs with a fake model and with [vLLM](../docs/real-models.md), over TCP or [RDMA](../docs/rdma.md). This page says where another engine, or another transport, would go.

## The pool by itself

The part worth taking is [`baton-pool`](../crates/pool). It has no I/O, no clock and no model, depends only
on serde, and never touches a page's bytes. A `PageId` is an index into whatever memory you keep.

[That example](../crates/pool/examples/late_write.rs) has a toy NIC, and takes one page through a cancel, a
new owner and a late write. An engine's block manager would make the same calls:

| When | Call | And have the NIC |
|---|---|---|
| a request needs pages for its prompt | `open`, with a fresh random key | bind the ticket, before the sender hears of it |
| every page has arrived | `accept`, with the proof | close the ticket first |
| it is cancelled, times out, or loses its sender | `cancel` | close the key that this returns |
| the NIC says that such a key is closed | `reclaim`, with the proof | |
| the answer needs another page | `grow` | |
| another request, a kernel or a send needs a page that is live or cached | `pin` | |
| any of those is done with its pages | `release` | |

The types stop you from freeing a transfer's pages without a `Proof`. They cannot stop you from making a
false one. Make it in one place, on the NIC's word or its confirmed exit, and never on a timer, a lost
connection or the sender's word. [`incoming.rs`](../crates/transfer/src/incoming.rs) is Baton's own use.

Every `Transfer` must end in `accept` or `cancel`, and every `Live` in `release`. One that is merely dropped is safe,
but its pages never come back, and `counts` goes on showing them.

A page without a pin is a weak reference, so a prefix cache is only a table from hashes to pages
([`index.rs`](../crates/transfer/src/cache/index.rs)).

## Another transport

A worker knows its NIC by [four messages](../crates/transport/src/verbs.rs), and a ping. [The RDMA transport](../docs/rdma.md) is the one to copy:

| | Over RDMA, the NIC |
|---|---|
| `Bind`, answered by `Bound` | notes the ticket. It registers the pages and connects a queue pair when a sender shows that ticket |
| `Close`, answered by `Closed` | moves that queue pair to the error state, and answers only when a receive that it then posts has been flushed |

**Do not answer `Closed` on the invalidation of a key.** On Soft-RoCE, bytes land after an invalidation has completed.
[safety.md](../docs/safety.md) lists what else only looks like a proof.

A port adds a receiving side to the NIC's process ([`lane_shell.rs`](../crates/transport/src/lane_shell.rs)) and a sending side to the queue
([`send/lane.rs`](../crates/transport/src/send/lane.rs)). The pool, the tickets and the gateway stay as they are. A NIC that has neither a connection
nor a key for each transfer can use the drain fence, which closes a sender's whole connection instead.

## Another engine

[The worker](../crates/vllm/src/worker) has no pool and no model. It admits, schedules and speaks to gateways, and drives its engine by [orders and reports](../crates/vllm/src/worker/link.rs).
An engine can take those [over a socket](../crates/vllm/src/worker/wire.rs), as vLLM and [a stand-in](../tools/check/sampler.py) do, or by plain calls, as [the fake model](../crates/fake/src/engine.rs) does.

| Order | The engine reports |
|---|---|
| `Start` a prompt | `Staging`, with a handle for its pages. Then `Computed` after each chunk, and `Staged` after the last |
| `Advance` | that chunk's end |
| `Start` a stream, with a handle | its tokens, in one report for each step. The `finish` comes with the last |
| `Hold`, `Lend` | nothing. Steps leave out those streams, and have at most so many tokens of a prompt |
| `HandOff` | a handle for a running stream's pages |

`Rejected` gives the client a 400, and `Failed` is retried. Use the first of a request's `blocks` as the cache's salt, and report what is `Cached`, so that hits cost less.
[A sidecar](../crates/vllm/src/engine.rs) moves pages by name, and knows nothing of any engine. It takes its orders in JSON. If you move pages in another way, the first promise rests on your transfer.

An engine describes itself once, and the worker acts only on that. So the fake model tests the worker that vLLM has, but for these:

| | vLLM | The fake model |
|---|---|---|
| KV memory | its own, copied to and from the sidecar's pool | the sidecar's pool |
| Costs | measured at its start | known |
| Chunks of prompts | share a step with streams | have a prefill step of their own |
| A full pool | it pauses a stream, and computes it again | the worker preempts a stream, and its gateway moves it |
| A stream whose gateway is lost | runs on | stops, and keeps its pages cached |
| A live migration | computes the tokens that came since its cut | pulls every page, since a stream is given no token ids |
| A path is proved by | a test page | a dial of the NIC |

On the gateway's side, give [`Model`](../crates/openai/src/lib.rs) a [`Tokenizer`](../crates/protocol/src/tokens.rs), or ask the engine as
[`vllm/`](../crates/openai/src/vllm/mod.rs) does. What you put in `Sampling::opaque` reaches your engine unread. After a
fault, a stream starts again with its answer so far in its tokens, and your sampler must take its state from those, such as its place in a grammar.
