# A connector for vLLM

All figures are from vLLM 0.32 on CPU, with SmolLM2-135M in fp32. A block is 32 tokens and 1.47 MB. Each instance had one core of a
shared machine, so only large differences mean anything. Nothing here has run on a GPU.

## The problem

People who run vLLM in two stages have a router already, and need tools, schemas and images. What we can give them at once is the
transfer. It had to be the same transfer that the simulator and the fault tests have been through, and not a second one.

## One implementation

The cache, the seals and both ends of a transfer moved out of `worker` into `transfer`. The obstacle seemed to be the seal, which was
a sum over sixteen slots of the fake model. We expected to need a trait, with one format for that model and one for opaque bytes.

None was needed. A page is sixteen slots of opaque bytes, and all that the seal knew of the model was how to make a slot, which is now
an argument. One of vLLM's blocks is padded to sixteen equal slots, all filled, and is checked by the same loop. Twenty seeds of the
simulator kept their fingerprints through the move (a877b54). The agent adds one kind of job, which seals what somebody else has written.

Agents also speak the ordinary protocol on their port, with one new call, `SendPages`. So hellos, aborts, discards, the handshake and
the admin port came with no new code, and a gateway can later call the same port.

## Who names a page

NIXL's parameters name blocks by number, and whoever holds the numbers gets the bytes. Here decode works out the names from its own
prompt, and the parameters say only whom to ask. Swapped, stale or forged, they can make a fetch fail, and nothing else.

| Names from | For | Against |
|---|---|---|
| vLLM's `block_hashes` | They exist already | None for the last, partial block. They depend on `PYTHONHASHSEED` and on the choice of hash, and with xxHash a client can make them collide |
| **A SHA-256 chain of our own**, over the tokens and vLLM's extra keys | One rule for every block | A second pass over the prompt |

The chain starts from a salt that prefill chooses and passes on. It changes when prefill's cache is reset, since the weights may have
changed. With prefix caching off it changes for each request, or Baton's pool would be a cache that the operator had switched off, and
"arrived" against "gone" would confirm a guess at somebody's prompt.

An address from a client must be an IP address, so that no client can start name look-ups. The dialler sends no byte until the other end
has greeted it, and no name, and opens no ticket, until that end has proved the secret and shown the same layout. Signing addresses
would have stopped even the `connect`. We left that out, as a stale address needs the handshake anyway.

**A wrong guess: sampling the weights.** Two ranks compare a digest of their weights. To keep the start short, the first version read 256
samples of each file. An independent test changed one projection, and got wrong text with status 200. Samples of each tensor would still
miss one new row of embeddings. Now every byte is hashed (c5cd22b), which took 0.1 s for 538 MB on 20 cores. The `weights` setting
replaces that with a name, for those whose files are slow to read.

**The partial block.** Its unused part holds an earlier owner's bytes. Where those lie depends on the attention kernel, so they cannot be
masked without knowing every layout. Leaving the block out would have decode compute up to 31 more tokens. Instead prefill clears that
one block before the pass that first writes to it, which takes 0.3 ms and needs no layout.

## Copies

For 24 blocks of 30 layers, 35 MB, on one thread, the median of 15:

| | ms |
|---|---|
| gather and scatter each layer, as bytes | 30.8 |
| **the same, as 64-bit words** | **10.3** |
| one `copy_` for each block of each layer | 10.0 |
| one `copy_` for each block, through a view across all layers | 7.8 |

The last needs the layers to lie evenly in one buffer. The third would be 720 transfers on a GPU, against 30. Both gain at most 2.5 ms
on a prompt that takes 1,600 ms to compute. The rest of that transfer took 26 ms of CPU in prefill's agent, 17 in decode's NIC, and 7 in
decode's agent, with encryption and both passes of the seals. So we stopped there.

What did matter was when a fetch begins. vLLM starts a connector's loads after the forward pass, so their result is seen a whole step
later. Ours start when the step's metadata is bound, before the pass. The time at decode for a prompt of 250 tokens, beside four
running streams, in three alternating runs of 15 (medians):

| | ms |
|---|---|
| after the pass, in `start_load_kv` | 278, 328, 294 |
| **before it** | **241, 213, 235** |

## Deaths

The agent is a process of its own, so that its liveness shares nothing with Python's interpreter lock. The connector replaces one that
dies, or that is silent for ten waits of half a second. It counts waits and reads no clock, so a pause of the whole vLLM kills nobody.
Each agent has new memory, so no NIC of an earlier one can reach it.

A broken transfer gets a new ticket, which hides a NIC's death. The first version allowed three, and ignored the source's `Sent`. An
independent test held decode's writes until its NIC stopped reading for 4 s, and found both wrong:

- The sender gives a connection up after 600 ms, so a short hiccup used all three, and the client got a 500. Now there is no count: a
  fetch is tried for 20 s, with back-off.
- `Sent` means handed to the kernel. When such a connection was then given up, nobody told decode, and 4 of 6 fetches sat out their lease of
  20 s. Now `Sent` shortens the lease to 4 s, which doubles for each new ticket. Having the sender wait for acknowledgements would be
  exact, but would change `Sent` for the gateway too.

The first version kept the dead agent's pool mapped while it started the next. With a pool of over half the free memory, no agent would
ever have started again. That was found by reading, and mended in 9f014db.

vLLM passes on a connector's metrics only when it steps. An idle engine would have shown pages in quarantine for ever, so `/metrics` asks
the agents at each scrape. That does not work with several API servers, whose registry takes no collectors. There, scrape the admin ports.

A test's own mistake showed a limit of the seal. Its made-up names all began with eight zero bytes, and a stranger's page passed: a seal is
bound to only those 64 bits of a name. That is enough for a second line, with names that are hashes.

## What it costs to hold nothing

Prefill's vLLM frees its blocks at once, and a staged page is only cached. That is why there is no lease to expire, and nothing to leak.
It also means that prefill does not slow down when decode falls behind.

48 prompts of 700 tokens were sent at once, each for 280 more. Decode had room for 9, and prefill's pool for 24. One run each:

| | Answered | Status 500 | Seconds |
|---|---|---|---|
| `kv_load_failure_policy=fail`, vLLM's default | 37 | 11 | 184 |
| `recompute` | 48, 13 of them computed again | 0 | 258 |

NIXL holds prefill's blocks, and so makes the queue wait there. Its run had not ended after 480 s, and was stopped. With one core for
each instance its transfers compete with the model, so that says little.

We sketched the same back pressure: decode holds names at the source from a request's arrival, and prefill waits for room. It needs a timer
for the gap before the hold, and lets one stuck decode stall a prefill that others share. That is NIXL's lease again, so it was not built.
The pool's default is twice vLLM's cache, the error says to raise `pages` or to recompute, and the real remedy is admission in front.
